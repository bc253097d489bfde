package route

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// greetLimit bounds the wait for a node to say which build it has.
const greetLimit = 2 * time.Second

// checkJudge refuses to send a loss to a build from before Version3, which would give up a range's majority unasked.
// A field that such a build refuses would not do, since it lets one pass that comes through a relay.
// As a relay itself, it refuses a loss that abandons ranges.
func (c *call) checkJudge(to target) *pb.Error {
	set := c.req.GetSetNode()
	if set.GetState() != pb.Node_LOST || c.timeLeft() == 0 {
		return nil
	}
	c.bound()
	if unfit := c.checkBuild(to, "its build cannot tell whether a range needs the node"); unfit != nil || !set.AbandonRanges {
		return unfit
	}
	if via := c.r.relayTo(to.node); via != (target{}) {
		return c.checkBuild(via, "it is reached only through a node whose build cannot abandon ranges")
	}
	return nil
}

// checkBuild greets a node, and gives a reason for refusing it if its build is from before Version3.
func (c *call) checkBuild(to target, reason string) *pb.Error {
	ctx, cancel := c.r.rt.WithTimeout(c.ctx, min(greetLimit, c.timeLeft()))
	defer cancel()
	resp, err := c.r.once(ctx, to, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}})
	if err != nil {
		return pb.AsError(err)
	}
	if resp.GetHello().GetVersions().GetNewest() < pb.Version3 {
		return pb.Errorf(pb.Code_UNAVAILABLE, "%s; upgrade one node that this client reaches, or start one that is upgraded", reason)
	}
	return nil
}
