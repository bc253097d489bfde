package bulk

import (
	"errors"
	"io"

	"github.com/cespare/xxhash/v2"
)

const rereadBlock = 1 << 20

var errChanged = errors.New("the file has changed since it was checked, as if a program were still writing it; import it again once it is complete")

// Rereader reads a file twice, and makes sure that the second reading gives only what the first did. It compares a block
// before it passes any of it on, so a row that was cut or edited meanwhile is never seen, let alone written.
type Rereader struct {
	file  io.ReadSeeker
	start int64
	// sums has the checksum of each block of the first reading, up to and with the short one that ends the file.
	sums  []uint64
	again bool

	blocks        int // read so far
	block, unread []byte
	end           error
}

// NewRereader reads a file from where it is now.
func NewRereader(file io.ReadSeeker) (*Rereader, error) {
	start, err := file.Seek(0, io.SeekCurrent)
	return &Rereader{file: file, start: start, block: make([]byte, rereadBlock)}, err
}

// Restart begins the second reading. The first must have reached the end.
func (r *Rereader) Restart() error {
	r.again, r.blocks, r.unread, r.end = true, 0, nil, nil
	_, err := r.file.Seek(r.start, io.SeekStart)
	return err
}

func (r *Rereader) Read(p []byte) (int, error) {
	if len(r.unread) == 0 && r.end == nil {
		r.unread, r.end = r.next()
	}
	if len(r.unread) == 0 {
		return 0, r.end
	}
	n := copy(p, r.unread)
	r.unread = r.unread[n:]
	return n, nil
}

// next returns a block, with io.EOF if it is the last.
func (r *Rereader) next() ([]byte, error) {
	n, err := io.ReadFull(r.file, r.block)
	if errors.Is(err, io.ErrUnexpectedEOF) {
		err = io.EOF
	}
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	if sum := xxhash.Sum64(r.block[:n]); !r.again {
		r.sums = append(r.sums, sum)
	} else if r.blocks == len(r.sums) || r.sums[r.blocks] != sum {
		return nil, &InputError{Err: errChanged}
	}
	r.blocks++
	return r.block[:n], err
}
