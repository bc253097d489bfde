// Package spill has lists that stay in memory while there is room, and go on in a scratch file when there is none.
//
//	List    ┌─ chunk ─┬─ chunk ─┬─ chunk ─┬─ chunk ─┐
//	          memory    memory    extent    extent       each chunk is placed once, when it is made
//	                                │         │
//	Store               cache of blocks ── file
//
// Nothing in the file outlives the process, so nothing is synced. The checksum of each block stays in memory.
//
// No access returns an error. After the first failure a store reads as zeros and drops what is written, so whoever acts on
// what it has read must call Err first.
package spill

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"sync"
	"sync/atomic"
)

// File is a scratch file that nothing else uses, and that is gone once it is closed.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
}

// Disk is where stores put what does not fit in memory.
type Disk interface {
	Create() (File, error)
	// HasRoom reports whether a file may grow by so many bytes.
	HasRoom(bytes int64) bool
}

// Geometry is how finely lists are cut.
type Geometry struct {
	// A chunk has 1<<ChunkBits items, or more if they are under 8 bytes. A block is what is read or written at once, and must hold an item.
	ChunkBits  uint8
	BlockBytes int
}

// Usual is a real node's geometry. With Tiny, the little data of a simulation or a test fills many chunks and blocks.
var (
	Usual = Geometry{ChunkBits: 13, BlockBytes: 4 << 10}
	Tiny  = Geometry{ChunkBits: 2, BlockBytes: 64}
)

// Config describes a store.
type Config struct {
	// Without a Disk, or without room on it, every chunk is in memory.
	Disk Disk
	// MemoryBytes bounds the chunks in memory. CacheBytes more are taken once there is a file.
	MemoryBytes, CacheBytes int64
	Geometry
}

// Store is what some lists share. It is safe for concurrent use.
type Store struct {
	cfg Config
	// resident is the size of the chunks in memory, and overhead what the others and the cache take there.
	resident, overhead atomic.Int64
	failure            atomic.Pointer[error]
	overflowed         atomic.Bool

	mu sync.Mutex
	// file and lines are set before the first extent is handed out, and never change.
	file  File
	lines []line
	// blocks is the length of the file, and granted how long the disk has said that it may grow.
	blocks, granted int64
	// free has the first blocks of the extents that have been given back, by their lengths.
	free   map[int][]int64
	closed bool
}

// extent is the blocks of one chunk.
type extent struct {
	first int64
	// sums has each block's checksum, or 0 if it has never been written. The block's line guards it.
	sums  []uint32
	freed atomic.Bool
}

func (e *extent) bytes() int64 { return int64(80 + 4*len(e.sums)) }

// line caches one block. Each block has one line that it may be in.
type line struct {
	mu     sync.Mutex
	extent *extent
	block  int
	dirty  bool
	data   []byte
}

// ErrClosed is the failure of a store that has been closed.
var ErrClosed = errors.New("the scratch file has been closed")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(block []byte) uint32 { return max(crc32.Checksum(block, castagnoli), 1) }

// New returns an empty store. It makes no file until it needs one, and must then be closed.
func New(cfg Config) *Store {
	if cfg.Geometry == (Geometry{}) {
		cfg.Geometry = Usual
	}
	return &Store{cfg: cfg}
}

// Err returns the first failure. If there is none, all that has been read so far was right. A nil store has none.
func (s *Store) Err() error {
	if s == nil {
		return nil
	} else if err := s.failure.Load(); err != nil {
		return *err
	}
	return nil
}

func (s *Store) fail(err error) { s.failure.CompareAndSwap(nil, &err) }

// Bytes returns the memory that the store's lists take.
func (s *Store) Bytes() int64 { return s.resident.Load() + s.overhead.Load() }

// Overflowed reports whether a chunk has stayed in memory because the disk had no room for it.
func (s *Store) Overflowed() bool { return s.overflowed.Load() }

// FileBytes returns how long the file may be.
func (s *Store) FileBytes() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.blocks * int64(s.cfg.BlockBytes)
}

