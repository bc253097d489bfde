package feed

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Scope is a digest of the spans and the partition that a feed lists. Zero stands for any, as in the cursors of releases before 0.5.0.
type Scope uint64

// ScopeOf returns a feed's scope. Stored cursors rely on the result, so it must never change.
func ScopeOf(spans []*pb.Span, partition *pb.Partition) Scope {
	var text []byte
	for _, span := range keys.Normalize(spans) {
		text = fmt.Appendf(text, "%x-%x ", span.Start, span.End)
	}
	if partition.GetCount() > 1 {
		text = fmt.Appendf(text, "%d/%d %t", partition.Index, partition.Count, partition.ByKey)
	}
	return Scope(xxhash.Sum64(text) | 1)
}

// PartitionOf returns one of a named feed's partitions.
func PartitionOf(f *pb.Feed, index uint32) *pb.Partition {
	return &pb.Partition{Index: index, Count: uint32(len(f.Partitions)), ByKey: f.ByKey}
}

// Check refuses a cursor for a feed, unless the feed that gave it out is known to have listed all of that one's changes.
func (s Scope) Check(spans []*pb.Span, partition *pb.Partition) error {
	all := []*pb.Span{keys.All()}
	if slices.Contains([]Scope{0, ScopeOf(spans, partition), ScopeOf(spans, nil), ScopeOf(all, partition), ScopeOf(all, nil)}, s) {
		return nil
	}
	return pb.Errorf(pb.Code_INVALID, "the cursor is from a feed of other keys or another partition, so changes before it would be skipped; "+
		"give the same keys and partition, or start from a time")
}
