// Package control is what the leader of the meta range does for the cluster.
//
//	node --- Report: status, changed ranges, edition seen ---> meta leader
//	node <-- orders, and what has changed of the records ----  meta leader
//
// From reports the leader keeps a picture: who is up, and the directory of ranges. The picture is
// soft state, which each new leader rebuilds from one round of full reports. From the picture it
// answers lookups and status, plans placement, and finishes decommissioning. It also moves the
// retention horizon, expires pins, and chooses the nodes that plan and coordinate rewinds.
//
// Nothing here is needed for a right answer. A deposed leader that carries on for a while sends
// orders that ranges check against their own generation, and changes records only by transactions.
package control

import (
	"context"
	"log/slog"
	"sync"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// Config is what a Controller needs of its node.
type Config struct {
	Runtime sched.Runtime
	Logger  *slog.Logger
	Clock   *hlc.Clock
	Node    uint32
	Meta    *meta.DB
	// MetaRoute returns the route of the node's meta replica, if any, and whether it leads.
	MetaRoute func() (*pb.Route, bool)
	// MetaBehind returns the voters of the meta range that have yet to catch up.
	MetaBehind func() ([]uint32, error)
	// Heard, if set, returns the edition of the records that the node itself has, from whichever leader.
	Heard func() *pb.Edition
	// Call sends one request to a node, once.
	Call func(ctx context.Context, node uint32, req *pb.Request) (*pb.Response, error)
	// Greet asks who is at an address.
	Greet func(ctx context.Context, address string) (*pb.HelloResult, error)
	// Adopt takes over orphaned rewinds, and names stuck ones.
	Adopt func(ctx context.Context) ([]*pb.Problem, error)

	Steward Steward
}

// Controller lives on every node, and does nothing until a request finds that node leading the meta range.
type Controller struct {
	cfg      Config
	ctx      context.Context
	tasks    *sched.Group
	survey   survey
	watchdog watchdog

	mu      sync.Mutex
	current *leader
	// joiners has the addresses of the nodes that have asked to join, by token.
	joiners map[uint64]string
}

// New returns a controller whose tasks run in tasks and end with ctx.
func New(ctx context.Context, tasks *sched.Group, cfg Config) *Controller {
	return &Controller{cfg: cfg, ctx: ctx, tasks: tasks, survey: survey{mu: sched.NewMutex(cfg.Runtime)}}
}

// Handle serves a request to the meta leader: Report, Join, Lookup, ListRanges, GetStatus, ReplaceKeepers, Publish or Reserve.
func (c *Controller) Handle(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if req.GetJoin() != nil {
		c.noteJoiner(req.GetJoin().Node)
	}
	l, err := c.leader()
	if err != nil {
		return nil, err
	}
	records, err := l.awaitRecords(ctx)
	if err != nil {
		return nil, err
	}
	switch {
	case req.GetReport() != nil:
		result, err := l.report(ctx, records, req.GetReport())
		return &pb.Response{Result: &pb.Response_Report{Report: result}}, err
	case req.GetJoin() != nil:
		result, err := l.join(ctx, req.GetJoin().Node)
		return &pb.Response{Result: &pb.Response_Join{Join: result}}, err
	case req.GetLookup().GetJob() != nil:
		return &pb.Response{Result: &pb.Response_Lookup{Lookup: &pb.LookupResult{Planner: c.Place(req.GetLookup().Job)}}}, nil
	case req.GetLookup() != nil:
		routes := l.routes(ctx, req.GetLookup().Span, req.GetLookup().Limit)
		return &pb.Response{Result: &pb.Response_Lookup{Lookup: &pb.LookupResult{Routes: routes}}}, nil
	case req.GetListRanges() != nil:
		states := l.ranges(ctx, records, req.GetListRanges().Span, req.GetListRanges().Limit)
		return &pb.Response{Result: &pb.Response_Ranges{Ranges: &pb.RangeList{Ranges: states}}}, nil
	case req.GetGetStatus() != nil:
		status, err := l.status(ctx, records, req.GetGetStatus().Zone)
		return &pb.Response{Result: &pb.Response_Status{Status: status}}, err
	case req.GetReplaceKeepers() != nil:
		return &pb.Response{}, l.Steward.Replace(ctx, req.GetReplaceKeepers().Off)
	case req.GetControl().GetPublish().GetEverywhere():
		return &pb.Response{}, l.confirmEverywhere(ctx)
	case req.GetControl().GetPublish().GetKeepsRights():
		return &pb.Response{}, l.confirm(ctx)
	case req.GetControl().GetPublish() != nil:
		return &pb.Response{}, l.revoke(ctx)
	case req.GetControl().GetReserve() != nil:
		first, err := l.reserve(ctx, req.GetControl().GetReserve().Count)
		return &pb.Response{Result: &pb.Response_Control{Control: &pb.ControlResult{FirstRange: first}}}, err
	}
	return nil, pb.Errorf(pb.Code_INVALID, "the meta leader does not serve %T", req.Op)
}

// MayServe reports whether some nodes may be a quorum of some range, as far as the meta leader knows.
func (c *Controller) MayServe(has func(node uint32) bool) (may bool) {
	l, err := c.leader()
	if err != nil {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.picture.walk(c.cfg.Runtime.Mono(), keys.All(), func(state *pb.RangeState, _ bool) bool {
		rg := state.Route.Range
		may = len(rg.Voters()) == 0 || consensus.QuorumOf(rg, has)
		return !may
	})
	return may
}

// leader returns the state of this node's present term as meta leader, starting it if need be.
func (c *Controller) leader() (*leader, error) {
	route, leading := c.cfg.MetaRoute()
	if !leading {
		err := pb.Errorf(pb.Code_NOT_LEADER, "the node does not lead the meta range")
		if route != nil {
			err.Routes = []*pb.Route{route}
		} else {
			err.Code = pb.Code_WRONG_RANGE
		}
		return nil, err
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.current == nil || c.current.term != route.Term {
		l := newLeader(c.ctx, c.cfg, route.Term)
		c.current, l.watchdog = l, &c.watchdog
		c.tasks.Go(func() {
			l.run()
			c.mu.Lock()
			defer c.mu.Unlock()
			if c.current == l {
				c.current = nil
			}
		})
	}
	return c.current, nil
}
