package mvcc

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Pebble takes any bad edit in its manifest for a torn write, and opens without it and those after it. It then lacks tables
// whose entries the Raft log has dropped, or gives out sequence numbers again. So after each sync of a manifest, and
// before Pebble acts on it, a second file records what was synced. One that is torn or damaged says nothing.
//
//	mark = name[32] length[8] sumOfManifest[8] sumOfMark[8]

const (
	manifestPrefix = "MANIFEST-"
	markFile       = "synced-manifest"
	markNameBytes  = 32
	markBytes      = markNameBytes + 3*8
)

// markingFS keeps the mark of the manifests that are made through it.
type markingFS struct {
	vfs.FS
	// mark stays open, so that a lack of descriptors or inodes cannot fail a sync.
	mark vfs.File
}

func (fs *markingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *markingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.FS.Create(name, category)
	if base := fs.PathBase(name); err == nil && strings.HasPrefix(base, manifestPrefix) {
		return &markedManifest{File: file, name: base, mark: fs.mark, sum: xxhash.New()}, nil
	}
	return file, err
}

// markedManifest is written from start to end.
type markedManifest struct {
	vfs.File
	name   string
	mark   vfs.File
	length uint64
	sum    *xxhash.Digest
}

func (f *markedManifest) Write(p []byte) (int, error) {
	f.length += uint64(len(p))
	_, _ = f.sum.Write(p) // never fails; the file's Write may change p
	return f.File.Write(p)
}

func (f *markedManifest) Sync() error {
	if err := f.File.Sync(); err != nil {
		return err
	}
	mark := make([]byte, markNameBytes, markBytes)
	copy(mark, f.name)
	mark = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(mark, f.length), f.sum.Sum64())
	if _, err := f.mark.WriteAt(binary.LittleEndian.AppendUint64(mark, xxhash.Sum64(mark)), 0); err != nil {
		return err
	}
	return f.mark.SyncData()
}

// openMarking refuses a folder whose manifest lacks anything that had been synced. The caller closes the mark.
func openMarking(fsys vfs.FS, dir string) (*markingFS, error) {
	if err := fsys.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	file, err := fsys.OpenReadWrite(fsys.PathJoin(dir, markFile), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	mark := make([]byte, markBytes)
	if _, err = file.ReadAt(mark, 0); errors.Is(err, io.EOF) {
		err = nil
	} else if err == nil && xxhash.Sum64(mark[:markBytes-8]) == binary.LittleEndian.Uint64(mark[markBytes-8:]) {
		name, fields := string(bytes.TrimRight(mark[:markNameBytes], "\x00")), mark[markNameBytes:]
		err = checkManifest(fsys, dir, name, int64(binary.LittleEndian.Uint64(fields)), binary.LittleEndian.Uint64(fields[8:]))
	}
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &markingFS{fsys, file}, nil
}

// checkManifest compares the start of a manifest with its sum, if that manifest is the current one.
func checkManifest(fsys vfs.FS, dir, name string, length int64, want uint64) error {
	path := fsys.PathJoin(dir, name)
	if found, err := pebble.Peek(dir, fsys); err != nil {
		return markDamage(err)
	} else if found.ManifestFilename != path {
		return nil
	}
	file, err := fsys.Open(path)
	if err != nil {
		return markDamage(err)
	}
	sum := xxhash.New()
	if _, err = io.Copy(sum, io.LimitReader(file, length)); err == nil && sum.Sum64() != want {
		err = fmt.Errorf("%w: %s is corrupt: what had been synced is cut short or fails its checksum", ErrCorrupt, path)
	}
	return errors.Join(err, file.Close())
}
