package rows

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// MaxSamples is how many changes a summary keeps as samples.
const MaxSamples = 10

// Sample cuts a change's values short, and returns it.
func Sample(change *pb.Change) *pb.Change {
	const sampleBytes = 1 << 10
	for _, v := range []*pb.Version{change.Before, change.After, change.Undamaged} {
		if len(v.GetValue()) > sampleBytes {
			v.Value = slices.Clone(v.Value[:sampleBytes])
		}
	}
	return change
}

// MaxPrefixes bounds a summary's list of prefixes.
const MaxPrefixes = 256

// AddPrefixes returns the sum of two lists that are sorted by prefix, or as much of it as MaxPrefixes allows.
func AddPrefixes(into, from []*pb.PrefixCount) []*pb.PrefixCount {
	sum := merge(into, from, func(a, b *pb.PrefixCount) int { return bytes.Compare(a.Prefix, b.Prefix) }, func(a, b *pb.PrefixCount) *pb.PrefixCount {
		return &pb.PrefixCount{Prefix: a.Prefix, Count: a.Count + b.Count}
	})
	return sum[:min(len(sum), MaxPrefixes)]
}

// AddSummary adds from, a summary of other keys, to into. Tags stay sorted by name and the
// samples are those with the lowest keys, so the order of additions does not matter.
func AddSummary(into, from *pb.Summary) {
	into.BroughtBack, into.Estimated = into.BroughtBack+from.GetBroughtBack(), into.Estimated || from.GetEstimated()
	into.Data = AddPrefixes(into.Data, from.GetData())
	into.Tags = merge(into.Tags, from.GetTags(), CompareTags, func(a, b *pb.TagSummary) *pb.TagSummary {
		return &pb.TagSummary{
			Tag: a.Tag, Changed: a.Changed + b.Changed, Created: a.Created + b.Created, Deleted: a.Deleted + b.Deleted,
			Unchanged: a.Unchanged + b.Unchanged, Conflicts: a.Conflicts + b.Conflicts, Discarded: a.Discarded + b.Discarded,
			FirstWrite: Earlier(a.FirstWrite, b.FirstWrite), LastWrite: max(a.LastWrite, b.LastWrite),
		}
	})
	samples := slices.Concat(into.Samples, from.GetSamples())
	slices.SortFunc(samples, func(a, b *pb.Change) int { return bytes.Compare(a.GetKey(), b.GetKey()) })
	into.Samples = samples[:min(len(samples), MaxSamples)]
}

// CompareTags is the order of Summary.Tags.
func CompareTags(a, b *pb.TagSummary) int { return cmp.Compare(a.Tag, b.Tag) }

// Earlier returns the lower of two timestamps, where 0 stands for none.
func Earlier(a, b int64) int64 {
	if a == 0 || b != 0 && b < a {
		return b
	}
	return a
}

// merge joins two sorted lists without modifying them or their elements.
func merge[T any](a, b []T, compare func(T, T) int, sum func(T, T) T) []T {
	if len(b) == 0 {
		return a
	}
	merged := make([]T, 0, max(len(a), len(b)))
	for len(a) > 0 && len(b) > 0 {
		switch order := compare(a[0], b[0]); {
		case order < 0:
			merged, a = append(merged, a[0]), a[1:]
		case order > 0:
			merged, b = append(merged, b[0]), b[1:]
		default:
			merged, a, b = append(merged, sum(a[0], b[0])), a[1:], b[1:]
		}
	}
	return append(append(merged, a...), b...)
}
