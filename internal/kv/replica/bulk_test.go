package replica

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestLargeWriteWaitsForOneInAnotherStripe(t *testing.T) {
	t.Parallel()
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	h.splitAt("m")
	h.elect()
	answered := 0
	for i, key := range []string{"a", "x"} {
		txn := &pb.Txn{Client: 1, Sequence: uint64(1 + i), Sent: h.env.Clock.Stamp(), Then: []*pb.Write{{Key: []byte(key), Value: make([]byte, 2*bulkInFlight)}}}
		h.replicas[i].Submit(NewRequest(&pb.Request{Op: &pb.Request_Txn{Txn: txn}}, h.mono+time.Minute, func(r *pb.Response) {
			if r.Error == nil {
				answered++
			}
		}))
		h.env.Stamped = 0 // as another stripe sees it
	}
	if first, second := len(h.replicas[0].lead.inflight), len(h.replicas[1].lead.inflight); first != 1 || second != 0 {
		t.Errorf("the ranges have %d and %d writes in flight", first, second)
	}
	if h.elect(); answered != 2 {
		t.Errorf("%d of them were written", answered)
	}
}
