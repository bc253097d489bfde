package raftlog

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// afterKill returns the disk as the end of the process leaves it, with all that was written.
func afterKill(fs *vfs.MemFS) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))})
}

func afterPowerCut(fs *vfs.MemFS) *vfs.MemFS { return fs.CrashClone(vfs.CrashCloneCfg{}) }

func contents(fs vfs.FS, file string) []byte { return must(io.ReadAll(must(fs.Open(file)))) }

func replace(fs vfs.FS, file string, data []byte) {
	must(must(fs.Create(file, vfs.WriteCategoryUnspecified)).Write(bytes.Clone(data)))
}

func TestDamageToTheLastSyncIsNotTakenForATornWrite(t *testing.T) {
	damages := map[string]func(data []byte, at int) []byte{
		"a flipped bit": func(data []byte, at int) []byte { data[at] ^= 1; return data },
		"a cut":         func(data []byte, at int) []byte { return data[:at] },
		"zeros":         func(data []byte, at int) []byte { clear(data[at:]); return data },
	}
	for _, c := range []struct {
		name     string
		onlyCopy bool
		crash    func(*vfs.MemFS) *vfs.MemFS
	}{{"killed", false, afterKill}, {"the only copy loses power", true, afterPowerCut}} {
		t.Run(c.name, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			l := must(Open(small(fs)))
			g := l.Group(1, 1, 0, 0)
			for n := uint64(1); n <= 8; n++ { // some begin a segment
				if c.onlyCopy {
					g.OnlyCopy()
				}
				fill(g, 1)
				file := "log/" + l.current.name()
				for name, damage := range damages {
					for at := range int(l.current.offset(l.end())) {
						disk := c.crash(fs)
						replace(disk, file, damage(contents(disk, file), at))
						if opened, err := Open(small(disk)); err == nil && !holdsAll(opened, n) {
							t.Fatalf("%s at byte %d of %s lost entry %d silently", name, at, file, n)
						}
					}
				}
			}
		})
	}
}

// A replica that is not the only copy does not sync its mark, and is then an old disk without knowing it.
func TestDamageToTheLastSyncBeforeAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := must(Open(small(fs)))
	fill(l.Group(1, 1, 0, 0), 2)
	fs = afterPowerCut(fs)
	data := must(fs.UnsafeGetFileDataBuffer("log/" + l.current.name()))
	data[bytes.Index(data, payload(2))]++
	var verdict error
	if opened, err := Open(small(fs)); err == nil && holdsAll(opened, 1) {
		verdict = errors.New("the damaged entry was dropped as a torn write")
	} else if !errors.Is(err, ErrCorrupt) {
		t.Fatalf("got %v", err)
	}
	knownbug.Shows(t, "dropped as a torn write", verdict)
}

// What a start has found in the log is as good as synced, and may be acknowledged.
func TestDamageAfterARestartIsNoticed(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := must(Open(small(fs)))
	fill(l.Group(1, 1, 0, 0), 2)
	fs = afterPowerCut(fs)
	must(Open(small(fs)))
	fs = afterPowerCut(fs)
	data := must(fs.UnsafeGetFileDataBuffer("log/" + l.current.name()))
	data[bytes.Index(data, payload(2))]++
	if _, err := Open(small(fs)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

// A copy of a running node's folder may have taken the segment before the mark.
func TestOlderSegmentBesideALaterMarkOpens(t *testing.T) {
	fs := vfs.NewCrashableMem()
	opts := Options{FS: fs, Dir: "log"}
	l := must(Open(opts))
	g, file := l.Group(1, 1, 0, 0), "log/"+l.current.name()
	fill(g, 2)
	older := contents(fs, file)
	fill(g, 50)
	replace(fs, file, older)

	l = must(Open(opts))
	if !holdsAll(l, 2) {
		t.Fatal("the older log lacks its entries")
	}
	// The power fails just as the next segment has been made.
	check(t, l.writer.folder.create(&segment{start: l.end()}))
	opts.FS = afterPowerCut(fs)
	if !holdsAll(must(Open(opts)), 2) {
		t.Fatal("the second start lacks the entries")
	}
}

func TestDamagedMarkIsHarmless(t *testing.T) {
	fs, files := closedLog(t)
	mark := files[len(files)-1] + markSuffix
	for at := range contents(fs, mark) {
		disk := afterKill(fs)
		must(disk.UnsafeGetFileDataBuffer(mark))[at] ^= 0x40
		if !holdsAll(must(Open(small(disk))), 12) {
			t.Errorf("damage to byte %d of the mark lost entries", at)
		}
	}
}
