package check

import "slices"

// Inherit adds to the record of a restored cluster the transactions that another had committed by a timestamp.
// It returns the copy of each.
func (r *Record) Inherit(old *Record, upTo int64) map[*Txn]*Txn {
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
