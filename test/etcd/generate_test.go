package etcd_test

import (
	"fmt"
	"math/rand/v2"
	"slices"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/protobuf/proto"
)

// generator makes requests that Ebb says it answers as etcd does. Two with the same seed make the
// same requests, each in the revisions of its own system.
type generator struct {
	*rand.Rand
	// commits has the revision of each write that changed something, and headers that of every answer.
	commits, headers []int64
}

const (
	tooOld = 1
	tooNew = 1 << 60
)

// someKeys are few enough to collide, and include the ranges' first keys and their neighbours.
var someKeys = []string{"\x00", "a", "a/1", "a/2", "a/3", "a/3\x00", "a/4", "a/5", "a/6", "a/8", "a\xff", "b", "b/1", "c", "c/1", "\xff\xff"}

func (g *generator) oneIn(n int) bool { return g.IntN(n) == 0 }

func (g *generator) key() []byte {
	if g.oneIn(300) {
		return nil
	}
	return []byte(someKeys[g.IntN(len(someKeys))])
}

func (g *generator) value() []byte {
	return []byte([]string{"", "1", "2", "10", "\x00\xff"}[g.IntN(5)])
}

// recent picks a revision, most often one of the last few.
func (g *generator) recent(revisions []int64) int64 {
	return revisions[len(revisions)-1-g.IntN(min(len(revisions), 1<<g.IntN(8)))]
}

// span returns one key or a range. Only if odd is set may the range be empty, backwards or endless.
func (g *generator) span(odd bool) (key, end []byte) {
	key, end = g.key(), g.key()
	if g.oneIn(2) {
		return key, nil
	}
	if odd && g.oneIn(4) {
		return key, []byte{0}
	}
	if odd && g.oneIn(4) {
		return key, end
	}
	if string(key) > string(end) {
		return end, key
	}
	return key, fmt.Appendf(end, "\x00\x00")
}

func (g *generator) get() *etcd.RangeRequest {
	r := &etcd.RangeRequest{KeysOnly: g.oneIn(5), CountOnly: g.oneIn(6), Serializable: g.oneIn(4), SortOrder: etcd.RangeRequest_SortOrder(g.IntN(3))}
	r.Key, r.RangeEnd = g.span(true)
	if g.oneIn(2) {
		r.Limit = g.Int64N(6) - 1
	}
	switch n := g.IntN(100); {
	case n < 30:
		r.Revision = g.recent(g.headers)
	case n < 32:
		r.Revision = tooOld
	case n < 34:
		r.Revision = tooNew
	case n < 35:
		r.SortOrder = 9
	}
	return r
}

func (g *generator) put() *etcd.PutRequest {
	return &etcd.PutRequest{Key: g.key(), Value: g.value(), PrevKv: g.oneIn(2)}
}

func (g *generator) del(odd bool) *etcd.DeleteRangeRequest {
	r := &etcd.DeleteRangeRequest{PrevKv: g.oneIn(2)}
	r.Key, r.RangeEnd = g.span(odd)
	return r
}

func (g *generator) compare() *etcd.Compare {
	c := &etcd.Compare{Key: g.key(), Result: etcd.Compare_CompareResult(g.IntN(4))}
	switch g.IntN(6) {
	case 0:
		c.Target = etcd.Compare_CREATE
	case 1:
		c.Target = etcd.Compare_VERSION
	case 2:
		c.Target = etcd.Compare_MOD
	case 3:
		c.Target, c.TargetUnion = etcd.Compare_VALUE, &etcd.Compare_Value{Value: g.value()}
	default:
		c.Target, c.TargetUnion = etcd.Compare_MOD, &etcd.Compare_ModRevision{ModRevision: g.recent(g.commits)}
	}
	return c
}

func (g *generator) branch() (ops []*etcd.RequestOp) {
	// etcd misses some overlaps of a put with an odd range, and imagines others.
	puts := !g.oneIn(4)
	for range g.IntN(6) {
		op := new(etcd.RequestOp)
		switch n := g.IntN(10); {
		case n < 4 && puts:
			op.Request = &etcd.RequestOp_RequestPut{RequestPut: g.put()}
		case n < 5 && (puts || g.oneIn(2)):
			op.Request = &etcd.RequestOp_RequestDeleteRange{RequestDeleteRange: g.del(!puts)}
		case !g.oneIn(300):
			op.Request = &etcd.RequestOp_RequestRange{RequestRange: g.get()}
		}
		ops = append(ops, op)
	}
	// A few branches are long enough to be read in several batches.
	if g.oneIn(20) {
		for range 40 {
			get := &etcd.RangeRequest{Key: []byte(someKeys[g.IntN(len(someKeys))])}
			ops = slices.Insert(ops, g.IntN(len(ops)+1), &etcd.RequestOp{Request: &etcd.RequestOp_RequestRange{RequestRange: get}})
		}
	}
	return ops
}

// next returns a method, its request, and an empty response.
func (g *generator) next() (method string, req, resp proto.Message) {
	switch n := g.IntN(20); {
	case n < 5:
		return etcd.KV_Range_FullMethodName, g.get(), new(etcd.RangeResponse)
	case n < 9:
		put := g.put()
		if g.oneIn(50) {
			put.Lease = 7
		}
		return etcd.KV_Put_FullMethodName, put, new(etcd.PutResponse)
	case n < 10:
		return etcd.KV_DeleteRange_FullMethodName, g.del(true), new(etcd.DeleteRangeResponse)
	}
	txn := &etcd.TxnRequest{Success: g.branch(), Failure: g.branch()}
	for range g.IntN(3) {
		txn.Compare = append(txn.Compare, g.compare())
	}
	return etcd.KV_Txn_FullMethodName, txn, new(etcd.TxnResponse)
}
