package blocking

import "github.com/cockroachdb/pebble/v2/vfs"

// Piece is some bytes for a place in a file. They must be on the heap.
type Piece struct {
	Data   []byte
	Offset int64
}

// Write is two pieces to be written to a file, and then synced. A Thread may be given it first.
type Write struct {
	File   vfs.File
	Pieces [2]Piece
	// synced says that a thread has come as far as the sync, whose error is err.
	synced bool
	err    error
}

// Ready reports whether Finish has nothing to wait for.
func (w *Write) Ready() bool { return w.synced }

// Finish returns once the pieces are durable. What a thread failed to write is written in the ordinary way,
// whose wrappers may find it room. A sync is never repeated, since one that fails may have dropped the data.
func (w *Write) Finish() error {
	if w.synced {
		return w.err
	}
	for _, p := range w.Pieces {
		if _, err := w.File.WriteAt(p.Data, p.Offset); err != nil {
			return err
		}
	}
	return w.File.SyncData()
}
