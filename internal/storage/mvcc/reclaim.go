package mvcc

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// The engine is quiet when it takes less than quietBytes of writes in upkeepEvery.
	quietBytes = 4 << 20
	// shortEvery is how often a disk that is short of room is looked at, quiet or not.
	shortEvery = time.Second
	// A span is compacted when at least minReclaim bytes, and one part in reclaimRatio, are dead.
	minReclaim   = 1 << 20
	reclaimRatio = 8
	// Small spans share files, so neighbours are compacted together, up to about this size.
	joinBytes = 64 << 20
)

// garbageSpan is a span of Pebble keys in which data has been deleted, but may still be on disk.
type garbageSpan struct {
	lower, upper []byte
	bytes        uint64
	cleared      bool // everything in it was deleted, however much that was
}

func (d *garbageSpan) absorb(other garbageSpan) {
	d.bytes += other.bytes
	d.cleared = d.cleared || other.cleared
	if compare(d.upper, other.upper) < 0 {
		d.upper = other.upper
	}
}

// garbageSpans is the spans that have not been compacted since their deletions.
type garbageSpans struct {
	mu      sync.Mutex
	byLower map[string]garbageSpan
	changed bool // since they were last taken
}

func (s *garbageSpans) add(spans []garbageSpan, changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byLower == nil {
		s.byLower = map[string]garbageSpan{}
	}
	for _, d := range spans {
		if old, ok := s.byLower[string(d.lower)]; ok {
			d.absorb(old)
		}
		s.byLower[string(d.lower)] = d
	}
	s.changed = s.changed || changed
}

func (s *garbageSpans) pending() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.changed
}

// take removes and returns the spans in order, if they are worth another look.
func (s *garbageSpans) take() []garbageSpan {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.changed {
		return nil
	}
	spans := slices.SortedFunc(maps.Values(s.byLower), func(a, b garbageSpan) int { return compare(a.lower, b.lower) })
	s.byLower, s.changed = nil, false
	return spans
}

// keepReclaiming returns deleted data's space. Under a stream of writes Pebble's own compactions do that, but
// in their own time; without one, the deletions would wait in the memtable and the upper levels for ever.
func (u *upkeep) keepReclaiming(ctx context.Context) {
	var recovered bool
	for before, since := u.written.Load(), time.Now(); ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(shortEvery):
		}
		var err error
		short, due := u.short.Load(), time.Since(since) >= upkeepEvery
		if short && !recovered {
			recovered, err = true, u.recoverDead()
		}
		if short || due && u.written.Load()-before < quietBytes {
			err = errors.Join(err, u.reclaim(ctx))
		}
		if err != nil && ctx.Err() == nil {
			u.backgroundError(err)
		}
		if due {
			before, since = u.written.Load(), time.Now()
		}
	}
}

// recoverDead finds the deletions that an earlier life of the node left in tables.
func (u *upkeep) recoverDead() error {
	levels, err := u.db.SSTables(pebble.WithProperties())
	for _, table := range slices.Concat(levels...) {
		lower, upper, p := table.Smallest.UserKey, table.Largest.UserKey, table.Properties
		if bytes := p.RawPointTombstoneKeySize + p.RawPointTombstoneValueSize + table.TableStats.RangeDeletionsBytesEstimate; bytes > 0 && compare(lower, upper) < 0 {
			u.dead.add([]garbageSpan{{lower: slices.Clone(lower), upper: slices.Clone(upper), bytes: bytes}}, true)
		}
	}
	return err
}

// reclaim compacts the spans that hold enough deleted data, until writes resume on a disk with room.
// A span whose compaction does not fit is passed over, since the others may make room for it.
func (u *upkeep) reclaim(ctx context.Context) error {
	u.reclaiming.Store(true)
	defer u.reclaiming.Store(false)
	spans, before := u.dead.take(), u.written.Load()
	defer func() { u.dead.add(spans, len(spans) > 0) }()
	for len(spans) > 0 && (u.short.Load() || u.written.Load()-before < quietBytes) {
		joined, size, count, err := u.join(spans)
		if err != nil {
			return err
		}
		if joined.bytes < max(minReclaim, size/reclaimRatio) {
			u.dead.add(spans[:count], false)
		} else if err := u.db.Compact(ctx, joined.lower, joined.upper, false); outOfSpace(err) {
			u.dead.add(spans[:count], true)
		} else if err != nil {
			return err
		}
		spans = spans[count:]
	}
	return nil
}

// join merges the first span with those that follow it closely on disk. It returns the result,
// its size on disk and the number of spans in it.
func (u *upkeep) join(spans []garbageSpan) (joined garbageSpan, size uint64, count int, err error) {
	joined = garbageSpan{lower: spans[0].lower, upper: spans[0].upper}
	for _, d := range spans {
		var own, total uint64
		if own, err = u.db.EstimateDiskUsage(d.lower, d.upper); err != nil {
			break
		}
		if total, err = u.db.EstimateDiskUsage(joined.lower, d.upper); err != nil {
			break
		}
		if count > 0 && (total > joinBytes || total > size+own+minReclaim) {
			break
		}
		if d.cleared {
			d.bytes = own
		}
		joined.absorb(d)
		size, count = max(size, total), count+1
	}
	return joined, size, count, err
}
