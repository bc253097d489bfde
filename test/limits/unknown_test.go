//go:build integration

package limits

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/transport"
)

// later gives a message a field that only a later release could know.
func later[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	return m
}

// A node stops at a stored field that it does not know, so no request may get one stored.
func TestRequestsOfALaterReleaseAreRefused(t *testing.T) {
	r, ctx, pool := newRig(t, devcluster.Options{}), t.Context(), transport.NewPool(transport.Config{})
	defer pool.Close()
	now, err := r.Put(ctx, []byte("k"), []byte("old"))
	r.must(err)
	txn := func(w *pb.Write) *pb.Request {
		return &pb.Request{Op: &pb.Request_Txn{Txn: &pb.Txn{Client: 1, Sequence: 1, Start: int64(now), Sent: int64(now), Then: []*pb.Write{w}}}}
	}
	all := []*pb.Span{keys.All()}
	for name, req := range map[string]*pb.Request{
		"write":       txn(later(&pb.Write{Key: []byte("k")})),
		"large write": txn(later(&pb.Write{Key: []byte("k"), Value: make([]byte, mib)})),
		"pin":         {Op: &pb.Request_PutPin{PutPin: &pb.PutPin{Pin: later(&pb.Pin{Name: "pin", Spans: all})}}},
		"freeze":      {Op: &pb.Request_AddFreeze{AddFreeze: &pb.AddFreeze{Name: "freeze", Spans: all, Ttl: 1e9, Filter: later(new(pb.Filter))}}},
		"rewind":      {Op: &pb.Request_StartRewind{StartRewind: &pb.StartRewind{Spans: []*pb.Span{later(keys.All())}, To: int64(now)}}},
	} {
		for _, address := range r.Endpoints() {
			answer := make(chan *pb.Response, 1)
			req.TimeoutMs, req.Clock = 5000, int64(now)
			pool.Send(address, req, func(resp *pb.Response) { answer <- resp })
			if resp := <-answer; resp.Error.GetCode() != pb.Code_INVALID {
				t.Errorf("the %s got %.200s, want INVALID", name, resp)
			}
		}
	}
	_, err = r.Put(ctx, []byte("k"), []byte("new"))
	r.must(err)
	for replica := 1; replica <= 3; replica++ {
		for _, err := range r.Scan(ctx, []client.Span{client.All()}, client.ScanOptions{At: client.AsOfNow, Replica: replica}).All() {
			r.must(err)
		}
	}
	r.eventually(10*time.Second, r.healthy)
}
