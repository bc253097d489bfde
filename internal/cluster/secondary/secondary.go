// Package secondary declares secondary indexes, and keeps a node's postings in step with the declarations and with its replicas.
//
// Nothing is coordinated. Each node builds the postings of its own replicas (keeper.go), and a lookup scans whatever has none yet.
// The postings themselves are in storage/mvcc, and storage/query reads them.
package secondary

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/expr"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// A listing asks askWidth nodes at once for their progress, and waits askTimeout for each.
	askWidth   = 64
	askTimeout = 2 * time.Second
)

// Config is what indexes need of their node.
type Config struct {
	Runtime  sched.Runtime
	Router   *route.Router
	Meta     *meta.DB
	Logger   *slog.Logger
	Budget   *budget.Budget
	Postings *mvcc.Postings
	// Known returns what the node has heard of the cluster.
	Known func() *pb.Known
	// Routes returns those of the node's replicas of users' ranges.
	Routes func(context.Context) ([]*pb.Route, error)
	// Publish waits a moment for the other nodes to hear of a change.
	Publish func(context.Context)
	// Simulated makes the steps of a build short and slow, so that other things happen between them.
	Simulated bool
}

// Service serves one node's requests about indexes, and builds its postings.
type Service struct {
	Config
	ctx     context.Context
	keeping *sched.Group
	wake    sched.Signal

	mu      sync.Mutex
	started bool
}

// New returns a service that lasts until ctx ends. It does nothing by itself until Follow is called.
func New(ctx context.Context, cfg Config) *Service {
	return &Service{Config: cfg, ctx: ctx, keeping: sched.NewGroup(cfg.Runtime), wake: cfg.Runtime.NewSignal()}
}

// Handle serves any request about indexes, which has passed kinds.Check.
func (s *Service) Handle(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	list := new(pb.IndexList)
	var err error
	switch op := req.Op.(type) {
	case *pb.Request_AddIndex:
		list, err = s.add(ctx, req.Call, op.AddIndex.Index)
	case *pb.Request_DropIndex:
		if err = s.Meta.For(req.Call).DropIndex(ctx, op.DropIndex); err == nil {
			s.Publish(ctx)
		}
	case *pb.Request_ListIndexes:
		list, err = s.list(ctx, op.ListIndexes)
	case *pb.Request_GetPostings:
		list, err = s.progress(ctx, op.GetPostings.GetIndexes())
	}
	return &pb.Response{Result: &pb.Response_Indexes{Indexes: list}}, err
}

func (s *Service) add(ctx context.Context, call *pb.Call, wanted *pb.SecondaryIndex) (*pb.IndexList, error) {
	// A service may declare its indexes each time it starts, and an earlier release may have accepted one that this would not.
	isDeclared := func(x *pb.SecondaryIndex) bool { return x.Name == wanted.Name && x.On == wanted.On }
	if _, err := expr.Compile(wanted.On, expr.Values, expr.Columns); err != nil && !slices.ContainsFunc(s.declared().GetIndexes(), isDeclared) {
		return nil, err
	}
	stored, err := s.Meta.For(call).AddIndex(ctx, wanted)
	if err != nil {
		return nil, err
	}
	s.Publish(ctx)
	return &pb.IndexList{Indexes: []*pb.IndexStatus{{Index: stored}}}, nil
}

