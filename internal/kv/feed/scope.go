package feed

import (
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Scope is a digest of the spans and the partition that a feed lists. Zero is none. A named feed's stored cursors have none, since the feed has the spans.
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

// AnyScope is that of a feed of everything, whose cursors every feed accepts.
func AnyScope() Scope { return ScopeOf([]*pb.Span{keys.All()}, nil) }

// CheckScope refuses a cursor for a feed, unless the feed that gave it out is known to have listed all of that one's changes.
func (c Cursor) CheckScope(spans []*pb.Span, partition *pb.Partition) error {
	switch {
	case c.Scope == 0:
		return pb.Errorf(pb.Code_INVALID, "the cursor is from release 0.4.0, and does not say which keys it has covered, so changes before it could be skipped; "+
			"start a named feed without it, or a feed of the same keys from the time %d (--from), which may repeat the changes of one timestamp", c.Resolved())
	case slices.Contains([]Scope{ScopeOf(spans, partition), ScopeOf(spans, nil), ScopeOf([]*pb.Span{keys.All()}, partition), AnyScope()}, c.Scope):
		return nil
	}
	return pb.Errorf(pb.Code_INVALID, "the cursor is from a feed of other keys or another partition, so changes before it would be skipped; "+
		"give the same keys and partition, or start from a time")
}
