package node

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A small file that must be updated even on a full disk is overwritten in place, since replacing it would take a new block
// and an inode. It has two copies of its contents, each in a block of its own: a 16-bit length, a frame and padding.
// One is synced before the other is touched, so a crash can tear only one. Any whole copy is at least as new as the last
// write that returned.

const copySize = 4096

// readInPlace reads a file that writeInPlace has written.
func (f *folder) readInPlace(name string, m pb.Stored) error {
	data, err := f.contents(name)
	if err != nil {
		return err
	}
	_, framed := firstWholeCopy(data)
	_, err = f.decode(name, framed, m)
	return err
}

// writeInPlace is atomic and durable, and needs free space only the first time.
func (f *folder) writeInPlace(name string, m marshaler) error {
	framed, err := frame(m)
	if err != nil {
		return err
	}
	block := make([]byte, copySize)
	binary.BigEndian.PutUint16(block, uint16(len(framed)))
	if copy(block[2:], framed) < len(framed) {
		return fmt.Errorf("%s cannot hold %d bytes", f.path(name), len(framed))
	}
	old, _ := f.contents(name) // a file that cannot be read is replaced
	whole, _ := firstWholeCopy(old)
	if whole < 0 {
		return f.replace(name, slices.Concat(block, block))
	}
	file, err := f.fs.OpenReadWrite(f.path(name), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for _, i := range []int{1 - whole, whole} { // an earlier crash may have left just one whole, so that goes last
		if _, err = file.WriteAt(slices.Clone(block), int64(i*copySize)); err == nil { // a vfs.File may modify what it is given
			err = file.SyncData()
		}
		if err != nil {
			break
		}
	}
	return errors.Join(err, file.Close())
}

// firstWholeCopy returns the index and the frame of the first copy that is not torn, or -1.
func firstWholeCopy(data []byte) (int, []byte) {
	if len(data) != 2*copySize {
		return -1, nil
	}
	for i := range 2 {
		block := data[i*copySize:][:copySize]
		if end := 2 + int(binary.BigEndian.Uint16(block)); end <= copySize && isFrame(block[2:end]) {
			return i, block[2:end]
		}
	}
	return -1, nil
}
