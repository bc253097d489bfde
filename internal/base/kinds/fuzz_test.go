package kinds

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// A client's request passes these checks before anything relies on it.
func FuzzRequest(f *testing.F) {
	spans := []*pb.Span{keys.Prefix([]byte("a"))}
	for _, req := range []*pb.Request{
		{Op: &pb.Request_Txn{Txn: &pb.Txn{Conditions: []*pb.Condition{{Key: []byte("c")}}, Then: []*pb.Write{{Key: []byte("b")}, {Kind: pb.Write_DELETE_SPAN}}, Reads: spans}}},
		{Op: &pb.Request_Page{Page: &pb.Page{Spans: spans, At: 9, Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: 1, Width: 1}}}}},
		{Op: &pb.Request_StartRewind{StartRewind: &pb.StartRewind{Spans: spans, To: 1, Filter: &pb.Filter{Tags: []string{"bad"}}}}},
		{Op: &pb.Request_PreviewRewind{PreviewRewind: &pb.PreviewRewind{Spans: spans, To: 1, At: 2}}},
	} {
		seed, _ := req.MarshalVT()
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		req := new(pb.Request)
		if pb.CheckKnown(req, data) != nil || req.UnmarshalVT(data) != nil || Check(req) != nil {
			return
		}
		if txn := req.GetTxn(); txn != nil && (!keys.IsSet(keys.OfTxn(txn)) || !keys.Has(keys.OfTxn(txn), keys.Anchor(txn))) {
			t.Fatalf("the keys of %v are %v", txn, keys.OfTxn(txn))
		}
	})
}
