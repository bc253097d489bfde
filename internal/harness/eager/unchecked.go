package eager

import (
	"errors"
	"fmt"
	"slices"
)

// VerifyUnchecked is Verify for a store that has lost the history of the left keys, and so cannot tell a write there from one
// outside. It must change the same keys in the same way. It may count as outside, and as cut, the transactions that it switches
// and that wrote in either, and must count all that did write outside. It lists no transaction's left writes, so no listing is compared.
func (j *Job) VerifyUnchecked(r Report, same func(got, want Version) bool) error {
	if r.Counts != nil {
		got, want := *r.Counts, j.counts(r)
		unsure := 0
		for _, e := range slices.Concat(j.Undone, j.Discarded, j.Cut) {
			if e.partial {
				unsure++
			}
		}
		moreCut := got.Cut - want.Cut
		if got.Outside < want.Outside || got.Outside > unsure || moreCut < 0 || moreCut > got.Outside {
			return fmt.Errorf("it counts %+v, and with the left keys' history would count %+v: %v", got, want, j.Account)
		}
		got.Outside, got.Cut, got.Undone = want.Outside, want.Cut, got.Undone+moreCut
		r.Counts = &got
	}
	if errors.Is(j.Refusal, ErrOutside) {
		r.Refused = true // it is, only if it finds those writes in pinned keys
	}
	r.Txns = nil
	return j.Verify(r, same)
}
