package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/secondary"
)

func init() {
	register(service{open: openIndexes, start: func(m *member) { m.indexes.Follow() }, close: func(m *member) { m.indexes.Close() }})
	indexes := func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return m.indexes.Handle(ctx, req)
	}
	serveInTask[pb.Request_AddIndex](indexes)
	serveInTask[pb.Request_DropIndex](indexes)
	serveInTask[pb.Request_ListIndexes](indexes)
	serveInTask[pb.Request_GetPostings](indexes)
}

func openIndexes(m *member) error {
	m.indexes = secondary.New(m.ctx, secondary.Config{
		Runtime: m.rt, Router: m.router, Meta: m.records, Logger: m.log, Budget: m.store.Budget(), Postings: m.store.Engine().Postings(),
		Known: m.known.Load, Simulated: m.node.cfg.Simulated,
		Routes:  func(ctx context.Context) ([]*pb.Route, error) { return m.store.Routes(ctx, true) },
		Publish: func(ctx context.Context) { _ = m.publish(ctx, nil) },
	})
	return nil
}
