package replica

import (
	"syscall"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func TestReadThatTheDiskFailsGoesToAnotherReplica(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	var answer *pb.Response
	q := &Request{Request: &pb.Request{}, Done: func(response *pb.Response) { answer = response }}
	h.replicas[0].offload(q, getsUnless(false), func(*mvcc.Reader) (*pb.Response, error) { return nil, syscall.EIO })
	if run(&h.reads); answer.GetError().GetCode() != pb.Code_UNAVAILABLE || len(h.calls) == 0 {
		t.Errorf("the answer is %v, and %d calls are left to stop the node", answer, len(h.calls))
	}
}
