package route

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestNewClientLearnsRoutesAsFastAsItIsUsedAndLeavesItsSeed(t *testing.T) {
	run(t, 1, 20_000, func(f *fake) {
		f.growTo(100)
		f.r = New(Config{Runtime: f.rt, Network: f, Seeds: []string{"n1"}, Timeout: 10 * time.Second, Client: true})
		for range 20 {
			f.succeeds(f.put(f.ctx, key(f.w.Rand.IntN(10*len(f.routes)))))
		}
		routes, atSeed := len(f.r.dir.Routes(nil, 0)), count(f, func(req *pb.Request) bool { return req.GetLookup() != nil && req.Node == 0 })
		f.require(routes <= 20*usualPrefetch && atSeed <= 2, "20 calls took %d routes, and %d lookups at the seed", routes, atSeed)
	})
}

func TestANodeInTheNewsIsNotSought(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.succeeds(f.get(f.ctx, key(0)))
		f.down[1], f.silent = true, []uint32{1}
		f.rt.After(10*time.Second, func() { f.elect(key(0), 3) })
		f.succeeds(f.get(f.within(time.Minute), key(0)))
		f.require(f.r.link(1).nextSearch.Load() == 0, "a path to it was sought")
	})
}

// One neighbour's link to a sound leader is cut, and it says so in every answer.
func TestWrongNewsCostsOneTry(t *testing.T) {
	run(t, 1, 3, func(f *fake) {
		f.lose = func(req *pb.Request, resp *pb.Response) bool {
			if req.Node == 3 {
				resp.Silent = []uint32{1}
			}
			return false
		}
		f.succeeds(f.get(f.ctx, key(0)))
		f.delivered = nil
		const rounds = 100
		for range rounds {
			f.succeeds(f.get(f.ctx, key(20)))
			f.succeeds(f.get(f.ctx, key(0)))
			f.rt.Sleep(time.Second)
		}
		f.require(len(f.delivered) <= 2*rounds+1, "%d gets sent %d requests", 2*rounds, len(f.delivered))
	})
}

func TestALeaderThatAllTheNewsCallsDownIsStillFound(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.silent = []uint32{1, 2, 3}
		for range 3 {
			f.succeeds(f.put(f.within(100*time.Millisecond), key(0)))
			f.rt.Sleep(2 * trustFor)
		}
	})
}

func TestTheFollowerThatHearsALeaderIsItsRelay(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.cut = map[uint32]bool{1: true}
		f.succeeds(f.get(f.ctx, key(0)))
		greetings := slices.DeleteFunc(f.delivered, func(req *pb.Request) bool { return req.GetHello() == nil })
		f.require(len(greetings) == 1 && f.r.link(1).relay() == target{node: 2}, "it sent %v, and goes through %v", greetings, f.r.link(1).relay())
	})
}
