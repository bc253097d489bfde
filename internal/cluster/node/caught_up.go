package node

import (
	"slices"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// catchUp is the state of CaughtUp.
type catchUp struct{ asking, done atomic.Bool }

// CaughtUp is Ready, once every leader has said in this incarnation that the node has all of its range. Only a leader can know that.
// It never blocks: a call starts an inquiry, and a later one has the result. Ranges without a leader do not hold it back.
func (n *Node) CaughtUp() bool {
	if !n.Ready() {
		return false
	}
	m := n.member.Load()
	if c := &m.catchUp; !c.done.Load() && !c.asking.Swap(true) {
		n.Handle(&pb.Request{Op: &pb.Request_GetStatus{GetStatus: new(pb.GetStatus)}}, func(resp *pb.Response) {
			if slices.ContainsFunc(resp.GetStatus().GetNodes(), func(s *pb.NodeStatus) bool { return s.Node.Id == m.id && s.Live && !s.Behind }) {
				c.done.Store(true)
			}
			c.asking.Store(false)
		})
	}
	return m.catchUp.done.Load()
}
