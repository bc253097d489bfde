package replica

import (
	"syscall"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/allocs"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func TestReadThatTheDiskFailsGoesToAnotherReplica(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	var answer *pb.Response
	q := NewRequest(&pb.Request{}, 0, func(response *pb.Response) { answer = response })
	h.replicas[0].offload(q, getsUnless(false), func(*mvcc.Reader) (*pb.Response, error) { return nil, syscall.EIO })
	if run(&h.reads); answer.GetError().GetCode() != pb.Code_UNAVAILABLE || len(h.calls) == 0 {
		t.Errorf("the answer is %v, and %d calls are left to stop the node", answer, len(h.calls))
	}
}

type noRoom struct{}

func (noRoom) GrowAnswer(_, _ int64) bool { return false }
func (noRoom) HoldAnswer(int64)           {}

func TestGetThatIsRefusedForMemoryCopiesNoValue(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	var answer *pb.Response
	submit := func(request *pb.Request) {
		h.replicas[0].Submit(NewRequest(request, 2*h.mono, func(response *pb.Response) { answer = response }))
		h.turn()
		h.sync()
	}
	key, now := []byte("k"), h.env.Clock.Stamp()
	put := &pb.Write{Kind: pb.Write_PUT, Key: key, Value: make([]byte, keys.MaxValue)}
	submit(&pb.Request{Op: &pb.Request_Txn{Txn: &pb.Txn{Client: 1, Sequence: 1, Start: now, Sent: now, Then: []*pb.Write{put}}}})

	const gets = 100
	h.env.Answers = noRoom{}
	took := allocs.Of(func() {
		for range gets {
			if submit(&pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{key}}}}); answer.GetError().GetCode() != pb.Code_OVERLOADED {
				t.Fatalf("the error is %v", answer.GetError())
			}
		}
	})
	if copies := took.Allocated / keys.MaxValue; copies > gets/4 {
		t.Errorf("%d refused gets allocated room for %d copies of the value", gets, copies)
	}
}
