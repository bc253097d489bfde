// Package metatest is a meta range in memory, for testing the packages that keep records there.
package metatest

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// pageRows is small so that callers' paging is exercised.
const pageRows = 3

// Range answers Get, Page and Txn as the meta range does. Its zero value is empty and ready.
type Range struct {
	mu      sync.Mutex
	offset  time.Duration
	last    int64
	history map[string][]*pb.Version // oldest first
}

// New returns the records of a new cluster of three nodes with the default settings.
func New(t testing.TB) *meta.DB { return new(Range).Seeded(t) }

// Seeded seeds r as a cluster of three nodes with the default settings, and returns its records.
func (r *Range) Seeded(t testing.TB) *meta.DB {
	t.Helper()
	db := meta.New(sched.Real, r)
	nodes := []*pb.Node{{Id: 1, Address: "a", Token: 1}, {Id: 2, Address: "b", Token: 2}, {Id: 3, Address: "c", Token: 3}}
	if err := db.Seed(context.Background(), 1, nodes, &pb.Settings{NoCounters: true}, 3); err != nil {
		t.Fatal(err)
	}
	return db
}

// Jump moves the range's clock ahead.
func (r *Range) Jump(d time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.offset += d
}

// Meta implements meta.Router.
func (r *Range) Meta(_ context.Context, req *pb.Request) (*pb.Response, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.last = max(r.last+1, sched.Real.Wall().Add(r.offset).UnixMicro())
	switch op := req.Op.(type) {
	case *pb.Request_Get:
		result := &pb.GetResult{At: cmp.Or(op.Get.At, r.last)}
		for _, key := range op.Get.Keys {
			result.Versions = append(result.Versions, r.version(string(key), result.At))
		}
		return &pb.Response{Result: &pb.Response_Get{Get: result}}, nil
	case *pb.Request_Page:
		return &pb.Response{Result: &pb.Response_Page{Page: r.page(op.Page)}}, nil
	case *pb.Request_Txn:
		return &pb.Response{Result: &pb.Response_Txn{Txn: r.txn(op.Txn)}}, nil
	}
	return nil, pb.Errorf(pb.Code_INVALID, "metatest serves only Get, Page and Txn")
}

func (r *Range) version(key string, at int64) *pb.Version {
	for _, v := range slices.Backward(r.history[key]) {
		if v.At <= at {
			return v
		}
	}
	return &pb.Version{}
}

func (r *Range) keysIn(span *pb.Span) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.history)), func(key string) bool { return !keys.Contains(span, []byte(key)) })
}

func (r *Range) page(p *pb.Page) *pb.PageResult {
	result := &pb.PageResult{At: cmp.Or(p.At, r.last)}
	all := r.keysIn(p.Spans[0])
	if p.GetRows().Reverse {
		slices.Reverse(all)
	}
	for _, key := range all {
		v := r.version(key, result.At)
		if !v.Exists {
			continue
		}
		if result.Count == min(cmp.Or(p.Limit, pageRows), pageRows) {
			result.More, result.Resume = true, []byte(key)
			if p.GetRows().Reverse {
				result.Resume = keys.Next(result.Resume)
			}
			break
		}
		result.Rows = rows.Append(result.Rows, []byte(key), v.At, "", v.Value)
		result.Count++
	}
	return result
}

func (r *Range) txn(t *pb.Txn) *pb.TxnResult {
	result := &pb.TxnResult{At: r.last, ReadAt: r.last - 1}
	if slices.ContainsFunc(t.Conditions, func(c *pb.Condition) bool { return !r.holds(c) }) {
		return result
	}
	if r.history == nil {
		r.history = map[string][]*pb.Version{}
	}
	for _, w := range t.Then {
		v := &pb.Version{At: r.last, Exists: w.Kind == pb.Write_PUT, Value: w.Value}
		if w.Kind == pb.Write_ADD {
			old := r.version(string(w.Key), r.last)
			n, _ := keys.Number(old.Exists, old.Value)
			v.Exists, v.Value, result.Sums = true, strconv.AppendInt(nil, n+w.Amount, 10), append(result.Sums, n+w.Amount)
		}
		r.history[string(w.Key)] = append(r.history[string(w.Key)], v)
	}
	result.Succeeded = true
	return result
}

func (r *Range) holds(c *pb.Condition) bool {
	var order int
	v := r.version(string(c.Key), r.last)
	switch {
	case c.Target == pb.Condition_UNCHANGED_SINCE:
		return !slices.ContainsFunc(r.keysIn(keys.OfCondition(c)), func(key string) bool { return r.version(key, r.last).At > c.At })
	case c.Target == pb.Condition_VALUE && !v.Exists:
		return false
	case c.Target == pb.Condition_VALUE:
		order = bytes.Compare(v.Value, c.Value)
	case v.Exists:
		order = cmp.Compare(v.At, c.At)
	default:
		order = cmp.Compare(0, c.At)
	}
	return [...]bool{
		pb.Condition_EQUAL: order == 0, pb.Condition_NOT_EQUAL: order != 0,
		pb.Condition_LESS: order < 0, pb.Condition_GREATER: order > 0,
	}[c.Comparison]
}
