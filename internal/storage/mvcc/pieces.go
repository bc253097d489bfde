package mvcc

import (
	"runtime"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/scratch"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// A range has the exceptions of a rewind at hand until that has settled, and they may be as many as its versions. So once a
// node's pieces have taken their share of its memory, the lists of the further ones go to a scratch file.

// HeldPiece is a piece of a rewind's exceptions, as a replica holds it. If Shelved is set, the message lacks the lists that it has.
type HeldPiece struct {
	*pb.Stage
	Shelved *chain.Shelved
}

// Whole returns the piece as it was logged. It must not be changed.
func (p HeldPiece) Whole() *pb.Stage {
	if p.Shelved == nil {
		return p.Stage
	}
	whole := p.CloneVT()
	whole.Exceptions.Transactions, whole.Exceptions.Times = p.Shelved.Lists()
	return whole
}

// pieceRoom is where a node's pieces lie.
type pieceRoom struct {
	shelf *spill.Shelf
	// free is how many more bytes of lists may stay in memory. Those under least always do.
	free  atomic.Int64
	least int
}

func newPieceRoom(o Options) *pieceRoom {
	const memoryShare, cacheShare = 8, 32
	cfg, room := spill.Config{Disk: &scratch.Folder{FS: o.FS, Dir: o.Dir}, CacheBytes: o.Memory / cacheShare}, &pieceRoom{least: 1 << 10}
	if o.ManualFlush { // what a simulation does must not depend on when garbage is collected
		cfg.Geometry, cfg.CacheBytes, room.least = spill.Tiny, 1<<10, 2*chain.ExceptionBytes
	} else {
		room.free.Store(o.Memory / memoryShare)
	}
	room.shelf = spill.NewShelf(cfg)
	return room
}

// Hold returns a piece as a replica is to keep it.
func (b *Batch) Hold(s *pb.Stage) HeldPiece {
	room, size := b.engine.pieces, len(s.Exceptions.GetTransactions())+len(s.Exceptions.GetTimes())
	if size < room.least {
		return HeldPiece{Stage: s}
	}
	if room.free.Load() < int64(size) {
		if shelved := chain.Shelve(room.shelf, s.Exceptions); shelved != nil {
			stub := s.CloneVT()
			stub.Exceptions.Transactions, stub.Exceptions.Times = nil, nil
			return HeldPiece{stub, shelved}
		}
	}
	room.free.Add(-int64(size))
	runtime.AddCleanup(s.Exceptions, func(size int) { room.free.Add(int64(size)) }, size)
	return HeldPiece{Stage: s}
}
