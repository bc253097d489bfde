package backlog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/smallfile"
)

// The format of a file. Fixed fields are little-endian. A change of format takes another suffix.
//
//	file = run... Extent... count[4] checksum[4]     the checksum is that of the extents
//	run  = a pb.RangeMessage that has only entries
const (
	suffix      = ".entries"
	footerBytes = 8
	// memoryPerRun allows for slices that have twice the room that they use.
	memoryPerRun = 2 * 56
	// syncEvery spreads a file's writes out, since the log's syncs would otherwise wait behind all of them at once.
	syncEvery = 1 << 20
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	le          = binary.LittleEndian
	extentBytes = int64(binary.Size(Extent{}))
)

// Extent says which entries a run has, and where in its file they are.
type Extent struct {
	// The entries are those of Range in (After, Last]. AfterTerm is the term of the entry at After.
	Range, After, AfterTerm, Last uint64
	Offset                        int64
	Size, Checksum                uint32
}

// Run is consecutive entries of one range, which are read together.
type Run struct {
	Extent
	file *File
}

// File is what one shortening of the log has left.
type File struct {
	fs   vfs.FS
	path string
	size int64
	runs int // how many the Backlog still has
}

func fileName(number uint64) string { return fmt.Sprintf("%016x%s", number, suffix) }

func parseName(name string) (number uint64, ok bool) {
	number, _ = strconv.ParseUint(strings.TrimSuffix(name, suffix), 16, 64)
	return number, name == fileName(number)
}

// Source passes entries to visit, a range at a time and in order, each with the term of the entry before it.
type Source func(visit func(rangeID, prevTerm uint64, e *pb.LogEntry) error) error

// Write fills the file, on any task, and returns its runs. Those are of at most runBytes, or of one entry.
// It makes no file if there are no entries. After an error there are no runs, so adding the file has it removed.
func (f *File) Write(entries Source, runBytes int) ([]Run, error) {
	w := &writer{file: f, runBytes: runBytes}
	err := entries(w.add)
	if w.out == nil {
		return nil, err
	}
	if err == nil {
		err = w.finish()
	}
	if err = errors.Join(err, w.out.Close()); err != nil {
		return nil, err
	}
	return w.runs, nil
}

type writer struct {
	file     *File
	runBytes int
	out      vfs.File
	runs     []Run
	data     []byte // of the last run, which is not yet written
}

func (w *writer) add(rangeID, prevTerm uint64, e *pb.LogEntry) (err error) {
	// Messages that follow each other decode as one, with the entries of all.
	one := pb.RangeMessage{Entries: []*pb.LogEntry{e}}
	size := one.SizeVT()
	if w.out == nil || w.last().Range != rangeID || len(w.data)+size > w.runBytes {
		if w.out == nil {
			err = w.create()
		} else {
			err = w.endRun()
		}
		if err != nil {
			return err
		}
		w.runs = append(w.runs, Run{Extent{Range: rangeID, After: e.Index - 1, AfterTerm: prevTerm, Offset: w.file.size}, w.file})
	}
	w.last().Last, w.data = e.Index, append(w.data, make([]byte, size)...)
	_, err = one.MarshalToSizedBufferVT(w.data)
	return err
}

func (w *writer) last() *Run { return &w.runs[len(w.runs)-1] }

func (w *writer) create() error {
	f := w.file
	if err := f.fs.MkdirAll(f.fs.PathDir(f.path), 0o700); err != nil {
		return err
	}
	out, err := f.fs.Create(f.path, vfs.WriteCategoryUnspecified)
	if err == nil {
		w.out = vfs.NewSyncingFile(out, vfs.SyncingFileOptions{BytesPerSync: syncEvery})
	}
	return err
}

func (w *writer) endRun() error {
	w.last().Size, w.last().Checksum = uint32(len(w.data)), crc32.Checksum(w.data, castagnoli)
	return w.flush()
}

func (w *writer) flush() error {
	n, err := w.out.Write(w.data)
	w.file.size, w.data = w.file.size+int64(n), w.data[:0]
	return err
}

// finish writes the index, and makes the file and its folder durable.
func (w *writer) finish() (err error) {
	if err := w.endRun(); err != nil {
		return err
	}
	for _, run := range w.runs {
		if w.data, err = binary.Append(w.data, le, run.Extent); err != nil {
			return err
		}
	}
	w.data = le.AppendUint32(le.AppendUint32(w.data, uint32(len(w.runs))), crc32.Checksum(w.data, castagnoli))
	fs, dir := w.file.fs, w.file.fs.PathDir(w.file.path)
	return errors.Join(w.flush(), w.out.Sync(), smallfile.SyncDir(fs, dir), smallfile.SyncDir(fs, fs.PathDir(dir)))
}

// readIndex returns the file's runs, or none if its index is not intact.
func (f *File) readIndex() (runs []Run) {
	in, err := f.fs.Open(f.path)
	if err != nil {
		return nil
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil {
		return nil
	}
	f.size = info.Size()
	tail := func(n int64) []byte {
		if n > f.size {
			return nil
		}
		data := make([]byte, n)
		if _, err := in.ReadAt(data, f.size-n); err != nil {
			return nil
		}
		return data
	}
	footer := tail(footerBytes)
	if footer == nil {
		return nil
	}
	index := tail(int64(le.Uint32(footer))*extentBytes + footerBytes)
	if index == nil || crc32.Checksum(index[:len(index)-footerBytes], castagnoli) != le.Uint32(footer[4:]) {
		return nil
	}
	extents := make([]Extent, le.Uint32(footer))
	if _, err := binary.Decode(index, le, extents); err != nil {
		return nil
	}
	for _, extent := range extents {
		runs = append(runs, Run{extent, f})
	}
	return runs
}

// Remove deletes the file, on any task.
func (f *File) Remove() error { return f.fs.RemoveAll(f.path) }

// Read returns the run's entries that follow an index, and the term of the entry at that index. It may run on any task.
func (r Run) Read(after uint64) (entries []*pb.LogEntry, afterTerm uint64, err error) {
	in, err := r.file.fs.Open(r.file.path)
	if err != nil {
		return nil, 0, err
	}
	defer in.Close()
	data := make([]byte, r.Size)
	if _, err := in.ReadAt(data, r.Offset); err != nil {
		return nil, 0, err
	}
	var all pb.RangeMessage
	if crc32.Checksum(data, castagnoli) != r.Checksum || all.UnmarshalVTUnsafe(data) != nil {
		return nil, 0, fmt.Errorf("%s, byte %d: the entries of range %d fail their checksum", r.file.path, r.Offset, r.Range)
	}
	if after == r.After {
		return all.Entries, r.AfterTerm, nil
	}
	skip := after - r.After
	return all.Entries[skip:], all.Entries[skip-1].Term, nil
}
