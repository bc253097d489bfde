package runrecord

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A file has the counters at its start, and each part at a multiple of partSpacing. The holes between take no memory.
// A change of format takes another suffix.
//
//	part = length[4] checksum[4] data
const (
	suffix       = ".ebb-run"
	counterBytes = int(unsafe.Sizeof(Counters{}))
	partSpacing  = 1 << 20
	headerBytes  = 8
	// abandonedAfter is when the record of a node that never came back is removed. A running node writes every second.
	abandonedAfter = 24 * time.Hour
)

// File is a record in a file system that lives in memory.
type File struct {
	file   *os.File
	mapped []byte
}

// DefaultDir returns the folder that systemd provides, or else one of the user's own in shared memory.
func DefaultDir() string {
	if dirs := filepath.SplitList(os.Getenv("RUNTIME_DIRECTORY")); len(dirs) > 0 {
		return dirs[0]
	}
	return fmt.Sprintf("/dev/shm/ebb-%d", os.Geteuid())
}

// Path returns the file in dir that has the record of the node with a data folder.
func Path(dir, dataDir string) (string, error) {
	dataDir, err := filepath.Abs(dataDir)
	sum := sha256.Sum256([]byte(dataDir))
	return filepath.Join(dir, fmt.Sprintf("%x%s", sum[:12], suffix)), err
}

// Open opens or makes that file, and locks it.
func Open(dir, dataDir string) (*File, error) {
	path, err := Path(dir, dataDir)
	if err != nil {
		return nil, err
	}
	if err := prepare(dir); err != nil {
		return nil, err
	}
	f := new(File)
	if f.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return nil, err
	}
	if err := f.mapCounters(); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), f.file.Close())
	}
	removeAbandoned(dir)
	return f, nil
}

// prepare makes the folder, and checks that nobody else can have written a record there, and that no disk holds it.
func prepare(dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	var stat unix.Stat_t
	if err := unix.Lstat(dir, &stat); err != nil {
		return fmt.Errorf("%s: %w", dir, err)
	}
	if int(stat.Uid) != os.Geteuid() || stat.Mode&0o022 != 0 {
		return fmt.Errorf("%s must be a folder that only this user can write to", dir)
	}
	if !inMemory(dir) {
		return fmt.Errorf("%s is not on a tmpfs, so it could be restored along with the data", dir)
	}
	return nil
}

func (f *File) mapCounters() (err error) {
	if err := unix.Flock(int(f.file.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return fmt.Errorf("another node may be using it: %w", err)
	}
	// Writing gives the file its first page now. On a full tmpfs, a first store through the mapping would kill the process.
	if _, err := f.file.WriteAt([]byte{0}, int64(counterBytes)); err != nil {
		return err
	}
	f.mapped, err = unix.Mmap(int(f.file.Fd()), 0, counterBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	return err
}

// removeAbandoned only saves memory, so it ignores errors.
func removeAbandoned(dir string) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && strings.HasSuffix(entry.Name(), suffix) && time.Since(info.ModTime()) > abandonedAfter {
			_ = os.Remove(filepath.Join(dir, entry.Name()))
		}
	}
}

// Counters implements Record.
func (f *File) Counters() *Counters { return (*Counters)(unsafe.Pointer(&f.mapped[0])) }

func (p Part) offset() int64 { return int64(p+1) * partSpacing }

// Load implements Record.
func (f *File) Load(p Part) []byte {
	var header [headerBytes]byte
	if _, err := f.file.ReadAt(header[:], p.offset()); err != nil {
		return nil
	}
	data, err := io.ReadAll(io.NewSectionReader(f.file, p.offset()+headerBytes, int64(binary.LittleEndian.Uint32(header[:]))))
	if err != nil || crc32.ChecksumIEEE(data) != binary.LittleEndian.Uint32(header[4:]) {
		return nil
	}
	return data
}

// Save implements Record.
func (f *File) Save(p Part, data []byte) error {
	header := binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(nil, uint32(len(data))), crc32.ChecksumIEEE(data))
	_, err := f.file.WriteAt(append(header, data...), p.offset())
	return err
}

// Close unlocks the file, and removes it if it is void. The counters must no longer be in use.
func (f *File) Close() (err error) {
	if f.Counters().Incarnation.Load() == 0 {
		err = os.RemoveAll(f.file.Name())
	}
	return errors.Join(err, unix.Munmap(f.mapped), f.file.Close())
}
