package mvcc

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble 2.1.7 survives a failed write to a blob file, but panics if the last write, the sync or the close fails.
// So a blob file has no buffer of ours, which would put errors off until then, and each write first
// takes the room for a last one. A full disk then always shows at a write that may fail.

// blobTailBytes is the size of Pebble's own buffer, which is the most that its last write has.
const blobTailBytes = 4 << 10

// blobMagic ends every blob file.
var blobMagic = []byte("\xf0\x9f\xaa\xb3\xf0\x9f\xa6\x80")

// blobOutput is a blob file that is being written.
type blobOutput struct {
	vfs.File
	size int64
}

// reserve takes the room for so many more bytes and then a tail. A file system that cannot do that goes without.
func (f *blobOutput) reserve(bytes int) error {
	if err := f.Preallocate(f.size, int64(bytes+blobTailBytes)); outOfSpace(err) {
		return err
	}
	return nil
}

func (f *blobOutput) Write(p []byte) (int, error) {
	if isTail := len(p) < blobTailBytes || len(p) == blobTailBytes && bytes.HasSuffix(p, blobMagic); !isTail {
		if err := f.reserve(len(p)); err != nil {
			return 0, err
		}
	}
	n, err := f.File.Write(p)
	f.size += int64(n)
	return n, err
}
