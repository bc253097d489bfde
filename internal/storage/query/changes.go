package query

import (
	"bytes"
	"maps"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// discardedPages is how many pages' worth of one key's discarded versions a change may list.
const discardedPages = 4

// changes gathers the result of a diff or a plan: a list, or else a summary.
type changes struct {
	*page
	summary *pb.Summary // nil for a list
	tags    map[string]*pb.TagSummary
	last    *pb.TagSummary // saves a look-up for each key of a run with one tag
	prior   priorValue     // of the present key
}

func (p *page) newChanges(summary bool) *changes {
	if !summary {
		return &changes{page: p}
	}
	p.result.Summary = &pb.Summary{}
	return &changes{page: p, summary: p.result.Summary, tags: map[string]*pb.TagSummary{}}
}

// wantsChange reports whether the next change should be built and added, as well as counted.
func (c *changes) wantsChange() bool {
	return c.summary == nil || len(c.summary.Samples) < rows.MaxSamples
}

func (c *changes) add(change *pb.Change) {
	if c.summary != nil {
		if !change.Unchanged || change.Conflict {
			c.summary.Samples = append(c.summary.Samples, rows.Sample(change))
		}
		return
	}
	c.result.Changes = append(c.result.Changes, change)
	c.size += itemBytes + len(change.Key) + versionBytes(change.Before) + versionBytes(change.After) + len(change.Undamaged.GetValue())
	for _, v := range change.Discarded {
		c.size += versionBytes(v)
	}
}

// effect says whether a key exists before and after a change, and whether it holds the same.
type effect struct{ before, after, unchanged bool }

// count notes a key whose newest version has the given tag and timestamp.
func (c *changes) count(tag string, at int64, e effect) {
	c.result.Count++
	if c.summary != nil {
		c.countKind(tag, at, e, 1)
	}
}

func (c *changes) countKind(tag string, at int64, e effect, n uint64) {
	switch t := c.written(tag, at); {
	case e.unchanged:
		t.Unchanged += n
	case e.before == e.after:
		t.Changed += n
	case e.after:
		t.Created += n
	default:
		t.Deleted += n
	}
}

func (c *changes) countConflict(tag string, at int64) {
	c.result.Count++
	if c.summary != nil {
		c.written(tag, at).Conflicts++
	}
}

// listDiscarded adds a version to a change that lists so many bytes of them, and returns how many it lists then.
func (c *changes) listDiscarded(change *pb.Change, cursor *mvcc.Cursor, v mvcc.Version, listed int) int {
	if listed >= discardedPages*c.Bytes {
		change.Omitted++
		return listed
	}
	// Copy would hide a deletion from before the threshold. Every replica has this one, since a rewind has brought it back.
	discarded := cursor.Load(v).Version(v.At)
	discarded.Value = bytes.Clone(discarded.Value)
	change.Discarded = append(change.Discarded, discarded)
	return listed + versionBytes(discarded)
}

// countUnder adds a key, n times, to a list of prefixes. Keys come in order.
func countUnder(list []*pb.PrefixCount, prefix []byte, n uint64) []*pb.PrefixCount {
	if len(list) > 0 && bytes.Equal(list[len(list)-1].Prefix, prefix) {
		list[len(list)-1].Count += n
	} else if len(list) < rows.MaxPrefixes {
		list = rows.AddPrefixes(list, []*pb.PrefixCount{{Prefix: bytes.Clone(prefix), Count: n}})
	}
	return list
}

// written returns a tag's totals, having noted that it wrote at the given time.
func (c *changes) written(tag string, at int64) *pb.TagSummary {
	if c.last == nil || c.last.Tag != tag {
		if c.last = c.tags[tag]; c.last == nil {
			c.last = &pb.TagSummary{Tag: tag, FirstWrite: at}
			c.tags[tag] = c.last
			c.size += 2*itemBytes + len(tag)
		}
	}
	c.last.FirstWrite, c.last.LastWrite = min(c.last.FirstWrite, at), max(c.last.LastWrite, at)
	return c.last
}

func (c *changes) finish() {
	if c.summary != nil {
		c.summary.Tags = slices.SortedFunc(maps.Values(c.tags), rows.CompareTags)
	}
}
