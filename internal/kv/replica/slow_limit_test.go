package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestLimitThatTookLongToReachIsReported(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r, key := h.find(nil), []byte("k")
	var answer *pb.Response
	submit := func(txn *pb.Txn) {
		txn.Anchor, txn.Start, txn.Sent, answer = key, h.env.Clock.Now(), h.env.Clock.Now(), nil
		r.Submit(NewRequest(&pb.Request{Op: &pb.Request_Txn{Txn: txn}}, h.mono+time.Minute, func(resp *pb.Response) { answer = resp }))
		h.turn()
		h.sync()
		h.wait(100 * time.Millisecond)
	}
	submit(&pb.Txn{Then: []*pb.Write{{Key: key, Value: make([]byte, keys.MaxValue)}}})
	h.holdReads = true
	submit(&pb.Txn{Conditions: slices.Repeat([]*pb.Condition{{Key: key, Target: pb.Condition_WRITTEN_AT, At: answer.GetTxn().GetAt()}}, keys.MaxTxnOps)})
	h.wait(11 * time.Second)
	h.holdReads = false
	if h.wait(100 * time.Millisecond); answer.GetError().GetCode() != pb.Code_LIMIT {
		t.Errorf("it was answered with %v", answer)
	}
}
