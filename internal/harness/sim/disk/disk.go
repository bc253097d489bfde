// Package disk is a simulated disk: files in memory that a crash cuts back to what was synced.
//
// Syncing the Raft log takes virtual time, so a crash can land between a write and its sync.
// Other files sync at once, because Pebble writes them from goroutines that the world does not own.
package disk

import (
	"bytes"
	"cmp"
	"io"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk implements vfs.FS.
type Disk struct {
	*vfs.MemFS
	// BeforeSync, if set, is called by the task that syncs a file of the log, and may block it.
	BeforeSync func()
	// Full makes the disk say that it has no space. Writes still succeed, as they do in the reserve that a node keeps.
	Full atomic.Bool
	// Free, if set, is the space that it says it has otherwise.
	Free atomic.Uint64
	// Failing makes the log's syncs, and the making of tables, end in an I/O error.
	Failing atomic.Bool
	// NoRoom, if set, is asked before each file is made, from any goroutine, and makes that fail as on a full disk.
	NoRoom func(name string) bool
	// NoRoomInPlace does the same for a file that is opened to be overwritten, as on a copy-on-write file system.
	NoRoomInPlace func(name string) bool
	// NoBacklog does the same for the files of the backlog.
	NoBacklog atomic.Bool
	logDir    string
}

// New returns an empty disk that will keep the Raft log in logDir.
func New(logDir string) *Disk { return &Disk{MemFS: vfs.NewCrashableMem(), logDir: logDir} }

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if d.NoRoom != nil && d.NoRoom(name) || d.NoBacklog.Load() && strings.Contains(name, "/backlog/") {
		return nil, syscall.ENOSPC
	}
	if d.Failing.Load() && strings.HasSuffix(name, ".sst") {
		return nil, &fs.PathError{Op: "open", Path: name, Err: syscall.EIO}
	}
	f, err := d.MemFS.Create(name, category)
	return d.wrap(name, f), err
}

// OpenReadWrite implements vfs.FS.
func (d *Disk) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	if d.NoRoomInPlace != nil && d.NoRoomInPlace(name) {
		return nil, syscall.ENOSPC
	}
	f, err := d.MemFS.OpenReadWrite(name, category, opts...)
	return d.wrap(name, f), err
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if d.Full.Load() {
		return vfs.DiskUsage{UsedBytes: 1 << 40, TotalBytes: 1 << 40}, nil
	}
	free := cmp.Or(d.Free.Load(), 1<<39)
	return vfs.DiskUsage{AvailBytes: free, UsedBytes: 1<<40 - free, TotalBytes: 1 << 40}, nil
}

func (d *Disk) wrap(name string, f vfs.File) vfs.File {
	if f == nil || !strings.HasPrefix(name, d.logDir+"/") {
		return f
	}
	return &logFile{File: f, disk: d, name: name}
}

type logFile struct {
	vfs.File
	disk *Disk
	name string
}

func (f *logFile) Sync() error {
	if f.disk.BeforeSync != nil {
		f.disk.BeforeSync()
	}
	if f.disk.Failing.Load() {
		return &fs.PathError{Op: "fdatasync", Path: f.name, Err: syscall.EIO}
	}
	return f.File.Sync()
}

func (f *logFile) SyncData() error { return f.Sync() }

// Synced returns a copy of the disk that holds exactly what has been synced.
func (d *Disk) Synced() *Disk {
	return &Disk{MemFS: d.CrashClone(vfs.CrashCloneCfg{}), logDir: d.logDir}
}

// AfterPowerLoss returns what is left if the power fails now: all that was synced, and of each log
// file's other bytes none, all, the first few, those with a hole in them, or some sectors.
//
// CrashClone can keep a random part too, but draws it in the order of a map, which no seed repeats.
func (d *Disk) AfterPowerLoss(rng *rand.Rand) *Disk {
	after := d.Synced()
	d.eachUnsynced(after, func(synced, written []byte) []byte {
		same := 0
		for same < min(len(synced), len(written)) && synced[same] == written[same] {
			same++
		}
		cut := same + rng.IntN(len(written)-same+1)
		switch rng.IntN(5) {
		case 0:
			return written
		case 1:
			return append(written[:cut], synced[min(cut, len(synced)):]...)
		case 2:
			for i := same; i < cut; i++ {
				if i >= len(synced) || synced[i] != written[i] { // one sync covers two places, and what lies between is untouched
					written[i] = 0
				}
			}
			return written
		case 3:
			return someSectors(synced, written, rand.New(rand.NewPCG(uint64(cut), uint64(len(written)))))
		}
		return synced
	})
	return after.Synced()
}

// someSectors keeps or loses each sector by itself, so one sync can be torn in several places. Sectors are as small as a simulation's writes.
func someSectors(synced, written []byte, rng *rand.Rand) []byte {
	const sectorBytes = 64
	for at := 0; at < len(written); at += sectorBytes {
		if sector := written[at:min(at+sectorBytes, len(written))]; rng.IntN(4) == 0 {
			clear(sector[copy(sector, synced[min(at, len(synced)):]):])
		}
	}
	return written
}

// eachUnsynced replaces each log file of after that differs from d's with what keep returns, and syncs it.
func (d *Disk) eachUnsynced(after *Disk, keep func(synced, written []byte) []byte) {
	names, err := after.List(d.logDir)
	if err != nil {
		return // there is no log yet
	}
	slices.Sort(names)
	for _, name := range names {
		path := d.PathJoin(d.logDir, name)
		synced, _ := after.read(path)
		if written, ok := d.read(path); ok && !bytes.Equal(synced, written) {
			f, err := after.MemFS.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
			must(err)
			_, err = f.Write(keep(synced, written))
			must(err)
			must(f.Sync())
			must(f.Close())
		}
	}
}

func (d *Disk) read(path string) ([]byte, bool) {
	f, err := d.Open(path)
	if err != nil {
		return nil, false
	}
	data, err := io.ReadAll(f)
	must(err)
	must(f.Close())
	return data, true
}

// must panics on an error, which a file in memory has no reason to give.
func must(err error) {
	if err != nil {
		panic(err)
	}
}
