package route

import (
	"context"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func commitOf(anchor []byte) *pb.Request {
	return &pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{Id: &pb.LockID{}, Txn: &pb.Txn{}, Anchor: anchor}}}
}

// start makes a call as a coordinator does, and waits for it.
func (f *fake) start(req *pb.Request) (err error) {
	ended := f.rt.NewSignal()
	starter := Starter{Router: f.r, Life: f.ctx, Spawn: func(task func()) bool { f.rt.Go(task); return true }}
	starter.Start(req, f.rt.Mono()+time.Second, func(_ *pb.Response, e error) {
		err = e
		ended.Notify()
	})
	ended.Wait(f.ctx, time.Minute)
	return err
}

// Node 1 no longer leads. It can still be dialled, and no news tells of it, so only the calls' own failures can show that.
func TestCallsThatEndWithTheirFirstTryFindANewLeader(t *testing.T) {
	calls := map[string]func(*fake) error{
		"a commit":         func(f *fake) error { _, err := f.r.Do(f.ctx, commitOf(key(0))); return err },
		"a started commit": func(f *fake) error { return f.start(commitOf(key(0))) },
		"a short put": func(f *fake) error {
			ctx, cancel := f.rt.WithTimeout(f.ctx, 100*time.Millisecond)
			defer cancel()
			return f.put(ctx, key(0))
		},
	}
	faults := map[string]func(*fake){
		"loses large messages": func(f *fake) {
			f.lose = func(req *pb.Request, _ *pb.Response) bool { return req.Node == 1 && req.GetFindLeader() == nil }
		},
		"holds them until their time is up": func(f *fake) {
			f.before = func(node uint32, req *pb.Request) *pb.Response {
				if f.slow = nil; node != 1 || req.GetFindLeader() != nil {
					return nil
				}
				f.slow = map[uint32]time.Duration{1: time.Duration(req.TimeoutMs-5) * time.Millisecond}
				return refuse(pb.Code_UNAVAILABLE)
			}
		},
	}
	for name, call := range calls {
		for how, fault := range faults {
			t.Run(name+" at a node that "+how, func(t *testing.T) {
				run(t, 1, 1, func(f *fake) {
					f.succeeds(f.get(f.ctx, key(0)))
					f.elect(key(0), 3)
					fault(f)
					f.require(call(f) != nil, "the first call succeeded")
					f.succeeds(call(f))
				})
			})
		}
	}
}

func TestAnUnansweredTryCostsASoundLeaderOneProbe(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		f.lose = func(*pb.Request, *pb.Response) bool { return true }
		f.fails(f.start(commitOf(key(0))), pb.Code_UNKNOWN_OUTCOME)
		f.lose, f.delivered = nil, nil
		for range 10 {
			f.succeeds(f.start(commitOf(key(0))))
		}
		f.require(len(f.delivered) == 11, "10 commits sent %d requests", len(f.delivered))
	})
}

func TestACallerThatLeavesCastsNoDoubtOnTheLeader(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		ctx, cancel := f.rt.WithCancel(context.Background())
		f.rt.After(f.latency/10, cancel)
		f.require(f.get(ctx, key(0)) != nil, "the get was not cut short")
		f.succeeds(f.get(f.ctx, key(0)))
		f.require(count(f, (*pb.Request).GetFindLeader) == 0, "a probe was sent")
	})
}

func TestAStartedCommitIsNotSentToALeaderThatIsInTheNews(t *testing.T) {
	run(t, 1, 3, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		f.elect(key(0), 2)
		f.silent, f.lose = []uint32{1}, func(req *pb.Request, _ *pb.Response) bool { return req.Node == 1 }
		f.succeeds(f.get(f.ctx, key(20)))
		f.succeeds(f.start(commitOf(key(0))))
	})
}
