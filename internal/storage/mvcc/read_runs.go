package mvcc

import (
	"sync"
	"sync/atomic"
)

// A long pass reads each table from front to back, but in short steps that each have a new iterator. Pebble's own reading ahead
// starts again with each, so a disk that counts operations sees a few for every hundred kilobytes. Here the file itself notices
// a run of reads, whoever makes them, and serves it from large ones.

const (
	// runsPerFile allows for a table's keys and its older values, which lie apart, and for two passes at once.
	runsPerFile = 4
	// A read continues a run if it begins at most runGap past the last, since the blocks between may be cached.
	runGap = 32 << 10
	// A run is read ahead from its leastRun'th read on. A get, or a short list, makes fewer.
	leastRun = 4
	// The buffers take a 32nd of the engine's memory, up to this size each. Cloud disks count a larger read as several.
	runBuffers, largestRunBuffer = 64, 256 << 10
)

// runBuffer holds some of one file.
type runBuffer struct {
	sync.Mutex
	file   *readRuns
	offset int64
	data   []byte
	// used says that it has been since the pool last looked at it.
	used atomic.Bool
}

// runPool has an engine's buffers. A run never says that it has ended, so the next takes one that has lain unused.
type runPool struct {
	size    int
	hand    atomic.Uint32
	buffers [runBuffers]runBuffer
}

// take returns a locked buffer, or nil if all are in use.
func (p *runPool) take() *runBuffer {
	for range runBuffers / 4 {
		if b := &p.buffers[p.hand.Add(1)%runBuffers]; !b.used.Swap(false) && b.TryLock() {
			return b
		}
	}
	return nil
}

type readRun struct {
	// end is where its last read ended, and turn when that was.
	end    int64
	turn   uint64
	reads  int
	buffer *runBuffer
}

// readRuns follows the reads of one open file, which must not change.
type readRuns struct {
	pool *runPool

	mu   sync.Mutex
	turn uint64
	runs [runsPerFile]readRun
}

// note enters a read in its run, or begins one in place of the stalest. It returns the run, and a copy of it.
func (f *readRuns) note(offset int64, length int) (*readRun, readRun) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.turn++
	stalest := &f.runs[0]
	for i := range f.runs {
		r := &f.runs[i]
		// A step may read again the last block of the one before.
		if r.reads > 0 && offset >= r.end-int64(length) && offset <= r.end+runGap {
			if offset >= r.end {
				r.reads++
			}
			r.end, r.turn = offset+int64(length), f.turn
			return r, *r
		}
		// Stray gets take each other's place, and not that of a long run, unless it has been left for long.
		if r.turn+uint64(min(r.reads, 64)) < stalest.turn+uint64(min(stalest.reads, 64)) {
			stalest = r
		}
	}
	*stalest = readRun{end: offset + int64(length), turn: f.turn, reads: 1}
	return stalest, *stalest
}

// serve fills p from a buffer if it is part of a run, and reports whether it did. Any failure is left for a read of p alone to meet.
func (f *readRuns) serve(p []byte, offset int64, file checkedFile) bool {
	if len(p) > f.pool.size/2 {
		return false
	}
	run, seen := f.note(offset, len(p))
	if seen.reads < leastRun {
		return false
	}
	b := seen.buffer
	if b == nil || !b.TryLock() {
		b = nil
	} else if b.file != f {
		b.Unlock()
		b = nil
	}
	if b == nil {
		if b = f.pool.take(); b == nil {
			return false
		}
		b.file, b.data = f, b.data[:0]
		f.mu.Lock()
		run.buffer = b
		f.mu.Unlock()
	}
	defer b.Unlock()
	b.used.Store(true)
	holds := func() bool { return b.offset <= offset && offset+int64(len(p)) <= b.offset+int64(len(b.data)) }
	if !holds() {
		if b.data == nil {
			b.data = make([]byte, f.pool.size)
		}
		// What is wasted when the run ends is at most twice what it has used.
		n, _ := file.read(b.data[:min(2*seen.reads*len(p), f.pool.size)], offset)
		if n == f.pool.size { // the kernel fetches the next while this one is used
			_ = file.Prefetch(offset+int64(n), int64(n))
		}
		if b.offset, b.data = offset, b.data[:n]; !holds() {
			return false
		}
	}
	copy(p, b.data[offset-b.offset:])
	return true
}
