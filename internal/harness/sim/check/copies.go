package check

import "slices"

// Copy is one sending of a transaction that has an idempotency key. The record has the transaction itself only once. It lasts
// from its first copy to the first answer, and has the log entries of all its copies, so the other checks see if it applies twice.
type Copy struct {
	Call
	Of *Txn

	Succeeded  bool
	At, ReadAt int64
	Sums       []int64
	// Rewound says that the transaction has been taken back, and Untraceable that the history which would tell is gone.
	Rewound, Untraceable bool
}

func (j *judge) checkCopies() error {
	mayHaveApplied := map[*Txn]bool{}
	for _, c := range j.Copies {
		if c.Outcome == OK {
			if err := j.checkCopy(c); err != nil {
				return err
			}
		}
		mayHaveApplied[c.Of] = mayHaveApplied[c.Of] || c.Outcome == OK || c.Outcome == Unknown
	}
	for _, c := range j.Copies {
		if !mayHaveApplied[c.Of] && len(c.Of.Logged) > 0 {
			return violation("failure applied", "every copy of %v was told that it wrote nothing, but it committed at %d", c.Of, c.Of.Logged[0])
		}
	}
	return nil
}

func (j *judge) checkCopy(c *Copy) error {
	t := c.Of
	at, committed := t.committedAt()
	bare := c.Rewound || c.Untraceable
	if bare && (!committed || at != c.At) ||
		!bare && (c.Succeeded != t.Succeeded || c.At != t.At || c.ReadAt != t.ReadAt || !slices.Equal(c.Sums, t.Sums)) {
		return violation("another answer", "%v was told %+v, but its transaction came to %+v", c, *c, *t)
	}
	if c.Untraceable && at-1 > c.Clock-j.Retention {
		return violation("early refusal", "%v was told that the history of %d is gone, at %d", c, at, c.Clock)
	}
	if !committed || c.Untraceable {
		return nil
	}
	since := at
	for _, r := range j.Rewinds {
		if r.acknowledgedBefore(&c.Call) {
			since = max(since, r.At)
		}
	}
	if allOn, someOff := j.store.InForce(t.Name, since, c.Clock); c.Rewound && !someOff || !c.Rewound && !allOn {
		return violation("rewound", "%v was told rewound=%t of %v, which was not so at any time from %d to %d", c, c.Rewound, t, since, c.Clock)
	}
	return nil
}
