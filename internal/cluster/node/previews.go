package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func init() {
	serveInTask[pb.Request_SavePreview](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		saved, err := m.jobs.SavePreview(ctx, req.User, req.GetSavePreview())
		return &pb.Response{Result: &pb.Response_SavedPreview{SavedPreview: saved}}, err
	})
	serveInTask[pb.Request_GetPreview](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		saved, err := m.jobs.GetPreview(ctx, req.GetGetPreview().GetId())
		return &pb.Response{Result: &pb.Response_SavedPreview{SavedPreview: saved}}, err
	})
}
