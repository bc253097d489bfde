package chain

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// shape is how many writes of a transaction have each standing. It has size writes in all.
type shape struct{ size, switched, unswitched, left int }

// checksumOf spreads some transactions over three ranges, and returns the sum of their checksums and the true counts.
func checksumOf(r *rand.Rand, shapes []shape) (sum *Checksum, want Transactions) {
	var ranges [3]Checksum
	var entered [3]uint64
	for _, s := range shapes {
		txn := r.Uint64()
		for i := range s.switched + s.unswitched + s.left {
			w, in := Write{Txn: txn, Count: int32(s.size), Counted: true}, r.IntN(len(ranges))
			if i < s.switched {
				w.Role = Leaves
			}
			ranges[in].Enter([]Write{w, {Txn: 2, Count: 9}}, i >= s.switched+s.unswitched)
			entered[in]++
		}
		if s.switched > 0 {
			want.All, want.Returning, want.Short = want.All+1, want.Returning+txn&Returning, want.Short+bit(s.switched+s.unswitched+s.left < s.size)
		}
	}
	sum = new(Checksum)
	for i := range ranges {
		sum.Merge(ranges[i].Pack(), entered[i])
	}
	return sum, want
}

func TestAChecksumCountsTheUsualDamage(t *testing.T) {
	for name, kinds := range map[string][]shape{
		"transactions of many sizes":     {{1, 1, 0, 0}, {1, 0, 1, 0}, {2, 2, 0, 0}, {2, 0, 0, 2}, {7, 7, 0, 0}, {300, 300, 0, 0}},
		"a counter that is left":         {{4, 3, 0, 1}, {1, 0, 0, 1}, {5, 3, 0, 2}},
		"some that are already undone":   {{4, 3, 0, 1}, {4, 0, 3, 1}},
		"an undo that lacks the counter": {{4, 3, 0, 0}, {3, 2, 0, 0}},
	} {
		sum, want := checksumOf(rand.New(rand.NewPCG(1, 2)), slices.Repeat(kinds, 1000))
		if got, shown := sum.Transactions(); !shown || got != want {
			t.Errorf("%s: got %+v (%t), want %+v", name, got, shown, want)
		}
	}
}

// Few small transactions most often have totals that could pass for others'.
func TestAChecksumIsRightOrSaysNothing(t *testing.T) {
	r, answers := rand.New(rand.NewPCG(3, 4)), 0
	for range 20_000 {
		size, shapes := 1+r.IntN(6), make([]shape, 1+r.IntN(4))
		for i := range shapes {
			s := shape{size: size, switched: r.IntN(size + 1)}
			rest := []int{0, size - s.switched, r.IntN(size - s.switched + 1)}[r.IntN(3)]
			s.left = []int{rest, r.IntN(rest + 1)}[r.IntN(2)]
			s.unswitched = rest - s.left
			shapes[i] = s
		}
		sum, want := checksumOf(r, shapes)
		if got, shown := sum.Transactions(); shown && got != want {
			t.Fatalf("%+v: got %+v, want %+v", shapes, got, want)
		} else if shown {
			answers++
		}
	}
	if answers < 5000 {
		t.Errorf("it gave only %d answers", answers)
	}
}

func TestAChecksumSaysNothingOfWritesThatItCannotAccountFor(t *testing.T) {
	for name, w := range map[string]Write{"no count": {Count: Unknown}, "a span delete": {Count: 1, Kind: Pass}, "a sum of spans": {Count: 1, SpanSum: 5}} {
		var page, sum Checksum
		w.Role, w.Counted = Leaves, true
		page.Enter([]Write{w, {Count: 1, Role: Leaves, Counted: true}}, false)
		sum.Merge(page.Pack(), 2)
		if got, shown := sum.Transactions(); shown {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestTimesArePackedInOrder(t *testing.T) {
	packed := PackTimes([]int64{1e15, 1e15, 1e15 + 1, 1e15 + 2000})
	if got, ok := UnpackTimes(nil, packed); !ok || !slices.Equal(got, []int64{1e15, 1e15 + 1, 1e15 + 2000}) {
		t.Errorf("got %v", got)
	}
	for _, malformed := range [][]byte{packed[:len(packed)-1], {5, 0}} {
		if _, ok := UnpackTimes(nil, malformed); ok {
			t.Errorf("%x was unpacked", malformed)
		}
	}
}
