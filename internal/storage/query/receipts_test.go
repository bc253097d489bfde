package query

import (
	"bytes"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// Receipt i has timestamp i, and they share three anchors. The last ten are in a table of their own.
func TestReceiptsAreListedOnceAndOldOnesAreSkipped(t *testing.T) {
	const count = 1000
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	engine, err := mvcc.Open(mvcc.Options{FS: vfs.NewMem(), Dir: "data", ManualFlush: true})
	must(err)
	defer func() { must(engine.Close()) }()
	b := engine.NewBatch()
	for at := int64(1); at <= count; at++ {
		hash := bytes.Repeat([]byte{byte(at)}, keys.HashBytes)
		if b.AddReceipt(&pb.KeyReceipt{Anchor: []byte([]string{"a", "a\x00", "b"}[at%3]), Id: hash, Digest: hash, At: at}); at == count-10 || at == count {
			must(b.Commit())
			must(engine.Flush())
		}
	}
	reader, err := engine.NewReader(mvcc.View{Range: 2, Span: keys.All()})
	must(err)
	defer func() { must(reader.Close()) }()

	pages := 0
	var list func(spans []*pb.Span, after, upTo int64, from *pb.KeyReceipt) []int64
	list = func(spans []*pb.Span, after, upTo int64, from *pb.KeyReceipt) (found []int64) {
		for len(spans) > 0 {
			q := &pb.VersionsQuery{From: after, Copy: true, Receipts: true, FromReceipt: from}
			page, err := Run(reader, &pb.Page{Spans: spans, At: upTo, Query: &pb.Page_Versions{Versions: q}}, Limits{Bytes: 4000, Work: 50})
			must(err)
			for _, r := range page.KeyVersions.Receipts {
				found = append(found, r.At)
			}
			if pages++; !page.More {
				break
			}
			next := page.KeyVersions.UnfinishedReceipt
			found = append(found, list([]*pb.Span{keys.Point(next.Anchor)}, after, upTo, next)...)
			spans = keys.Clip(spans, &pb.Span{Start: page.Resume})
		}
		return found
	}
	for _, c := range [][2]int64{{1, count}, {400, 410}, {count - 10, count}} {
		pages = 0
		found := list([]*pb.Span{keys.All()}, c[0], c[1], nil)
		slices.Sort(found)
		if n := int(c[1] - c[0]); len(found) != n || len(slices.Compact(found)) != n || found[0] != c[0]+1 || found[n-1] != c[1] {
			t.Errorf("after %d and up to %d: got %v", c[0], c[1], found)
		}
	}
	if pages != 1 {
		t.Errorf("the latest ten took %d pages, so the older ones were read too", pages)
	}
}