// Close removes the file. If there was one, the store has then failed.
func (s *Store) Close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.file != nil && !s.closed {
		s.fail(ErrClosed)
		for i := range s.lines { // an access that is under way ends first
			s.lines[i].mu.Lock()
			s.lines[i].data = nil
			s.lines[i].mu.Unlock()
		}
		_ = s.file.Close() // nothing in it is wanted
	}
	s.closed = true
}

// fits reports whether a chunk of some size may be in memory.
func (s *Store) fits(bytes int64) bool {
	return s == nil || s.cfg.Disk == nil || s.resident.Load()+bytes <= s.cfg.MemoryBytes
}

func (s *Store) charge(bytes int64) {
	if s != nil {
		s.resident.Add(bytes)
	}
}

// allocate returns some blocks that read as zeros, or nil if the disk has no room for them.
func (s *Store) allocate(blocks int) *extent {
	s.mu.Lock()
	defer s.mu.Unlock()
	first := s.blocks
	if free := s.free[blocks]; len(free) > 0 {
		first, s.free[blocks] = free[len(free)-1], free[:len(free)-1]
	} else if s.blocks+int64(blocks) <= s.granted || s.grow(blocks) {
		s.blocks += int64(blocks)
	} else {
		s.overflowed.Store(true)
		return nil
	}
	e := &extent{first: first, sums: make([]uint32, blocks)}
	s.overhead.Add(e.bytes())
	return e
}

// grow reports whether the disk has granted some more blocks.
func (s *Store) grow(blocks int) bool {
	const blocksAtOnce = 4096
	if blocks += blocksAtOnce; s.closed || !s.cfg.Disk.HasRoom(int64(blocks*s.cfg.BlockBytes)) {
		return false
	}
	if s.file == nil {
		file, err := s.cfg.Disk.Create()
		if err != nil { // it may be out of inodes or descriptors, and the lists then stay in memory
			return false
		}
		s.file, s.lines, s.free = file, make([]line, max(s.cfg.CacheBytes/int64(s.cfg.BlockBytes), 1)), map[int][]int64{}
		s.overhead.Add(s.cfg.CacheBytes)
	}
	s.granted += int64(blocks)
	return true
}

func (s *Store) release(e *extent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	e.freed.Store(true)
	s.free[len(e.sums)] = append(s.free[len(e.sums)], e.first)
	s.overhead.Add(-e.bytes())
}

// access copies some bytes out of a block, or into it.
func (s *Store) access(e *extent, block, offset int, data []byte, writes bool) {
	l := &s.lines[(e.first+int64(block))%int64(len(s.lines))]
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.Err() == nil && (l.extent != e || l.block != block) {
		if err := s.load(l, e, block); err != nil {
			s.fail(err)
		}
	}
	switch {
	case s.Err() != nil && !writes:
		clear(data)
	case s.Err() != nil:
	case writes:
		copy(l.data[offset:], data)
		l.dirty = true
	default:
		copy(data, l.data[offset:])
	}
}

// load puts a block in its line, in place of the one that is there.
func (s *Store) load(l *line, e *extent, block int) error {
	size := int64(s.cfg.BlockBytes)
	if l.dirty && !l.extent.freed.Load() {
		l.extent.sums[l.block] = checksum(l.data)
		if _, err := s.file.WriteAt(l.data, (l.extent.first+int64(l.block))*size); err != nil {
			return err
		}
	}
	if l.extent, l.block, l.dirty = e, block, false; l.data == nil {
		l.data = make([]byte, size)
	}
	if e.freed.Load() {
		return errors.New("a list was used after it had been freed")
	} else if e.sums[block] == 0 {
		clear(l.data)
		return nil
	}
	offset := (e.first + int64(block)) * size
	if n, err := s.file.ReadAt(l.data, offset); n < len(l.data) {
		return err
	} else if checksum(l.data) != e.sums[block] {
		return fmt.Errorf("the disk has changed the scratch file at offset %d", offset)
	}
	return nil
}
