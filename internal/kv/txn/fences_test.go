package txn

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

func TestOverdueFencesShareOneChase(t *testing.T) {
	asked, allJoined := 0, make(chan struct{})
	var resolved []string
	c := New(Config{
		Runtime: sched.Real, Clock: hlc.New(sched.Real), Logger: slog.New(slog.DiscardHandler),
		DecideFence: func(context.Context, *pb.Lock) (*pb.Resolve, error) {
			<-allJoined
			asked++
			return &pb.Resolve{Outcome: &pb.Outcome{At: 7}}, nil
		},
		// The node serves one range at a time.
		Local: func(req *pb.Request, done func(*pb.Response)) {
			res, result := req.GetResolve(), new(pb.WideResult)
			if req.Wide && res.Outcome.At == 7 {
				resolved = append(resolved, string(res.Spans[0].Start))
			}
			if len(res.Spans) > 1 {
				result.Resume = res.Spans[1].Start
			}
			done(&pb.Response{Result: &pb.Response_Wide{Wide: result}})
		},
	})
	defer c.Close()
	pushed := make(chan struct{}, 3)
	push := func(key string) {
		c.Push(&pb.Lock{Id: pb.FenceID(1, 1), Fence: &pb.Fence{Job: 1, Attempt: 1}, Spans: []*pb.Span{keys.Point([]byte(key))}}, false, func() { pushed <- struct{}{} })
	}
	want := func(pushes, questions int, all ...string) {
		t.Helper()
		for range pushes {
			select {
			case <-pushed:
			case <-time.After(time.Minute):
				t.Fatal("a push does not end")
			}
		}
		if asked != questions || !slices.Equal(resolved, all) {
			t.Fatalf("the meta range was asked %d times, and %q were resolved", asked, resolved)
		}
	}
	for _, key := range []string{"c", "a", "b"} {
		push(key)
	}
	close(allJoined)
	want(3, 1, "a", "b", "c")
	push("d") // too late for that push
	want(1, 2, "a", "b", "c", "d")
}

func TestExtendedFenceStandsUntilItsNewDeadline(t *testing.T) {
	clock := hlc.New(sched.Real)
	until := clock.Now() + time.Hour.Microseconds()
	c := New(Config{
		Runtime: sched.Real, Clock: clock, Logger: slog.New(slog.DiscardHandler),
		DecideFence: func(context.Context, *pb.Lock) (*pb.Resolve, error) { return nil, FenceExtended{Until: until} },
		Local: func(req *pb.Request, done func(*pb.Response)) {
			t.Errorf("the node was sent %v", req)
			done(new(pb.Response))
		},
	})
	defer c.Close()
	fence := func(attempt uint64) *pb.Lock {
		return &pb.Lock{Id: pb.FenceID(1, attempt), Deadline: 5, Fence: &pb.Fence{Job: 1, Attempt: attempt}, Spans: []*pb.Span{keys.All()}}
	}
	pushed := make(chan struct{})
	c.Push(fence(1), false, func() { close(pushed) })
	<-pushed
	if same, next := c.FenceDeadline(fence(1)), c.FenceDeadline(fence(2)); same != until || next != 5 {
		t.Errorf("the attempt's deadline is %d, not %d, or the next one's is %d", same, until, next)
	}
}

func TestOverdueFenceIsResolvedWithTheLastPiecesOfRelease4(t *testing.T) {
	decided := &pb.Resolve{Outcome: &pb.Outcome{At: 7}, Pieces: []*pb.Stage{{Job: 1, Attempt: 1, Spans: []*pb.Span{keys.All()}}}}
	sent := make(chan []*pb.Stage, 1)
	c := New(Config{
		Runtime: sched.Real, Clock: hlc.New(sched.Real), Logger: slog.New(slog.DiscardHandler),
		DecideFence: func(context.Context, *pb.Lock) (*pb.Resolve, error) { return decided, nil },
		Local: func(req *pb.Request, done func(*pb.Response)) {
			sent <- req.GetResolve().GetPieces()
			done(new(pb.Response))
		},
	})
	defer c.Close()
	c.Push(&pb.Lock{Id: pb.FenceID(1, 1), Fence: &pb.Fence{Job: 1, Attempt: 1}, Spans: []*pb.Span{keys.All()}}, false, func() {})
	if got := <-sent; !slices.Equal(got, decided.Pieces) {
		t.Errorf("the outcome came with the pieces %v", got)
	}
}
