package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/check"
	"github.com/ebbkv/ebb/internal/cluster/freeze"
)

func init() {
	register(service{open: openChecks, run: func(m *member) { m.checks.Run() }})
	checks := func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return m.checks.Handle(ctx, req)
	}
	serveInTask[pb.Request_AddCheck](checks)
	serveInTask[pb.Request_RemoveCheck](checks)
	serveInTask[pb.Request_ClearCheck](checks)
	serveInTask[pb.Request_ListChecks](checks)
	serveInTask[pb.Request_ListBreaks](checks)
	serveInTask[pb.Request_RunCheck](checks)
}

func openChecks(m *member) error {
	m.checks = check.New(m.ctx, check.Config{
		Runtime: m.rt, Router: m.router, Meta: m.records, Clock: m.clock, Logger: m.log, Node: m.id, Simulated: m.node.cfg.Simulated,
		Freezes: func() freeze.Service { return freezesOf(m) }, Known: m.known.Load, LeadsMeta: m.leadsMeta,
	})
	return nil
}

func freezesOf(m *member) freeze.Service {
	return freeze.Service{Meta: m.records, Router: m.router, Clock: m.clock, Order: m.rounds, Runtime: m.rt, Logger: m.log, Abandoned: m.policy().GetAbandoned()}
}
