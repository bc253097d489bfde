package transport

import (
	"bytes"
	"math/bits"
	"sync"

	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/encoding/proto"
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

// codec is protobuf without reflection for Ebb's own messages. Other services on the same
// server get gRPC's ordinary codec.
type codec struct{}

type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
	UnmarshalVTUnsafe([]byte) error
}

func (codec) Name() string { return proto.Name }

func (codec) Marshal(v any) (mem.BufferSlice, error) {
	switch m := v.(type) {
	case mem.Buffer: // already encoded
		return mem.BufferSlice{m}, nil
	case message:
		size := m.SizeVT()
		if packet, ok := m.(*pb.Packet); ok && size > largeMessage {
			return pieces(packet.ProtoReflect()), nil
		}
		buf := buffers.Get(size)
		encode(m, *buf)
		return mem.BufferSlice{mem.NewBuffer(buf, buffers)}, nil
	}
	return encoding.GetCodecV2(proto.Name).Marshal(v)
}

func (codec) Unmarshal(data mem.BufferSlice, v any) error {
	switch m := v.(type) {
	case *incoming:
		return decode(data, m.decode)
	case *pb.Packet:
		return decode(data, func(data []byte) error { return unmarshal(m, data) })
	case inPlace:
		return m.decode(data)
	case message:
		return decode(data, m.UnmarshalVT)
	}
	return encoding.GetCodecV2(proto.Name).Unmarshal(data, v)
}

// inPlace receives a page of rows, which point into the one copy that is made of the response.
type inPlace struct{ resp *pb.Response }

func (in inPlace) decode(data mem.BufferSlice) error {
	var buf []byte
	if size := data.Len(); size > rows.BufferBytes/2 && size <= rows.BufferBytes {
		buf = rows.Buffer()[:size]
		data.CopyTo(buf)
	} else {
		buf = data.Materialize()
	}
	err := in.resp.UnmarshalVTUnsafe(buf)
	if page := in.resp.GetPage(); page != nil {
		page.Resume = bytes.Clone(page.Resume) // it outlives the rows, which may be recycled
	}
	return err
}

// unmarshal reads what decode has passed on. A large message points into those bytes.
func unmarshal(m message, data []byte) error {
	if len(data) > largeMessage {
		return m.UnmarshalVTUnsafe(data)
	}
	return m.UnmarshalVT(data)
}

// decode passes data to f in one piece, which is only lent unless it is over largeMessage.
func decode(data mem.BufferSlice, f func([]byte) error) error {
	if data.Len() > largeMessage {
		return f(data.Materialize())
	}
	buf := data.MaterializeToBuffer(buffers)
	defer buf.Free()
	return f(buf.ReadOnlyData())
}

// encode fills buf, whose length is m's size.
func encode(m message, buf []byte) {
	if n, err := m.MarshalToSizedBufferVT(buf); err != nil || n != len(buf) {
		panic("transport: a message changed while it was being sent")
	}
}

// appendRequest adds req to an encoded pb.Requests. The id follows the request's own fields,
// where it overrides them, so req is left as it was.
func appendRequest(batch []byte, req *pb.Request, size int, id uint64) []byte {
	const requestsField, idField = 1, 1
	batch = protowire.AppendTag(batch, requestsField, protowire.BytesType)
	batch = protowire.AppendVarint(batch, uint64(size+protowire.SizeTag(idField)+protowire.SizeVarint(id)))
	end := len(batch) + size
	encode(req, batch[len(batch):end])
	return protowire.AppendVarint(protowire.AppendTag(batch[:end], idField, protowire.VarintType), id)
}

// bufferPool recycles buffers by powers of two. Unlike gRPC's pool it does not clear them, since
// every user overwrites the whole length, and it has no gap between 32 KiB and 1 MiB. Buffers
// over 2 MiB are not kept, for rounding those up wastes more than reuse saves.
type bufferPool [22]sync.Pool

var buffers = new(bufferPool)

// minBuffer is above the size at which gRPC stops giving buffers back.
const minBuffer = 2 << 10

func (p *bufferPool) Get(length int) *[]byte {
	class := bits.Len(uint(max(length, minBuffer) - 1))
	if class >= len(p) {
		return new(make([]byte, length))
	}
	if buf, ok := p[class].Get().(*[]byte); ok {
		*buf = (*buf)[:length]
		return buf
	}
	return new(make([]byte, length, 1<<class))
}

func (p *bufferPool) Put(buf *[]byte) {
	if class := bits.Len(uint(cap(*buf))) - 1; class >= 0 && class < len(p) {
		p[class].Put(buf)
	}
}
