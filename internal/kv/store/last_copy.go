package store

import (
	"bytes"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// A replica that has missed a split has old data of both halves, and a snapshot or a removal of the left half destroys it all.
// If the right half's other nodes are lost, that data is all that a recovery has. So both wait until another node answers for those keys.

const (
	// holderPatience bounds the wait for nodes that may have some keys.
	holderPatience = 2 * time.Second
	// holderWidth is how many ranges are asked about at a time.
	holderWidth = 128
	maxRemoving = 64
)

// memberIncarnation names a member of a range in one incarnation of its node, for which its admission holds.
type memberIncarnation struct{ rangeID, member, incarnation uint64 }

func (l *loop) memberOf(desc *pb.Range) memberIncarnation {
	return memberIncarnation{desc.Id, consensus.ID(desc.Member(l.cfg.Node)), l.stripeFor(desc.Id).env.Leases.Incarnation()}
}

// checkNotLastCopy refuses a later descriptor of a range, if the node's replica may be the last of some keys that it lacks. It blocks.
func (l *loop) checkNotLastCopy(later *pb.Range) (err error) {
	var r *replica.Replica
	var had *pb.Range
	if stopped := l.onLoop(func() {
		if r = l.replicas.byID[later.Id]; r != nil && !keys.Encloses(later.Span, r.Range().Span) && !r.MayHaveUnappliedSplit(later) {
			had = r.Range()
		}
	}); stopped != nil || had == nil {
		return stopped
	}
	if missing := l.unheld(l.ctx, had, &pb.Span{Start: later.Span.GetEnd(), End: had.Span.GetEnd()}); missing != nil {
		err = pb.Errorf(pb.Code_CONFLICT, "node %d has missed a split of range %d, and keeps its replica while no other node answers for the keys %s; "+
			"start their nodes, or run `ebb ranges recover`", l.cfg.Node, had.Id, keys.Format(missing))
	}
	l.soon(func() {
		r.LastCopy = err != nil && r.Range() == had && !consensus.Excludes(later, r.Group().ID())
	})
	return err
}

func (s registry) RemoveUnlessLastCopy(r *replica.Replica, by *pb.Range) {
	l, x, by := s.loop, &s.loop.replicas, by.CloneVT()
	l.stripeOf(r).alone(func() {
		if len(x.removing) >= maxRemoving || slices.Contains(x.removing, r) {
			return // it will be told again
		}
		x.removing = append(x.removing, r)
		done := func() {
			x.removing = slices.DeleteFunc(x.removing, func(other *replica.Replica) bool { return other == r })
		}
		l.errand("removing a replica that has missed a split", done, func(context.Context) error {
			if err := l.checkNotLastCopy(by); err != nil {
				return err
			}
			return l.onLoop(func() {
				if !r.Stopped() && !r.MayHaveUnappliedSplit(by) {
					s.Remove(r, by)
				}
			})
		})
	})
}

// unheld returns some of a span's keys for which no other node answers, or nil. They may have become any number of ranges,
// so only each question has a time limit.
func (l *loop) unheld(ctx context.Context, had *pb.Range, span *pb.Span) *pb.Span {
	held := l.findHolder(ctx, had, span.Start)
	if held == nil {
		return span
	} else if keys.Encloses(held, span) {
		return nil
	}
	ctx, cancel := l.rt.WithCancel(ctx)
	defer cancel()
	var missing atomic.Pointer[pb.Span]
	parts := l.cutAtRanges(ctx, &pb.Span{Start: held.End, End: span.End})
	sched.Parallel(l.rt, len(parts), holderWidth, func(i int) {
		if ctx.Err() == nil {
			parts[i] = l.unheld(ctx, had, parts[i])
		}
		if parts[i] != nil && missing.CompareAndSwap(nil, parts[i]) {
			cancel()
		}
	})
	return missing.Load()
}

// cutAtRanges cuts a span where the directory says that ranges begin. The parts cover it whatever the directory says.
func (l *loop) cutAtRanges(ctx context.Context, span *pb.Span) (parts []*pb.Span) {
	ctx, cancel := l.rt.WithTimeout(ctx, holderPatience)
	defer cancel()
	for _, route := range l.lookUp(ctx, span, 0) {
		if start := route.Range.Span.GetStart(); keys.Contains(span, start) && !bytes.Equal(start, span.Start) {
			parts, span = append(parts, &pb.Span{Start: span.Start, End: start}), &pb.Span{Start: start, End: span.End}
		}
	}
	return append(parts, span)
}

// lookUp returns fresh routes, or none if the directory does not answer.
func (l *loop) lookUp(ctx context.Context, span *pb.Span, limit uint32) []*pb.Route {
	response, _ := l.cfg.Router.Any(ctx, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{Span: span, Limit: limit, Fresh: true}}})
	return response.GetLookup().GetRoutes()
}

// findHolder returns the span of another node's replica that has a key and is later than had, or nil.
// It asks the old members too, since a half that has never had a leader may be in no directory.
func (l *loop) findHolder(ctx context.Context, had *pb.Range, key []byte) *pb.Span {
	router := l.cfg.Router
	ctx, cancel := l.rt.WithTimeout(ctx, holderPatience)
	defer cancel()
	var found atomic.Pointer[pb.Span]
	ask := func(of *pb.Range) {
		sched.Parallel(l.rt, len(of.Members), len(of.Members), func(i int) {
			if of.Members[i].Node == l.cfg.Node {
				return
			}
			_, err := router.Node(ctx, of.Members[i].Node, &pb.Request{Op: &pb.Request_FindLeader{FindLeader: &pb.FindLeader{Key: key}}})
			if held := heldBy(err, of); held.GetGeneration() > had.Generation && keys.Contains(held.Span, key) {
				found.Store(held.Span)
				cancel()
			}
		})
	}
	old := sched.NewGroup(l.rt)
	old.Go(func() { ask(had) })
	for _, route := range l.lookUp(ctx, keys.Point(key), 1) {
		ask(route.Range)
	}
	old.Wait()
	return found.Load()
}

// heldBy returns the descriptor of the replica that has given an answer to FindLeader, or nil if the node has none.
// A leader does not describe itself, and is taken for the range that was expected.
func heldBy(answer error, expected *pb.Range) *pb.Range {
	if answer == nil {
		return expected
	} else if e := pb.AsError(answer); e.Code == pb.Code_NOT_LEADER && len(e.Routes) > 0 {
		return e.Routes[0].Range
	}
	return nil
}
