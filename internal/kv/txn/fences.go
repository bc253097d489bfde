package txn

import (
	"context"
	"errors"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// An attempt's fences all fall overdue together, in thousands of a node's ranges, and most often because the node is short of CPU.
// So they share one question to the meta range, and one wide request to this node. A range that it misses asks again.

// fencePushes has the overdue fences of each attempt that is being pushed.
type fencePushes struct {
	mu   sync.Mutex
	byID map[[2]uint64]*fencePush
	// extended has the later deadline of each attempt that has been given one, as an int64 under its key.
	extended sync.Map
}

// FenceExtended says that an attempt is making progress, so its fences are not overdue before a timestamp.
type FenceExtended struct{ Until int64 }

func (FenceExtended) Error() string { return "the rewind's coordinator has asked for more time" }

// FenceDeadline returns when a fence is overdue, as far as this node has heard. Any task may call it.
func (c *Coordinator) FenceDeadline(l *pb.Lock) int64 {
	if until, ok := c.fences.extended.Load(keyOf(l.Id)); ok {
		return max(until.(int64), l.Deadline)
	}
	return l.Deadline
}

// extend notes an attempt's later deadline, and forgets those that have passed.
func (ps *fencePushes) extend(id *pb.LockID, until, now int64) {
	ps.extended.Store(keyOf(id), until)
	for key, deadline := range ps.extended.Range {
		if deadline.(int64) <= now {
			ps.extended.CompareAndDelete(key, deadline)
		}
	}
}

type fencePush struct {
	spans []*pb.Span
	dones []func()
}

// join adds a fence to its attempt's push, and reports whether it is the first.
func (ps *fencePushes) join(l *pb.Lock, done func()) (first bool) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.byID == nil {
		ps.byID = map[[2]uint64]*fencePush{}
	}
	push := ps.byID[keyOf(l.Id)]
	if first = push == nil; first {
		push = new(fencePush)
		ps.byID[keyOf(l.Id)] = push
	}
	push.spans, push.dones = append(push.spans, keys.Hull(l.Spans)), append(push.dones, done)
	return first
}

// takeSpans returns those of the fences that have joined a push since it was last called.
func (ps *fencePushes) takeSpans(id *pb.LockID) (spans []*pb.Span) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	push := ps.byID[keyOf(id)]
	spans, push.spans = push.spans, nil
	return spans
}

func (ps *fencePushes) end(id *pb.LockID) {
	ps.mu.Lock()
	push := ps.byID[keyOf(id)]
	delete(ps.byID, keyOf(id))
	ps.mu.Unlock()
	for _, done := range push.dones {
		done()
	}
}

func (c *Coordinator) pushFence(l *pb.Lock, done func()) {
	if !c.fences.join(l, done) {
		return
	}
	c.runRecovery("pushing a fence", func() { c.fences.end(l.Id) }, func(ctx context.Context) error {
		decided, err := c.cfg.DecideFence(ctx, l)
		if more, ok := errors.AsType[FenceExtended](err); ok {
			c.fences.extend(l.Id, more.Until, c.cfg.Clock.Now())
			return nil
		} else if err != nil {
			return err
		}
		for rest := keys.Normalize(c.fences.takeSpans(l.Id)); len(rest) > 0; {
			resolve := &pb.Resolve{Id: l.Id, Spans: rest, Outcome: decided.Outcome, Pieces: decided.Pieces}
			response, err := c.local(ctx, &pb.Request{Wide: true, Op: &pb.Request_Resolve{Resolve: resolve}})
			resume := response.GetWide().GetResume()
			if len(resume) == 0 {
				return err
			}
			rest = keys.Clip(rest, &pb.Span{Start: resume})
		}
		return nil
	})
}
