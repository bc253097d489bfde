package repair

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
)

// A node's plans share its memory, and nobody knows a plan's size until it has been read. If whichever grew past the limit
// were dropped, many large ones would fill the memory together for ever. So those in their first reading stand in a queue.
// Once half of the memory is used only the first goes on, and if it needs the others' share, they give it up and start again.

const (
	// A plan with less than this share of the memory need not wait for its turn.
	smallShare = 128
	// roomPatience is how long the first plan waits for the others to give way, or for finished ones to commit.
	roomPatience = 2 * time.Second
	roomPoll     = 10 * time.Millisecond
)

// queue has the plans in their first reading, in the order in which they began.
type queue struct {
	mu    sync.Mutex
	plans []*Plan
}

func (q *queue) join(p *Plan) (leave func()) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.plans = append(q.plans, p)
	return func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.plans = slices.DeleteFunc(q.plans, func(other *Plan) bool { return other == p })
	}
}

// place returns a plan's index, or -1, and the queue's length.
func (q *queue) place(p *Plan) (i, length int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return slices.Index(q.plans, p), len(q.plans)
}

// Used returns the bytes that the node's plans hold.
func (e *Env) Used() int64 { return e.used.Load() }

// Charge counts memory that a fix has taken or given back, and reports whether all the plans still fit.
func (e *Env) Charge(bytes int64) (fits bool) {
	if e.used.Add(bytes) > e.Memory && bytes > 0 && e.Reclaim != nil {
		e.Reclaim()
	}
	e.trimCache()
	return e.used.Load() <= e.Memory
}

// recharge counts what a plan has grown by, and returns once it may go on. Only one that is too large by itself is refused for good.
func (p *Plan) recharge(ctx context.Context) error {
	p.mu.Lock()
	held := p.tables.Bytes() + p.graph.bytes() + p.ledgers.bytes + p.located
	grown, full := held-p.held, p.full() || p.filed.files.Len() >= math.MaxInt32
	p.held = held
	p.mu.Unlock()
	e, limit := p.env, p.env.Memory
	if e.used.Add(grown) > limit && e.Reclaim != nil {
		e.Reclaim()
	}
	if e.trimCache(); held > limit || full {
		return tooLarge(p)
	} else if err := tablesFailed(p); err != nil {
		return err
	}
	for began := e.Runtime.Mono(); grown > 0; {
		place, length := e.reading.place(p)
		switch used := e.used.Load(); {
		case place < 0 && length > 0: // it is nearly done, so those in the queue give way
			return nil
		case used <= limit && (place <= 0 || used <= limit/2 || held < limit/smallShare):
			return nil
		case used > limit && (place != 0 || e.Runtime.Mono()-began > roomPatience):
			return pb.Errorf(pb.Code_OVERLOADED, "other rewinds and previews are using the %s that the node has for plans", text.Bytes(uint64(limit)))
		}
		if !sched.Sleep(ctx, e.Runtime, roomPoll) {
			return ctx.Err()
		}
	}
	return nil
}

// tooLarge is the refusal of a plan that does not fit by itself.
func tooLarge(p *Plan) error {
	advice := "give the nodes more memory"
	if p.Rule.GetUndoes() == 0 {
		advice = "take it in parts, by time or by span, or " + advice
	}
	if p.tables.Overflowed() {
		advice = fmt.Sprintf("free some space on the disk of node %d, or %s", p.env.Node, advice)
	}
	return pb.Errorf(pb.Code_LIMIT, "the rewind concerns more transactions than fit in the %s that a node has for plans: %s", text.Bytes(uint64(p.env.Memory)), advice)
}

// maxRuleBytes bounds what a rewind's fences log in all. Each holds the whole rule, and traffic waits until every one is in place.
const maxRuleBytes = 64 << 20

// checkRuleSize refuses a rewind whose filter is too long for the ranges that it would fence.
func (p *Plan) checkRuleSize(ctx context.Context) error {
	size := p.Rule.SizeVT()
	router, ok := p.env.Router.(wideRouter)
	if !ok || len(p.parts)*size <= maxRuleBytes {
		return nil
	}
	division, err := router.Divide(ctx, p.Concerned())
	if err != nil || division.Ranges*size <= maxRuleBytes {
		return err
	}
	return pb.Errorf(pb.Code_REFUSED, "each of %s would have to log the filter's %s, and the limit is %s in all: "+
		"choose the tags by a prefix, or rewind the spans in parts", text.Count(division.Ranges, "range"), text.Bytes(uint64(size)), text.Bytes(maxRuleBytes))
}
