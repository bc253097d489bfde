package eager

import (
	"fmt"
	"maps"
	"math"
	"slices"
)

// View is what a store shows of some spans, as a preview's rewind would leave them.
type View struct {
	Spans []Span
	Rows  map[string]string
	// Differing has the keys, in order, that its diff lists.
	Differing []string
	// Mismatch says how its filters and sums disagree with its rows, if they do.
	Mismatch string `json:",omitzero"`
}

// verifyView compares a view with what applying the job would give. The store must be as of the preview.
func (j *Job) verifyView(got *View) error {
	want := View{Rows: map[string]string{}}
	for _, key := range j.store.keysIn(got.Spans) {
		before := j.store.Get(key, math.MaxInt64)
		after := before
		if i := slices.IndexFunc(j.Changes, func(c Change) bool { return c.Key == key }); i >= 0 {
			after = j.Changes[i].After
		}
		if after.Exists {
			want.Rows[key] = after.Value
		}
		if after.Exists != before.Exists || after.Value != before.Value {
			want.Differing = append(want.Differing, key)
		}
	}
	if got.Mismatch != "" || !maps.Equal(got.Rows, want.Rows) || !slices.Equal(got.Differing, want.Differing) {
		return fmt.Errorf("its view has %.24q, differing in %q, and should have %.24q, differing in %q: %s %v",
			got.Rows, got.Differing, want.Rows, want.Differing, got.Mismatch, j.Account)
	}
	return nil
}

// Drift counts the transactions that a rewind treats otherwise than an earlier preview of it did.
type Drift struct{ Stay, Go, Later int }

// DriftFrom compares a job that keeps transactions whole with its preview, which was as of a timestamp.
func (j *Job) DriftFrom(preview *Job, at int64) (d Drift) {
	has := func(job *Job, e Entry) bool {
		return slices.ContainsFunc(slices.Concat(job.Undone, job.Discarded), func(other Entry) bool {
			return other.Txn == e.Txn && (!e.Alone || slices.Equal(other.Keys, e.Keys))
		})
	}
	for _, e := range slices.Concat(preview.Undone, preview.Discarded) {
		if !has(j, e) {
			d.Stay++
		}
	}
	for _, e := range slices.Concat(j.Undone, j.Discarded) {
		if e.At > at {
			d.Later++
		} else if !has(preview, e) {
			d.Go++
		}
	}
	return d
}
