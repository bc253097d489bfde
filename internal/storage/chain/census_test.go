package chain

import (
	"math"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestWhichChainsAreInert(t *testing.T) {
	add := func(role Role, n int64) Write { return Write{At: 9, Kind: Add, Number: n, Role: role} }
	put := func(role Role) Write { return Write{At: 9, Kind: Text, Role: role, Moved: role == Goes} }
	number := func(n int64) Value { return Value{Kind: Number, Number: n} }
	for name, c := range map[string]struct {
		base   Value
		writes []Write
		want   bool
	}{
		"a bad put":                               {Value{}, []Write{put(Leaves)}, true},
		"a bad put over a good one":               {Value{}, []Write{put(StaysOn), put(Leaves)}, true},
		"a good put over a bad one":               {Value{}, []Write{put(Leaves), put(StaysOn)}, false},
		"a bad put over another":                  {Value{}, []Write{put(Leaves), put(Leaves)}, false},
		"two puts that both go":                   {Value{}, []Write{put(Goes), put(Goes)}, true},
		"a put that returns over one gone":        {Value{}, []Write{put(Goes), put(Returns)}, false},
		"a bad put over a debt":                   {number(-1), []Write{put(Leaves)}, false},
		"a withdrawal that was covered":           {number(10), []Write{add(Leaves, 50), add(StaysOn, -10)}, true},
		"one that took the bad deposit":           {number(10), []Write{add(Leaves, 50), add(StaysOn, -11)}, false},
		"one that a later deposit covers":         {number(10), []Write{add(Leaves, 50), add(StaysOn, -11), add(StaysOn, 1)}, true},
		"an earlier deposit counts once":          {number(0), []Write{add(StaysOn, 5), add(Leaves, 50), add(StaysOn, -6)}, false},
		"adds to nothing":                         {Value{}, []Write{add(Leaves, 5), add(StaysOn, 5)}, false},
		"a key that only recent adds made":        {Value{}, []Write{add(StaysOn, 5), add(Leaves, 5)}, false},
		"an overflow without the bad debit":       {number(math.MaxInt64 - 1), []Write{add(Leaves, -5), add(StaysOn, 5)}, false},
		"a span delete over a bad deletion":       {Value{}, []Write{{Role: Leaves}, {Kind: Pass, Role: StaysOn}}, false},
		"an add over a bad put of a number":       {Value{Kind: Text}, []Write{{Kind: Number, Number: 1, Role: Leaves}, add(StaysOn, 1)}, false},
		"the least amount, which has no negative": {number(0), []Write{add(Leaves, math.MinInt64)}, false},
	} {
		if got := Inert(c.base, c.writes, 5); got != c.want {
			t.Errorf("%s: inert is %t", name, got)
		}
	}
}

func TestACensusHasTheSumsOfSpans(t *testing.T) {
	var c pb.Census
	Enter(&c, []Write{
		{At: 6, Txn: 2, Count: math.MaxInt32, SpanSum: math.MaxUint32, Kind: Number, Number: 1, Counted: true},
		{At: 7, Txn: 4, SpanSum: 8, Kind: Pass, Number: 9, Counted: true},
	}, 5)
	first, rest := CutCounted(c.Writes, 5)
	if cut, _ := CutCounted(rest[:len(rest)-1], 5); cut.At != 0 {
		t.Errorf("a write that was cut short reads as %+v", cut)
	}
	second, rest := CutCounted(rest, 5)
	want := [...]Counted{{Txn: 2, At: 6, Count: math.MaxInt32, SpanSum: math.MaxUint32}, {Txn: 4, At: 7, SpanSum: 8, Piece: 9, Pass: true}}
	if got := [...]Counted{first, second}; got != want || len(rest) > 0 {
		t.Errorf("got %+v", got)
	}
}

func TestACensusHasEachWriteThatCounts(t *testing.T) {
	var c pb.Census
	Enter(&c, []Write{
		{At: 3, Txn: 2, Count: Unknown, Role: Leaves, Counted: true, Held: true},
		{At: 8, Txn: 4, Count: 2, Role: StaysOn},
		{At: 9, Txn: 6, Count: 0, Kind: Pass, Counted: true},
		{At: 10, Txn: 7<<33 | Returning, Count: 1, Alone: true, Role: Returns, Counted: true},
	}, 5)
	first, rest := CutCounted(c.Writes, 5)
	if cut, _ := CutCounted(rest[:len(rest)-1], 5); cut.At != 0 {
		t.Errorf("a write that was cut short reads as %+v", cut)
	}
	second, rest := CutCounted(rest, 5)
	got, want := [...]Counted{first, second}, [...]Counted{{2, 3, Unknown, 0, 0, false, true, true}, {6, 9, 0, 0, 0, true, false, false}}
	if got != want || len(rest) > 0 || len(c.Alone) != 1 || c.Alone[0] != 7 || c.Concerned != 1 || c.Returning != 1 || c.LastChosen != 3 {
		t.Errorf("got %+v of %v", got, &c)
	}
}
