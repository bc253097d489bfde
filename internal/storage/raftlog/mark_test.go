package raftlog

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/ebbkv/ebb/internal/base/pb"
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
	t.Parallel()
	damages := map[string]func(data []byte, at int) []byte{
		"a flipped bit": func(data []byte, at int) []byte { data[at] ^= 1; return data },
		"a cut":         func(data []byte, at int) []byte { return data[:at] },
		"zeros":         func(data []byte, at int) []byte { clear(data[at:]); return data },
	}
	for name, crash := range map[string]func(*vfs.MemFS) *vfs.MemFS{"killed": afterKill, "the power is cut": afterPowerCut} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			fs := vfs.NewCrashableMem()
			l := must(Open(small(fs)))
			g := l.Group(1, 1, 0, 0)
			for n := uint64(1); n <= 8; n++ { // some begin a segment
				fill(g, 1)
				file := "log/" + l.current.name()
				for name, damage := range damages {
					for at := range int(l.current.offset(l.end())) {
						disk := crash(fs)
						replace(disk, file, damage(contents(disk, file), at))
						if opened, err := Open(small(disk)); err == nil && !holdsAll(opened, n) {
							t.Fatalf("%s at byte %d of %s lost entry %d silently", name, at, file, n)
						}
					}
				}
				disk := crash(fs)
				check(t, disk.Remove(file))
				if _, err := Open(small(disk)); !errors.Is(err, ErrCorrupt) {
					t.Fatalf("without %s, which has entry %d: got %v", file, n, err)
				}
			}
		})
	}
}

// Each sector of the log or the mark goes to zeros or to what it held before the last write, or its file ends there.
func TestNoFaultInOneSectorLosesAWriteSilently(t *testing.T) {
	t.Parallel()
	const sector, slotBytes = 512, pageBytes
	fs := vfs.NewCrashableMem()
	opts := Options{FS: fs, Dir: "log", SegmentBytes: 128 * slotBytes}
	l := must(Open(opts))
	g, other := l.Group(1, 1, 0, 0), l.Group(2, 1, 0, 0)
	for _, padding := range []int{0, 3 * sector, slotBytes, 0, slotBytes, slotBytes, 3 * sector, 0} {
		if g.last() == 4 {
			l.current = nil // the next write begins a segment
		}
		before := map[string][]byte{}
		for _, name := range must(fs.List("log")) {
			before[name] = contents(fs, "log/"+name)
		}
		other.Append(HardState{}, []*pb.LogEntry{entry(other.last()+1, 1, bytes.Repeat([]byte{1}, padding))})
		fill(g, 1)
		for _, name := range []string{l.current.name(), l.current.name() + markSuffix} {
			data := contents(fs, "log/"+name)
			old := slices.Concat(before[name], make([]byte, len(data)))
			for at := 0; at < min(len(data), int(l.current.offset(l.end()))+2*sector); at += sector {
				end := min(at+sector, len(data))
				for fault, damaged := range map[string][]byte{
					"zeros":        slices.Concat(data[:at], make([]byte, end-at), data[end:]),
					"a lost write": slices.Concat(data[:at], old[at:end], data[end:]),
					"a cut":        data[:at],
				} {
					opts.FS = afterPowerCut(fs)
					replace(opts.FS, "log/"+name, damaged)
					if opened, err := Open(opts); !errors.Is(err, ErrCorrupt) && (err != nil || !holdsAll(opened, g.last())) {
						t.Fatalf("%s at byte %d of %s lost entry %d, with the error %v", fault, at, name, g.last(), err)
					}
				}
			}
		}
	}
}

// A small write is read from its copy, and a large one is refused.
func TestDamageToTheLastSyncBeforeAPowerCut(t *testing.T) {
	for _, padding := range []int{0, int(slotBytesFor(defaultSegmentBytes))} {
		fs := vfs.NewCrashableMem()
		l := must(Open(Options{FS: fs, Dir: "log"}))
		g := l.Group(1, 1, 0, 0)
		fill(g, 1)
		l.Group(2, 1, 0, 0).Append(HardState{}, []*pb.LogEntry{entry(1, 1, make([]byte, padding))})
		fill(g, 1)
		fs = afterPowerCut(fs)
		data := must(fs.UnsafeGetFileDataBuffer("log/" + l.current.name()))
		data[bytes.LastIndex(data, payload(2))]++
		opened, err := Open(small(fs))
		if padding > 0 && !errors.Is(err, ErrCorrupt) || padding == 0 && (err != nil || !holdsAll(opened, 2)) {
			t.Fatalf("with %d bytes more, the entry is lost or the error is %v", padding, err)
		}
		if padding == 0 && !holdsAll(must(Open(small(afterPowerCut(fs)))), 2) {
			t.Fatal("the entry was not written back")
		}
	}
}

