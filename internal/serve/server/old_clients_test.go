package server

import (
	"net"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/serve/auth"
)

// recordsNode has the record of a rewind with the id 1, and that of a fix with any other.
type recordsNode struct{ slowNode }

func (recordsNode) Handle(req *pb.Request, done func(*pb.Response)) {
	job := &pb.Job{Id: req.GetGetRewind().GetId(), At: 1}
	if job.Id != 1 {
		job.Fix = new(pb.Fix)
	}
	done(&pb.Response{Id: req.Id, Result: &pb.Response_Job{Job: job}})
}

func TestClientWithoutFixesIsNotGivenOnesRecord(t *testing.T) {
	f := &front{frontConfig: frontConfig{node: recordsNode{}}, guard: auth.NewGuard(nil, nil)}
	for _, c := range []struct {
		version uint32
		job     uint64
		refused bool
	}{{pb.Version5, 1, false}, {pb.Version5, 2, true}, {pb.Version6, 2, false}} {
		caller, err := f.admitNative(new(net.TCPAddr), nil, &pb.Greeting{Versions: &pb.Versions{Oldest: pb.Version5, Newest: c.version}})
		if err != nil {
			t.Fatal(err)
		}
		answer := make(chan *pb.Response, 1)
		caller.Handle(&pb.Request{Id: 7, Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: c.job}}}, func(resp *pb.Response) { answer <- resp })
		if resp := <-answer; resp.Id != 7 || (resp.GetJob() == nil) != c.refused || strings.Contains(resp.Error.GetMessage(), "upgrade") != c.refused {
			t.Errorf("%+v: got %v", c, resp)
		}
	}
}

func TestClientWithoutFixesIsNotGivenOnesPreview(t *testing.T) {
	for _, fix := range []*pb.Fix{nil, {}} {
		node := func(_ *pb.Request, done func(*pb.Response)) {
			done(&pb.Response{Result: &pb.Response_SavedPreview{SavedPreview: &pb.SavedPreview{Plan: &pb.StartRewind{Fix: fix}}}})
		}
		withoutFixes(node)(&pb.Request{Op: &pb.Request_GetPreview{GetPreview: new(pb.GetPreview)}}, func(resp *pb.Response) {
			if refused := fix != nil; (resp.Error != nil) != refused || (resp.GetSavedPreview() == nil) != refused {
				t.Errorf("for the fix %v it got %v", fix, resp)
			}
		})
	}
}
