package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func small(fs vfs.FS) Options { return Options{FS: fs, Dir: "log", SegmentBytes: 200, CacheBytes: 100} }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func payload(index uint64) []byte { return fmt.Appendf(nil, "the data of entry %d", index) }

// fill appends n entries to g, each with a sync of its own.
func fill(g *Group, n int) {
	for range n {
		g.Append(HardState{}, []*pb.LogEntry{entry(g.last()+1, 1, payload(g.last()+1))})
		g.log.Seal()
		must(g.log.Sync())
	}
}

// closedLog returns a disk with 12 entries of range 1, in several segments.
func closedLog(t testing.TB) (fs *vfs.MemFS, files []string) {
	fs = vfs.NewCrashableMem()
	l := must(Open(small(fs)))
	fill(l.Group(1, 1, 0, 0), 12)
	check(t, l.Close())
	for _, s := range l.segments {
		files = append(files, "log/"+s.name())
	}
	return fs, files
}

// holdsAll reports whether range 1 has exactly the first n entries that fill makes.
func holdsAll(l *Log, n uint64) bool {
	g := l.Group(1, 1, 0, 0)
	entries, err := g.Entries(1, n+1, math.MaxUint64)
	return err == nil && g.last() == n &&
		!slices.ContainsFunc(entries, func(e *pb.LogEntry) bool { return !bytes.Equal(e.Data, payload(e.Index)) })
}

func TestEveryDamagedByteIsNoticedOrHarmless(t *testing.T) {
	fs, files := closedLog(t)
	noticed := 0
	for _, file := range files {
		for i := range must(fs.UnsafeGetFileDataBuffer(file)) {
			damaged := fs.CrashClone(vfs.CrashCloneCfg{})
			must(damaged.UnsafeGetFileDataBuffer(file))[i] ^= 0x10
			l, err := Open(small(damaged))
			switch {
			case err == nil && !holdsAll(l, 12):
				t.Fatalf("damage to byte %d of %s lost entries silently", i, file)
			case err != nil && !errors.Is(err, ErrCorrupt) && !strings.Contains(err.Error(), "format version"):
				t.Fatalf("byte %d of %s: %v", i, file, err)
			case err != nil:
				noticed++
			}
		}
	}
	if noticed < 12*len(payload(1)) {
		t.Fatalf("only %d bytes matter", noticed)
	}
}

func TestMissingSegment(t *testing.T) {
	fs, files := closedLog(t)
	for _, file := range files[:len(files)-1] { // without the last, the log is merely an older one
		damaged := fs.CrashClone(vfs.CrashCloneCfg{})
		check(t, damaged.Remove(file))
		if _, err := Open(small(damaged)); !errors.Is(err, ErrCorrupt) {
			t.Errorf("without %s: %v", file, err)
		}
	}
}

func TestDamageAfterOpen(t *testing.T) {
	fs, files := closedLog(t)
	g := must(Open(small(fs))).Group(1, 1, 0, 0)
	data := must(fs.UnsafeGetFileDataBuffer(files[0]))
	data[bytes.Index(data, payload(1))]++
	if _, err := g.Entries(1, 2, 0); !errors.Is(err, ErrCorrupt) {
		t.Fatal(err)
	}
}

// What a killed process wrote and never synced is still readable. Once Open has shown it, a power cut must not take it.
func TestFailedSyncIsFinalAndOpenSyncsWhatItRead(t *testing.T) {
	fs, failing := vfs.NewCrashableMem(), false
	opts := Options{Dir: "log", SegmentBytes: 4096, FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing && op.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	}))}
	l := must(Open(opts))
	g := l.Group(1, 1, 0, 0)
	fill(g, 1)
	g.Append(HardState{}, []*pb.LogEntry{entry(2, 1, payload(2))})
	l.Seal()
	for _, failing = range []bool{true, false} {
		if _, err := l.Sync(); !errors.Is(err, errorfs.ErrInjected) {
			t.Fatal(err)
		}
	}
	if !holdsAll(must(Open(opts)), 2) || !holdsAll(must(Open(small(fs.CrashClone(vfs.CrashCloneCfg{})))), 2) {
		t.Fatal("an entry came and went")
	}
}

