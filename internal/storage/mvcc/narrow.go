package mvcc

import (
	"context"
	"crypto/rand"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// A compaction frees its input only once it has written all its output, and takes in every table that overlaps another.
// So one wide table can make it larger than the room that is left, and Pebble then tries that one for ever.
// A disk that is short keeps its compactions narrow in two ways. New tables end at fixed keys, its borders.
// And if a compaction fails all the same, the tables that hold its halves together are cut in two, which writes no data.
// That alone would not do, since a table that is cut keeps its file until both parts have been compacted.

// mostBorders bounds the tables that one flush makes.
const mostBorders = 64

// narrowing is what upkeep knows of this.
type narrowing struct {
	// borders is sorted, and nil unless the disk is short. They were drawn when the engine had taken drawnAt bytes.
	borders atomic.Pointer[[][]byte]
	drawnAt uint64
	// singly is set from a compaction's failure until the disk has room. Compactions then run one at a time.
	singly atomic.Bool
	// indivisible lets the next try of a compaction that cannot be cut use three quarters of the floor.
	indivisible atomic.Bool
	// tooWide has the input of a compaction that has found no room.
	tooWide chan []pebble.LevelInfo
}

// drawBorders seldom moves them, since tables that end at different borders overlap.
func (u *upkeep) drawBorders() {
	n, floor, written := &u.narrow, u.floor.Load(), u.written.Load()
	if !u.short.Load() {
		n.borders.Store(nil)
		n.singly.Store(false)
		return
	}
	if n.borders.Load() != nil && written-n.drawnAt <= 16*floor {
		return
	}
	levels, err := u.db.SSTables()
	if err != nil {
		u.backgroundError(err)
		return
	}
	borders := evenBorders(slices.Concat(levels...), floor/4)
	n.borders.Store(&borders)
	n.drawnAt = written
}

// evenBorders returns keys that divide some tables into shares of about one size, which is at least leastBytes.
func evenBorders(tables []pebble.SSTableInfo, leastBytes uint64) (borders [][]byte) {
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	var total, share uint64
	for _, t := range tables {
		total += t.Size
	}
	for _, t := range tables {
		if first := t.Smallest.UserKey; share > max(leastBytes, total/mostBorders) {
			borders, share = append(borders, first[:split(first)]), 0
		}
		share += t.Size
	}
	return borders
}

// tableEnd returns the key at which a table that begins at start must end, if there is one.
func (u *upkeep) tableEnd(start []byte) (policy pebble.SpanPolicy, end []byte, err error) {
	end = endOfKind(start)
	if drawn := u.narrow.borders.Load(); drawn != nil {
		borders := *drawn
		i := sort.Search(len(borders), func(i int) bool { return compare(borders[i], start) > 0 })
		if i < len(borders) && (end == nil || compare(borders[i], end) < 0) {
			end = borders[i]
		}
	}
	return policy, end, nil
}

func (u *upkeep) compactionEnds(info pebble.CompactionInfo) {
	u.narrow.indivisible.Store(false)
	if u.failedCompactions.note(info.Err); outOfSpace(info.Err) {
		u.narrow.singly.Store(true)
		select {
		case u.narrow.tooWide <- info.Input:
		default:
		}
	}
	u.notify()
}

func (u *upkeep) keepCutting(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case input := <-u.narrow.tooWide:
			if err := u.makeFit(ctx, input); err != nil && ctx.Err() == nil {
				u.backgroundError(err)
			}
		}
	}
}

// makeFit prepares for the next try of a compaction that has found no room.
func (u *upkeep) makeFit(ctx context.Context, input []pebble.LevelInfo) error {
	returning := u.transientBytes()
	if usage, err := u.options.FS.GetDiskUsage(u.options.Dir); err == nil && usage.AvailBytes+returning < u.floor.Load() {
		return nil // no compaction is narrow enough
	}
	middle := middleOf(input)
	if middle == nil {
		u.narrow.indivisible.Store(true)
		return nil
	}
	return u.cutAfter(ctx, middle)
}

// middleOf returns the last key of the table that divides a compaction's input best, or nil if none divides it well.
// Only the tables that lie wholly on one side count, since only their room comes back before the other side's turn.
func middleOf(input []pebble.LevelInfo) (middle []byte) {
	var tables []pebble.TableInfo
	var total uint64
	for _, level := range input {
		for _, t := range level.Tables {
			tables, total = append(tables, t), total+t.Size
		}
	}
	best := total / 16
	for _, last := range tables {
		var before, after uint64
		for _, t := range tables {
			if compare(t.Largest.UserKey, last.Largest.UserKey) <= 0 {
				before += t.Size
			} else if compare(t.Smallest.UserKey, last.Largest.UserKey) >= 0 {
				after += t.Size
			}
		}
		if min(before, after) > best {
			middle, best = last.Largest.UserKey, min(before, after)
		}
	}
	return middle
}

// cutAfter cuts the tables of every level just after a key. Pebble cuts only to remove a span, so it is given
// that of a single key which nobody can have written: it ends in 128 random bits.
func (u *upkeep) cutAfter(ctx context.Context, key []byte) error {
	// If a range deletion in a memtable covered that key, Pebble would hold up all commits until it had room to flush.
	if err := u.flush(); err != nil {
		return err
	}
	unused := slices.Concat(key[:split(key)], []byte(rand.Text()), []byte{0})
	return u.db.Excise(ctx, pebble.KeyRange{Start: unused, End: comparer.ImmediateSuccessor(nil, unused)})
}
