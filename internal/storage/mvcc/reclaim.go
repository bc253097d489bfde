package mvcc

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Collection only writes deletions. The space comes back when a compaction carries them down to what they delete. Pebble's
// own do that best, but only as writes push them along. So the engine watches Pebble's estimate of the garbage that its tables'
// deletions cover. It hurries compactions as that grows, and adds its own when there is too much, or it has nothing else to do.

const (
	reclaimEvery  = time.Second
	estimateTakes = 20 * time.Millisecond
	// The engine is quiet when it takes less than quietBytes of writes in upkeepEvery.
	quietBytes = 4 << 20
	// Under traffic, garbage may be one part in busyRatio of the tables. Pebble's own compactions hold a steady flow
	// to about half of that, and journal/collection.md has what it costs to ask for less.
	busyRatio = 5
	// A table is compacted only if its deletions cover minReclaim bytes, and one part in reclaimRatio of what that rewrites.
	// A disk that is short goes further, since its reserve is only a fiftieth of the data.
	reclaimRatio, shortRatio = 8, 64
	minReclaim               = 1 << 20
)

// reclaimer is what upkeep knows of garbage.
type reclaimer struct {
	// unflushed is the bytes that the deletions in the memtable cover.
	unflushed atomic.Uint64
	// working is set from a deletion until a look has found nothing worth compacting.
	working atomic.Bool
	// fruitless is the estimate at the last look that found nothing, under fruitlessRatio.
	fruitless      float64
	fruitlessRatio uint64
}

// deleted notes committed deletions.
func (r *reclaimer) deleted(bytes uint64) {
	if bytes > 0 {
		r.unflushed.Add(bytes)
		r.working.Store(true)
	}
}

func (u *upkeep) keepReclaiming(ctx context.Context) {
	// The last few looks' counts of the bytes written tell whether the engine is quiet.
	written := slices.Repeat([]uint64{u.written.Load() - quietBytes}, int(upkeepEvery/reclaimEvery))
	for sleep(ctx, reclaimEvery) {
		before := written[0]
		written = append(written[1:], u.written.Load())
		eager := func() bool { return u.short.Load() || u.written.Load()-before < quietBytes }
		if err := errors.Join(u.flattenStaircase(ctx), u.tendBlobs(eager()), u.reclaim(ctx, eager)); err != nil && ctx.Err() == nil {
			u.backgroundError(err)
		}
	}
}

// reclaim takes tables with deletions down a level at a time, for as long as it is eager or there is too much garbage.
func (u *upkeep) reclaim(ctx context.Context, eager func() bool) error {
	g := &u.garbage
	for {
		m := u.db.Metrics()
		garbage, allowed := u.measureGarbage(m)
		if unflushed := float64(g.unflushed.Load()); unflushed >= minReclaim && (eager() || unflushed >= allowed) {
			g.unflushed.Store(0)
			return u.flush() // and Pebble's estimate follows by the next look
		}
		ratio := uint64(reclaimRatio)
		if u.short.Load() {
			ratio = shortRatio
			if m.Levels[0].Sublevels > 1 {
				garbage += float64(m.Levels[0].TablesSize)
			}
		}
		if m.BlobFiles.LiveCount > 0 && eager() {
			if found, err := u.reclaimBlobs(ctx); err != nil {
				return err
			} else if found && sleep(ctx, estimateTakes) {
				continue
			}
		}
		// While Pebble is behind with its own compactions, more would only be in their way.
		wanted := eager() || garbage >= allowed && m.Compact.NumInProgress == 0
		if !wanted || garbage < minReclaim || garbage == g.fruitless && ratio == g.fruitlessRatio {
			g.working.Store(false)
			return nil
		}
		levels, err := u.db.SSTables()
		if err != nil {
			return err
		}
		tables := worthCompacting(levels, ratio)
		if u.short.Load() {
			tables = append(tables, overLevel0(levels[0])...)
		}
		if g.working.Store(len(tables) > 0); len(tables) == 0 {
			g.fruitless, g.fruitlessRatio = garbage, ratio
			return nil
		}
		if err := u.compactFirst(ctx, tables); outOfSpace(err) {
			return nil
		} else if err != nil {
			return err
		}
		// The new tables have no estimate yet.
		if !sleep(ctx, estimateTakes) {
			return nil
		}
	}
}

// compactFirst compacts the first of some tables for which there is room. That may make room for the others.
func (u *upkeep) compactFirst(ctx context.Context, tables []candidate) (err error) {
	for _, t := range tables {
		// Pebble takes whole tables, in every level. Given the table's whole span, it might rewrite most of the disk at once.
		if err = u.db.Compact(ctx, t.first, comparer.ImmediateSuccessor(nil, t.first[:split(t.first)]), false); !outOfSpace(err) {
			break
		}
	}
	return err
}

func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

// measureGarbage returns Pebble's estimate, and how much there may be under traffic. Level 0 holds some memtables' worth whatever is done.
func (u *upkeep) measureGarbage(m *pebble.Metrics) (garbage, allowed float64) {
	garbage = float64(m.Table.Garbage.PointDeletionsBytesEstimate + m.Table.Garbage.RangeDeletionsBytesEstimate)
	return garbage, float64(max((m.Table.Local.LiveSize+m.BlobFiles.LiveSize)/busyRatio, easySublevels*u.memtable))
}

// candidate is a table's first key, and the garbage that its deletions cover for each byte that its compaction rewrites.
type candidate struct {
	first []byte
	yield float64
}

// worthCompacting returns the tables that have enough deletions, the best first. Pebble itself sees to those of the last level.
func worthCompacting(levels [][]pebble.SSTableInfo, ratio uint64) (worth []candidate) {
	var next []pebble.SSTableInfo // the nearest level below that has tables
	for level, tables := range slices.Backward(levels) {
		for _, t := range tables {
			garbage, bytes := t.TableStats.PointDeletionsBytesEstimate+t.TableStats.RangeDeletionsBytesEstimate, t.Size
			if garbage < minReclaim || level == len(levels)-1 {
				continue
			}
			i := sort.Search(len(next), func(i int) bool { return compare(next[i].Largest.UserKey, t.Smallest.UserKey) >= 0 })
			for ; i < len(next) && compare(next[i].Smallest.UserKey, t.Largest.UserKey) <= 0; i++ {
				bytes += next[i].Size
			}
			if garbage >= bytes/ratio {
				worth = append(worth, candidate{t.Smallest.UserKey, float64(garbage) / float64(bytes)})
			}
		}
		if len(tables) > 0 {
			next = tables
		}
	}
	slices.SortStableFunc(worth, func(a, b candidate) int { return cmp.Compare(b.yield, a.yield) })
	return worth
}

func overlap(a, b pebble.SSTableInfo) bool {
	return compare(a.Smallest.UserKey, b.Largest.UserKey) <= 0 && compare(b.Smallest.UserKey, a.Largest.UserKey) <= 0
}

// overLevel0 returns the tables of level 0 whose deletions may cover much in its other tables. Pebble's estimates leave that out.
func overLevel0(tables []pebble.SSTableInfo) (over []candidate) {
	for _, t := range tables {
		var beneath uint64
		for _, older := range tables {
			if older.LargestSeqNum < t.LargestSeqNum && overlap(older, t) {
				beneath += older.Size
			}
		}
		if t.TableStats.NumDeletions > 0 && beneath >= minReclaim {
			over = append(over, candidate{first: t.Smallest.UserKey})
		}
	}
	return over
}