func TestStorageBounds(t *testing.T) {
	l := must(Open(small(vfs.NewMem())))
	g := l.Group(1, 1, 5, 1)
	fill(g, 4)
	for _, c := range []struct {
		lo, hi, maxSize uint64
		count           int
		err             error
	}{
		{5, 7, 100, 0, raft.ErrCompacted},
		{6, 11, 100, 0, raft.ErrUnavailable},
		{6, 10, 0, 1, nil},
		{6, 10, 80, 2, nil},
		{6, 10, 1000, 4, nil},
	} {
		if got, err := g.Entries(c.lo, c.hi, c.maxSize); len(got) != c.count || !errors.Is(err, c.err) {
			t.Errorf("%v: %d entries, %v", c, len(got), err)
		}
	}
	if must(g.FirstIndex()) != 6 || must(g.LastIndex()) != 9 || must(g.Term(5)) != 1 {
		t.Error("wrong bounds")
	}

	sequence := l.Seal()
	g.Append(HardState{Term: uint64(1), Commit: uint64(8)}, nil)
	if l.Group(1, 1, 7, 1).HardState().Commit != 8 || l.Seal() != sequence {
		t.Error("a new commit index alone was forgotten, or cost a write")
	}
}

func TestLargestEntry(t *testing.T) {
	opts, data := small(vfs.NewMem()), bytes.Repeat([]byte("0123456789abcdef"), 17<<16)
	l := must(Open(opts))
	l.Group(1, 1, 0, 0).Append(HardState{}, []*pb.LogEntry{entry(1, 1, data)})
	check(t, l.Close())
	if got := must(must(Open(opts)).Group(1, 1, 0, 0).Entries(1, 2, 0)); !bytes.Equal(got[0].Data, data) {
		t.Fatal("the entry changed")
	}
}

// On real files, with Sync on a task of its own: the log stays short and keeps what idle groups need.
func TestReclaimUnderTraffic(t *testing.T) {
	opts := Options{FS: vfs.Default, Dir: t.TempDir(), SegmentBytes: 8 << 10, CacheBytes: 1 << 10}
	l := must(Open(opts))
	fill(l.Group(1, 1, 0, 0), 3) // never flushed
	busy := l.Group(2, 1, 0, 0)
	sealed, done := make(chan struct{}, 100), make(chan struct{})
	go func() {
		defer close(done)
		for range sealed {
			must(l.Sync())
		}
	}()
	for index := uint64(1); index <= 3000; index++ {
		busy.Append(HardState{}, []*pb.LogEntry{entry(index, 1, payload(index))})
		l.Seal()
		sealed <- struct{}{}
		old := max(index, 151) - 150
		if got := must(busy.Entries(old, old+1, 0)); !bytes.Equal(got[0].Data, payload(old)) {
			t.Fatalf("entry %d reads %q", old, got[0].Data)
		}
		busy.Flushed(old - 1)
		check(t, l.Reclaim(32<<10))
		if l.Bytes() > 33<<10 || len(busy.recent) > 50 {
			t.Fatalf("%d bytes in the log, and %d entries in memory", l.Bytes(), len(busy.recent))
		}
	}
	close(sealed)
	<-done
	check(t, l.Close())
	if files := must(opts.FS.List(opts.Dir)); len(files) > 6+maxSpares {
		t.Errorf("the files are %v", files)
	}
	l = must(Open(opts))
	defer l.Close()
	if !holdsAll(l, 3) {
		t.Error("the idle group lost its entries")
	}
}

func TestReclaimWaitsForFlushed(t *testing.T) {
	l := must(Open(Options{FS: vfs.NewMem(), Dir: "log", SegmentBytes: 1000}))
	g := l.Group(1, 1, 0, 0)
	for index := uint64(1); index <= 10; index++ {
		g.Append(HardState{}, []*pb.LogEntry{entry(index, 1, make([]byte, 1000))})
		l.Seal()
	}
	end := l.end()
	check(t, l.Reclaim(0))
	if l.end() != end {
		t.Error("the log was copied onto its own end")
	}
	g.Flushed(6)
	check(t, l.Reclaim(0))
	if first := must(g.FirstIndex()); first != 7 {
		t.Errorf("the log starts at %d", first)
	}
}

