package text

import (
	"encoding/base64"
	"encoding/binary"
	"slices"
)

// base64Pairs has the two digits for each twelve bits.
var base64Pairs = func() (pairs [1 << 12]uint16) {
	const digits = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/"
	for i := range pairs {
		pairs[i] = uint16(digits[i/64]) | uint16(digits[i%64])<<8
	}
	return pairs
}()

// appendBase64 is base64.StdEncoding.AppendEncode, in under half of its time.
func appendBase64(dst, b []byte) []byte {
	dst = slices.Grow(dst, base64.StdEncoding.EncodedLen(len(b)))
	for ; len(b) >= 8; b = b[6:] {
		word := binary.BigEndian.Uint64(b)
		dst = binary.LittleEndian.AppendUint64(dst, uint64(base64Pairs[word>>52])|uint64(base64Pairs[word>>40&0xfff])<<16|
			uint64(base64Pairs[word>>28&0xfff])<<32|uint64(base64Pairs[word>>16&0xfff])<<48)
	}
	return base64.StdEncoding.AppendEncode(dst, b)
}
