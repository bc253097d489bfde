package eval

import (
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Only a leader judges writes to counters, as it evaluates them, and it goes by the settings that its node last heard.
// Nothing of that is logged, so replicas need not agree on when a declaration begins.

// CountersFor returns the keys that a transaction may only raise.
func CountersFor(t *pb.Txn, rg *pb.Range, policy *pb.Policy) keys.Counters {
	if t.GetForce() || rg.Id == pb.MetaRange {
		return keys.Counters{}
	}
	return keys.CountersOf(policy.GetSettings())
}

// checkCounters refuses a branch that names a counter and does not raise it. expand sees to the spans that it deletes.
func (e *Evaluator) checkCounters(writes []*pb.Write) error {
	for _, w := range writes {
		if keys.DeletesSpan(w) || !e.Counters.Has(w.Key) {
			continue
		}
		held, err := e.Newest(w.Key)
		if err == nil {
			err = keys.CheckCounterWrite(w, held)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
