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

// incoming receives what a caller sends, unless it has too many parts.
type incoming struct {
	message interface {
		message
		protoreflect.ProtoMessage
	}
	bytes   int
	refusal *pb.Error // if set, message is left as it was
	// strict is for a caller that is no node. doubtful then says that the message has something which this build does not know.
	strict, doubtful bool
}

func (in *incoming) decode(data []byte) error {
	in.bytes, in.refusal = len(data), nil
	if hasTooManyParts(data, in.message) {
		in.refusal = errTooManyParts
		return nil
	}
	in.doubtful = in.strict && pb.CheckKnown(in.message, data) != nil
	return unmarshal(in.message, data)
}

// checkKnown refuses one of the message's requests if it has a field or a value of an enum that this build lacks. Decoding
// keeps those, so they would be logged and stored with the rest, and every node that read them would stop.
func (in *incoming) checkKnown(req *pb.Request) *pb.Error {
	if !in.doubtful {
		return nil
	}
	data, _ := req.MarshalVT() // generated marshalling has no failing path
	if err := pb.CheckKnown(req, data); err != nil {
		return pb.Errorf(pb.Code_INVALID, "the node does not understand the request: %v", err)
	}
	return nil
}

func hasTooManyParts(data []byte, m protoreflect.ProtoMessage) bool {
	return len(data) > 2*maxParts && countParts(data, m.ProtoReflect().Descriptor()) > maxParts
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