// The power fails in the next sync, which tears both the frame that would have vouched for the last and its note.
func TestDamageBeforeATornSync(t *testing.T) {
	for acknowledged := uint64(1); acknowledged <= 4; acknowledged++ {
		fs := vfs.NewCrashableMem()
		l := must(Open(Options{FS: fs, Dir: "log"}))
		g, file := l.Group(1, 1, 0, 0), "log/"+l.current.name()
		fill(g, int(acknowledged))
		end, slots := l.current.offset(l.end()), l.current.slots
		fill(g, 1)
		fs = afterPowerCut(fs)
		data := must(fs.UnsafeGetFileDataBuffer(file))
		clear(data[end-1:])
		clear(data[slots.offset+slots.next*slots.bytes:][:noteHeaderBytes])
		if opened, err := Open(small(fs)); !errors.Is(err, ErrCorrupt) && !holdsAll(opened, acknowledged) {
			t.Errorf("entry %d was lost silently", acknowledged)
		}
	}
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
	data[bytes.LastIndex(data, payload(2))]++
	if _, err := Open(small(fs)); !errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v", err)
	}
}

// A copy of a running node's folder may have taken the frames before the notes.
func TestOlderFramesBesideLaterNotesOpen(t *testing.T) {
	fs := vfs.NewCrashableMem()
	opts := Options{FS: fs, Dir: "log"}
	l := must(Open(opts))
	g, file := l.Group(1, 1, 0, 0), "log/"+l.current.name()
	fill(g, 2)
	older := contents(fs, file)
	fill(g, 50)
	copy(older, contents(fs, file)[:l.current.frames])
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

func TestDamagedSlotIsHarmless(t *testing.T) {
	fs, files := closedLog(t)
	var s segment
	s.layOut(slotBytesFor(small(fs).SegmentBytes))
	for at := s.slots.offset; at < s.frames-headerBytes; at++ {
		disk := afterKill(fs)
		must(disk.UnsafeGetFileDataBuffer(files[len(files)-1]))[at] ^= 0x40
		if !holdsAll(must(Open(small(disk))), 12) {
			t.Errorf("damage to byte %d lost entries", at)
		}
	}
}

// The old file's notes are of a far later position, as a user's value in the same place could make them seem.
func TestNotesInARecycledFileDoNotCount(t *testing.T) {
	fs, files := closedLog(t)
	leftovers := contents(fs, files[len(files)-2])
	fs = vfs.NewCrashableMem()
	l := must(Open(small(fs)))
	replace(fs, "log/new"+spareSuffix, leftovers)
	fill(l.Group(1, 1, 0, 0), 1)
	file := "log/" + l.current.name()
	replace(fs, file, contents(fs, file)[:l.current.offset(l.end())]) // the trailer is torn
	if opened, err := Open(small(fs)); err != nil || !holdsAll(opened, 1) {
		t.Errorf("the log did not open whole: %v", err)
	}
}

func TestSmallWriteTakesOneSync(t *testing.T) {
	syncs := 0
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			syncs++
		}
		return nil
	}))
	g := must(Open(Options{FS: fs, Dir: "log"})).Group(1, 1, 0, 0)
	fill(g, 1)
	syncs = 0
	if fill(g, 10); syncs != 10 {
		t.Errorf("ten writes took %d syncs", syncs)
	}
}

// The files are those of release 0.3.0, killed after six writes. Its notes are in the mark.
func TestLogOfVersion1(t *testing.T) {
	for _, damaged := range []bool{false, true} {
		fs := vfs.NewCrashableMem()
		if _, err := vfs.Clone(vfs.Default, fs, "testdata/version1", "log", vfs.CloneSync); err != nil {
			t.Fatal(err)
		}
		for _, name := range must(fs.List("log")) {
			data := must(fs.UnsafeGetFileDataBuffer("log/" + name))
			if at := bytes.Index(data, payload(6)); damaged && at >= 0 && strings.HasSuffix(name, segmentSuffix) {
				data[at]++
			}
		}
		must(Open(small(fs)))
		l := must(Open(small(fs)))
		if !holdsAll(l, 6) {
			t.Fatalf("with damage %t, entries are missing", damaged)
		}
		if fill(l.Group(1, 1, 0, 0), 6); !holdsAll(must(Open(small(afterPowerCut(fs)))), 12) {
			t.Fatalf("with damage %t, entries are missing once both versions have some", damaged)
		}
		for _, name := range must(fs.List("log")) {
			if size := must(fs.Stat("log/" + name)).Size(); strings.HasSuffix(name, markSuffix) && size > 0 {
				t.Errorf("the mark still has %d bytes of old frames", size)
			}
		}
	}
}
