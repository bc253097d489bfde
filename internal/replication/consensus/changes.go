package consensus

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// scanBytes bounds the entries that a search for changes has in memory at once.
const scanBytes = 4 << 20

// LoggedChanges lists the changes of members in the unapplied part of one log. It reads each entry once:
// after a crash that part is long, and is asked about for every message and every refused request.
type LoggedChanges struct {
	// scanned is the last entry read. While the log holds it, those before it are unchanged.
	scanned position
	indexes []uint64
	ranges  []*pb.Range
}

// after returns the descriptors of the changes after applied, oldest first. The caller must not modify the list.
func (c *LoggedChanges) after(log *raftlog.Group, applied uint64) []*pb.Range {
	if !log.MayHaveChangeAfter(applied) {
		*c = LoggedChanges{}
		return nil
	}
	if term, err := log.Term(c.scanned.index); err != nil || term != c.scanned.term {
		*c = LoggedChanges{}
	}
	first, _ := log.FirstIndex()
	last, _ := log.LastIndex()
	for next := max(first, applied+1, c.scanned.index+1); next <= last; next = c.scanned.index + 1 {
		entries, err := log.Entries(next, last+1, scanBytes)
		if err != nil {
			panic("consensus: reading unapplied entries: " + err.Error())
		}
		for _, e := range entries {
			c.scanned = position{e.Term, e.Index}
			if desc := descriptorIn(e); desc != nil {
				c.indexes, c.ranges = append(c.indexes, e.Index), append(c.ranges, desc)
			}
		}
	}
	done, _ := slices.BinarySearch(c.indexes, applied+1)
	c.indexes, c.ranges = c.indexes[done:], c.ranges[done:]
	return slices.Clip(c.ranges)
}

// unapplied returns the descriptors that this replica has logged and not yet applied.
func (g *Group) unapplied() []*pb.Range { return g.changes.after(g.log, g.applied) }
