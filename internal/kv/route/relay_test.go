package route

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func relayed(req *pb.Request) bool { return req.Relay }

func TestALeaderOutOfReachIsRelayedToUntilTheLinkIsBack(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.cut = map[uint32]bool{1: true}
		f.succeeds(f.get(f.within(100*time.Millisecond), key(0)))

		f.cut = nil
		f.rt.Sleep(2 * recheckEvery)
		f.succeeds(f.get(f.ctx, key(0)))
		f.rt.Sleep(time.Second)
		f.delivered = nil
		f.succeeds(f.get(f.ctx, key(0)))
		f.require(!slices.ContainsFunc(f.delivered, relayed), "the relay is still in use")
	})
}

// A relayed write goes on when its relay fails, and applies once when its answer is lost.
func TestRelayedWritesApplyOnce(t *testing.T) {
	t.Parallel()
	for seed := range seeds(20) {
		run(t, seed, 1, func(f *fake) {
			f.cut = map[uint32]bool{1: true}
			f.succeeds(f.get(f.ctx, key(0)))
			f.lose = func(req *pb.Request, _ *pb.Response) bool { return req.Relay && req.GetTxn() != nil && f.w.OneIn(3) }
			const writes = 100
			for i := range writes {
				f.succeeds(f.put(f.ctx, key(i)))
				f.require(len(f.versions[string(key(i))]) == 1, "%s was written twice", key(i))
				if via := f.r.link(1).relay().node; via != 0 && i%10 == 0 {
					f.cut = map[uint32]bool{1: true, via: true}
				}
			}
			f.require(count(f, func(req *pb.Request) bool { return req.Relay && req.GetTxn() != nil }) > writes, "no relayed write was sent again")
		})
	}
}

func TestARequestToOneNodeFindsARelay(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.cut = map[uint32]bool{4: true}
		_, err := f.r.Node(f.ctx, 4, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}})
		f.succeeds(err)
	})
}

func TestARelayThatDiesIsReplaced(t *testing.T) {
	for seed := range uint64(20) {
		run(t, seed, 1, func(f *fake) {
			f.cut = map[uint32]bool{1: true, 2: true, 4: true, 5: true, 6: true}
			f.withSeeds("n3")
			f.succeeds(f.get(f.ctx, key(0)))
			f.cut[2], f.down[3] = false, true
			f.succeeds(f.get(f.within(time.Second), key(0)))
		})
	}
}

// The node that last answered is the likeliest relay, unless it has answered through one.
func TestTheFavouritesRelayIsAskedAboutOtherNodes(t *testing.T) {
	for seed := range uint64(20) {
		run(t, seed, 1, func(f *fake) {
			f.succeeds(f.get(f.ctx, key(0)))
			f.cut = map[uint32]bool{1: true, 2: true, 3: true, 5: true, 6: true}
			f.r.link(5).via.Store(&target{node: 4})
			f.r.favourite.Store(&target{node: 5})
			f.require(f.r.Reaches(f.ctx, 6), "node 4 was not asked, though the favourite answers through it")
		})
	}
}

func TestARequestToOneNodeGoesDirectlyOnceItsRelayHasDied(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		greet := func() {
			_, err := f.r.Node(f.ctx, 4, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}})
			f.succeeds(err)
		}
		f.cut = map[uint32]bool{4: true}
		greet()
		f.cut = nil
		f.rt.Sleep(time.Second)
		f.down[f.r.link(4).relay().node] = true
		f.delivered = nil
		greet()
		f.require(!slices.ContainsFunc(f.delivered, relayed), "a relay is still in use")
	})
}

func TestARequestToOneNodeOutlivesARelayThatDiesAsItIsFound(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.cut = map[uint32]bool{4: true}
		for range 2 {
			_, err := f.r.Node(f.ctx, 4, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}})
			f.succeeds(err)
			f.down[f.r.link(4).relay().node] = true
		}
	})
}

func TestADeadNodeIsSoughtThroughFewOthers(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.down[1] = true
		err := f.get(f.within(time.Minute), key(0))
		f.fails(err, pb.Code_UNAVAILABLE)
		f.require(strings.Contains(err.Error(), "no other node that was asked reaches it"), "%v", err)
		f.require(f.r.link(1).failures.Load() < 30, "%d searches in a minute", f.r.link(1).failures.Load())
	})
}

// The sender was told that the first was not delivered, and has since written under another number.
func TestARelayDoesNotPassOnTheCopyOfATryThatItRefused(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		relay := func(date int64) (resp *pb.Response) {
			txn := &pb.Txn{Client: 9, Sequence: 1, Start: date, Sent: date, Then: []*pb.Write{{Key: key(0)}}}
			req := &pb.Request{Id: 7, Node: 1, Relay: true, Serial: 1, Clock: date, Op: &pb.Request_Txn{Txn: txn}}
			f.r.Relay(req, func(r *pb.Response) { resp = r })
			f.rt.Sleep(100 * time.Millisecond)
			f.require(resp.Id == 7 && req.Id == 7, "request %d was answered as %d", req.Id, resp.Id)
			return resp
		}
		date := f.r.Seen()
		f.cut = map[uint32]bool{1: true}
		f.fails(relay(date).Error, pb.Code_UNREACHABLE)
		f.cut = nil
		f.fails(relay(date).Error, pb.Code_INTERRUPTED)

		f.r = New(f.r.cfg) // the relay restarts
		f.succeeds(f.get(f.ctx, key(0)))
		f.fails(relay(date).Error, pb.Code_STALE)
		f.require(len(f.applied) == 0, "the copy was applied")
	})
}

func TestRangesOfALostNodeAreFoundWithoutProbes(t *testing.T) {
	run(t, 1, 30, func(f *fake) {
		for i := range f.routes {
			f.succeeds(f.get(f.ctx, key(10*i)))
		}
		f.down[1], f.silent = true, []uint32{1}
		for i := 0; i < len(f.routes); i += 3 {
			f.routes[i] = &pb.Route{Range: f.routes[i].Range, Leader: 2, Term: 2}
		}
		f.succeeds(f.get(f.ctx, key(10))) // any answer brings the news
		f.delivered = nil
		for i := 3; i < len(f.routes); i += 3 {
			f.succeeds(f.get(f.ctx, key(10*i)))
		}
		f.require(len(f.delivered) == 9, "nine gets sent %v", f.delivered)

		// It returns, and is given a range.
		f.silent = nil
		f.down[1], f.routes[0] = false, &pb.Route{Range: f.routes[0].Range, Leader: 1, Term: 3}
		for range 2 {
			f.succeeds(f.get(f.ctx, key(0)))
			f.rt.Sleep(100 * time.Millisecond)
		}
		f.delivered = nil
		f.succeeds(f.get(f.ctx, key(0)))
		f.require(len(f.delivered) == 1, "one get sent %v", f.delivered)
	})
}
