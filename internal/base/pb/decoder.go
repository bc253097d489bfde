package pb

import (
	"encoding/binary"
	"errors"
	"io"
	"math"
	"slices"
	"unsafe"

	"google.golang.org/protobuf/encoding/protowire"
)

// Every message has one generated decoder, which is a switch over the fields that a decoder reads.
// UnmarshalVT runs it so that bytes and strings are copied, and UnmarshalVTUnsafe so that they point into the input.
// Both merge into what the message already holds. Strings need not be UTF-8, and a known field of another wire type is an error.

const (
	wireVarint  = protowire.VarintType
	wireFixed32 = protowire.Fixed32Type
	wireFixed64 = protowire.Fixed64Type
)

var (
	errFieldNumber = errors.New("a field's number is out of range")
	errWireType    = errors.New("a field has the wrong wire type")
	errPackedList  = errors.New("a packed list ends inside a value")
)

// decoder reads one message. After an error it is at the end of its data, and every value is zero.
type decoder struct {
	data []byte
	// at is the offset of the next byte, and tagAt that of the current field.
	at, tagAt int
	field     protowire.Number
	wireType  protowire.Type
	borrow    bool
	err       error
}

// next reads the tag of the next field, if there is one.
func (d *decoder) next() bool {
	if d.at >= len(d.data) {
		return false
	}
	d.tagAt = d.at
	tag := uint64(d.data[d.at])
	if tag < 0x80 {
		d.at++
	} else {
		tag = d.rawVarint()
	}
	if d.field, d.wireType = protowire.DecodeTag(tag); d.field < protowire.MinValidNumber {
		d.check(errFieldNumber)
		return false
	}
	return true
}

func (d *decoder) check(err error) {
	if err != nil && d.err == nil {
		d.err, d.at = err, len(d.data)
	}
}

func (d *decoder) expect(wireType protowire.Type) {
	if d.wireType != wireType {
		d.check(errWireType)
	}
}

func (d *decoder) varint() uint64 {
	d.expect(wireVarint)
	return d.rawVarint()
}

func (d *decoder) rawVarint() uint64 {
	if d.at < len(d.data) && d.data[d.at] < 0x80 {
		d.at++
		return uint64(d.data[d.at-1])
	}
	v, size := protowire.ConsumeVarint(d.data[d.at:])
	if size < 0 {
		d.check(protowire.ParseError(size))
		return 0
	}
	d.at += size
	return v
}

func (d *decoder) sint32() int32   { return int32(protowire.DecodeZigZag(d.varint() & math.MaxUint32)) }
func (d *decoder) sint64() int64   { return protowire.DecodeZigZag(d.varint()) }
func (d *decoder) float() float32  { return math.Float32frombits(d.fixed32()) }
func (d *decoder) double() float64 { return math.Float64frombits(d.fixed64()) }

func (d *decoder) fixed32() uint32 {
	d.expect(wireFixed32)
	if b := d.take(4); b != nil {
		return binary.LittleEndian.Uint32(b)
	}
	return 0
}

func (d *decoder) fixed64() uint64 {
	d.expect(wireFixed64)
	if b := d.take(8); b != nil {
		return binary.LittleEndian.Uint64(b)
	}
	return 0
}

// take returns the next bytes, or nil if there are too few. Appending to them does not overwrite what follows.
func (d *decoder) take(size uint64) []byte {
	if size > uint64(len(d.data)-d.at) {
		d.check(io.ErrUnexpectedEOF)
		return nil
	}
	start := d.at
	d.at += int(size)
	return d.data[start:d.at:d.at]
}

// delimited returns a field that has its length before it, in place.
func (d *decoder) delimited() []byte {
	d.expect(protowire.BytesType)
	return d.take(d.rawVarint())
}

// bytes returns a field that is empty as an empty slice, and not as nil.
func (d *decoder) bytes() []byte {
	b := d.delimited()
	if d.borrow {
		return b
	}
	owned := make([]byte, len(b))
	copy(owned, b)
	return owned
}

func (d *decoder) string() string {
	b := d.delimited()
	if d.borrow && len(b) > 0 {
		return unsafe.String(&b[0], len(b))
	}
	return string(b)
}

// unknown keeps a field that this build lacks, so that it is encoded again.
func (d *decoder) unknown(kept *[]byte) {
	size := protowire.ConsumeFieldValue(d.field, d.wireType, d.data[d.at:])
	if size < 0 {
		d.check(protowire.ParseError(size))
		return
	}
	d.at += size
	*kept = append(*kept, d.data[d.tagAt:d.at]...)
}

// unpack begins to read an occurrence of a list of numbers, which is one value or a packed run, and makes room for it in list.
// Values follow while d.before(end). A lone value has an end of -1.
func unpack[T any](d *decoder, each protowire.Type, list *[]T) (end int) {
	if d.wireType != protowire.BytesType {
		d.tagAt = d.at
		return -1
	}
	run, count := d.delimited(), 0
	switch each {
	case wireFixed32:
		count = len(run) / 4
	case wireFixed64:
		count = len(run) / 8
	default:
		for _, b := range run {
			count += int(^b >> 7)
		}
	}
	*list, end = slices.Grow(*list, count), d.at
	d.at, d.wireType = end-len(run), each
	return end
}

func (d *decoder) before(end int) bool {
	if end < 0 {
		return d.at == d.tagAt && d.err == nil
	}
	if d.at > end {
		d.check(errPackedList)
	}
	return d.at < end
}

func orNew[T any](field **T) *T {
	if *field == nil {
		*field = new(T)
	}
	return *field
}

func appendNew[T any](list *[]*T) *T {
	m := new(T)
	*list = append(*list, m)
	return m
}
