package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	serveInTask[pb.Request_Maintain](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		asked, until := req.GetMaintain(), int64(0)
		if asked.Duration > 0 {
			until = m.clock.Now() + asked.Duration
		}
		return &pb.Response{}, m.publish(ctx, m.records.For(req.Call).Maintain(ctx, asked.Nodes, until, asked.Rebuild))
	})
}
