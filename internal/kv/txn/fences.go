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

// chases has the overdue fences of each attempt that has an errand.
type chases struct {
	mu   sync.Mutex
	byID map[[2]uint64]*chase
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
func (cs *chases) extend(id *pb.LockID, until, now int64) {
	cs.extended.Store(keyOf(id), until)
	for key, deadline := range cs.extended.Range {
		if deadline.(int64) <= now {
			cs.extended.CompareAndDelete(key, deadline)
		}
	}
}

type chase struct {
	spans []*pb.Span
	dones []func()
}

// join adds a fence to its attempt's chase, and reports whether it is the first.
func (cs *chases) join(l *pb.Lock, done func()) (first bool) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.byID == nil {
		cs.byID = map[[2]uint64]*chase{}
	}
	ch := cs.byID[keyOf(l.Id)]
	if first = ch == nil; first {
		ch = new(chase)
		cs.byID[keyOf(l.Id)] = ch
	}
	ch.spans, ch.dones = append(ch.spans, keys.Hull(l.Spans)), append(ch.dones, done)
	return first
}

// takeSpans returns those of the fences that have joined a chase since it was last called.
func (cs *chases) takeSpans(id *pb.LockID) (spans []*pb.Span) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	ch := cs.byID[keyOf(id)]
	spans, ch.spans = ch.spans, nil
	return spans
}

func (cs *chases) end(id *pb.LockID) {
	cs.mu.Lock()
	ch := cs.byID[keyOf(id)]
	delete(cs.byID, keyOf(id))
	cs.mu.Unlock()
	for _, done := range ch.dones {
		done()
	}
}

func (c *Coordinator) pushFence(l *pb.Lock, done func()) {
	if !c.fences.join(l, done) {
		return
	}
	c.errand("chasing a fence", func() { c.fences.end(l.Id) }, func(ctx context.Context) error {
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
