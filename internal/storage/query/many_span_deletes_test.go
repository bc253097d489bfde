package query_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// The range has had one more than the smallest node may hold.
func TestTooManySpanDeletesForAPlanCanStillBeSearched(t *testing.T) {
	const last = 500_001
	engine, err := mvcc.Open(mvcc.Options{Dir: t.TempDir(), Memory: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	b := engine.NewBatch()
	for at := int64(1); at < last; at++ {
		b.NoteSpanDelete(2, keys.All(), at, mvcc.Stored{Tag: "good"})
	}
	b.NoteSpanDelete(2, keys.All(), last, mvcc.Stored{Tag: "bad"})
	committed := b.Commit()
	r, err := engine.NewReader(mvcc.View{Range: 2, Span: keys.All()})
	if err := errors.Join(committed, err); err != nil {
		t.Fatal(err)
	}
	search := &pb.ChosenQuery{Filter: &pb.Filter{Tags: []string{"bad"}, Until: last}}
	page, err := query.Run(r, &pb.Page{Spans: []*pb.Span{keys.All()}, At: last, Query: &pb.Page_Chosen{Chosen: search}}, query.NodeLimits)
	if err != nil || page.FirstWrite != last {
		t.Errorf("the search gave %v, %v", page, err)
	}
	if _, err := r.SpanDeletes([]*pb.Span{keys.All()}, 0, last); !pb.Is(err, pb.Code_LIMIT) {
		t.Errorf("holding them gave %v", err)
	}
	if err := errors.Join(r.Close(), engine.Close()); err != nil {
		t.Error(err)
	}
}

// The range has no key, so only its span deletes can end a page.
func TestManySpanDeletesEndAPage(t *testing.T) {
	const last = 1000
	engine, err := mvcc.Open(mvcc.Options{Dir: t.TempDir(), Memory: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	b := engine.NewBatch()
	for at := int64(2); at <= last; at++ {
		b.NoteSpanDelete(2, keys.Point(fmt.Appendf(nil, "%04d", at)), at, mvcc.Stored{Tag: "good"})
	}
	committed := b.Commit()
	r, err := engine.NewReader(mvcc.View{Range: 2, Span: keys.All()})
	if err := errors.Join(committed, err); err != nil {
		t.Fatal(err)
	}
	chains := &pb.ChainsQuery{To: 1, Rule: &pb.Rule{Filter: &pb.Filter{Tags: []string{"bad"}}}}
	for bytes, more := range map[int]bool{1 << 10: true, 1 << 20: false} {
		page, err := query.Run(r, &pb.Page{Spans: []*pb.Span{keys.All()}, At: last, Query: &pb.Page_Chains{Chains: chains}}, query.Limits{Bytes: bytes, Work: 60_000})
		if err != nil || page.More != more {
			t.Errorf("a page of %d bytes gave %v, %v", bytes, page, err)
		}
	}
	if err := errors.Join(r.Close(), engine.Close()); err != nil {
		t.Error(err)
	}
}

func TestACopyPagesMoreSpanDeletesOverOneKeyThanANodeHolds(t *testing.T) {
	const last = 6500
	engine, err := mvcc.Open(mvcc.Options{Dir: t.TempDir(), Memory: 16 << 20})
	if err != nil {
		t.Fatal(err)
	}
	b := engine.NewBatch()
	for at := int64(1); at <= last; at++ {
		b.NoteSpanDelete(2, keys.Prefix(fmt.Appendf(nil, "%04000d", 0)), at, mvcc.Stored{})
	}
	committed := b.Commit()
	r, err := engine.NewReader(mvcc.View{Range: 2, Span: keys.All()})
	if err := errors.Join(committed, err); err != nil {
		t.Fatal(err)
	}
	var count func(rest *pb.Span, from int64) int
	count = func(rest *pb.Span, from int64) int {
		q := &pb.VersionsQuery{Copy: true, PagesSpanDeletes: true, SpanDeletesFrom: from}
		page, err := query.Run(r, &pb.Page{Spans: []*pb.Span{rest}, At: last, Query: &pb.Page_Versions{Versions: q}}, query.NodeLimits)
		if err != nil {
			t.Fatal(err)
		}
		found := page.KeyVersions
		n := len(found.GetDeletedSpans())
		if found.GetUnfinishedDeletesFrom() != 0 {
			n += count(&pb.Span{Start: found.UnfinishedDeletesStart, End: found.UnfinishedDeletesEnd}, found.UnfinishedDeletesFrom)
		}
		if page.More {
			n += count(&pb.Span{Start: page.Resume, End: rest.End}, from)
		}
		return n
	}
	if n := count(keys.All(), 0); n != last {
		t.Errorf("the copy has %d span deletes", n)
	}
	if err := errors.Join(r.Close(), engine.Close()); err != nil {
		t.Error(err)
	}
}
