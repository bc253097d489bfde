package transport

import (
	"google.golang.org/grpc/mem"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// largeMessage is the size above which a message is worth the trouble of not copying it.
const largeMessage = 2 << 20

// pieces encodes a message without copying its large byte fields, which must never change. It uses
// reflection, so it suits only a message of few parts.
func pieces(m protoreflect.Message) (out mem.BufferSlice) {
	add := func(field protoreflect.FieldDescriptor, body ...mem.Buffer) {
		head := protowire.AppendTag(nil, field.Number(), protowire.BytesType)
		head = protowire.AppendVarint(head, uint64(mem.BufferSlice(body).Len()))
		out = append(append(out, mem.SliceBuffer(head)), body...)
	}
	rest := m.New()
	for field, value := range m.Range {
		switch {
		case field.IsList() && field.Message() != nil:
			for i := range value.List().Len() {
				add(field, pieces(value.List().Get(i).Message())...)
			}
		case !field.IsList() && field.Kind() == protoreflect.BytesKind && len(value.Bytes()) > ioBuffer:
			add(field, mem.SliceBuffer(value.Bytes()))
		default:
			rest.Set(field, value)
		}
	}
	small := rest.Interface().(message)
	buf := make([]byte, small.SizeVT())
	encode(small, buf)
	return append(out, mem.SliceBuffer(buf))
}
