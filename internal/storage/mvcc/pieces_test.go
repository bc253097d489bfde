package mvcc

import (
	"bytes"
	"math/rand/v2"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// noScratch makes no scratch file.
type noScratch struct{ vfs.FS }

func (fs noScratch) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if fs.PathBase(name) == "scratch" {
		return nil, syscall.ENOSPC
	}
	return fs.FS.Create(name, category)
}

func TestPiecesBeyondTheirShareOfMemoryAreReadFromDisk(t *testing.T) {
	const pieces, length = 24, 20_000
	random := rand.New(rand.NewPCG(1, 2))
	var all []chain.Exception
	for len(all) < pieces*length {
		txn := random.Uint64()
		for range 1 + random.IntN(3)*random.IntN(2)*random.IntN(100) { // some have one hash, and reach over a stretch
			all = append(all, chain.Exception{Txn: txn, At: 2 * random.Int64N(1<<30)})
		}
	}
	all = chain.Sort(all)
	for _, fs := range []vfs.FS{vfs.NewMem(), noScratch{vfs.NewMem()}} {
		engine, err := Open(Options{FS: fs, Dir: "data"})
		if err != nil {
			t.Fatal(err)
		}
		b, view, inMemory := engine.NewBatch(), View{}, 0
		for i := range pieces - 1 {
			s := &pb.Stage{Job: 1, Exceptions: chain.Piece(all[i*length:][:length], nil)}
			s.Exceptions.Sequence = uint64(i)
			held := b.Hold(s.CloneVT())
			view.Staged, inMemory = append(view.Staged, held), inMemory+held.SizeVT()
			if whole := held.Whole().Exceptions; !bytes.Equal(whole.Transactions, s.Exceptions.Transactions) || !bytes.Equal(whole.Times, s.Exceptions.Times) {
				t.Errorf("piece %d is not as it was logged", i)
			}
		}
		if _, full := fs.(noScratch); !full && inMemory > minMemory/7 {
			t.Errorf("the pieces take %d bytes", inMemory)
		}
		exceptions := view.exceptions(&pb.Marker{Job: 1})
		for i, x := range all {
			if i%7 == 0 && (exceptions.Has(x) != (i < (pieces-1)*length) || exceptions.Has(chain.Exception{Txn: x.Txn, At: x.At + 1})) {
				t.Fatalf("exception %d is looked up wrongly", i)
			}
		}
		if err := engine.Close(); err != nil {
			t.Fatal(err)
		}
	}
}
