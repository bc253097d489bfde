package concurrency

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// hold is an unreplicated lock, which keeps writers off some keys. It lives only in the leader's memory: a reader learns from
// Release whether it lasted, and a claim is a courtesy that conditions back up.
type hold struct {
	id      LockID
	owner   uint64 // of a claim; 0 for a reader or a rewind
	spans   []*pb.Span
	whole   []*pb.Span // pb.Hold.Whole
	age     int64
	since   int64 // the clock when it was granted
	expires time.Duration
	why     string // what a writer is told that it waits for
	// breakable says that it is a read's, which loses only a try if the hold ends early.
	breakable bool
}

func (h *hold) is(id *pb.LockID) bool { return h.owner == 0 && h.id == IDOf(id) }

// holdTable is a leader's holds. An expired one stays until it is dropped, so each question takes the time.
type holdTable struct{ all []hold }

func (t *holdTable) len() int { return len(t.all) }

func (t *holdTable) add(h hold) { t.all = append(t.all, h) }

// drop removes the chosen holds, and reports whether there were any.
func (t *holdTable) drop(chosen func(hold) bool) bool {
	before := len(t.all)
	t.all = slices.DeleteFunc(t.all, chosen)
	return len(t.all) < before
}

// held reports whether a hold on some keys still stands. A late copy of its request may have been granted after the first broke.
// That counts only if it was granted by the timestamp at, since then every write before it is below that.
func (t *holdTable) held(id *pb.LockID, spans []*pb.Span, at int64, now time.Duration) bool {
	return slices.ContainsFunc(t.all, func(h hold) bool {
		return h.is(id) && now < h.expires && h.since <= at && len(keys.Subtract(spans, h.spans)) == 0
	})
}

// hasRival reports whether anyone but owner, and at least as old as age, has claimed any of some keys.
func (t *holdTable) hasRival(spans []*pb.Span, owner uint64, age int64, now time.Duration) bool {
	return slices.ContainsFunc(t.all, func(h hold) bool {
		return h.owner != 0 && h.owner != owner && h.age <= age && now < h.expires && keys.Meet(h.spans, spans)
	})
}

// claimsOn counts the claims that have been granted on a key.
func (t *holdTable) claimsOn(key []byte, now time.Duration) (n uint32) {
	for _, h := range t.all {
		if h.owner != 0 && now < h.expires && keys.Has(h.spans, key) {
			n++
		}
	}
	return n
}
