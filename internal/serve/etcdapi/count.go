package etcdapi

import (
	"bytes"
	"slices"
	"sync"

	"google.golang.org/grpc/metadata"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A limited range reports how many keys it has in all, so a client that pages through n keys would have them
// counted n/limit times. But a count as of a revision changes only by an erasure. So the node remembers what lay beyond the
// last page that it served, and counts only the keys that the client has passed since, through whichever nodes.

const (
	// skipCountHeader is the request metadata that spares a limited range from reading every key to count it.
	// Its count then only exceeds the limit, which is not what etcd's clients expect, so it is off by default.
	// Turn it on to take the first few of millions of keys. See journal/etcd-versions.md.
	skipCountHeader = "ebb-skip-count"
	// maxRemainders is how many clients can page through one node at once, and keep their counts.
	maxRemainders = 256
	// leastRemainder keeps the counts that are quickly made again from pushing out the others.
	leastRemainder = 1000
)

// remainder is the number of keys that lay beyond a page.
type remainder struct {
	user    string
	at      int64
	reverse bool
	span    *pb.Span
	count   int64
	// erasures is how many the node had heard of before it counted.
	erasures int
}

// precedes reports whether later could follow r in the same paging.
func (r remainder) precedes(later remainder) bool {
	sameGoal := bytes.Equal(r.span.End, later.span.End)
	if r.reverse {
		sameGoal = bytes.Equal(r.span.Start, later.span.Start)
	}
	return r.user == later.user && r.at == later.at && r.erasures == later.erasures && r.reverse == later.reverse && sameGoal && keys.Encloses(r.span, later.span)
}

// remainders has the latest, oldest first. Its zero value is ready.
type remainders struct {
	mu   sync.Mutex
	list []remainder
}

// take removes and returns the remainder of an earlier page, if there is one.
func (rs *remainders) take(later remainder) (r remainder, found bool) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	i := slices.IndexFunc(rs.list, func(r remainder) bool { return r.precedes(later) })
	if i >= 0 {
		r = rs.list[i]
		rs.list = slices.Delete(rs.list, i, i+1)
	}
	return r, i >= 0
}

func (rs *remainders) keep(r remainder) {
	r.span = r.span.CloneVT() // its keys point into a request and a page
	rs.mu.Lock()
	defer rs.mu.Unlock()
	rs.list = append(slices.Delete(rs.list, 0, max(0, len(rs.list)+1-maxRemainders)), r)
}

// countRest counts the keys that lie beyond those which a limited scan has found.
func (c *call) countRest(q *query, spans []*pb.Span, at int64) (err error) {
	if len(metadata.ValueFromIncomingContext(c.ctx, skipCountHeader)) > 0 {
		return nil
	}
	last := q.kvs[len(q.kvs)-1].Key
	beyond := &pb.Span{Start: keys.Next(last)}
	if q.reverse {
		beyond = &pb.Span{End: last}
	}
	var n int64
	if spans = keys.Clip(spans, beyond); len(spans) == 1 {
		n, err = c.countRemainder(q, remainder{user: c.user.Name, at: at, reverse: q.reverse, span: spans[0]})
	} else {
		n, err = c.count(q, spans, at)
	}
	q.count += n
	return err
}

func (c *call) countRemainder(q *query, r remainder) (_ int64, err error) {
	rest := []*pb.Span{r.span}
	if c.guard.AtGateway() && q.revision == 0 { // most such ranges have no second page, and are not worth asking for the erasures
		return c.count(q, rest, r.at)
	}
	erasures, err := c.erasures()
	if err != nil {
		return c.count(q, rest, r.at)
	}
	r.erasures = len(erasures.GetEntries())
	earlier, found := c.remainders.take(r)
	if found {
		if err := c.passErased(q, keys.Clip(erasures.Hidden, r.span)); err != nil {
			return 0, err
		}
		r.count, err = c.count(q, keys.Subtract([]*pb.Span{earlier.span}, rest), r.at)
		r.count = earlier.count - r.count
	}
	// The keys that were passed are no part of this request, which must not fail if their history has gone.
	if !found || err != nil {
		r.count, err = c.count(q, rest, r.at)
	}
	if err == nil && r.count >= leastRemainder {
		c.remainders.keep(r)
	}
	return r.count, err
}

func (c *call) count(of *query, spans []*pb.Span, at int64) (int64, error) {
	q := &query{countOnly: true, revision: of.revision}
	_, err := c.scan(q, spans, at)
	return q.count, err
}
