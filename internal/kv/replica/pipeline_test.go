package replica

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// It must not enter the log, where it would stop every later one.
func TestCommandThatNoPacketCouldCarry(t *testing.T) {
	r := newTestHost(t, &pb.Member{Node: 1, Since: 1}).find(nil)
	var refusal *pb.Error
	q := NewRequest(&pb.Request{}, 0, func(response *pb.Response) { refusal = response.Error })
	before := len(r.lead.inflight)
	r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), Writes: []*pb.Write{{Key: []byte("k"), Value: make([]byte, maxCommandBytes)}}}, q, &pb.Response{})
	if refusal.GetCode() != pb.Code_LIMIT || len(r.lead.inflight) != before {
		t.Errorf("it was answered with %v, and %d commands are in flight", refusal, len(r.lead.inflight))
	}
}
