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

func TestADeadNodeIsSoughtThroughFewOthers(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.down[1] = true
		err := f.get(f.within(time.Minute), key(0))
		f.fails(err, pb.Code_UNAVAILABLE)
		f.require(strings.Contains(err.Error(), "no other node that was asked reaches it"), "%v", err)
		f.require(f.r.detours.byNode[1].failures < 30, "%d searches in a minute", f.r.detours.byNode[1].failures)
	})
}
