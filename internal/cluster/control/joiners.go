package control

import (
	"cmp"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// mostJoiners bounds Controller.joiners. A node that is forgotten asks again.
const mostJoiners = 4096

func (c *Controller) noteJoiner(n *pb.Node) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.joiners == nil || len(c.joiners) >= mostJoiners {
		c.joiners = map[uint64]string{}
	}
	c.joiners[n.GetToken()] = n.GetAddress()
}

// JoinerAddress returns the address from which a registered node last asked to join, or else its registered one.
// It can register no other until it has heard the answer.
func (c *Controller) JoinerAddress(n *pb.Node) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return cmp.Or(c.joiners[n.Token], n.Address)
}
