package check

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/harness/eager"
)

// Freeze is a request to refuse the writes to Spans that Filter chooses.
type Freeze struct {
	Call
	Spans       []Span
	Filter      eager.Filter
	At, Expires int64
	// Releasing is when someone first asked to release it, and Released when that was first acknowledged. 0 is never.
	Releasing, Released time.Duration
}

// chooses reports whether a freeze is against any of a transaction's branches.
func (j *judge) chooses(f *Freeze, t *Txn, branches ...Branch) bool {
	return f.Filter.Chooses(&eager.Txn{Tag: t.Tag, User: t.User}) && slices.ContainsFunc(branches, func(b Branch) bool {
		return slices.ContainsFunc(j.keysIn(f.Spans...), func(key string) bool { return b.names(key) || eager.Covers(b.Clear, key) })
	})
}

// checkFreezes demands that once a freeze has returned, no write that it chooses commits, and that no other is refused.
func (j *judge) checkFreezes() error {
	for _, t := range j.Txns {
		at, committed := t.committedAt()
		excused := false
		for _, f := range j.Freezes {
			began := f.Outcome == OK || f.Outcome == Unknown
			excused = excused || began && f.Invoked < t.Returned && (f.Released == 0 || f.Released > t.Invoked) && j.chooses(f, t, t.Then, t.Otherwise)
			if !committed || f.Outcome != OK || at >= f.Expires || f.Releasing != 0 && t.Decided >= f.Releasing {
				continue
			}
			if (at > f.At || t.Decided > f.Returned) && j.chooses(f, t, j.taken[t]) {
				return violation("frozen write", "%v committed at %d, decided at %v, under %v from %d to %d", t, at, t.Decided, f, f.At, f.Expires)
			}
		}
		if t.Outcome == Frozen && !excused {
			return violation("refused by no freeze", "%v: %v", t, t.Err)
		}
	}
	return nil
}
