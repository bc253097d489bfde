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
	buckets := map[bucketID]*pb.Bucket{}
	var b *pb.Bucket
	err := p.eachWritten(from, func(c *mvcc.Cursor) bool {
		if p.size >= p.Bytes {
			return false
		}
		for v := c.Newest(); v.At > from && len(buckets) <= maxBuckets; v = c.Before(v) {
			by := c.Load(v)
			id := bucketID{uint32((v.At - from - 1) / width), by.Tag, by.User}
			if b == nil || b.Index != id.index || b.Tag != id.tag || b.User != id.user {
				if b = buckets[id]; b == nil {
					b = &pb.Bucket{Index: id.index, Tag: id.tag, User: id.user, FirstWrite: v.At}
					buckets[id] = b
					p.size += itemBytes + len(id.tag) + len(id.user)
				}
			}
			b.Writes++
			b.FirstWrite, b.LastWrite = min(b.FirstWrite, v.At), max(b.LastWrite, v.At)
			p.result.Count++
		}
		return true
	})
	if err == nil && len(buckets) > maxBuckets {
		return pb.Errorf(pb.Code_LIMIT, "one key's activity fills over %d buckets: use wider ones or a shorter time", maxBuckets)
	}
	p.result.Buckets = slices.SortedFunc(maps.Values(buckets), rows.CompareBuckets)
	return err
}
