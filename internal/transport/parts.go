package transport

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// maxParts bounds the nested messages and list items of what a caller sends. Two bytes on the wire
// can decode to two hundred in memory, so the size alone does not bound the cost of a request that
// is far over a limit. The largest valid requests have about half as many.
const maxParts = 4 * keys.MaxRewindSpans

var errTooManyParts = pb.Errorf(pb.Code_LIMIT, "the request has more than %d parts; the limits are %d operations in a transaction and %d spans",
	maxParts, keys.MaxTxnOps, keys.MaxRewindSpans)

// CheckParts refuses data, the encoding of a request like m, if decoding it would take too much memory.
func CheckParts(data []byte, m protoreflect.ProtoMessage) *pb.Error {
	if len(data) > 2*maxParts && countParts(data, m.ProtoReflect().Descriptor()) > maxParts {
		return errTooManyParts
	}
	return nil
}

// countParts counts a little past maxParts at most.
func countParts(data []byte, shape protoreflect.MessageDescriptor) (parts int) {
	for len(data) > 0 && parts <= maxParts {
		number, kind, size := protowire.ConsumeField(data)
		if size < 0 {
			// The decoder is more lenient in places, and might go on past here.
			return maxParts + 1
		}
		if field := shape.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			if field.Message() != nil {
				_, _, tag := protowire.ConsumeTag(data)
				body, _ := protowire.ConsumeBytes(data[tag:])
				parts += 1 + countParts(body, field.Message())
			} else if field.IsList() {
				parts++
			}
		}
		data = data[size:]
	}
	return parts
}
