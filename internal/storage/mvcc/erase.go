package mvcc

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// This file deletes erased keys, and scrub.go gets what has been deleted out of the files.

// scrubbedKey holds the id of the last erasure whose values are in none of the node's files, and then scrubEdition.
var scrubbedKey = appendPrefix(nil, regionOwn, []byte("scrubbed"))

// scrubEdition rises whenever scrubs come to take more, so that an upgraded node scrubs once again. Release 0.4.0 wrote none, and left the
// values that were quoted elsewhere. Releases 0.5.0 and 0.6.0 wrote 1, and left those in the refusals of restores.
const scrubEdition = 2

// Erase deletes every version in a span of users' keys, and their receipts. The files then count as not scrubbed.
func (b *Batch) Erase(span *pb.Span) {
	b.clearVersions(User.bounds(span))
	for _, anchors := range keys.ErasedReceipts([]*pb.Span{span}) {
		b.clearRegion(regionReceipts, anchors)
	}
	b.clearRegion(regionStaged, span)
	b.replace(User, span)
	b.check(b.batch.Delete(scrubbedKey, nil))
}

// SetScrubbed records that the node's files have no value of the erasures up to an id.
func (b *Batch) SetScrubbed(id uint64) {
	b.check(b.batch.Set(scrubbedKey, append(binary.AppendUvarint(nil, id), scrubEdition), nil))
}

// Scrubbed returns what SetScrubbed has recorded since the last Erase, or 0.
func (e *Engine) Scrubbed() (uint64, error) {
	value, closer, err := e.db.Get(scrubbedKey)
	if errors.Is(err, pebble.ErrNotFound) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	id, n := binary.Uvarint(value)
	if n == len(value) || value[len(value)-1] < scrubEdition {
		id = 0
	}
	return id, closer.Close()
}

// DropChangeIndex deletes a range's index of changes. Its replica must open a new one, without a record.
func (b *Batch) DropChangeIndex(rangeID uint64) {
	lower, upper := indexBounds(rangeID)
	b.check(b.batch.DeleteRange(lower, upper, nil))
	b.DeleteRecord(rangeID, ChangeIndexRecord)
}

// The facts of a change have its value if that is a number. Both halves of a split keep chunks with
// each other's keys, so such a value can be in the index of a range that does not hold its key.

func hasNumber(facts []byte) bool {
	return len(facts) > 0 && chain.Kind(facts[0]&factKind) >= chain.Number
}

// TailHasValues reports whether the changes in memory have the value of a key in a set.
func (x *ChangeIndex) TailHasValues(set []*pb.Span) bool {
	for c := range x.tail.all() {
		if hasNumber(c.facts) && keys.Has(set, c.key) {
			return true
		}
	}
	return false
}

// ChangeIndexesWithValues returns the ranges whose chunks have the value of a key in a set.
func (e *Engine) ChangeIndexesWithValues(set []*pb.Span) (rangeIDs []uint64, err error) {
	lower, _ := indexBounds(0)
	_, upper := indexBounds(math.MaxUint64)
	it, err := e.db.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return nil, err
	}
	var s summary
	for it.First(); it.Valid() && err == nil; e.yield() {
		id, found := binary.BigEndian.Uint64(it.Key()[partOffset-8:]), false
		if it.Key()[partOffset] < summaryPart {
			it.SeekGE(chunkKey(id, summaryPart, 0, nil))
			continue
		}
		if !s.decode(it.Key(), it.Value()) {
			err = errMalformedIndex
		} else if len(keys.Overlapping(set, &pb.Span{Start: s.firstKey, End: keys.Next(s.lastKey)})) > 0 {
			found, err = e.chunkHasValues(s.key, set)
		}
		if it.Next(); found {
			_, end := indexBounds(id)
			rangeIDs = append(rangeIDs, id)
			it.SeekGE(end)
		}
	}
	return rangeIDs, errors.Join(err, it.Close())
}

func (e *Engine) chunkHasValues(summaryKey []byte, set []*pb.Span) (found bool, _ error) {
	var parts [2][]byte
	for i, part := range []byte{bodyPart, factsPart} {
		value, closer, err := e.db.Get(partKey(summaryKey, part))
		if errors.Is(err, pebble.ErrNotFound) { // it has just been collected, or is too old to have facts
			return false, nil
		} else if err != nil {
			return false, err
		}
		defer closer.Close()
		parts[i] = value
	}
	b := bodyReader{body: parts[0], facts: parts[1]}
	for !found && b.next() {
		found = hasNumber(b.facts[b.fact:min(b.factsRead, len(b.facts))]) && keys.Has(set, b.key)
	}
	if b.malformed {
		return false, errMalformedIndex
	}
	return found, nil
}
