package store

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

const defaultTimeoutMs = 5000

// patience returns how long a request may take here. It ends a little before the sender gives up,
// so that the sender learns that nothing was written rather than nothing at all.
func patience(req *pb.Request) time.Duration {
	timeout := time.Duration(cmp.Or(req.TimeoutMs, defaultTimeoutMs)) * time.Millisecond
	return timeout - min(timeout/5, 100*time.Millisecond)
}

// Submit serves an operation on a range. It never blocks. done runs once, and must not block either.
func (s *Store) Submit(req *pb.Request, done func(*pb.Response)) {
	var task func(context.Context) (*pb.Response, error)
	switch op := req.Op.(type) {
	case *pb.Request_Split:
		task = func(ctx context.Context) (*pb.Response, error) {
			return &pb.Response{}, s.loop.split(ctx, op.Split.Key, 0.5)
		}
	case *pb.Request_SnapshotChunk:
		task = func(ctx context.Context) (*pb.Response, error) {
			if op.SnapshotChunk.Backfill != nil {
				applied, err := s.receiver.receiveBackfill(ctx, op.SnapshotChunk)
				return &pb.Response{Result: &pb.Response_Applied{Applied: applied}}, err
			}
			return &pb.Response{}, s.receiver.receiveChunk(op.SnapshotChunk)
		}
	}
	if task == nil {
		s.loop.likelyStripe(req).enqueue(s.timed(req, done))
		return
	}
	// Only the loop starts tasks, so that none starts after Close has waited for them all.
	queued := s.loop.soon(func() {
		s.spawn(patience(req), func(ctx context.Context) {
			response, err := task(ctx)
			if err != nil {
				response = pb.Failure(err)
			}
			done(response)
		})
	})
	if !queued {
		done(s.notServing())
	}
}

// renewDirectory ends a turn.
func (l *loop) renewDirectory() {
	if x := &l.replicas; x.changed && len(l.stripes) > 1 {
		x.changed = false
		l.directory.Store(new(slices.Clone(x.user)))
	}
}

// likelyStripe returns the stripe that had a request's range at the end of the last turn. Any task may call it.
func (l *loop) likelyStripe(req *pb.Request) *stripe {
	if len(l.stripes) == 1 || req.Wide {
		return l.stripes[0]
	}
	s, _ := l.locate(req, *l.directory.Load())
	return s
}

// locate returns the only one of some replicas that could hold a request's first key, or nil, and the stripe that may look at it.
func (l *loop) locate(req *pb.Request, among []placed) (*stripe, *replica.Replica) {
	if req.Meta {
		return l.stripeFor(pb.MetaRange), nil
	}
	if i := placeAfter(among, kinds.FirstKey(req)) - 1; i >= 0 {
		return l.stripes[among[i].stripe], among[i].Replica
	}
	return l.stripes[0], nil
}

// dispatch has a request served when the stripes next run.
func (l *loop) dispatch(q *replica.Request) {
	s, _ := l.locate(q.Request, l.replicas.user)
	s.admitted = append(s.admitted, q)
}

// dispatch serves a request, unless a split or a move has taken its key to another stripe since it was queued.
func (s *stripe) dispatch(q *replica.Request) {
	l := s.loop
	switch owner, r := l.locate(q.Request, l.replicas.user); {
	case owner != s:
		s.alone(func() { l.dispatch(q) })
	case q.Meta && l.replicas.meta != nil:
		l.replicas.meta.Submit(q)
	case r != nil && keys.Below(kinds.FirstKey(q.Request), r.Range().Span.GetEnd()):
		r.Submit(q)
	default:
		q.Done(pb.Failure(s.wrongRange(q.Request)))
	}
}

// wrongRange says what this node knows of a key that it has no replica of.
func (res *resources) wrongRange(req *pb.Request) *pb.Error {
	err := pb.Errorf(pb.Code_WRONG_RANGE, "node %d has no replica of that range", res.cfg.Node)
	directory := res.cfg.Router.Directory()
	if !req.Meta {
		err.Routes = directory.Routes(keys.Point(kinds.FirstKey(req)), 1)
	} else if meta := directory.Meta(); meta != nil {
		err.Routes = []*pb.Route{meta}
	}
	return err
}
