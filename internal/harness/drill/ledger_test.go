package drill

import (
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func smallLedger(t *testing.T) Config {
	c := small(t)
	c.Cluster.Binary, c.Cluster.Dir, c.Ledger, c.Paid = devtest.Binary(t), t.TempDir(), true, 0.05
	return c
}

func TestLedgerKeepsWhatGoodPaymentsBuildOn(t *testing.T) {
	t.Parallel()
	c := smallLedger(t)
	c.Clients = 8
	r := mustPass(t, c)
	if r.Corrupt < c.Corrupt || r.Undone+r.Kept != r.Corrupt || r.Kept == 0 || r.Undone == 0 || r.Discarded != 0 || r.RewindAgainS == 0 {
		t.Errorf("of %d bad invoices: %+v", r.Corrupt, r.Ledger)
	}
}

func TestLedgerUndoesChainsThoughItsCoordinatorsDie(t *testing.T) {
	t.Parallel()
	c := smallLedger(t)
	c.Dependents, c.Chained, c.Transfers, c.Kill, c.KillIn = client.UndoDependents, true, "update", true, client.Fencing
	r := mustPass(t, c)
	if r.Undone != r.Corrupt || r.Discarded == 0 || len(r.Kills) != 3 {
		t.Errorf("of %d bad invoices: %+v, with the kills %+v", r.Corrupt, r.Ledger, r.Kills)
	}
}
