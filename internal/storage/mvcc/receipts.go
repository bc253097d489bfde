package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The receipts of idempotency keys have a region of their own, which is ordered by their anchors as the users' keys are:
//
//	key     regionReceipts | anchor | 0x00 | id (16 bytes) | ^timestamp (8 bytes, big-endian) | 0x19
//	value   0x01 if the conditions held, else 0x00 | digest (16 bytes)
//
// So a split moves none, whatever copies or erases a span of keys can find them, and no scan or rewind meets them.
//
// The timestamp is in the key because replicas collect at their own pace. Once a receipt has expired on the leader, its
// id can be used again. A follower that is just deleting the old receipt must not delete the new one.

const (
	receiptSuffixBytes = keys.HashBytes + 8 + 1
	receiptValueBytes  = 1 + keys.HashBytes
)

var errMalformedReceipt = fmt.Errorf("storage holds a receipt with an unknown layout: %w", pb.ErrUnknown)

func appendReceiptKey(buf, anchor, id []byte, at int64) []byte {
	buf = append(appendPrefix(buf, regionReceipts, anchor), id...)
	return append(binary.BigEndian.AppendUint64(buf, ^uint64(at)), receiptSuffixBytes)
}

// decodeReceipt returns a receipt that points into its arguments, or nil if they are not one.
func decodeReceipt(key, value []byte) *pb.KeyReceipt {
	n := len(key) - receiptSuffixBytes
	if n < 2 || key[0] != regionReceipts || split(key) != n || key[n-1] != 0 || len(value) != receiptValueBytes || value[0] > 1 {
		return nil
	}
	return &pb.KeyReceipt{
		Anchor: nameOf(key[:n]), Id: key[n : n+keys.HashBytes], At: int64(^binary.BigEndian.Uint64(key[n+keys.HashBytes:])),
		Succeeded: value[0] == 1, Digest: value[1:],
	}
}

// receiptTime returns the timestamp in a Pebble key, if that is a receipt's.
func receiptTime(key []byte) (at int64, ok bool) {
	if len(key) < receiptSuffixBytes+2 || key[0] != regionReceipts || key[len(key)-1] != receiptSuffixBytes {
		return 0, false
	}
	return int64(^binary.BigEndian.Uint64(key[len(key)-suffixBytes:])), true
}

// receiptBounds returns the Pebble keys that enclose the receipts whose anchors are in a span.
func receiptBounds(span *pb.Span) (lower, upper []byte) { return regionBounds(regionReceipts, span) }

// AddReceipt stores a receipt, and returns the bytes that it counts for in the size of its range.
func (b *Batch) AddReceipt(r *pb.KeyReceipt) uint64 {
	var value [receiptValueBytes]byte
	if copy(value[1:], r.Digest); r.Succeeded {
		value[0] = 1
	}
	b.scratch = appendReceiptKey(b.scratch[:0], r.Anchor, r.Id, r.At)
	b.check(b.batch.Set(b.scratch, value[:], nil))
	return uint64(len(b.scratch) + len(value))
}

// Receipt returns the newest receipt with an anchor and an id, or nil.
func (r *Reader) Receipt(anchor, id []byte) (*pb.KeyReceipt, error) {
	if !r.begin() {
		return nil, r.key.err
	}
	sought := appendReceiptKey(nil, anchor, id, math.MaxInt64)
	if !r.it.SeekPrefixGE(sought) || !bytes.HasPrefix(r.it.Key(), sought[:split(sought)+len(id)]) {
		return nil, r.it.Error()
	}
	found, err := receiptAt(r.it)
	return found.CloneVT(), err
}

func receiptAt(it *pebble.Iterator) (*pb.KeyReceipt, error) {
	value, err := it.ValueAndErr()
	if found := decodeReceipt(it.Key(), value); found != nil || err != nil {
		return found, err
	}
	return nil, errMalformedReceipt
}

// EachReceipt visits the receipts whose anchors are in a span, in order, until visit returns false. A receipt is valid only
// during its visit. A pass starts with from nil. If it was stopped, it can go on from resume, with the receipt that stopped it.
func (r *Reader) EachReceipt(span *pb.Span, from []byte, visit func(*pb.KeyReceipt) bool) (resume []byte, err error) {
	lower, upper := receiptBounds(span)
	if from != nil {
		lower = from
	}
	return r.eachReceipt(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}, visit)
}

// EachReceiptBetween is EachReceipt for those decided after one timestamp and up to another. It skips the blocks that have
// none, but may still visit others. Unless from is nil, it starts with that receipt of the span's first key.
func (r *Reader) EachReceiptBetween(span *pb.Span, from *pb.KeyReceipt, after, upTo int64, visit func(*pb.KeyReceipt) bool) error {
	lower, upper := receiptBounds(span)
	if from != nil {
		lower = appendReceiptKey(nil, span.Start, from.Id, from.At)
	}
	_, err := r.eachReceipt(&pebble.IterOptions{LowerBound: lower, UpperBound: upper, PointKeyFilters: timeFilter(after, upTo)}, visit)
	return err
}

func (r *Reader) eachReceipt(options *pebble.IterOptions, visit func(*pb.KeyReceipt) bool) (resume []byte, err error) {
	if r.view.Space != User || !r.begin() {
		return nil, r.key.err
	}
	it, err := r.it.Clone(pebble.CloneOptions{IterOptions: options})
	if err != nil {
		return nil, err
	}
	for it.First(); it.Valid() && resume == nil && err == nil; it.Next() {
		var receipt *pb.KeyReceipt
		if receipt, err = receiptAt(it); err == nil && !visit(receipt) {
			resume = bytes.Clone(it.Key())
		}
	}
	return resume, errors.Join(err, it.Close())
}

func receiptSize(r *pb.KeyReceipt) uint64 {
	return uint64(len(r.Anchor) + 2 + receiptSuffixBytes + receiptValueBytes)
}

// collectReceipts takes one step towards deleting the receipts that have expired. One lasts for as long as the history
// of its anchor does, pins included, and at least until View.ReceiptsFrom has passed it.
func (r *Reader) collectReceipts(edits *Edits, from []byte, budget int) (resume []byte, err error) {
	var key []byte
	var failed error
	resume, err = r.EachReceipt(r.view.Span, from, func(receipt *pb.KeyReceipt) bool {
		if budget < 0 {
			return false
		}
		if budget--; receipt.At < r.view.ReceiptsFrom && receipt.At <= r.view.thresholds().OfKey(receipt.Anchor) {
			key = appendReceiptKey(key[:0], receipt.Anchor, receipt.Id, receipt.At)
			failed = errors.Join(failed, edits.batch.DeleteSized(key, receiptValueBytes, nil))
			edits.Freed += receiptSize(receipt)
		}
		return true
	})
	return resume, errors.Join(err, failed)
}
