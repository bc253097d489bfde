package blocking

import "github.com/cockroachdb/pebble/v2/vfs"

// Piece is some bytes for a place in a file. They must be on the heap.
type Piece struct {
	Data   []byte
	Offset int64
}

// Syncer is a file that can write two pieces and sync for less than three calls cost. A file that wraps another passes the call on.
type Syncer interface {
	// TryWriteAndSync reports whether it came as far as the sync, whose error it returns. If not, it may have written a part.
	TryWriteAndSync(a, b Piece) (tried bool, err error)
}

// TryWriteAndSync is that method for any file.
func TryWriteAndSync(f vfs.File, a, b Piece) (tried bool, err error) {
	if s, ok := f.(Syncer); ok {
		return s.TryWriteAndSync(a, b)
	}
	return false, nil
}

// WriteAndSync durably writes two pieces. A write that fails is made again in the ordinary way, whose wrappers may find it room.
func WriteAndSync(f vfs.File, a, b Piece) error {
	if tried, err := TryWriteAndSync(f, a, b); tried {
		return err
	}
	for _, p := range []Piece{a, b} {
		if _, err := f.WriteAt(p.Data, p.Offset); err != nil {
			return err
		}
	}
	return f.SyncData()
}
