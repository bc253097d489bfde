package record

import (
	"math"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

type read struct {
	key dataset.Key
	at  int64
	got Version
}

// Floor returns the timestamp of the newest version of k that has been acknowledged or read.
// Take it before sending a current read: an answer from below it is stale.
func (r *Record) Floor(k dataset.Key) int64 {
	h := r.lock(k)
	defer h.Unlock()
	v, _ := h.last(h.upTo(math.MaxInt64))
	return v.At
}

// Newest returns the highest Floor of any key.
func (r *Record) Newest() (at int64) {
	r.eachUnordered(dataset.Any, func(h history) {
		v, _ := h.last(h.entries())
		at = max(at, v.At)
	})
	return at
}

// Read judges an answer: k held got at timestamp at. The floor of an as-of read is 0.
func (r *Record) Read(k dataset.Key, floor, at int64, got Version) {
	if at < floor {
		r.wrong(k, "stale read: answered at %d, after the version at %d was known", at, floor)
	}
	h := r.lock(k)
	if r.held.Load() && r.data.Damaged(k) {
		h.deferred = append(h.deferred, read{k, at, got})
		h.Unlock()
		return
	}
	h.checked++
	var shown *Write
	if got.At <= at {
		shown = r.close(h, got)
	}
	if !got.Exists() {
		r.enterDeletions(h, at)
	}
	want, until := h.last(h.upTo(at))
	if matches(got, want) {
		*until = max(*until, at)
	} else {
		r.wrong(k, "a read at %d returned %v, want %v", at, got, want)
	}
	h.Unlock()
	if shown != nil {
		r.commit(shown, got.At) // a transaction is atomic: its other keys changed too
	}
}

// matches allows a missing key to come without a timestamp, as it does from a scan or once its
// deletion is collected, or with that of a deletion from before the record began.
func matches(got, want Version) bool {
	return got == want || !got.Exists() && !want.Exists() && (got.At == 0 || want.At == 0)
}
