package mvcc

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// regionsBeside are those that are ordered by users' keys, and hold no versions. Their entries go wherever a range's keys go.
var regionsBeside = []byte{regionReceipts, regionStaged}

func (b *Batch) clearRegion(region byte, span *pb.Span) {
	lower, upper := regionBounds(region, span)
	b.check(b.batch.DeleteRange(lower, upper, nil))
}

func (b *Batch) clearBeside(span *pb.Span) {
	for _, region := range regionsBeside {
		b.clearRegion(region, span)
	}
}

// addBeside takes a snapshot's next entry in those regions. They come after its versions.
func (in *Incoming) addBeside(key, value []byte) error {
	if in.besideTable {
		return in.table.Set(key, value)
	}
	if err := in.beside.Set(key, value, nil); err != nil || in.beside.Len() <= smallSnapshot {
		return err
	}
	return in.beginBesideTable()
}

// beginBesideTable starts the one table that has all of those entries. An ingestion can cut out only one
// interval of old data, which is that of the versions, so this table deletes the old entries itself.
func (in *Incoming) beginBesideTable() error {
	in.besideTable = true
	if err := drain(&in.small, in.addToTable); err != nil {
		return err
	}
	if err := in.nextTable(); err != nil {
		return err
	}
	// A table that reached into the staged region needlessly would overlap the receipts of every later range.
	for _, region := range regionsBeside {
		if lower, upper := regionBounds(region, in.span); region == regionReceipts || in.engine.mayHold(lower, upper) {
			if err := in.table.DeleteRange(lower, upper); err != nil {
				return err
			}
		}
	}
	return drain(&in.beside, in.table.Set)
}

// replacesBeside reports whether the node may have such entries in a span that a snapshot must remove.
func (in *Incoming) replacesBeside(span *pb.Span) bool {
	return in.space == User && slices.ContainsFunc(regionsBeside, func(region byte) bool { return in.engine.mayHold(regionBounds(region, span)) })
}

// dropStrays follows an ingestion. It removes the entries of the keys that the replica had, and the snapshot does not.
func (in *Incoming) dropStrays(had *pb.Span) error {
	b := in.engine.NewBatch()
	for _, span := range keys.Subtract([]*pb.Span{had}, []*pb.Span{in.span}) {
		if b.replace(in.space, span); in.replacesBeside(span) {
			b.clearBeside(span)
		}
	}
	return b.Commit()
}
