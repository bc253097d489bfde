package query

import (
	"maps"
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// maxBuckets bounds a page in which one key alone, which cannot be split, fills very many.
const maxBuckets = 200_000

type bucketID struct {
	index     uint32
	tag, user string
}

// activity counts versions in Count too. Page.Limit does not apply to it.
func (p *page) activity(q *pb.ActivityQuery) error {
	from, width := q.GetFrom(), q.GetWidth()
	if from < 0 || width <= 0 || (p.request.At-from)/width > math.MaxUint32 {
		return pb.Errorf(pb.Code_INVALID, "cannot divide the time from %d to %d into buckets of %d microseconds", from, p.request.At, width)
	}
	if err := p.reader.Readable(from); err != nil {
		return err
	}
	chart := chart{from: from, width: width}
	// The index answers for a whole range or not at all, so it is of no use for more buckets than a page holds.
	whole, err := p.reader.Tally(p.request.Spans, from, p.request.At,
		func(first, last int64) bool { return chart.index(first) == chart.index(last) },
		func(run mvcc.Run) bool { return chart.add(run) < p.Bytes })
	if err == nil && !whole {
		chart.buckets, chart.last, chart.writes, chart.size = nil, nil, 0, 0
		err = p.scanActivity(&chart)
	}
	p.result.Count, p.result.Buckets = chart.writes, slices.SortedFunc(maps.Values(chart.buckets), rows.CompareBuckets)
	return err
}

func (p *page) scanActivity(chart *chart) error {
	err := p.eachWritten(chart.from, func(c *mvcc.Cursor) bool {
		if chart.size >= p.Bytes {
			return false
		}
		for v := c.Newest(); v.At > chart.from && len(chart.buckets) <= maxBuckets; v = c.Before(v) {
			by := c.Load(v)
			chart.add(mvcc.Run{Tag: by.Tag, User: by.User, Count: 1, First: v.At, Last: v.At})
		}
		return true
	})
	if err == nil && len(chart.buckets) > maxBuckets {
		return pb.Errorf(pb.Code_LIMIT, "one key's activity fills over %d buckets: use wider ones or a shorter time", maxBuckets)
	}
	return err
}

// chart counts writes by time, tag and user.
type chart struct {
	from, width int64
	buckets     map[bucketID]*pb.Bucket
	last        *pb.Bucket // the one last added to
	writes      uint64
	size        int
}

func (c *chart) index(at int64) uint32 { return uint32((at - c.from - 1) / c.width) }

// add counts a run that lies within one bucket's time, and returns the chart's size.
func (c *chart) add(run mvcc.Run) int {
	b, id := c.last, bucketID{c.index(run.First), run.Tag, run.User}
	if b == nil || id != (bucketID{b.Index, b.Tag, b.User}) {
		if b = c.buckets[id]; b == nil {
			if c.buckets == nil {
				c.buckets = map[bucketID]*pb.Bucket{}
			}
			b = &pb.Bucket{Index: id.index, Tag: id.tag, User: id.user, FirstWrite: run.First}
			c.buckets[id], c.size = b, c.size+itemBytes+len(id.tag)+len(id.user)
		}
	}
	b.Writes, b.FirstWrite, b.LastWrite = b.Writes+run.Count, min(b.FirstWrite, run.First), max(b.LastWrite, run.Last)
	c.last, c.writes = b, c.writes+run.Count
	return c.size
}
