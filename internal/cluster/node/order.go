package node

import (
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// keepsOrder reports whether every node takes announcements.
func (m *member) keepsOrder() bool { return m.policy().ClusterVersion() >= pb.Version3 }

// inOrder returns reply, made to keep back the news of a commit until every later write will be stamped above it,
// and its timestamp names the right date or is known not to.
func (m *member) inOrder(req *pb.Request, reply func(*pb.Response)) func(*pb.Response) {
	if req.GetAnnounce() != nil {
		return func(resp *pb.Response) { m.afterWalls(resp, reply) }
	}
	committedAt := kinds.Of(req).CommittedAt
	if committedAt == nil || req.Meta || !m.keepsOrder() {
		return reply
	}
	return func(resp *pb.Response) {
		at := committedAt(resp)
		if at == 0 {
			reply(resp)
			return
		}
		m.announcer.After(at, func(_ int64, err error) {
			if err != nil {
				reply(pb.Failure(err))
			} else {
				m.afterWalls(resp, reply)
			}
		})
	}
}
