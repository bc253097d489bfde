package chain

import "github.com/ebbkv/ebb/internal/base/pb"

// Below reports whether a key has lost a number that it held. An absent one counts as 0, as it does for an add.
func (v Value) Below(was Value) bool {
	return was.Kind == Number && (v.Kind == Text || v.Number < was.Number)
}

// Lowered describes, but for its key, a number that fell at a timestamp.
func Lowered(at int64, was, now Value) *pb.LoweredNumber {
	n := &pb.LoweredNumber{At: at, Was: was.Number}
	if now.Kind == Number {
		n.Now = &now.Number
	}
	return n
}
