package mvcc

import (
	"bytes"
	"math"
	"strings"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A recovery gives a replica's keys to ranges with new ids. The versions stay where they are, but records are stored under the id.

// CopySpanDeletes gives a range its part of another's records of span deletes.
func (b *Batch) CopySpanDeletes(from uint64, to *pb.Range) {
	b.check(b.eachPending(spanDeletesFrom(from, 0), spanDeletesFrom(from, math.MaxInt64), func(key, value []byte) error {
		d := new(pb.SpanDelete)
		if err := pb.DecodeStored(d, value); err != nil {
			return err
		}
		if d = clipped(d, to.Span); len(d.Parts) == 0 {
			return nil
		}
		_, name, _ := splitRecordKey(key)
		changed, _ := timesOf(name)
		return setSpanDelete(b.batch, to.Id, changed, d)
	}))
}

// RecordsOf is Engine.Records for one range, as the batch would leave them.
func (b *Batch) RecordsOf(rangeID uint64) (records []Record, err error) {
	b.storeRewrites()
	lower, upper := recordBounds(rangeID)
	err = b.eachPending(lower, upper, func(key, value []byte) error {
		if _, name, _ := splitRecordKey(key); !strings.HasPrefix(name, SpanDeleteRecord) {
			records = append(records, Record{name, bytes.Clone(value)})
		}
		return nil
	})
	return records, err
}
