package kinds

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func checkedSpans(bounds ...string) (spans []*pb.Span) {
	for i := 0; i < len(bounds); i += 2 {
		spans = append(spans, &pb.Span{Start: []byte(bounds[i]), End: []byte(bounds[i+1])})
	}
	return spans
}

func TestCheck(t *testing.T) {
	k, long := []byte("k"), func(n int) []byte { return bytes.Repeat([]byte("x"), n) }
	get := func(at int64, keys ...[]byte) *pb.Request {
		return &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: keys, At: at}}}
	}
	txn := func(t *pb.Txn) *pb.Request { return &pb.Request{Op: &pb.Request_Txn{Txn: t}} }
	then := func(writes ...*pb.Write) *pb.Request { return txn(&pb.Txn{Then: writes}) }
	given := func(c *pb.Condition) *pb.Request { return txn(&pb.Txn{Conditions: []*pb.Condition{c}}) }
	tagged := func(tag string) *pb.Request { return txn(&pb.Txn{Then: []*pb.Write{{Key: k}}, Tag: tag}) }
	puts := func(n, size int) (writes []*pb.Write) {
		for i := range n {
			writes = append(writes, &pb.Write{Key: fmt.Appendf(nil, "%05d", i), Value: long(size)})
		}
		return writes
	}
	page := func(p *pb.Page) *pb.Request { return &pb.Request{Op: &pb.Request_Page{Page: p}} }
	scan := func(spans ...*pb.Span) *pb.Request {
		return page(&pb.Page{Spans: spans, Query: &pb.Page_Rows{Rows: &pb.RowsQuery{}}})
	}
	rewind := func(r *pb.StartRewind) *pb.Request { return &pb.Request{Op: &pb.Request_StartRewind{StartRewind: r}} }
	points := func(n int) (spans []*pb.Span) {
		for _, w := range puts(n, 0) {
			spans = append(spans, keys.Point(fmt.Appendf(nil, "%07s", w.Key)))
		}
		return spans
	}
	ab := checkedSpans("a", "b")
	history := &pb.Page_History{History: &pb.HistoryQuery{}}

	// Each request is given with a part of its error's code and message, or "" if it is good.
	for i, c := range []struct {
		req  *pb.Request
		want string
	}{
		{&pb.Request{}, "INVALID the request has no operation"},
		{&pb.Request{Op: &pb.Request_Hello{}}, ""},

		{get(0, long(keys.MaxKey)), ""},
		{get(0, long(keys.MaxKey+1)), "LIMIT the key has 4097 bytes; the limit is 4096"},
		{get(0), "INVALID no keys"},
		{get(0, nil), "INVALID the key is empty"},
		{get(0, long(1), k), "INVALID keys must be sorted"},
		{get(0, k, k), "INVALID keys must be sorted and distinct"},
		{get(-1, k), "INVALID the timestamp -1"},

		{txn(&pb.Txn{}), "INVALID the transaction is empty"},
		{then(puts(1, keys.MaxValue)...), ""},
		{then(puts(1, keys.MaxValue+1)...), "LIMIT the value"},
		{then(puts(keys.MaxTxnOps, 0)...), ""},
		{txn(&pb.Txn{Then: puts(keys.MaxTxnOps, 0), Otherwise: puts(1, 0)}), "LIMIT the transaction has 10001 operations"},
		{then(puts(4, keys.MaxValue-5)...), ""},
		{then(puts(4, keys.MaxValue-4)...), "LIMIT the transaction has 16777220 bytes"},
		{then(&pb.Write{Key: k, Amount: 1}), "INVALID only an add has an amount"},
		{then(&pb.Write{Key: long(keys.MaxKey + 1), Kind: pb.Write_ADD}), "LIMIT the key"},
		{given(&pb.Condition{Target: pb.Condition_NUMBER}), "INVALID the key is empty"},
		{txn(&pb.Txn{Then: puts(1, 0), Otherwise: []*pb.Write{{Key: k}}, Anchor: k}), "INVALID the anchor"},
		{txn(&pb.Txn{Then: puts(1, 0), Reads: ab, Alone: true}), "INVALID a batch"},
		{then(nil), "INVALID a write is missing"},
		{then(&pb.Write{Key: k, Kind: 9}), "INVALID unknown kind of write"},
		{then(&pb.Write{Key: k, Kind: pb.Write_DELETE, Value: k}), "INVALID only a put has a value"},
		{then(&pb.Write{Key: k}, &pb.Write{Key: long(1)}, &pb.Write{Key: k, Kind: pb.Write_DELETE}), `INVALID the transaction writes the key "k" twice`},
		{then(&pb.Write{Key: k, Kind: pb.Write_DELETE_SPAN}, &pb.Write{Key: k}), ""},
		{then(&pb.Write{Key: k, Kind: pb.Write_DELETE}, &pb.Write{Key: k, Kind: pb.Write_DELETE_SPAN}), ""},
		{then(&pb.Write{Key: k}, &pb.Write{Key: []byte("a"), End: k, Kind: pb.Write_DELETE_SPAN}), ""},
		{then(&pb.Write{Key: k}, &pb.Write{Key: k, Kind: pb.Write_DELETE_SPAN}), ""}, // as release 0.2.0's client may send
		{then(&pb.Write{Key: k, End: k, Kind: pb.Write_DELETE_SPAN}), "INVALID the span"},
		{txn(&pb.Txn{Then: puts(1, 0), Otherwise: puts(1, 0)}), ""},
		{txn(&pb.Txn{Reads: checkedSpans("c", "d", "a", "b")}), "INVALID spans must be sorted"},
		{tagged(string(long(keys.MaxTag))), ""},
		{tagged(string(long(keys.MaxTag + 1))), "LIMIT the tag"},
		{txn(&pb.Txn{Then: []*pb.Write{{Key: k}}, User: string(long(keys.MaxUserName + 1))}), "LIMIT the user"},
		{tagged("rewind:1"), "INVALID tags that start with"},
		{tagged("\xff"), "INVALID the tag is not valid UTF-8"},
		{given(&pb.Condition{Key: k}), ""},
		{given(nil), "INVALID a condition is missing"},
		{given(&pb.Condition{Key: k, Target: 9}), "INVALID unknown kind of condition"},
		{given(&pb.Condition{Key: k, Comparison: 9}), "INVALID unknown comparison"},
		{given(&pb.Condition{Key: k, At: -1}), "INVALID the timestamp"},

		{scan(keys.All()), ""},
		{scan(keys.Point(long(keys.MaxKey))), ""},
		{scan(keys.Point(long(keys.MaxKey + 1))), "LIMIT a span's key"},
		{scan(), "INVALID no spans"},
		{scan(nil), "INVALID spans must be"},
		{scan(checkedSpans("a", "c", "b", "d")...), "INVALID spans must be"},
		{page(&pb.Page{Spans: ab}), "INVALID the page has no query"},
		{page(&pb.Page{Spans: ab, Query: &pb.Page_Rows{}}), "INVALID the page has no query"},
		{page(&pb.Page{Spans: points(1), Query: history}), ""},
		{page(&pb.Page{Spans: ab, Query: history}), "INVALID a history is of exactly one key"},
		{page(&pb.Page{Spans: ab, At: 5, Query: &pb.Page_Diff{Diff: &pb.DiffQuery{From: 6}}}), "INVALID the time to go back to, 6, is after"},
		{page(&pb.Page{Spans: ab, At: 5, Query: &pb.Page_Plan{Plan: &pb.PlanQuery{To: 5, OnlyTag: "rewind:1"}}}), ""},
		{page(&pb.Page{Spans: ab, Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: 1}}}), "INVALID a bucket"},
		{page(&pb.Page{Spans: ab, At: 1e9, Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: 1, Width: 1}}}), "LIMIT the chart"},

		{rewind(&pb.StartRewind{Spans: points(keys.MaxRewindSpans), To: 1}), ""},
		{rewind(&pb.StartRewind{Spans: points(keys.MaxRewindSpans + 1), To: 1}), "LIMIT the request has 100001 spans"},
		{rewind(&pb.StartRewind{Spans: ab}), "INVALID the time to go back to"},
		{rewind(&pb.StartRewind{Undoes: 1}), ""},
		{rewind(&pb.StartRewind{Undoes: 1, Spans: ab}), "INVALID an undo"},

		// An operation whose message is nil can be made in a process, though not decoded.
		{&pb.Request{Op: &pb.Request_Get{}}, "INVALID"},
		{&pb.Request{Op: &pb.Request_Txn{}}, "INVALID"},
		{&pb.Request{Op: &pb.Request_Page{}}, "INVALID"},
		{&pb.Request{Op: &pb.Request_Instant{}}, "INVALID"},
		{&pb.Request{Op: &pb.Request_Split{}}, "INVALID"},
		{&pb.Request{Op: &pb.Request_StartRewind{}}, "INVALID"},
		{&pb.Request{Op: &pb.Request_PutPin{}}, "INVALID"},
	} {
		got := ""
		if err := Check(c.req); err != nil {
			got = pb.AsError(err).Code.String() + " " + err.Error()
		}
		if !strings.HasPrefix(got, c.want) || (got == "") != (c.want == "") {
			t.Errorf("case %d: got %q, want %q", i, got, c.want)
		}
	}
}

func TestCheckOfOnePutDoesNotAllocate(t *testing.T) {
	req := &pb.Request{Op: &pb.Request_Txn{Txn: &pb.Txn{Then: []*pb.Write{{Key: []byte("k"), Value: make([]byte, 256)}}, Tag: "deploy"}}}
	if n := testing.AllocsPerRun(100, func() { _ = Check(req) }); n != 0 {
		t.Fatalf("%v allocations", n)
	}
}
