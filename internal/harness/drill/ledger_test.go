//go:build integration

package drill

import (
	"errors"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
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

func TestThreeWorkersStageAndAuditOneLedger(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{})
	reports, errs := make([]*report.Report, 3), make([]error, 3)
	var workers sync.WaitGroup
	for worker := range reports {
		c := small(t)
		c.Client, c.Worker, c.Workers, c.Ledger, c.Paid, c.DeployRun = connect(t, cluster), worker, 3, true, 0.05, 3
		c.Clients, c.NewClients = 4, 200*time.Millisecond
		c.Open = func() (*client.Client, error) {
			return client.Open(client.Options{Endpoints: cluster.Endpoints(), Timeout: c.Timeout})
		}
		workers.Go(func() { reports[worker], errs[worker] = Run(t.Context(), c) })
	}
	workers.Wait()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
	for _, r := range reports {
		if r.Wrong > 0 || r.Corrupt < 1000 || r.Undone+r.Kept != r.Corrupt || r.Kept == 0 || r.Checked != reports[0].Checked {
			t.Errorf("%v\n%+v", r, r.Ledger)
		}
	}
	if r := reports[0]; r.Summed < int64(r.Invoices+r.Corrupt) || !slices.ContainsFunc(r.Phases, func(p report.Phase) bool { return p.Name == report.NewClients }) {
		t.Errorf("%d invoices were summed, in the phases %+v", r.Summed, r.Phases)
	}
}

func TestLedgerLiftsTheSavedPreviewsLimitOnDiscards(t *testing.T) {
	t.Parallel()
	c := small(t)
	c.Client, c.Ledger, c.Paid = connect(t, devtest.Start(t, devcluster.Options{Nodes: 1})), true, 0.05
	c.Untagged, c.Dependents = true, client.UndoDependents
	mustPass(t, c)
	if r, err := c.Client.GetRewind(t.Context(), 1); err != nil || r.Audit == nil || r.MaxDiscards != nil {
		t.Errorf("the repair is %+v (%v)", r, err)
	}
}

func TestLedgerRepairsUntaggedDamageAfterAuditingThePreview(t *testing.T) {
	t.Parallel()
	c := smallLedger(t)
	c.Untagged = true
	r := mustPass(t, c)
	if r.Corrupt != c.Corrupt || r.Undone+r.Kept != r.Corrupt || r.Kept == 0 || r.Undone == 0 || r.AuditS == 0 {
		t.Errorf("of %d bad invoices: %+v", r.Corrupt, r.Ledger)
	}
}
