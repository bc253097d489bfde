package keys

import (
	"bytes"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// BlankPremises zeroes, in place, what some encoded premises compare erased keys with, since that may be their value.
// Nothing judges such a premise any more. The length stays, and so does the size that a range has counted. It reports whether it changed anything.
func BlankPremises(premises []byte, erased []*pb.Span) (changed bool) {
	const conditionsField, valueField, numberField = 1, 6, 7
	if len(erased) == 0 {
		return false
	}
	eachField(premises, func(field protowire.Number, condition []byte) {
		var c pb.Condition
		if field != conditionsField || c.UnmarshalVTUnsafe(condition) != nil || c.Target == pb.Condition_UNCHANGED_SINCE || len(c.Key) == 0 || !Has(erased, c.Key) {
			return
		}
		changed = changed || c.Number != 0 || len(bytes.Trim(c.Value, "\x00")) > 0
		eachField(condition, func(field protowire.Number, data []byte) {
			switch field {
			case valueField:
				clear(data)
			case numberField:
				for i := range data {
					data[i] &= 0x80 // a varint of the same length
				}
			}
		})
	})
	return changed
}

// eachField visits the fields of an encoded message, without their tags and lengths.
func eachField(message []byte, visit func(protowire.Number, []byte)) {
	for len(message) > 0 {
		field, kind, end := protowire.ConsumeField(message)
		if end < 0 {
			return
		}
		_, _, start := protowire.ConsumeTag(message)
		data := message[start:end]
		if kind == protowire.BytesType {
			data, _ = protowire.ConsumeBytes(data)
		}
		visit(field, data)
		message = message[end:]
	}
}
