package node

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/store"
	"github.com/ebbkv/ebb/internal/storage/smallfile"
)

// What a data folder holds.
const (
	lockFile     = "LOCK"
	identityFile = "identity"
	knownFile    = "cluster"
	storeFolder  = "store"
)

// A small file is magic, a format version, a message and a checksum of all three. Every build reads the identity
// and knownFile before it opens the store, so the higher of their formats is the whole folder's.
const (
	magic         = "ebb\x00"
	formatVersion = 5
	// sharedFormat is that of releases 0.4.0 and 0.5.0, and of every identity.
	sharedFormat = 3
)

// formatOf keeps a folder in the format of its cluster version's release, so that its node can go back until that version rises.
func formatOf(m marshaler) byte {
	known, ok := m.(*pb.Known)
	switch {
	case !ok || known.Policy.ClusterVersion() == pb.Version5:
		return sharedFormat
	case known.Policy.ClusterVersion() == pb.Version6:
		return 4
	}
	return formatVersion
}

const remedy = "restore the whole folder, or empty it and start the node with --join, and it will be rebuilt"

// folder is a locked data folder. Writing the identity is what makes it a member of a cluster:
// all else is written before, and means nothing without it.
type folder struct {
	fs   vfs.FS
	dir  string
	lock io.Closer
}

// openFolder locks a data folder, and returns its identity. A new folder gets token.
func openFolder(fsys vfs.FS, dir string, token uint64) (*folder, *pb.Identity, error) {
	f := &folder{fs: fsys, dir: dir}
	if err := f.makeDir(dir); err != nil {
		return nil, nil, fmt.Errorf("making the data folder: %w", err)
	}
	var err error
	if f.lock, err = fsys.Lock(f.path(lockFile)); err != nil {
		return nil, nil, fmt.Errorf("cannot lock the data folder %s; is it in use by another process? (%w)", dir, err)
	}
	id, err := f.identify(token)
	if err != nil {
		return nil, nil, errors.Join(err, f.lock.Close())
	}
	return f, id, nil
}

func (f *folder) identify(token uint64) (*pb.Identity, error) {
	if err := f.checkNotRefused(); err != nil {
		return nil, err
	}
	_, err := f.fs.Stat(f.path(storeFolder))
	hasStore := err == nil
	id := &pb.Identity{}
	switch format, err := f.readFormat(identityFile, id); {
	case errors.Is(err, fs.ErrNotExist) && hasStore:
		return nil, f.damaged(identityFile, "is missing")
	case errors.Is(err, fs.ErrNotExist):
		id.Token = token
		return id, f.write(identityFile, id)
	case err == nil && id.Cluster != 0 && !hasStore:
		return nil, f.damaged(storeFolder, "is missing")
	case err == nil && format < sharedFormat:
		return id, f.stamp(identityFile, id)
	default:
		return id, err
	}
}

// stamp rewrites a file in this build's format. That comes before the store opens, and so must draw on the ballast by itself.
func (f *folder) stamp(name string, m marshaler) error {
	for {
		if err := f.write(name, m); err == nil || !store.MakeRoom(f.fs, f.path(storeFolder), err) {
			return err
		}
	}
}

func (f *folder) path(name string) string { return f.fs.PathJoin(f.dir, name) }

func (f *folder) damaged(name, how string) error {
	return fmt.Errorf("%s %s; %s", f.path(name), how, remedy)
}

// storeFailed words a failure of the store's files on one line. It advises giving them up only if they are damaged.
func (f *folder) storeFailed(err error) error {
	if errors.Is(err, ErrSuperseded) {
		return err
	}
	first, _, _ := strings.Cut(err.Error(), "\n")
	if store.Damaged(err) {
		return fmt.Errorf("%s; if files in %s are damaged or lost, %s", first, f.dir, remedy)
	}
	if errors.Is(err, syscall.EIO) {
		return fmt.Errorf("%s; check the disk, and if it must be replaced, start the node on the new one with --join", first)
	}
	return errors.New(first)
}

// emptyStore makes the store's folder, dropping whatever an interrupted attempt to join left there.
func (f *folder) emptyStore() error {
	if err := f.fs.RemoveAll(f.path(storeFolder)); err != nil {
		return err
	}
	return f.makeDir(f.path(storeFolder))
}

// makeDir makes a folder and any missing parents, durably.
func (f *folder) makeDir(dir string) error {
	parent := f.fs.PathDir(dir)
	if _, err := f.fs.Stat(dir); err == nil || parent == dir {
		return nil
	}
	if err := f.makeDir(parent); err != nil {
		return err
	}
	if err := f.fs.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return f.syncDir(parent)
}

func (f *folder) syncDir(dir string) error { return smallfile.SyncDir(f.fs, dir) }

func (f *folder) read(name string, m pb.Stored) error {
	_, err := f.readFormat(name, m)
	return err
}

func (f *folder) readFormat(name string, m pb.Stored) (format byte, err error) {
	data, err := f.contents(name)
	if err != nil {
		return 0, err
	}
	return f.decode(name, data, m)
}

func (f *folder) contents(name string) ([]byte, error) { return smallfile.Read(f.fs, f.path(name)) }

func frame(m marshaler) ([]byte, error) {
	body, err := m.MarshalVT()
	data := append(append([]byte(magic), formatOf(m)), body...)
	return binary.BigEndian.AppendUint32(data, crc32.ChecksumIEEE(data)), err
}

func isFrame(data []byte) bool {
	end := len(data) - crc32.Size
	return end > len(magic) && bytes.HasPrefix(data, []byte(magic)) && binary.BigEndian.Uint32(data[end:]) == crc32.ChecksumIEEE(data[:end])
}

func (f *folder) decode(name string, data []byte, m pb.Stored) (format byte, err error) {
	if !isFrame(data) {
		return 0, f.damaged(name, "is corrupt")
	}
	if format = data[len(magic)]; format > formatVersion {
		return 0, fmt.Errorf("%s has disk format %d, and this build reads up to format %d: %w", f.path(name), format, formatVersion, pb.ErrUnknown)
	}
	if err := pb.DecodeStored(m, data[len(magic)+1:len(data)-crc32.Size]); err != nil {
		return 0, fmt.Errorf("%s: %w", f.path(name), err)
	}
	return format, nil
}

// write replaces a small file, atomically and durably.
func (f *folder) write(name string, m marshaler) error {
	data, err := frame(m)
	if err != nil {
		return err
	}
	return f.replace(name, data)
}

func (f *folder) replace(name string, data []byte) error {
	return smallfile.Replace(f.fs, f.path(name), data)
}

type marshaler interface{ MarshalVT() ([]byte, error) }

// write replaces a small file of the folder, and on a full disk draws on the store's ballast.
func (m *member) write(name string, contents marshaler) error {
	for {
		if err := m.node.folder.write(name, contents); !m.store.MakeRoom(err) {
			return err
		}
	}
}
