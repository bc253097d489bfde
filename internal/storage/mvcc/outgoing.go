package mvcc

import (
	"strings"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// Outgoing is a copy of one replica, as it was at one moment, on its way to another node.
// Its data is the replica's Pebble keys and values in order, each with its length in front:
// the records, the versions, the receipts, and then the staged versions.
type Outgoing struct {
	it *pebble.Iterator
	// parts are the bounds that the iterator has yet to be given.
	parts [][2][]byte
	// pieces are what is left of an entry that has been divided.
	pieces [][]byte
	spare  []byte
}

// NewOutgoing captures a range's records and the versions in span. The result must be closed.
func (e *Engine) NewOutgoing(rangeID uint64, s Space, span *pb.Span) (*Outgoing, error) {
	it, err := e.db.NewIter(nil)
	if err != nil {
		return nil, err
	}
	o := &Outgoing{it: it, parts: make([][2][]byte, 2)}
	o.parts[0][0], o.parts[0][1] = recordBounds(rangeID)
	if o.parts[1][0], o.parts[1][1] = s.bounds(span); s == User {
		for _, region := range regionsBeside {
			lower, upper := regionBounds(region, span)
			o.parts = append(o.parts, [2][]byte{lower, upper})
		}
	}
	return o, nil
}

// Next returns the next piece. It is longer than maxBytes only if it holds a single entry.
func (o *Outgoing) Next(maxBytes int) (data []byte, last bool, err error) {
	data, o.spare = o.spare[:0], nil
	const lengthBytes = 8
	if o.it == nil {
		return nil, false, errSnapshotEnded
	}
	for {
		for ; len(o.pieces) > 0; o.pieces = o.pieces[1:] {
			if len(data) > 0 && len(data)+len(o.pieces[0]) > maxBytes {
				return data, false, nil
			}
			data = append(data, o.pieces[0]...)
		}
		for !o.it.Valid() {
			if err := o.it.Error(); err != nil {
				return nil, false, err
			}
			if len(o.parts) == 0 {
				// The iterator pins memtables, which need not wait for the receiver's answer.
				return data, true, o.Close()
			}
			o.it.SetBounds(o.parts[0][0], o.parts[0][1])
			o.parts = o.parts[1:]
			o.it.First()
		}
		if len(data) > 0 && len(data)+len(o.it.Key())+valueSize(o.it)+lengthBytes > maxBytes {
			return data, false, nil
		}
		value, err := o.it.ValueAndErr()
		if err != nil {
			return nil, false, err
		}
		if len(value) <= 2*maxRecordBytes || !o.divide(value) {
			data = rows.AppendField(rows.AppendField(data, o.it.Key()), value)
		}
		o.it.Next()
	}
}

// Reuse takes back a piece that the caller has finished with.
func (o *Outgoing) Reuse(data []byte) { o.spare = data }

// divide queues the present entry in pieces, if it is the record of a span delete. Disk format 2 allows those any size.
func (o *Outgoing) divide(value []byte) bool {
	rangeID, name, ok := splitRecordKey(o.it.Key())
	d := new(pb.SpanDelete)
	if !ok || !strings.HasPrefix(name, SpanDeleteRecord) || pb.DecodeStored(d, value) != nil {
		return false
	}
	changed, _ := timesOf(name)
	return encodeSpanDelete(rangeID, changed, d, func(key, value []byte) error {
		o.pieces = append(o.pieces, rows.AppendField(rows.AppendField(nil, key), value))
		return nil
	}) == nil
}

// Close releases the copy.
func (o *Outgoing) Close() error {
	it := o.it
	if it == nil {
		return nil
	}
	o.it = nil
	return it.Close()
}
