package mvcc

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"
)

const (
	// The engine is quiet when it takes less than quietBytes of writes in upkeepEvery.
	quietBytes = 4 << 20
	// A span is compacted when at least minReclaim bytes, and one part in reclaimRatio, are dead.
	minReclaim   = 1 << 20
	reclaimRatio = 8
	// Small spans share files, so neighbours are compacted together, up to about this size.
	joinBytes = 64 << 20
)

// deadSpan is a span of Pebble keys in which data has been deleted, but may still be on disk.
type deadSpan struct {
	lower, upper []byte
	bytes        uint64
	cleared      bool // everything in it was deleted, however much that was
}

func (d *deadSpan) absorb(other deadSpan) {
	d.bytes += other.bytes
	d.cleared = d.cleared || other.cleared
	if compare(d.upper, other.upper) < 0 {
		d.upper = other.upper
	}
}

// deadSpans is the spans that have not been compacted since their deletions.
type deadSpans struct {
	mu      sync.Mutex
	byLower map[string]deadSpan
	changed bool // since they were last taken
}

func (s *deadSpans) add(spans []deadSpan, changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byLower == nil {
		s.byLower = map[string]deadSpan{}
	}
	for _, d := range spans {
		if old, ok := s.byLower[string(d.lower)]; ok {
			d.absorb(old)
		}
		s.byLower[string(d.lower)] = d
	}
	s.changed = s.changed || changed
}

// take removes and returns the spans in order, if they are worth another look.
func (s *deadSpans) take() []deadSpan {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.changed {
		return nil
	}
	spans := slices.SortedFunc(maps.Values(s.byLower), func(a, b deadSpan) int { return compare(a.lower, b.lower) })
	s.byLower, s.changed = nil, false
	return spans
}

// reclaimWhenQuiet returns deleted data's space. Under a stream of writes Pebble's own compactions
// do that; without one, the deletions would wait in the memtable and the upper levels for ever.
func (u *upkeep) reclaimWhenQuiet(ctx context.Context) {
	for {
		before := u.written.Load()
		select {
		case <-ctx.Done():
			return
		case <-time.After(upkeepEvery):
		}
		if u.written.Load()-before < quietBytes {
			if err := u.reclaim(ctx); err != nil && ctx.Err() == nil {
				u.logError(err)
			}
		}
	}
}

// reclaim compacts the spans that hold enough deleted data, until writes resume.
func (u *upkeep) reclaim(ctx context.Context) error {
	spans, before := u.dead.take(), u.written.Load()
	defer func() { u.dead.add(spans, len(spans) > 0) }()
	for len(spans) > 0 && u.written.Load()-before < quietBytes {
		joined, size, count, err := u.join(spans)
		if err != nil {
			return err
		}
		if joined.bytes < max(minReclaim, size/reclaimRatio) {
			u.dead.add(spans[:count], false)
		} else if err := u.db.Compact(ctx, joined.lower, joined.upper, false); err != nil {
			return err
		}
		spans = spans[count:]
	}
	return nil
}

// join merges the first span with those that follow it closely on disk. It returns the result,
// its size on disk and the number of spans in it.
func (u *upkeep) join(spans []deadSpan) (joined deadSpan, size uint64, count int, err error) {
	joined = deadSpan{lower: spans[0].lower, upper: spans[0].upper}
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
