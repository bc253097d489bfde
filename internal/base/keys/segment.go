package keys

import "bytes"

// FirstSegment returns a key up to and with its first slash or colon, or all of one that has neither. It usually names a kind of record.
func FirstSegment(key []byte) []byte {
	if i := bytes.IndexAny(key, "/:"); i >= 0 {
		return key[:i+1]
	}
	return key
}
