package eager

import "slices"

// A store that has lost some history may be unable to show that a transaction is switched whole. It must then take it
// for cut: it counts and lists it so if told to cut, and otherwise refuses. It never takes a cut transaction for whole,
// and it counts as unchecked every whole one that it takes for cut.

// doubts reports whether a store that has lost the history up to a timestamp may fail to see the rest of a transaction.
// For an undo, that takes a later rewind which had committed by then. For any other, a write to the left keys.
func (j *Job) doubts(e Entry, gone int64) bool {
	if j.Undoes == nil {
		return e.left && j.To <= gone
	}
	return e.partial && slices.ContainsFunc(j.store.rewinds, func(at int64) bool { return j.Undoes.At < at && at-1 <= gone })
}

// doubted returns the entries that the store doubts.
func (j *Job) doubted(gone int64, lists ...[]Entry) []Entry {
	return slices.DeleteFunc(slices.Concat(lists...), func(e Entry) bool { return !j.doubts(e, gone) })
}

// LacksHistory reports whether a job is an undo that may be refused because history up to a timestamp is gone.
func (j *Job) LacksHistory(gone int64) bool {
	return j.Undoes != nil && j.Dependents != Cut && len(j.doubted(gone, j.Undone, j.Kept)) > 0
}

// LacksLeftHistory reports whether a job is a repair that may be refused because the left keys have lost their history up to a timestamp.
func (j *Job) LacksLeftHistory(gone int64) bool {
	return j.Undoes == nil && j.Given() && j.Dependents != Cut && len(j.doubted(gone, j.Undone, j.Discarded)) > 0
}

// VerifyUnchecked is Verify for a store that may have lost the history up to a timestamp, outside the job's spans.
func (j *Job) VerifyUnchecked(r Report, gone int64, same func(got, want Version) bool) error {
	if r.Refused && j.LacksLeftHistory(gone) && !j.Refused() {
		r.Refused, r.Txns = false, nil
	} else if !r.Refused && j.Dependents != Cut && !j.plain() {
		return j.Verify(r, same)
	}
	if r.Counts != nil {
		got, want := *r.Counts, j.counts(r)
		outside, cut := got.Outside-want.Outside, got.Cut-want.Cut
		if j.Undoes == nil && 0 < outside && outside <= min(got.Unchecked, len(j.doubted(gone, j.Undone, j.Discarded, j.Cut))) {
			got.Outside = want.Outside
		}
		if j.Dependents == Cut && 0 < cut && cut <= min(got.Unchecked, len(j.doubted(gone, j.Undone))) && (j.Undoes != nil || cut <= outside) {
			got.Cut, got.Undone = want.Cut, got.Undone+cut
		}
		got.Unchecked -= max(r.Counts.Outside-got.Outside, r.Counts.Cut-got.Cut)
		r.Counts = &got
	}
	if j.Dependents == Cut {
		r.Txns = slices.Clone(r.Txns)
		for _, e := range j.doubted(gone, j.Undone) {
			if i := slices.IndexFunc(r.Txns, func(t TxnReport) bool { return t.Fate == WasCut && j.describes(t, e) }); i >= 0 {
				r.Txns = slices.Delete(r.Txns, i, i+1)
			}
		}
	}
	return j.Verify(r, same)
}
