package keys

import (
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// universe has a key in every gap between the bounds that drawSpan uses.
var universe = []string{"", "a", "a\x00", "aa", "b", "c", "\xff", "\xff\xff"}

func drawSpan(t *rapid.T) *pb.Span {
	bound := rapid.SampledFrom(universe)
	return &pb.Span{Start: []byte(bound.Draw(t, "start")), End: []byte(bound.Draw(t, "end"))}
}

func members(spans ...*pb.Span) (bits uint) {
	for i, key := range universe {
		if slices.ContainsFunc(spans, func(s *pb.Span) bool { return Contains(s, []byte(key)) }) {
			bits |= 1 << i
		}
	}
	return bits
}

func TestSetsAgreeWithTheirKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		raw := rapid.SliceOfN(rapid.Custom(drawSpan), 0, 4)
		rawA := raw.Draw(t, "a")
		a, b := Normalize(rawA), Normalize(raw.Draw(t, "b"))
		check := func(name string, set []*pb.Span, want uint) {
			if !IsSet(set) || members(set...) != want {
				t.Fatalf("%s gave %v", name, set)
			}
		}
		check("Normalize", a, members(rawA...))
		check("Subtract", Subtract(a, b), members(a...)&^members(b...))
		check("Common", Common(a, b), members(a...)&members(b...))
		for _, bounds := range b {
			check("Clip", Clip(a, bounds), members(a...)&members(bounds))
		}
		if Meet(a, b) != (members(a...)&members(b...) != 0) {
			t.Fatal("Meet is wrong")
		}
		for i, key := range universe {
			if Has(a, []byte(key)) != (members(a...)&(1<<i) != 0) {
				t.Fatalf("Has(%q) is wrong", key)
			}
		}
	})
}

func TestPrefixCarries(t *testing.T) {
	for prefix, end := range map[string]string{"a": "b", "a\xff": "b", "\xff\xff": ""} {
		if got := Prefix([]byte(prefix)); string(got.Start) != prefix || string(got.End) != end {
			t.Errorf("Prefix(%q) = %s", prefix, Format(got))
		}
	}
}
