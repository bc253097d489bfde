package node_test

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// Two good puts follow a bad one, and both are discarded. A page that has only the second is not told of the first.
func TestCauseOfAWriteDependsOnThePage(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(1, client.Settings{})
		plan := client.RewindPlan{Spans: everything, To: l.put(c, "k", "0"), Filter: client.Filter{Tags: []string{"bad"}}, Dependents: client.UndoDependents}
		var at client.Timestamp
		for i, tag := range []string{"bad", "good", "good"} {
			at = l.tagged(c, tag, setTo("k", i+1))
		}
		lastCause := func(opts client.TransactionOptions) (cause client.Timestamp) {
			for txn, err := range c.PlanTransactions(ctx, plan, at, opts) {
				l.must(err)
				cause = txn.Writes[0].Cause.At
			}
			l.check(cause != 0, "no cause is listed with %+v", opts)
			return cause
		}
		var verdict error
		if whole, alone := lastCause(client.TransactionOptions{}), lastCause(client.TransactionOptions{Skip: 1}); whole != alone {
			verdict = fmt.Errorf("the cause is the write at %v, but on a page of its own that at %v", whole, alone)
		}
		knownbug.Shows(t, "on a page of its own", verdict)
	})
}
