package node

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/fix"
)

func init() {
	serveInTask[pb.Request_PutDraft](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		stored, err := fix.PutDraft(ctx, m.records, req.User, req.GetPutDraft())
		return &pb.Response{Result: &pb.Response_Draft{Draft: stored}}, err
	})
	serveInTask[pb.Request_CheckDraft](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return new(pb.Response), m.jobs.Fixes().CheckDraft(ctx, req.GetCheckDraft())
	})
	serveInTask[pb.Request_FixWork](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		result, err := m.jobs.Fixes().Work(ctx, req.GetFixWork())
		return &pb.Response{Result: &pb.Response_FixResult{FixResult: result}}, err
	})
}

// loadDraft gives a page that reads the data as a draft would leave it what that does to its keys. Its exceptions must have been loaded.
func (m *member) loadDraft(ctx context.Context, p *pb.Page) (err error) {
	if after := keys.AfterRewindOf(p); after.GetFix().GetDraft() != nil {
		exceptions := slices.Concat(after.Exceptions.GetIds()...)
		after.Drafted, err = m.jobs.Fixes().Drafted(ctx, after.Fix.GetDraft(), exceptions, keys.Common(p.Spans, after.Spans))
	}
	return err
}
