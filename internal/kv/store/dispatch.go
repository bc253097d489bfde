package store

import (
	"cmp"
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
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
		s.loop.enqueue(s.loop.timed(req, done))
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

// await serves a request on this node's replica, and waits for the answer.
func (l *loop) await(ctx context.Context, q *replica.Request) (*pb.Response, error) {
	var response *pb.Response
	answered := l.rt.NewSignal()
	q.Clock = l.cfg.Clock.Now()
	q.TimeoutMs = uint32(max(1, min(l.rt.Remaining(ctx), time.Hour).Milliseconds()))
	q.Done = func(r *pb.Response) {
		response = r
		answered.Notify()
	}
	l.enqueue(q)
	if !answered.Wait(ctx, sched.Forever) {
		return nil, pb.Errorf(pb.Code_INTERRUPTED, "node %d did not finish the request in time", l.cfg.Node)
	}
	if response.Error != nil {
		return nil, response.Error
	}
	return response, nil
}

func (l *loop) dispatch(q *replica.Request) {
	r := l.replicas.meta
	if !q.Meta {
		r = l.replicas.find(kinds.FirstKey(q.Request))
	}
	if r == nil {
		q.Done(pb.Failure(l.wrongRange(q.Request)))
		return
	}
	r.Submit(q)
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
