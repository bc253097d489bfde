package check

import (
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/harness/eager"
)

// checkDoubted compares the transactions that a store has listed as doubtful with the model, just after it has applied their rewind.
func (j *judge) checkDoubted(r *Rewind, job *eager.Job) error {
	if r.Doubted == nil {
		return nil
	}
	want, unseen := []int64{}, slices.Clone(r.DoubtsUnseen)
	for _, t := range j.Txns {
		at, committed := t.committedAt()
		if !committed || at >= r.At || at <= r.DoubtedSince || t.Alone || len(t.Then.Writes) == 0 || !job.LeavesGood(t.Name) || len(j.failing(t, at-1)) > 0 {
			continue
		}
		if slices.ContainsFunc(t.Conditions, func(c Condition) bool { return isKept(c, t) && j.wouldFail(job, c, at) }) {
			want = append(want, at)
		} else if slices.ContainsFunc(t.Conditions, func(c Condition) bool { return j.wouldFail(job, c, at) }) {
			i := slices.Index(unseen, at)
			if i < 0 {
				return violation("wrong account", "%v, %+v: the doubtful transaction at %d is not listed, and only those at %v are named as unseen", r, job.Plan, at, r.DoubtsUnseen)
			}
			unseen = slices.Delete(unseen, i, i+1)
		}
	}
	if slices.Sort(want); !slices.Equal(r.Doubted, want) {
		return violation("wrong account", "%v, %+v, committed at %d: the transactions at %v are listed as doubtful, and should be those at %v", r, job.Plan, r.At, r.Doubted, want)
	}
	return nil
}

// isKept reports whether a store keeps a transaction's condition. It keeps none on a key that the transaction puts or deletes.
func isKept(c Condition, t *Txn) bool {
	return !slices.ContainsFunc(t.Then.Writes, func(w Write) bool { return !w.Add && w.Key == c.Span.Start && c.Span.End == w.Key+"\x00" })
}

// wouldFail reports whether a condition that held for a transaction at a timestamp would not have, given what a job has switched.
func (j *judge) wouldFail(job *eager.Job, c Condition, at int64) bool {
	return slices.ContainsFunc(j.keysIn(c.Span), func(key string) bool {
		v, switched := job.Before(key, at)
		n, numeric := v.Number()
		switch then := j.model.get(key, at-1); {
		case !switched:
			return false
		case c.numeric():
			return !numeric || c.Test == AtLeast && n < c.Number || c.Test == AtMost && n > c.Number
		case c.Test == ValueIs && len(c.Value) <= 64: // a longer one is not kept
			return !v.Exists || !c.Comparison.accepts(strings.Compare(v.Value, c.Value))
		case c.Test == WrittenAt && c.At == 0 && v.Exists:
			return !c.Comparison.accepts(1)
		case c.Test == WrittenAt && c.At == 0:
			return !c.Comparison.accepts(0)
		default:
			return v.Exists != then.Exists || v.Value != then.Value
		}
	})
}
