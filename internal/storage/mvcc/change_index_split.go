package mvcc

import (
	"bytes"
	"encoding/binary"
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A bad deploy causes splits, so the new half of one starts with a copy of the latest chunks. They are copied as they are, with the
// other half's keys, which is what the old half keeps too. The copy holds up other writes, so older chunks are left to a Rebuild.
const (
	inheritedChunks = 256
	inheritedTime   = int64(time.Hour / time.Microsecond)
)

// Split returns the index of the new half of the range, and stores its chunks. The engine must have all that was written before b.
func (x *ChangeIndex) Split(b *Batch, right *pb.Range, threshold int64) *ChangeIndex {
	half := *x
	half.rangeID, half.tail = right.Id, nil
	half.Dropped(threshold)
	for c := range x.tail.all() {
		if keys.Contains(right.Span, c.key) {
			half.tail = half.tail.append(c)
		}
	}
	after := x.inheritedAfter(b, threshold)
	if after > threshold {
		half.whole, half.resumed, half.onlyRewinds = threshold, max(after, x.gapEnd()), false
	} else if x.whole > threshold {
		b.SetRecord(right.Id, ChangeIndexRecord, binary.BigEndian.AppendUint64(nil, uint64(x.whole)))
	}
	copied := map[string]bool{}
	var s summary
	for _, part := range chunkParts { // the summaries come first
		lower, upper := chunkBounds(x.rangeID, part, after, math.MaxInt64)
		b.check(b.eachPending(lower, upper, func(key, value []byte) error {
			name := string(key[timeOffset:])
			if part == summaryPart {
				copied[name] = !s.decode(key, value) || bytes.Compare(s.lastKey, right.Span.Start) >= 0
			}
			if !copied[name] {
				return nil
			}
			key = bytes.Clone(key)
			binary.BigEndian.PutUint64(key[partOffset-8:], right.Id)
			return b.batch.Set(key, value, nil)
		}))
	}
	return &half
}

// gapEnd returns 0 if there is no gap.
func (x *ChangeIndex) gapEnd() int64 {
	if end, open := x.Gap(); open {
		return end
	}
	return 0
}

// inheritedAfter returns the time after which a new half is given the chunks. Unless that is the threshold, no chunk has changes on
// both sides of it. A Rebuild would otherwise list those that come before it a second time.
func (x *ChangeIndex) inheritedAfter(b *Batch, threshold int64) int64 {
	oldest := max(threshold, x.sealed-inheritedTime)
	// Chunk i has changes from earliest[i] to latest[i+1].
	var earliest []int64
	latest := []int64{oldest}
	var s summary
	lower, upper := chunkBounds(x.rangeID, summaryPart, oldest, math.MaxInt64)
	b.check(b.eachPending(lower, upper, func(key, value []byte) error {
		if !s.decode(key, value) {
			return errMalformedIndex
		}
		earliest, latest = append(earliest, s.earliest), append(latest, s.latest)
		return nil
	}))
	if oldest == threshold && len(earliest) <= inheritedChunks {
		return threshold
	}
	after, lowest := latest[len(earliest)], int64(math.MaxInt64)
	for i := len(earliest) - 1; i >= max(0, len(earliest)-inheritedChunks); i-- {
		if lowest = min(lowest, earliest[i]); latest[i] < lowest {
			after = latest[i]
		}
	}
	return min(after, x.sealed)
}
