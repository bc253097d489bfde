package node_test

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// lastCauses runs some transactions, of which the first is bad. It returns the cause of the last one's last write, from a whole listing and from a page of its own.
func (l *lab) lastCauses(transactions ...[]client.Write) (whole, alone client.Timestamp) {
	_, c := l.cluster(1, client.Settings{})
	plan := client.RewindPlan{Spans: everything, To: l.put(c, "k", "0"), Filter: client.Filter{Tags: []string{"bad"}}, Dependents: client.UndoDependents}
	at := l.tagged(c, "bad", transactions[0]...)
	for _, writes := range transactions[1:] {
		at = l.tagged(c, "good", writes...)
	}
	lastCause := func(opts client.TransactionOptions) (cause client.Timestamp) {
		for txn, err := range c.PlanTransactions(ctx, plan, at, opts) {
			l.must(err)
			cause = txn.Writes[len(txn.Writes)-1].Cause.At
		}
		return cause
	}
	return lastCause(client.TransactionOptions{}), lastCause(client.TransactionOptions{Skip: len(transactions) - 2})
}

func TestCauseOfAWriteIsThePutThatItBuildsOn(t *testing.T) {
	t.Parallel()
	for name, between := range map[string][]client.Write{"a put": {setTo("k", 3)}, "an add": {setTo("a", 3), addTo("k", 1)}} {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				whole, alone := l.lastCauses([]client.Write{setTo("a", 1), setTo("k", 1)}, []client.Write{setTo("k", 2)}, between, []client.Write{setTo("k", 4)})
				l.check(whole == alone && whole != 0, "the cause is the write at %v, but on a page of its own that at %v", whole, alone)
			})
		})
	}
}

// The last transaction is discarded because of its first key, and its page is not told of the one that it builds on in its second.
func TestSecondCauseOfATransactionDependsOnThePage(t *testing.T) {
	inLab(t, func(l *lab) {
		whole, alone := l.lastCauses([]client.Write{setTo("a", 1), setTo("b", 1)}, []client.Write{setTo("a", 2), setTo("k", 2)}, []client.Write{setTo("b", 3), setTo("k", 3)})
		var verdict error
		if whole != 0 && alone == 0 {
			verdict = errors.New("the write has no cause on a page of its own")
		}
		knownbug.Shows(t, "on a page of its own", verdict)
	})
}
