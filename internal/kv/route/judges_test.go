package route

import (
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// upgradeBehindARelay upgrades node 6, which the client reaches only through a relay. It returns the upgraded nodes by their addresses.
func (f *fake) upgradeBehindARelay() (upgraded map[string]bool) {
	f.succeeds(f.get(f.ctx, key(0))) // it learns of the nodes
	f.cut, upgraded = map[uint32]bool{6: true}, map[string]bool{"n6": true}
	isUpgraded := func(to target) bool { return upgraded[f.r.addressOf(to)] }
	f.before = func(node uint32, req *pb.Request) *pb.Response {
		switch {
		case req.GetHello() != nil && isUpgraded(target{node: node}):
			return &pb.Response{Result: &pb.Response_Hello{Hello: &pb.HelloResult{Versions: &pb.Versions{Newest: pb.Version3}}}}
		case req.GetSetNode() == nil:
			return nil
		case req.GetSetNode().AbandonRanges && req.Relay && !isUpgraded(f.r.relayTo(node)):
			return refuse(pb.Code_INVALID)
		}
		f.require(isUpgraded(target{node: node}), "node %d judges the loss", node)
		return &pb.Response{}
	}
	return upgraded
}

func (f *fake) declareLost(abandon bool) error {
	set := &pb.SetNode{Node: 9, State: pb.Node_LOST, AbandonRanges: abandon}
	_, err := f.r.Any(f.within(5*time.Second), &pb.Request{Op: &pb.Request_SetNode{SetNode: set}})
	return err
}

func TestAnOldRelayIsNotAskedToAbandonRanges(t *testing.T) {
	for seed := range seeds(20) {
		run(t, seed, 1, func(f *fake) {
			upgraded := f.upgradeBehindARelay()
			f.succeeds(f.declareLost(false))
			err := f.declareLost(true)
			f.fails(err, pb.Code_UNAVAILABLE)
			f.require(strings.Contains(err.Error(), "upgrade one node that this client reaches"), "%v", err)

			upgraded["n5"] = true
			f.succeeds(f.declareLost(true))

			for _, n := range f.nodes {
				upgraded[n.Address] = true
			}
			f.r.favourite.Store(&target{node: 6})
			f.succeeds(f.declareLost(true))
			f.require(f.delivered[len(f.delivered)-1].Relay, "an upgraded relay is passed over")
		})
	}
}

func TestRangesCannotBeAbandonedThroughAnOldRelay(t *testing.T) {
	run(t, 1, 1, func(f *fake) {
		f.upgradeBehindARelay()
		knownbug.Shows(t, "upgrade one node that this client reaches", f.declareLost(true))
	})
}
