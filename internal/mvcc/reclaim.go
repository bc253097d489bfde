package mvcc

import (
	"context"
	"maps"
	"slices"
)

// minReclaim is the least deleted data that is worth a compaction.
const minReclaim = 1 << 20

// reclaim compacts the spans that hold enough deleted data, until writes resume.
func (u *upkeep) reclaim(ctx context.Context) error {
	u.mu.Lock()
	spans := slices.Collect(maps.Values(u.dead))
	clear(u.dead)
	u.mu.Unlock()

	before := u.written.Load()
	var err error
	for _, d := range joinAdjacent(spans) {
		done := false
		if err == nil && d.bytes >= minReclaim && u.written.Load()-before < quietBytes {
			done, err = u.compactIfWorthwhile(ctx, d)
		}
		if !done {
			u.addDead(d)
		}
	}
	return err
}

func (u *upkeep) compactIfWorthwhile(ctx context.Context, d deadSpan) (done bool, err error) {
	size, err := u.db.EstimateDiskUsage(d.lower, d.upper)
	if err != nil || d.bytes < size/reclaimRatio {
		return false, err
	}
	if size < minReclaim {
		return true, nil
	}
	// In parts, so that it needs little spare room and can be cancelled between them.
	err = u.db.Compact(ctx, d.lower, d.upper, true)
	return err == nil, err
}

// joinAdjacent merges spans that touch, because small neighbouring ranges share their files.
func joinAdjacent(spans []deadSpan) []deadSpan {
	slices.SortFunc(spans, func(a, b deadSpan) int { return compare(a.lower, b.lower) })
	var joined []deadSpan
	for _, d := range spans {
		if len(joined) == 0 || compare(joined[len(joined)-1].upper, d.lower) < 0 {
			joined = append(joined, d)
			continue
		}
		last := &joined[len(joined)-1]
		last.bytes += d.bytes
		if compare(last.upper, d.upper) < 0 {
			last.upper = d.upper
		}
	}
	return joined
}
