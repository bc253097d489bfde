package query_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// loaded returns a function that runs pages on count versions of 1,000 bytes, stamped from 1 up.
func loaded(t *testing.T, count int, key func(i int) []byte) func(*pb.Page) (*pb.PageResult, error) {
	w := newWorld(t, 1, noFault)
	t.Cleanup(w.close)
	w.model.threshold = 1
	n := w.nodes[0]
	w.commit(n, func(b *mvcc.Batch) {
		for i := range count {
			b.Write(mvcc.User, key(i), int64(i+1), mvcc.Stored{Exists: true, Value: make([]byte, 1000)})
		}
	})
	return func(p *pb.Page) (page *pb.PageResult, err error) {
		if p.Spans == nil {
			p.Spans = []*pb.Span{keys.All()}
		}
		w.read(n, n.replicas[0], nil, func(r *mvcc.Reader) { page, err = query.Run(r, p, query.NodeLimits) })
		return page, err
	}
}

func manyKeys(i int) []byte { return fmt.Appendf(nil, "k%06d", i) }
func oneKey(int) []byte     { return []byte("k") }

func TestPagesAreBoundedInSize(t *testing.T) {
	wide, deep := loaded(t, 3000, manyKeys), loaded(t, 3000, oneKey)
	check := func(page *pb.PageResult, err error) {
		t.Helper()
		if size := page.SizeVT(); err != nil || !page.More || size < 800<<10 || size > 1100<<10 {
			t.Errorf("a page of %d bytes, %v", size, err)
		}
	}
	check(wide(scan(3000, false)))
	check(wide(scan(3000, true)))
	check(wide(&pb.Page{At: 3000, Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: 1}}}))
	check(wide(&pb.Page{At: 3000, Query: &pb.Page_Plan{Plan: &pb.PlanQuery{To: 1, Discarded: true}}}))
	check(deep(&pb.Page{At: 3000, Spans: []*pb.Span{keys.Point(oneKey(0))}, Query: &pb.Page_History{}}))
}

func TestPagesAreBoundedInWork(t *testing.T) {
	p := scan(1, false)
	for i := range 100_000 {
		p.Spans = append(p.Spans, keys.Point(manyKeys(i)))
	}
	if page, err := loaded(t, 0, nil)(p); err != nil || !page.More || page.Count != 0 {
		t.Errorf("got %v, %v", page, err)
	}
}

func TestMoreIsExactAtTheLimit(t *testing.T) {
	run := loaded(t, 10, manyKeys)
	for _, reverse := range []bool{false, true} {
		for limit, more := range map[uint64]bool{9: true, 10: false} {
			p := scan(10, reverse)
			p.Limit = limit
			if page, err := run(p); err != nil || page.More != more || page.Count != limit {
				t.Errorf("%v: more %t, count %d, %v", p, page.GetMore(), page.GetCount(), err)
			}
		}
	}
}

func TestPlanCountsTheDiscardedVersionsThatDoNotFit(t *testing.T) {
	page, err := loaded(t, 6000, oneKey)(&pb.Page{At: 6000, Query: &pb.Page_Plan{Plan: &pb.PlanQuery{To: 1, Discarded: true}}})
	if err != nil {
		t.Fatal(err)
	}
	if c := page.Changes[0]; c.Omitted == 0 || len(c.Discarded)+int(c.Omitted) != 5999 || c.Discarded[0].At != 6000 || c.After.At != 1 {
		t.Errorf("%d listed, %d omitted", len(c.Discarded), c.Omitted)
	}
}

func TestBadPagesAreRefused(t *testing.T) {
	run := loaded(t, 1, oneKey)
	for p, code := range map[*pb.Page]pb.Code{
		{At: 5}: pb.Code_INVALID,
		{At: 5, Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: 6}}}:                                   pb.Code_INVALID,
		{At: 5, Query: &pb.Page_Activity{}}:                                                           pb.Code_INVALID,
		{At: math.MaxInt64, Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: 1, Width: 1}}}: pb.Code_INVALID,
		{At: 5, Spans: []*pb.Span{}, Query: &pb.Page_History{}}:                                       pb.Code_INVALID,
		{At: 5, Query: &pb.Page_Diff{}}:                                                               pb.Code_TOO_OLD,
		{At: 5, Query: &pb.Page_Plan{}}:                                                               pb.Code_TOO_OLD,
		{At: 0, Query: &pb.Page_Rows{}}:                                                               pb.Code_TOO_OLD,
	} {
		if _, err := run(p); !pb.Is(err, code) {
			t.Errorf("%v: got %v, want %v", p, err, code)
		}
	}
}
