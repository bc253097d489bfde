package keys

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestPiecesAddUpToTheirSet(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spans := rapid.SliceOfN(rapid.Custom(drawSpan), 0, 4)
		set, cuts := Normalize(spans.Draw(t, "set")), Normalize(spans.Draw(t, "cuts"))
		inside, outside := Common(set, cuts), Subtract(set, cuts)
		if Sum(inside)+Sum(outside) != Sum(set) || (Sum(inside) == Sum(set)) != (len(outside) == 0) {
			t.Fatalf("%v and %v of %v sum to %d and %d of %d", inside, outside, set, Sum(inside), Sum(outside), Sum(set))
		}
	})
}

func TestSummedAgreesWithSum(t *testing.T) {
	var s Summed
	for first := byte(10); first < 40; first += 4 {
		s.Set = append(s.Set, &pb.Span{Start: []byte{first}, End: []byte{first + 2}})
	}
	for start := range byte(45) {
		for end := start + 1; end < 45; end++ {
			if bounds := (&pb.Span{Start: []byte{start}, End: []byte{end}}); s.Sum(bounds) != Sum(Clip(s.Set, bounds)) {
				t.Fatalf("it is wrong within %v", bounds)
			}
		}
	}
}

func TestSumIsAsVersionsStoredIt(t *testing.T) {
	if got := Sum([]*pb.Span{Prefix([]byte("cart/")), {Start: []byte("z")}}); got != 0xd71d7cd5 {
		t.Errorf("the sum is %#x", got)
	}
}
