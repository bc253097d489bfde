// Package check watches what users have declared must hold of their data, and freezes the writers that break it.
//
// One node runs each check. It asks every range about one interval after another, as a change feed does, but the ranges judge
// the changes themselves. While nothing is broken, a node's whole answer is a few bytes.
//
//   - records.go has the declarations, and who may do what with them.
//   - interval.go reads one interval, or the rows as of one moment.
//   - sums.go decides which unbalanced transactions are to blame.
//   - run.go follows the intervals, and save.go commits what they have shown. writers.go counts that by writer.
//   - dispatch.go keeps a node running each check.
//   - breaks.go lists the breaks. They are not stored, but worked out again from the history.
//
// A check's counts, its freezes and how far it has got change in one transaction of the meta range, and only from the point at
// which the run found them. So it does no harm if two nodes run a check, or if one stops at any moment.
package check

import (
	"context"
	"log/slog"
	"sync"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/freeze"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Config is what checks need of their node.
type Config struct {
	Runtime sched.Runtime
	Router  *route.Router
	Meta    *meta.DB
	Clock   *hlc.Clock
	Logger  *slog.Logger
	Node    uint32
	Freezes func() freeze.Service
	// Known returns what the node has heard of the cluster, and LeadsMeta whether it leads the meta range.
	Known     func() *pb.Known
	LeadsMeta func() bool
	// Simulated lowers the limits, so that a few keys take every path.
	Simulated bool
}

// limits bound what one check takes of its node's memory, in bytes.
type limits struct {
	// steps is for one listing of steps, and sums for the groups that are not zero.
	steps, sums int
	// versions is about how many an interval should have.
	versions uint64
}

var (
	usualLimits     = limits{steps: 32 << 20, sums: 8 << 20, versions: 200_000}
	simulatedLimits = limits{steps: 1 << 10, sums: 4 << 10, versions: 8}
)

// Service serves one node's requests about checks, and runs those that it is given.
type Service struct {
	Config
	limits limits
	ctx    context.Context
	tasks  *sched.Group

	mu   sync.Mutex
	runs map[string]*lease
}

// New returns a service that lasts until ctx ends.
func New(ctx context.Context, cfg Config) *Service {
	s := &Service{Config: cfg, limits: usualLimits, ctx: ctx, tasks: sched.NewGroup(cfg.Runtime), runs: map[string]*lease{}}
	if cfg.Simulated {
		s.limits = simulatedLimits
	}
	return s
}

// Handle serves any request about checks, which has passed kinds.Check.
func (s *Service) Handle(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	var list *pb.CheckList
	var err error
	switch op := req.Op.(type) {
	case *pb.Request_AddCheck:
		list, err = s.add(ctx, req.Call, req.User, op.AddCheck)
	case *pb.Request_RemoveCheck:
		err = s.remove(ctx, req.Call, op.RemoveCheck)
	case *pb.Request_ClearCheck:
		err = s.clear(ctx, req.Call, op.ClearCheck)
	case *pb.Request_ListChecks:
		list, err = s.list(ctx, op.ListChecks)
	case *pb.Request_RunCheck:
		s.keepRunning(op.RunCheck.Name, false)
	case *pb.Request_ListBreaks:
		breaks, err := s.breaks(ctx, op.ListBreaks)
		return &pb.Response{Result: &pb.Response_Breaks{Breaks: breaks}}, err
	}
	return &pb.Response{Result: &pb.Response_Checks{Checks: list}}, err
}
