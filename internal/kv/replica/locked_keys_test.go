package replica

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestRangeNamesTheKeysThatHaveLongBeenLocked(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r, now := h.replicas[0], h.env.Clock.Now()
	submit := func(req *pb.Request) (resp *pb.Response) {
		req.Clock = h.env.Clock.Now()
		r.Submit(NewRequest(req, h.mono+time.Minute, func(got *pb.Response) { resp = got }))
		h.turn()
		h.sync()
		return resp
	}
	want := func(want string) {
		t.Helper()
		at := h.env.Clock.Now()
		page := &pb.Page{Spans: []*pb.Span{keys.Prefix([]byte("k/"))}, At: at, Query: &pb.Page_Versions{Versions: &pb.VersionsQuery{From: at, OnlyLocked: true}}}
		resp, got := submit(&pb.Request{Op: &pb.Request_Page{Page: page}}), ""
		for _, span := range resp.GetPage().GetLocked() {
			got += string(span.Start)
		}
		if resp.GetPage() == nil || got != want {
			t.Errorf("want %q locked, and got %v", want, resp)
		}
	}
	read, written, unasked := []byte("k/read"), []byte("k/written"), []byte("unasked")
	submit(&pb.Request{Op: &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: &pb.Lock{
		Id: &pb.LockID{Low: 1}, Anchor: []byte("afar"), Deadline: now + time.Minute.Microseconds(),
		Spans: keys.Points([][]byte{read, written, unasked}), Shared: []*pb.Span{keys.Point(read)},
		Txn: &pb.Txn{Client: 1, Sent: now, Reads: []*pb.Span{keys.Point(read)}, Then: []*pb.Write{{Key: written}, {Key: unasked}}},
	}}}})
	want("")
	h.wait(time.Second)
	want("k/written")
}
