package mvcc

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
)

const wideParts, keysInPart = 6, 100

// beneathWideTables returns an engine whose last level has six tables of 1 MB.
func beneathWideTables(t *testing.T) (*fixture, *smallDisk) {
	f, disk := emptyOnSmallDisk(t)
	for part := range wideParts {
		f.fill(fmt.Sprintf("%02d", part), keysInPart, 10, 10_000)
		f.must(f.engine.compactAll())
	}
	return f, disk
}

// scatterDeletes flushes deletes of keys in every part, often enough that level 0 is due for compaction.
func (f *fixture) scatterDeletes() {
	for i := range easySublevels {
		for part := range wideParts {
			f.put(fmt.Sprintf("%02d%06d", part, i), 20, gone, "")
			f.put(fmt.Sprintf("%02d%06d", part, keysInPart-1-i), 20, gone, "")
		}
		f.must(f.engine.FlushSeldom())
	}
}

func TestCompactionThatIsWiderThanTheRoomIsCut(t *testing.T) { compactAbove(t, 1<<20) }

// The room above this floor is half of one table.
func TestCompactionThatCannotBeCutUsesSomeOfTheFloor(t *testing.T) { compactAbove(t, 9<<19) }

// compactAbove carries scattered deletes down on a disk that has 5 MiB free.
func compactAbove(t *testing.T, floor uint64) {
	f, disk := beneathWideTables(t)
	disk.size.Store(disk.used() + 5<<20)
	f.engine.SetRoom(floor, false) // so that there are no borders, as when the disk fills after the flushes
	f.scatterDeletes()
	// Each try fails until the compaction fits. That takes seconds, so only an engine that is stuck meets the deadline.
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(10 * time.Millisecond) {
		levels, err := f.engine.db.SSTables()
		if f.must(err); len(levels[0]) == 0 {
			break
		}
		err = f.engine.upkeep.compactFirst(t.Context(), []candidate{{first: levels[0][0].Smallest.UserKey}})
		if time.Now().After(deadline) {
			t.Fatalf("level 0 has not been compacted: %v", err)
		}
	}
	for part := range wideParts {
		f.mustHold(fmt.Sprintf("%02d%06d", part, keysInPart/2), 20)
	}
}

func TestShortDiskFlushesNoWideTables(t *testing.T) {
	f, disk := beneathWideTables(t)
	disk.size.Store(0) // so that they stay in level 0
	f.engine.SetRoom(4<<20, true)
	f.await("the borders", func() bool { return f.engine.upkeep.narrow.borders.Load() != nil })
	f.scatterDeletes()
	levels, err := f.engine.db.SSTables()
	if f.must(err); len(levels[0]) == 0 {
		t.Fatal("level 0 is empty")
	}
	for _, flushed := range levels[0] {
		beneath := slices.DeleteFunc(slices.Concat(levels[1:]...), func(t pebble.SSTableInfo) bool { return !overlap(t, flushed) })
		if len(beneath) > 3 {
			t.Errorf("a flushed table lies over %d others", len(beneath))
		}
	}
}

func TestCutsChangeNothingThatIsStored(t *testing.T) {
	fs := vfs.NewMem()
	f, _ := openFragile(t, fs, "data")
	f.fill("large", 3, 10, largeValue)
	f.fill("cleared", 3, 10, 10)
	for _, key := range []string{"k", "k\x00", "k\x00\x00", "k\x00Z", "k\x01"} {
		f.put(key, 10, "old", "")
		f.put(key, 20, "new", "")
	}
	f.must(f.engine.compactAll())
	contents := func() (all [][2]string) {
		it, err := f.engine.db.NewIter(nil)
		f.must(err)
		for it.First(); it.Valid(); it.Next() {
			all = append(all, [2]string{string(it.Key()), string(it.Value())})
		}
		f.must(it.Close())
		return all
	}
	places := contents()
	f.commit(func(b *Batch) { b.Clear(2, User, keys.Prefix([]byte("cleared"))) })
	before := contents()
	for _, place := range places {
		f.must(f.engine.upkeep.cutAfter(t.Context(), []byte(place[0])))
	}
	f.must(f.engine.Close())
	f, _ = openFragile(t, fs, "data")
	for range 2 {
		if after := contents(); !slices.Equal(before, after) {
			t.Errorf("%d entries have become %d, or have changed", len(before), len(after))
		}
		f.must(f.engine.compactAll())
	}
	f.must(f.engine.Close())
}
