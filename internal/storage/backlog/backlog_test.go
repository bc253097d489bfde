package backlog

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func termOf(index uint64) uint64 { return (index + 6) / 7 }

func dataOf(rangeID, index uint64) string { return fmt.Sprintf("entry %d of range %d", index, rangeID) }

// filled logs 20 entries of ranges 1 and 2 in each round, and then shortens the log. It copies those that keep wants.
func filled(fs vfs.FS, rounds int, keep func(round int, rangeID uint64) bool) *Backlog {
	log, b := must(raftlog.Open(raftlog.Options{FS: fs, Dir: "log", SegmentBytes: 200})), must(Open(fs, "backlog"))
	groups := []*raftlog.Group{log.Group(1, 1, 0, 0), log.Group(2, 1, 0, 0)}
	for round, last := 0, uint64(0); round < rounds; round++ {
		for range 20 {
			last++
			for i, g := range groups {
				g.Append(raftlog.HardState{}, []*pb.LogEntry{{Index: last, Term: termOf(last), Data: []byte(dataOf(uint64(i+1), last))}})
				g.Flushed(last)
			}
			log.Seal()
			must(log.Sync())
		}
		excerpt, file := log.Excerpt(0), b.NewFile()
		for i, g := range groups {
			if id := uint64(i + 1); keep(round, id) {
				excerpt.Add(g, b.Last(id), last)
			}
		}
		b.Add(file, must(file.Write(excerpt.Each, 150)))
		must(0, log.Reclaim(excerpt.BytesAfter()))
	}
	return b
}

func always(int, uint64) bool { return true }

// readFrom checks a range's entries after an index, and returns the last that it could read.
func readFrom(t *testing.T, b *Backlog, rangeID, after uint64) uint64 {
	for run, ok := b.Find(rangeID, after); ok; run, ok = b.Find(rangeID, after) {
		entries, term, err := run.Read(after)
		if err != nil {
			break
		}
		if term != termOf(after) {
			t.Fatalf("entry %d has term %d", after, term)
		}
		for _, e := range entries {
			if after++; e.Index != after || e.Term != termOf(after) || string(e.Data) != dataOf(rangeID, after) {
				t.Fatalf("entry %d of range %d is %v", after, rangeID, e)
			}
		}
	}
	return after
}

func TestEntriesOutlastTheLogAndAPowerCut(t *testing.T) {
	fs := vfs.NewCrashableMem()
	before := filled(fs, 3, always)
	for _, b := range []*Backlog{before, must(Open(fs.CrashClone(vfs.CrashCloneCfg{}), "backlog"))} {
		for after := range uint64(55) {
			if last := readFrom(t, b, 1+after%2, after); last < 55 || last != before.Last(1) {
				t.Fatalf("the entries after %d end at %d", after, last)
			}
		}
	}
}

func TestEntriesBeforeAGapAreDropped(t *testing.T) {
	b := filled(vfs.NewMem(), 3, func(round int, id uint64) bool { return round != 1 || id == 2 })
	if _, found := b.Find(1, 0); found || readFrom(t, b, 1, 45) < 55 || !slices.Equal(b.Oldest(), []uint64{2}) {
		t.Errorf("range 1 has %v", b.ranges[1])
	}
}

func TestFileGoesWithItsLastRun(t *testing.T) {
	b := filled(vfs.NewMem(), 3, always)
	if b.Drop(1); len(b.Unused()) != 0 {
		t.Error("a file of range 2 went with range 1")
	}
	if b.Trim(2, 25); len(b.Unused()) != 1 || readFrom(t, b, 2, 25) < 55 {
		t.Error("trimming did not free just the first file")
	}
	b.Drop(2)
	if disk, memory := b.Size(); disk+memory != 0 || len(b.Unused()) != 2 {
		t.Errorf("%d bytes of disk and %d of memory are left", disk, memory)
	}
}

func TestEveryDamagedByteIsNoticed(t *testing.T) {
	fs := vfs.NewMem()
	last := filled(fs, 1, always).Last(1)
	data := must(fs.UnsafeGetFileDataBuffer("backlog/" + fileName(0)))
	for i := range data {
		data[i] ^= 0x10
		if b := must(Open(fs, "backlog")); readFrom(t, b, 1, 0)+readFrom(t, b, 2, 0) == 2*last {
			t.Fatalf("damage to byte %d went unnoticed", i)
		}
		data[i] ^= 0x10
	}
}
