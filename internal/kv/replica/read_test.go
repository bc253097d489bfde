package replica

import (
	"bytes"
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

func TestCachedGetsShareTheirAnswersMemory(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	var value []byte
	done := func(response *pb.Response) {
		for _, v := range response.GetGet().GetVersions() {
			value = append(value[:0], v.Value...)
		}
		response.Recycle()
	}
	submit := func(request *pb.Request) {
		h.replicas[0].Submit(NewRequest(request, 2*h.mono, done))
		h.turn()
		h.sync()
	}
	long, now := bytes.Repeat([]byte("v"), 8<<10), h.env.Clock.Stamp()
	puts := []*pb.Write{{Kind: pb.Write_PUT, Key: []byte("long"), Value: long}, {Kind: pb.Write_PUT, Key: []byte("short"), Value: []byte("s")}}
	submit(&pb.Request{Op: &pb.Request_Txn{Txn: &pb.Txn{Client: 1, Sequence: 1, Start: now, Sent: now, Then: puts}}})

	const gets = 200
	took := allocs.Of(func() {
		for i := range gets {
			put := puts[i%2]
			if submit(&pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{put.Key}}}}); !bytes.Equal(value, put.Value) {
				t.Fatalf("%s has %.20q", put.Key, value)
			}
		}
	})
	// Under the race detector a pool drops a quarter of what it is given.
	if copies := took.Allocated / len(long); copies > gets/2*9/10 {
		t.Errorf("%d gets of the long value allocated room for %d copies of it", gets/2, copies)
	}
}
