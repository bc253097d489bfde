package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/fix"
)

func init() {
	serveInTask[pb.Request_PutDraft](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		stored, err := fix.PutDraft(ctx, m.records, req.User, req.GetPutDraft())
		return &pb.Response{Result: &pb.Response_Draft{Draft: stored}}, err
	})
}
