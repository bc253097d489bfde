package mvcc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The model has a threshold for each first byte.
func TestThresholdsEqualOneForEachKey(t *testing.T) {
	const size = 12
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func() (from, to int, span *pb.Span) {
			from = random.IntN(size)
			to = from + 1 + random.IntN(size-from)
			return from, to, &pb.Span{Start: []byte{byte(from)}[:min(from, 1)], End: []byte{byte(to)}[:min(size-to, 1)]}
		}
		low, high, bounds := draw()
		var got Thresholds
		want := make([]int64, size)
		for round := range int64(20) {
			limit := 10*round + random.Int64N(30)
			allowed, before, old := slices.Repeat([]int64{limit}, size), slices.Clone(want), got
			var pins []*pb.Pin
			for range random.IntN(4) {
				from, to, span := draw()
				pin := &pb.Pin{At: random.Int64N(limit + 10), Spans: []*pb.Span{span}}
				for pins = append(pins, pin); from < to; from++ {
					allowed[from] = min(allowed[from], pin.At)
				}
			}
			got = got.Raise(bounds, limit, pins)
			released, releasedAny := old.Released(got)
			for k := low; k < high; k++ {
				if want[k] = max(want[k], allowed[k]); got.OfKey([]byte{byte(k), 7}) != want[k] {
					t.Fatalf("seed %d: key %d has not the threshold %d in %v", seed, k, want[k], got)
				}
				if before[k] < min(want[k], old.Highest) && (!releasedAny || released > before[k]) {
					t.Fatalf("seed %d: key %d was not released from %d", seed, k, before[k])
				}
			}
			from, to, span := draw()
			if from, to = max(from, low), min(to, high); from >= to {
				continue
			}
			if span = keys.Intersect(span, bounds); got.Of(span) != slices.Max(want[from:to]) {
				t.Fatalf("seed %d: %v has not the threshold %d in %v", seed, span, slices.Max(want[from:to]), got)
			}
			if random.IntN(10) == 0 { // a split
				low, high, bounds, got = from, to, span, got.Clip(span)
			}
		}
	}
}

func TestTooManyPinnedSpansHoldTheirRange(t *testing.T) {
	pin := &pb.Pin{At: 10}
	for n := range mostPinned + 1 {
		pin.Spans = append(pin.Spans, keys.Point([]byte{byte(n >> 8), byte(n)}))
	}
	if got := (Thresholds{}).Raise(keys.All(), 50, []*pb.Pin{pin}); got.Highest != 10 || len(got.Pinned) > 0 {
		t.Errorf("the threshold is %d, with %d pinned spans", got.Highest, len(got.Pinned))
	}
}

func TestAPinHoldsOnlyItsOwnKeys(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"other", "pinned"} {
		f.put(key, 5, "older", "")
		f.put(key, 10, "old", "")
		f.put(key, 20, gone, "")
		for at := range int64(3) {
			f.commit(func(b *Batch) { b.NoteSpanDelete(0, keys.Prefix([]byte(key)), 20+at, Stored{}) })
		}
	}
	f.view.Threshold, f.view.Pinned = 50, []*pb.Pinned_Part{{Span: keys.Point([]byte("pinned")), Threshold: 15}}
	left := func(versions, spanDeletes int) {
		t.Helper()
		f.read(func(r *Reader) {
			if found, err := r.SpanDeletes(everything, 0, 50); f.stored() != versions || len(found) != spanDeletes {
				t.Errorf("%d versions and %d span deletes are left: %v", f.stored(), len(found), err)
			}
		})
	}
	f.collect(0, 50, 1, func() {
		f.want("pinned", 15, "old@10")
		f.want("pinned", 50, "(gone)@20")
		f.want("other", 50, "never")
	})
	left(2, 3)
	f.read(func(r *Reader) {
		_, getErr := r.Get([]byte("other"), 15)
		_, sinceErr := r.ChangedSince(keys.Prefix([]byte("p")), 15, 100)
		r.Confine(everything)
		for _, err := range []error{getErr, sinceErr, r.Readable(15)} {
			if !pb.Is(err, pb.Code_TOO_OLD) {
				t.Errorf("a read beyond the pin ended with %v", err)
			}
		}
	})
	f.view.Pinned = nil
	f.collect(15, 50, 1, func() {})
	left(0, 0)
}
