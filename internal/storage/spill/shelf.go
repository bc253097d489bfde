package spill

import (
	"runtime"
	"sync"
)

// Shelf keeps byte strings that never change, for as long as anything refers to them. Unlike a list, one is on disk before its
// owner lets go of its own copy, so a disk that is full or refuses the write loses nothing. It is safe for concurrent use.
type Shelf struct {
	cfg Config

	mu sync.Mutex
	// store is nil whenever the shelf is empty, so that the file's space is given back.
	store *Store
	blobs int
}

// NewShelf returns an empty one. MemoryBytes plays no part in it.
func NewShelf(cfg Config) *Shelf { return &Shelf{cfg: cfg} }

// Blob is a string on a shelf.
type Blob struct {
	store  *Store
	extent *extent
}

// Put returns nil if the disk does not take the data.
func (sh *Shelf) Put(data []byte) *Blob {
	sh.mu.Lock()
	if sh.store == nil {
		sh.store = New(sh.cfg)
	}
	s := sh.store
	sh.blobs++
	sh.mu.Unlock()
	size := s.cfg.BlockBytes
	e := s.allocate((len(data) + size - 1) / size)
	if e == nil {
		sh.release(nil)
		return nil
	}
	blocks := make([]byte, len(e.sums)*size)
	copy(blocks, data)
	for i := range e.sums {
		e.sums[i] = checksum(blocks[i*size:][:size])
	}
	if _, err := s.file.WriteAt(blocks, e.first*int64(size)); err != nil {
		sh.release(e)
		return nil
	}
	b := &Blob{s, e}
	runtime.AddCleanup(b, sh.release, e)
	return b
}

func (sh *Shelf) release(e *extent) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if e != nil {
		sh.store.release(e)
	}
	if sh.blobs--; sh.blobs == 0 {
		sh.store.Close()
		sh.store = nil
	}
}

// Read fills a slice with the bytes from an offset on.
func (b *Blob) Read(offset int, data []byte) error {
	for size := b.store.cfg.BlockBytes; len(data) > 0; {
		n := min(len(data), size-offset%size)
		b.store.access(b.extent, offset/size, offset%size, data[:n], false)
		offset, data = offset+n, data[n:]
	}
	err := b.store.Err()
	runtime.KeepAlive(b)
	return err
}
