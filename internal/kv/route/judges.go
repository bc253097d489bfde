package route

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// greetLimit bounds the wait for a node to say which build it has.
const greetLimit = 2 * time.Second

// checkJudge refuses to send a loss to a build from before Version3, which would give up a range's majority unasked.
// A field that such a build refuses would not do, since it lets one pass that comes through a relay.
func (c *call) checkJudge(to target) *pb.Error {
	if c.req.GetSetNode().GetState() != pb.Node_LOST || c.timeLeft() == 0 {
		return nil
	}
	c.bound()
	ctx, cancel := c.r.rt.WithTimeout(c.ctx, min(greetLimit, c.timeLeft()))
	defer cancel()
	resp, err := c.r.once(ctx, to, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}})
	if err != nil {
		return pb.AsError(err)
	}
	if resp.GetHello().GetVersions().GetNewest() < pb.Version3 {
		return pb.Errorf(pb.Code_UNAVAILABLE, "its build cannot tell whether a range needs the node; upgrade one node, or start one that is upgraded")
	}
	return nil
}
