package mvcc

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/sstable/block"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/budget"
)

// writeBytes is the size of each write to a table. Pebble writes a block at a time, at odd offsets;
// the kernel takes much less time over large aligned writes.
const writeBytes = 256 << 10

var writeBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBytes) }}

// IsDataFile reports whether a file is a table or a blob file. If writing one fails, the engine deletes it and tries again.
func IsDataFile(name string) bool {
	return strings.HasSuffix(name, ".sst") || strings.HasSuffix(name, blobSuffix)
}

// bufferedFS gathers and paces the writes to new tables.
type bufferedFS struct {
	vfs.FS
	upkeep *upkeep
}

func (fs bufferedFS) Unwrap() vfs.FS { return fs.FS }

// GetDiskUsage leaves out what compactions may not use. Pebble widens one only within half of what is free.
func (fs bufferedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	usage, err := fs.FS.GetDiskUsage(path)
	usage.AvailBytes -= min(usage.AvailBytes, fs.upkeep.floor.Load())
	// Pebble 2.1.7 says that its Close ends the pacing of deletions, but it does not. A full disk raises the pace to 1.7 GB a second.
	if fs.upkeep.closing.Load() {
		usage.AvailBytes = 0
	}
	return usage, err
}

func (fs bufferedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if err != nil || !IsDataFile(name) {
		return file, pauseOn(err)
	}
	u := fs.upkeep
	paced := &pacedFile{File: file, upkeep: u, flush: category == flushCategory, work: u.options.Budget.Begin(classOf(category))}
	if !strings.HasSuffix(name, blobSuffix) {
		buffer := writeBuffers.Get().(*bufio.Writer)
		buffer.Reset(file)
		paced.File, paced.cancellable = &bufferedFile{File: file, buffer: buffer}, category == compactionCategory
		return paced, nil
	}
	blob := &blobOutput{File: paced, name: name, upkeep: u, failures: &u.failedCompactions}
	if paced.flush {
		blob.failures = &u.failedFlushes
	}
	if err := blob.reserve(0); err != nil {
		return nil, errors.Join(err, blob.Close(), fs.Remove(name))
	}
	if category == rewriteCategory {
		output := &rewriteOutput{File: blob, name: name}
		fs.upkeep.blobs.output.Store(output)
		return output, nil
	}
	return blob, nil
}

func (fs bufferedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	if strings.HasSuffix(name, blobSuffix) {
		return fs.openBlob(name, opts...)
	}
	file, err := fs.FS.Open(name, opts...)
	if err != nil || !IsDataFile(name) {
		return file, err
	}
	return checkedFile{File: file, name: name, upkeep: fs.upkeep, runs: &readRuns{pool: &fs.upkeep.runs}}, nil
}

// checkedFile tests the checksums of large blocks as they are read. Pebble does too, but before it reports one that
// fails it looks for a flipped bit, by summing the block 300,000 times. That is most of a minute for a value of 4 MB.
// Each read of this size is one whole block, which ends in a byte for its compression and then the checksum.
type checkedFile struct {
	vfs.File
	name   string
	upkeep *upkeep
	// blobBytes is the size of a blob file. All of its blocks are tested, since Pebble may panic at a bad one.
	blobBytes int64
	// runs is nil for a blob file.
	runs *readRuns
}

const largeBlock = 64 << 10

func (f checkedFile) read(p []byte, offset int64) (int, error) {
	began := time.Now()
	time.Sleep(f.upkeep.options.ReadDelay)
	n, err := f.File.ReadAt(p, offset)
	f.upkeep.reads.note(n, time.Since(began))
	return n, err
}

func (f checkedFile) ReadAt(p []byte, offset int64) (n int, err error) {
	if n = len(p); f.runs == nil || !f.runs.serve(p, offset, f) {
		n, err = f.read(p, offset)
	}
	fatal := f.upkeep.options.Fatal
	inBlob := offset+int64(len(p)) < f.blobBytes // and not its footer
	if n < len(p) && errors.Is(err, io.EOF) {
		return n, corrupt(fatal, f.name, "it has been cut short")
	}
	if end := n - block.TrailerLen; err == nil && (n >= largeBlock || inBlob && end >= 0) {
		sum := block.Checksummer{Type: block.ChecksumTypeCRC32c}
		if sum.Checksum(p[:end], p[end]) != binary.LittleEndian.Uint32(p[end+1:]) {
			err = corrupt(fatal, f.name, fmt.Sprintf("the block at byte %d fails its checksum", offset))
		}
	}
	return n, err
}

// corrupt reports a damaged file, and returns an error that Pebble passes on without taking it for one of its own.
func corrupt(fatal func(error), name, why string) error {
	err := fmt.Errorf("%w: %s is corrupt: %s", ErrCorrupt, name, why)
	fatal(err)
	return err
}

// pacedFile spends from the budget as it is written, and leaves the last of the disk to flushes.
type pacedFile struct {
	vfs.File
	upkeep  *upkeep
	flush   bool
	work    *budget.Work
	written int
	// cancellable says that the file is a compaction's table, which Close does not wait for.
	cancellable bool
	// waited says that the time since the last write was a wait for input, and no work. Pebble writes a table from a goroutine
	// of its own, which alone may use work, so whoever feeds the table sets this.
	waited atomic.Bool
}

func (f *pacedFile) skipWait() {
	if f.waited.Swap(false) {
		f.work.Resume()
	}
}

func (f *pacedFile) Write(p []byte) (int, error) {
	if f.cancellable && f.upkeep.closing.Load() {
		return 0, pauseOn(errClosing)
	}
	f.skipWait()
	f.work.Step()
	before := f.written
	if f.written += len(p); !f.flush && f.written/writeBytes != before/writeBytes {
		if err := f.upkeep.checkFloor(); err != nil {
			return 0, pauseOn(err)
		}
	}
	n, err := f.File.Write(p)
	return n, pauseOn(err)
}

func (f *pacedFile) Close() error {
	f.skipWait()
	f.work.End()
	f.work = nil
	return f.File.Close()
}

// pauseOn slows a failure down. Pebble retries a flush at once, and on a full disk would spin.
func pauseOn(err error) error {
	if err != nil {
		time.Sleep(20 * time.Millisecond)
	}
	return err
}

// bufferedFile is written once, from start to end, and is not read until it has been closed.
type bufferedFile struct {
	vfs.File
	buffer *bufio.Writer
}

func (f *bufferedFile) Write(p []byte) (int, error) { return f.buffer.Write(p) }

// SyncTo leaves the buffer alone, so it never reports that the whole file is durable.
func (f *bufferedFile) SyncTo(length int64) (fullSync bool, err error) {
	_, err = f.File.SyncTo(length)
	return false, err
}

func (f *bufferedFile) Sync() error { return pauseOn(errors.Join(f.buffer.Flush(), f.File.Sync())) }

func (f *bufferedFile) SyncData() error {
	return pauseOn(errors.Join(f.buffer.Flush(), f.File.SyncData()))
}

func (f *bufferedFile) Close() error {
	var err error
	if f.buffer != nil {
		err = f.buffer.Flush()
		f.buffer.Reset(nil)
		writeBuffers.Put(f.buffer)
		f.buffer = nil
	}
	return errors.Join(err, f.File.Close())
}