// What was written during a slow flush stays where it is, but a stalled group's entries are moved.
func TestReclaimCopiesLittle(t *testing.T) {
	l := must(Open(Options{FS: vfs.NewMem(), Dir: "log", SegmentBytes: 1000}))
	stalled, busy := l.Group(1, 1, 0, 0), l.Group(2, 1, 0, 0)
	stalled.Append(HardState{}, []*pb.LogEntry{entry(1, 1, make([]byte, 1000))})
	for index := uint64(1); index <= 40; index++ {
		l.Seal()
		busy.Append(HardState{}, []*pb.LogEntry{entry(index, 1, make([]byte, 1000))})
	}
	busy.Flushed(30)
	end := l.end()
	for range 2 {
		check(t, l.Reclaim(5000))
	}
	if first, copied := must(busy.FirstIndex()), l.end()-end; first != 31 || copied > 1500 {
		t.Errorf("the busy log starts at %d, after %d bytes were copied", first, copied)
	}
}

// FuzzOpen gives Open a frame of any records under a good checksum, followed by any bytes.
func FuzzOpen(f *testing.F) {
	group := append(appendFields(nil, uint64(groupRecord), 1, 1, 2, 0, 0, 0, 0, 1, 2, 2), 0, 'x')
	f.Add(group, []byte("tail"))
	f.Add(slices.Concat(group, group, []byte{removeRecord, 1, clockBoundRecord, 9, floorRecord, 0}), make([]byte, 50))
	f.Add(group[:len(group)-1], []byte{})
	f.Add(append(appendFields(nil, uint64(groupRecord), 1, 1, 2, 0, 0, math.MaxUint64, 0, 1, 2, 2), 0, 'x'), []byte{})
	f.Add([]byte("0"), []byte{})
	f.Fuzz(func(t *testing.T, records, tail []byte) {
		opts, s := small(vfs.NewMem()), &segment{version: formatVersion}
		s.layOut(slotBytesFor(opts.SegmentBytes))
		frame := append(make([]byte, frameHeaderBytes), records...)
		setFrameLength(frame)
		s.finishFrames(frame, 0)
		check(t, opts.FS.MkdirAll(opts.Dir, 0o700))
		must(must(opts.FS.Create("log/"+s.name(), vfs.WriteCategoryUnspecified)).Write(slices.Concat(s.header(), make([]byte, s.frames-2*headerBytes), s.header(), frame, tail)))
		l, err := Open(opts)
		if errors.Is(err, ErrCorrupt) || errors.Is(err, pb.ErrUnknown) {
			return
		}
		check(t, err)
		for _, g := range l.groups {
			must(g.Entries(g.base.index+1, g.last()+1, math.MaxUint64))
		}
		fill(l.Group(math.MaxUint64, math.MaxUint64-1, 1, 1), 5)
		check(t, l.Reclaim(0))
		check(t, l.Close())
		must(Open(opts))
	})
}

func TestSyncThatHasBegunVouchesOnlyForWhatWasSealed(t *testing.T) {
	fs := vfs.NewCrashableMem()
	opts := Options{FS: fs, Dir: "log"}
	l := must(Open(opts))
	g := l.Group(1, 1, 0, 0)
	fill(g, 1)
	seal := func() uint64 {
		g.Append(HardState{}, []*pb.LogEntry{entry(g.last()+1, 1, payload(g.last()+1))})
		return l.Seal()
	}
	first := seal()
	if l.BeginSync() == nil {
		t.Fatal("a small entry needs more than a plain write")
	}
	if seal(); !holdsAll(l, 3) || must(l.EndSync()) != first {
		t.Error("the sync has lost an entry, or vouches for a later seal")
	}
	if opts.FS = fs.CrashClone(vfs.CrashCloneCfg{}); !holdsAll(must(Open(opts)), 2) {
		t.Error("a crash does not leave just the entries that were synced")
	}
	l.BeginSync()
	seal()
	if check(t, l.Close()); !holdsAll(must(Open(Options{FS: fs, Dir: "log"})), 4) {
		t.Error("closing during a sync has lost an entry")
	}
}
