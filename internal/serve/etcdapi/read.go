package etcdapi

import (
	"bytes"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// kvOverhead is the memory that a key takes up in an answer, beyond its bytes.
	kvOverhead = 160
	// clockPause is how long to wait for a range whose clock is behind a revision that was given out.
	clockPause = 20 * time.Millisecond
)

// query is a read, and then its answer.
type query struct {
	key  []byte
	span *pb.Span // nil if the query is of key alone
	// void is set for a range that ends before it starts. It reads key, only to get or check a revision.
	void bool
	// named is set for a scan that stands for gets of single keys, and so may not pass over an erased one.
	named bool

	revision, limit                            int64 // 0 for none
	reverse, keysOnly, countOnly, serializable bool

	version *pb.Version // of key, if it has been fetched
	counted bool        // that version is on the call's memory already
	// kvs goes past the limit if there are more keys than that. count is of them all.
	kvs   []*mvccpb.KeyValue
	count int64
}

// current reports whether there is a query, and it is of the present.
func (q *query) current() bool { return q != nil && q.revision == 0 }

func (q *query) keys() *pb.Span {
	if q.span == nil {
		return keys.Point(q.key)
	}
	return q.span
}

// overlay is the writes that a branch has made so far. No put is of a key that it deletes.
type overlay struct {
	at      int64
	puts    []*pb.Write
	changed []*pb.Span
}

func (o *overlay) add(w *pb.Write) {
	if w == nil {
		return
	}
	o.changed = append(o.changed, keys.OfWrite(w))
	if w.Kind == pb.Write_PUT {
		o.puts = append(o.puts, w)
	}
}

// untouched returns the part of span whose keys hold what they held before the branch.
func (o *overlay) untouched(span *pb.Span) []*pb.Span {
	if o == nil || len(o.changed) == 0 {
		return []*pb.Span{span}
	}
	o.changed = keys.Normalize(o.changed)
	return keys.Subtract([]*pb.Span{span}, o.changed)
}

// read answers a query as of at, or linearizably if that is 0, and returns the timestamp that it read at.
// over may be nil.
func (c *call) read(q *query, at int64, over *overlay) (int64, error) {
	for {
		readAt, err := c.readStored(q, at, over)
		if !pb.Is(err, pb.Code_FUTURE) {
			if err == nil && over != nil && !q.void {
				err = c.layOver(q, over)
			}
			return readAt, err
		}
		// A revision from a header is never in the future, whatever one range's clock says.
		if err := c.checkIssued(at); err != nil {
			return 0, err
		}
		if !sched.Sleep(c.ctx, sched.Real, clockPause) {
			return 0, pb.Errorf(pb.Code_UNAVAILABLE, "a range's clock is behind: %v", err)
		}
		q.kvs, q.count = nil, 0
	}
}

// readStored is read for the keys that over leaves alone.
func (c *call) readStored(q *query, at int64, over *overlay) (int64, error) {
	if q.span != nil {
		return c.scan(q, over.untouched(q.span), at)
	}
	if over != nil && len(over.untouched(q.keys())) == 0 {
		return at, nil
	}
	v := q.version
	if v == nil {
		got, err := c.router.Get(c.ctx, [][]byte{q.key}, at)
		if err != nil {
			return 0, err
		}
		v, at = got.Versions[0], got.At
	}
	if !v.Exists || q.void {
		return at, nil
	}
	return at, c.found(q, q.key, v.Value, v.At)
}

func (c *call) scan(q *query, spans []*pb.Span, at int64) (int64, error) {
	if len(spans) == 0 {
		return at, nil
	}
	page := &pb.Page{Spans: spans, At: at, Query: &pb.Page_Rows{
		Rows: &pb.RowsQuery{Reverse: q.reverse, KeysOnly: q.keysOnly, CountOnly: q.countOnly},
	}}
	if q.limit > 0 {
		page.Limit = uint64(q.limit) + 1
	}
	for result, err := range c.router.Pages(c.ctx, page, route.ReadOptions{AsOfNow: q.serializable, Narrow: !q.countOnly}) {
		if err != nil {
			return 0, err
		}
		if err := c.passErased(q, result.Erased); err != nil {
			return 0, err
		}
		if at = result.At; q.countOnly {
			q.count += int64(result.Count)
			continue
		}
		for row, err := range rows.All(result.Rows) {
			if err == nil {
				err = c.found(q, row.Key, row.Value, row.At)
			}
			if err != nil {
				return 0, err
			}
		}
	}
	if q.limit > 0 && q.count > q.limit {
		return at, c.countRest(q, spans, at)
	}
	return at, nil
}

// layOver adds the branch's own puts to an answer.
func (c *call) layOver(q *query, over *overlay) error {
	stored, span := len(q.kvs), q.keys()
	for _, w := range over.puts {
		if keys.Contains(span, w.Key) {
			if err := c.found(q, w.Key, w.Value, over.at); err != nil {
				return err
			}
		}
	}
	if len(q.kvs) > stored {
		slices.SortFunc(q.kvs, func(a, b *mvccpb.KeyValue) int { return bytes.Compare(a.Key, b.Key) })
		if q.reverse {
			slices.Reverse(q.kvs)
		}
	}
	return nil
}

// found adds a key to an answer.
func (c *call) found(q *query, key, value []byte, at int64) error {
	if q.count++; q.countOnly {
		return nil
	}
	if q.keysOnly {
		value = nil
	}
	q.kvs = append(q.kvs, keyValue(key, value, at))
	if q.counted {
		return nil
	}
	return c.loan.Grow(len(key) + len(value) + kvOverhead)
}
