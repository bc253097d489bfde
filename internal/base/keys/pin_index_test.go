package keys

import (
	"math/rand/v2"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestPinIndexEqualsAskingEachPinOfEachKey(t *testing.T) {
	const letters, edge = 12, 8
	rng := rand.New(rand.NewPCG(1, 1))
	key := func(i int) []byte { return []byte{byte(i)}[:min(i%letters, 1)] } // the first and the one past the last are empty
	someSpans := func() (spans []*pb.Span) {
		for range 1 + rng.IntN(3) {
			start := rng.IntN(letters)
			spans = append(spans, &pb.Span{Start: key(start), End: key(start + 1 + rng.IntN(letters-start))})
		}
		return Normalize(spans)
	}
	oldest := func(pins []*pb.Pin, key []byte) (at int64, over int) {
		at = unpinned
		for _, pin := range pins {
			if Has(pin.Spans, key) {
				at, over = min(at, pin.At), over+1
			}
		}
		return at, over
	}
	for range 2000 {
		var pins []*pb.Pin
		for range rng.IntN(5) {
			pins = append(pins, &pb.Pin{Spans: someSpans(), At: 1 + rng.Int64N(10)})
		}
		index, asked, want := IndexPins(pins), someSpans(), int64(0)
		for i := range letters {
			at, _ := oldest(pins, key(i))
			if got, over := oldest(index.Oldest(), key(i)); got != at || over > 1 {
				t.Fatalf("%v became %v", pins, index.Oldest())
			}
			if Has(asked, key(i)) {
				want = max(want, min(at, edge))
			}
		}
		if got := index.From(asked, edge); got != want {
			t.Fatalf("under %v, %v is pinned from %d, want %d", pins, asked, got, want)
		}
	}
}

func TestAPinKeepsMoreThanItLetsBeRead(t *testing.T) {
	spans := []*pb.Span{Prefix([]byte("a"))}
	index := IndexPins([]*pb.Pin{{Spans: spans, At: 5}, {Spans: spans, At: 7, KeepsFrom: 3}})
	if from, oldest := index.From(spans, 9), index.Oldest(); from != 5 || len(oldest) != 1 || oldest[0].At != 3 {
		t.Errorf("the keys can be read from %d, and are kept by %v", from, oldest)
	}
}
