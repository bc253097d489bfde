package mvcc

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// A table of level 0 goes in the sublevel above every older table that it overlaps. In a load of nearly ascending keys, each
// overlaps only the last, so they make a staircase. A read pays for every sublevel, and writes are held back by their number.
// But Pebble goes by the depth, which is how many tables have one key, and so it sees nothing to compact.

// flattenStaircase compacts the highest part of a crowded level 0, for as long as most of its sublevels are not depth.
func (u *upkeep) flattenStaircase(ctx context.Context) error {
	for u.db.Metrics().Levels[0].Sublevels >= crowdedSublevels {
		levels, err := u.db.SSTables()
		if err != nil {
			return err
		}
		top, height := highest(levels[0])
		if height < crowdedSublevels || height < 2*depth(levels[0]) {
			return nil
		}
		// Pebble takes with a table of level 0 all that overlap it, however indirectly.
		if err := u.compactFirst(ctx, []candidate{{first: top.Smallest.UserKey}}); outOfSpace(err) {
			return nil
		} else if err != nil {
			return err
		}
	}
	return nil
}

// highest returns a table of the top sublevel, and the number of sublevels. The tables are those of level 0, oldest first.
func highest(tables []pebble.SSTableInfo) (top pebble.SSTableInfo, height int) {
	heights := make([]int, len(tables))
	for i, t := range tables {
		for j, older := range tables[:i] {
			if overlap(older, t) {
				heights[i] = max(heights[i], heights[j])
			}
		}
		if heights[i]++; heights[i] > height {
			top, height = t, heights[i]
		}
	}
	return top, height
}

// depth returns the most tables whose bounds have one key.
func depth(tables []pebble.SSTableInfo) (most int) {
	for _, t := range tables {
		n := 0
		for _, other := range tables {
			if overlap(other, pebble.SSTableInfo{TableInfo: pebble.TableInfo{Smallest: t.Smallest, Largest: t.Smallest}}) {
				n++
			}
		}
		most = max(most, n)
	}
	return most
}
