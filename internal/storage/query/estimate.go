package query

import (
	"bytes"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// An exact summary of a diff, or of a rewind without a filter, compares two values of every key that has been written. An estimate
// takes from the index which keys those are, and how many writes a rewind discards. It compares only a sample of each tag's keys,
// and takes the others to be changed, created, deleted or left the same in the same proportions.

const (
	// A page compares one key in comparedKeys, and at least fewestCompared of each tag.
	comparedKeys, fewestCompared = 4096, 8
	// mostCompared bounds that, however many tags there are.
	mostCompared = 1024
)

// estimate makes a page's summary of the time after a timestamp, and reports whether it could. judge adds one key to the summary,
// exactly. A rewind's summary counts the writes that it discards, which only judge can for the keys that have been rewound before.
func (c *changes) estimate(after int64, rewind bool, judge func(c *mvcc.Cursor, apart bool)) (done bool, err error) {
	if err := c.reader.Readable(after); err != nil {
		return false, err
	}
	tags, apart, ok, err := c.reader.CountWritten(c.request.Spans, after, c.request.At, rewind)
	if !ok || len(tags)*fewestCompared > mostCompared {
		return false, err
	}
	compare := func(some [][]byte, apart bool) error {
		if len(some) == 0 {
			return nil
		}
		return c.reader.EachOf(some, after, c.request.At, func(cursor *mvcc.Cursor) { judge(cursor, apart) })
	}
	// The sample is judged into the summary, from which each tag's proportions are then taken.
	var sample [][]byte
	for _, t := range tags {
		n := min(len(t.Sample), max(fewestCompared, int(t.Keys/comparedKeys)))
		for i := range n {
			sample = append(sample, t.Sample[i*len(t.Sample)/n])
		}
	}
	slices.SortFunc(sample, bytes.Compare)
	if err := compare(sample, false); err != nil {
		return false, err
	}
	sampled := c.tags
	c.tags, c.last, c.result.Count = map[string]*pb.TagSummary{}, nil, 0
	for _, t := range tags {
		if t.Versions > 0 && (rewind || t.Keys > 0 || t.Thinned) {
			c.extrapolate(t, sampled[t.Tag], rewind)
		}
	}
	c.endAt(nil)
	return true, compare(apart, true)
}

// extrapolate adds a tag to the summary, given the totals of its keys that were compared.
func (c *changes) extrapolate(w mvcc.Written, sampled *pb.TagSummary, rewind bool) {
	c.written(w.Tag, w.First)
	t := c.written(w.Tag, w.Last)
	compared := min(uint64(len(w.Sample)), max(fewestCompared, w.Keys/comparedKeys))
	if rewind {
		t.Discarded = w.Versions
	}
	if compared == 0 {
		t.Changed, c.summary.Estimated = w.Keys, c.summary.Estimated || w.Keys > 0 || w.Thinned
		return
	}
	// Each kind gets its share of the keys, and what rounding leaves goes to the next.
	var before uint64
	share := func(n uint64) uint64 {
		before += n
		return before*w.Keys/compared - (before-n)*w.Keys/compared
	}
	t.Changed, t.Created, t.Deleted, t.Unchanged = share(sampled.GetChanged()), share(sampled.GetCreated()), share(sampled.GetDeleted()), share(sampled.GetUnchanged())
	c.result.Count, c.summary.Estimated = c.result.Count+w.Keys, c.summary.Estimated || compared < w.Keys
}
