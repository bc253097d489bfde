package transport

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// message is any of the protocol's messages.
type message interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
	UnmarshalVTUnsafe([]byte) error
}

// appendMessage appends a message whose size is known.
func appendMessage(buf []byte, m message, size int) []byte {
	buf = slices.Grow(buf, size)
	end := len(buf) + size
	if n, err := m.MarshalToSizedBufferVT(buf[len(buf):end]); err != nil || n != size {
		panic("transport: a message changed while it was being sent")
	}
	return buf[:end]
}

func marshal(m message) []byte { return appendMessage(nil, m, m.SizeVT()) }

// unmarshal decodes a message. One that had to be offered has a buffer of its own, and points into it.
func unmarshal(m message, data []byte) error {
	decode := m.UnmarshalVT
	if len(data) > maxUnasked {
		decode = m.UnmarshalVTUnsafe
	}
	if err := decode(data); err != nil {
		return breach("%v", err)
	}
	return nil
}

func decodePacket(data []byte) (packet *pb.Packet, err error) {
	if len(data) > maxUnasked {
		packet = pb.NewPacket()
		return packet, unmarshal(packet, data)
	}
	if packet, err = pb.DecodePacket(data); err != nil {
		err = breach("%v", err)
	}
	return packet, err
}

// The numbers of the fields that are encoded by hand. A field that follows a message's own overrides or extends them.
const (
	requestID      = 1
	requestClock   = 4
	requestTimeout = 5
	requestTxn     = 11
	txnSent        = 5
	responseGet    = 10
	getVersions    = 1
	versionValue   = 3
	responsePage   = 12
	pageRows       = 5
	packetMessages = 8
	messageEntries = 10
	entryData      = 4
)

// idBytes is the most that appendID adds.
const idBytes = 11

// appendID gives an encoded request its id, so the request itself is left as it was.
func appendID(request []byte, id uint64) []byte {
	return protowire.AppendVarint(protowire.AppendTag(request, requestID, protowire.VarintType), id)
}

// pieces is an encoded message that refers to its longest fields and has not copied them.
type pieces [][]byte

func (p pieces) size() (size int) {
	for _, piece := range p {
		size += len(piece)
	}
	return size
}

// with adds a field of bytes, or one that is a message.
func (p pieces) with(field protowire.Number, value ...[]byte) pieces {
	head := protowire.AppendTag(nil, field, protowire.BytesType)
	return append(append(p, protowire.AppendVarint(head, uint64(pieces(value).size()))), value...)
}

// pagePieces encodes a response that has a page of rows. It takes the rows out of the response.
func pagePieces(resp *pb.Response) pieces {
	page := resp.GetPage()
	rows := page.Rows
	page.Rows = nil
	return pieces{marshal(resp)}.with(responsePage, pieces{}.with(pageRows, rows)...)
}

// getPieces encodes a response to a get. Its values must never change.
func getPieces(resp *pb.Response) pieces {
	result := pieces{marshalWithout(resp.GetGet(), getVersions)}
	for _, v := range resp.GetGet().Versions {
		if len(v.GetValue()) < chunkBytes {
			result = result.with(getVersions, marshal(v))
		} else {
			result = result.with(getVersions, pieces{marshalWithout(v, versionValue)}.with(versionValue, v.Value)...)
		}
	}
	return pieces{marshalWithout(resp, responseGet)}.with(responseGet, result...)
}

// packetPieces encodes a packet. Its entries' data must never change.
func packetPieces(packet *pb.Packet) pieces {
	whole := pieces{marshal(packet.With(nil))}
	for _, m := range packet.Messages {
		body := pieces{marshalWithout(m, messageEntries)}
		for _, e := range m.Entries {
			if len(e.Data) < chunkBytes {
				body = body.with(messageEntries, marshal(e))
			} else {
				body = body.with(messageEntries, pieces{marshalWithout(e, entryData)}.with(entryData, e.Data)...)
			}
		}
		whole = whole.with(packetMessages, body...)
	}
	return whole
}

// marshalWithout encodes all of a message but one field.
func marshalWithout(m protoreflect.ProtoMessage, omitted protowire.Number) []byte {
	rest := m.ProtoReflect().New()
	for field, value := range m.ProtoReflect().Range {
		if field.Number() != omitted {
			rest.Set(field, value)
		}
	}
	return marshal(rest.Interface().(message))
}
