package query

import (
	"math"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// maxBuckets bounds a page in which one key alone, which cannot be split, fills very many.
	maxBuckets = 200_000
	// indexPages is how many pages' worth of buckets the index may give. It answers for a whole range or not at all.
	indexPages = 8
)

// activity counts versions in Count too. Its buckets are in no order. With Page.Limit it may stop at the first.
func (p *page) activity(q *pb.ActivityQuery) error {
	if err := p.countVersions(q); err != nil || !q.SpanDeletes {
		return err
	}
	return p.findSpanDeleters(q)
}

// findSpanDeleters adds what no version shows, since a span delete may have found no key.
func (p *page) findSpanDeleters(q *pb.ActivityQuery) error {
	spans := keys.Clip(p.request.Spans, &pb.Span{End: p.result.Resume})
	if q.Job != 0 {
		spans = p.reader.ListedIn(q.Job, q.Attempt, spans)
	}
	var unnamed uint64
	err := p.reader.VisitSpanDeletes(spans, q.From, p.request.At, nil, func(d mvcc.SpanDelete) error {
		p.result.SwitchesSpanDelete = p.result.SwitchesSpanDelete || d.LastSwitch() > q.From
		switch w := d.Writes[0]; {
		case w.At <= q.From:
		case len(p.result.SpanDeleters) < maxBuckets:
			p.result.SpanDeleters = append(p.result.SpanDeleters, w.Txn)
		default:
			unnamed++
		}
		return nil
	})
	if unnamed > 0 {
		p.result.Buckets = append(p.result.Buckets, &pb.Bucket{Writes: unnamed})
	}
	return err
}

func (p *page) countVersions(q *pb.ActivityQuery) error {
	from, width := q.GetFrom(), q.GetWidth()
	if from < 0 || width <= 0 || (p.request.At-from)/width > math.MaxUint32 {
		return pb.Errorf(pb.Code_INVALID, "cannot divide the time from %d to %d into buckets of %d microseconds", from, p.request.At, width)
	}
	if err := p.reader.Readable(from); err != nil {
		return err
	}
	c, anyWillDo := &chart{from: from, width: width}, p.request.Limit > 0
	if q.Job != 0 {
		return p.scanActivity(c, p.reader.Listed(q.Job, q.Attempt))
	}
	add := func(run mvcc.Run) bool {
		rows.AddWrites(&c.Chart, c.index(run.First), run.Tag, run.User, run.Count, run.First, run.Last)
		c.writes += run.Count
		return c.Bytes < indexPages*p.Bytes && !anyWillDo
	}
	// A rewind that has changed too many keys for this costs about as much as the scan does.
	whole, err := p.reader.TallyUnlisted(p.request.Spans, from, p.request.At, p.Work, add)
	if whole {
		whole, err = p.reader.Tally(p.request.Spans, from, p.request.At, true, func(first, last int64) bool { return c.index(first) == c.index(last) }, add)
	}
	if err == nil && !whole && (!anyWillDo || c.writes == 0) {
		return p.scanActivity(&chart{from: from, width: width}, nil)
	}
	p.result.Count, p.result.Buckets = c.writes, c.Buckets
	return err
}

// scanActivity counts the wanted keys, or all if that is nil.
func (p *page) scanActivity(chart *chart, wanted func(key []byte) bool) error {
	err := p.eachWritten(chart.from, func(c *mvcc.Cursor) bool {
		if chart.Bytes >= p.Bytes {
			return false
		}
		if wanted != nil && !wanted(c.Key()) {
			return true
		}
		for v := c.Newest(); v.At > chart.from && len(chart.Buckets) <= maxBuckets; v = c.Before(v) {
			by := c.Load(v)
			rows.AddWrites(&chart.Chart, chart.index(v.At), by.Tag, by.User, 1, v.At, v.At)
			chart.writes++
		}
		return true
	})
	if err == nil && len(chart.Buckets) > maxBuckets {
		return pb.Errorf(pb.Code_LIMIT, "one key's activity fills over %d buckets: use wider ones or a shorter time", maxBuckets)
	}
	p.result.Count, p.result.Buckets = chart.writes, chart.Buckets
	return err
}

// chart divides the time after from into buckets.
type chart struct {
	rows.Chart
	from, width int64
	writes      uint64
}

func (c *chart) index(at int64) uint32 { return uint32((at - c.from - 1) / c.width) }
