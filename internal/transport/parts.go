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

// harmlessBytes is the size of a request that is too short to take much memory or stack, however it is made.
const harmlessBytes = 2 << 10

// checkParts refuses data, the encoding of a request, if decoding it would take too much memory.
func checkParts(data []byte, req *pb.Request) *pb.Error {
	if len(data) > harmlessBytes && CountParts(data, req.ProtoReflect().Descriptor(), maxParts) > maxParts {
		return errTooManyParts
	}
	return nil
}

// maxDepth bounds how deeply messages nest, since each level takes stack, here and in a decoder.
const maxDepth = 32

// CountParts counts the nested messages and list items in the encoding of a message, a little past limit at most.
// One that is nested too deeply, or cannot be read, counts as past it.
func CountParts(data []byte, shape protoreflect.MessageDescriptor, limit int) int {
	return countParts(data, shape, limit, maxDepth)
}

func countParts(data []byte, shape protoreflect.MessageDescriptor, limit, depth int) (parts int) {
	for len(data) > 0 && parts <= limit {
		number, kind, tag := protowire.ConsumeTag(data)
		// Groups nest too, and no protocol here has any. A decoder is more lenient in places, and might go on past here.
		if tag < 0 || kind == protowire.StartGroupType || depth == 0 {
			return limit + 1
		}
		size := protowire.ConsumeFieldValue(number, kind, data[tag:])
		if size < 0 {
			return limit + 1
		}
		if field := shape.Fields().ByNumber(number); field != nil && kind == protowire.BytesType {
			if field.Message() != nil {
				body, _ := protowire.ConsumeBytes(data[tag:])
				parts += 1 + countParts(body, field.Message(), limit-parts, depth-1)
			} else if field.IsList() {
				parts++
			}
		}
		data = data[tag+size:]
	}
	return parts
}