func (s *Service) list(ctx context.Context, q *pb.ListIndexes) (*pb.IndexList, error) {
	list := new(pb.IndexList)
	var shown []*pb.SecondaryIndex
	choose := func(all *pb.SecondaryIndexes) {
		for _, x := range all.GetIndexes() {
			if (q.GetName() == "" || q.Name == x.Name) && keys.SeesIndex(q.GetRights(), x) {
				shown, list.Indexes = append(shown, x), append(list.Indexes, &pb.IndexStatus{Index: x})
			}
		}
	}
	// A lookup asks first what its index is on, and must not need the meta range for that.
	if q.GetName() != "" && !q.Progress && !q.Fresh {
		choose(s.declared())
	}
	if len(shown) == 0 {
		all, err := s.Meta.Indexes(ctx)
		if err != nil {
			return nil, err
		}
		choose(all)
	}
	if len(shown) == 0 && q.GetName() != "" {
		return nil, keys.ErrNoIndex(q.Name)
	} else if len(shown) > 0 && q.GetProgress() {
		s.askNodes(ctx, shown, list)
	}
	for _, status := range list.Indexes {
		if q.GetRights() != nil && len(keys.Subtract(status.Index.Spans, keys.Union(q.Rights.Read, q.Rights.Administers))) > 0 {
			status.Bytes = 0
		}
	}
	return list, nil
}

// askNodes adds every node's progress to a list.
func (s *Service) askNodes(ctx context.Context, indexes []*pb.SecondaryIndex, list *pb.IndexList) {
	nodes := slices.DeleteFunc(slices.Clone(s.Known().Nodes), (*pb.Node).Gone)
	ctx, cancel := s.Runtime.WithTimeout(ctx, min(askTimeout+route.ConnectShare*time.Duration(len(nodes)), s.Runtime.Remaining(ctx)*3/4))
	defer cancel()
	answers := make([][]*pb.IndexStatus, len(nodes))
	sched.Parallel(s.Runtime, len(nodes), askWidth, func(i int) {
		resp, _ := s.Router.Node(ctx, nodes[i].Id, &pb.Request{Op: &pb.Request_GetPostings{GetPostings: &pb.GetPostings{Indexes: indexes}}}) // it counts as silent
		answers[i] = resp.GetIndexes().GetIndexes()
	})
	for n, answer := range answers {
		for i, total := range list.Indexes {
			if len(answer) != len(indexes) {
				total.Silent = append(total.Silent, nodes[n].Id)
				continue
			}
			total.Replicas, total.Ready, total.Bytes = total.Replicas+answer[i].Replicas, total.Ready+answer[i].Ready, total.Bytes+answer[i].Bytes
			if len(answer[i].ShortOfRoom) > 0 {
				total.ShortOfRoom = append(total.ShortOfRoom, nodes[n].Id)
			}
		}
	}
}

// progress is this node's.
func (s *Service) progress(ctx context.Context, indexes []*pb.SecondaryIndex) (*pb.IndexList, error) {
	replicas, err := s.replicas(ctx)
	if err != nil {
		return nil, err
	}
	list := new(pb.IndexList)
	for _, x := range indexes {
		status := new(pb.IndexStatus)
		for _, replica := range replicas {
			if spans := keys.Clip(x.Spans, replica); len(spans) > 0 {
				if status.Replicas++; !slices.ContainsFunc(spans, func(span *pb.Span) bool { return !s.Postings.Covers(x.On, span) }) {
					status.Ready++
				}
			}
		}
		if status.Ready < status.Replicas && s.Postings.ShortOfRoom() {
			status.ShortOfRoom = []uint32{s.Router.Self()}
		}
		if status.Bytes, err = s.Postings.DiskBytes(x.On); err != nil {
			return nil, err
		}
		list.Indexes = append(list.Indexes, status)
	}
	return list, nil
}

func (s *Service) declared() *pb.SecondaryIndexes {
	return s.Known().GetPolicy().GetSettings().GetIndexes()
}

// CheckLookup refuses a lookup in an index that this node knows to have been dropped. Its name may stand for another by now.
func CheckLookup(q *pb.IndexLookup, all *pb.SecondaryIndexes) error {
	if q == nil || q.Index > all.GetEdition() || slices.ContainsFunc(all.GetIndexes(), func(x *pb.SecondaryIndex) bool { return x.Id == q.Index && x.On == q.On }) {
		return nil
	}
	return pb.Errorf(pb.Code_NOT_FOUND, "the index has been dropped")
}
