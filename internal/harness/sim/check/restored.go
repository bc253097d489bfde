package check

import "slices"

// Inherit adds to the record of a restored cluster the transactions that another had committed by a timestamp.
// It returns the copy of each.
func (r *Record) Inherit(old *Record, upTo int64) map[*Txn]*Txn {
	r.restoredAt = upTo
	copies := map[*Txn]*Txn{}
	for _, t := range old.Txns {
		if at, committed := t.committedAt(); committed && at <= upTo {
			copies[t] = new(*t)
			copies[t].Logged = slices.Clone(t.Logged)
			r.Txns = append(r.Txns, copies[t])
			r.Copies = append(r.Copies, &Copy{Of: copies[t]}) // it stands for the sending that applied it
		}
	}
	return copies
}

// unrestored reports whether only the old cluster had a history at a timestamp.
func (r *Record) unrestored(at int64) bool { return r.restoredAt < at && at < r.RestoreEnded }

// rewindsToUnrestored reports whether a rewind promises the state at such a timestamp.
func (r *Record) rewindsToUnrestored(w *Rewind) bool {
	return w.Undoes == nil && !w.Given() && r.unrestored(w.To)
}

// readsUnrestored reports whether a read's answer would depend on the state at such a timestamp.
func (r *Record) readsUnrestored(read *Read) bool {
	switch read.Query {
	case Plan:
		return r.rewindsToUnrestored(read.Of)
	case Activity, Transactions:
		return false
	default:
		return r.unrestored(read.AsOf) || r.unrestored(read.oldest())
	}
}

// checkUnrestored demands that nothing is answered from the state at a time that the restore left out.
func (j *judge) checkUnrestored() error {
	for _, r := range j.Reads {
		if r.Outcome == OK && j.readsUnrestored(r) {
			return violation("answered across a restore", "%v, a %v from %d as of %d", r, r.Query, r.Since, r.AsOf)
		}
	}
	for _, r := range j.Rewinds {
		if r.At != 0 && j.rewindsToUnrestored(r) {
			return violation("answered across a restore", "%v went back to %d", r, r.To)
		}
	}
	for _, f := range j.Feeds {
		for _, e := range slices.Concat(f.Partitions...) {
			if j.unrestored(f.From) || j.unrestored(e.At) {
				return violation("answered across a restore", "%v, from %d, has an event at %d", f, f.From, e.At)
			}
		}
	}
	return nil
}
