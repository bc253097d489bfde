package txn

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// recoveryLimit bounds one attempt at a job that a range will ask for again if it fails.
const recoveryLimit = 5 * time.Second

// Push learns an overdue lock's outcome and resolves it, and then calls done. It never blocks.
// If patient, it leaves an attempt alone whose coordinator has asked for time.
func (c *Coordinator) Push(l *pb.Lock, patient bool, done func()) {
	if l.Fence != nil {
		c.pushFence(l, done)
		return
	}
	c.runRecovery("pushing a lock", done, func(ctx context.Context) error {
		outcome, err := c.decide(ctx, l, patient)
		if err != nil {
			return err
		}
		return c.resolve(ctx, l.Id, l.Spans, outcome)
	})
}

// Finish resolves the locks of a decision whose coordinator has not, and then calls done. It never blocks.
func (c *Coordinator) Finish(d *pb.Decision, done func()) {
	c.runRecovery("finishing a transaction", done, func(ctx context.Context) error { return c.finish(ctx, d) })
}

func (c *Coordinator) runRecovery(what string, done func(), job func(context.Context) error) {
	c.spawn(func() {
		ctx, cancel := c.rt.WithTimeout(c.life, recoveryLimit)
		defer cancel()
		if err := job(ctx); err != nil {
			c.cfg.Logger.Debug(what, "error", err)
		}
		done()
	})
}

// CheckDecide refuses a patient request to abort an attempt that is running here, and has asked for time.
func (c *Coordinator) CheckDecide(d *pb.Decide) error {
	found, running := c.gracePeriods.Load(keyOf(d.Id))
	if !d.Patient || !running {
		return nil
	}
	if r := found.(gracePeriod); c.rt.Mono() < r.until || r.sent != nil && c.mayCommit(r.sent.Load()) && !c.router.Leaderless(r.copiesTo) {
		return pb.Errorf(pb.Code_CONFLICT, "the transaction's coordinator is still at work")
	}
	return nil
}

// gracePeriod says how long others leave an attempt alone: until a time, and a large one for as long as
// its date lets it commit and the ranges that it copies to have leaders.
type gracePeriod struct {
	until    time.Duration
	sent     *atomic.Int64
	copiesTo []*pb.Span
}

func keyOf(id *pb.LockID) [2]uint64 { return [2]uint64{id.GetHigh(), id.GetLow()} }

// cleanUp resolves an attempt's locks, after asking for its outcome if that is unknown. Failures are left to the
// ranges, which push overdue locks and unfinished decisions.
func (c *Coordinator) cleanUp(d *pb.Decision) {
	ctx, cancel := c.rt.WithTimeout(c.life, cleanupLimit)
	defer cancel()
	if d.Outcome == nil {
		outcome, err := c.decide(ctx, &pb.Lock{Id: d.Id, Anchor: d.Anchor, Deadline: d.KeepUntil}, false)
		if err != nil {
			return
		}
		d.Outcome = outcome
	}
	_ = c.finish(ctx, d)
}

// decide returns the outcome of a lock's attempt, aborting it if it has none. A decision is dropped
// only once its locks are resolved, so "aborted" for one that was dropped harms no lock that matters.
func (c *Coordinator) decide(ctx context.Context, l *pb.Lock, patient bool) (*pb.Outcome, error) {
	decide := &pb.Decide{Id: l.Id, Anchor: l.Anchor, Deadline: l.Deadline, Patient: patient}
	response, err := c.router.Do(ctx, &pb.Request{Op: &pb.Request_Decide{Decide: decide}})
	return response.GetOutcome(), err
}

// resolve applies an outcome to an attempt's locks in spans, however they have split since.
func (c *Coordinator) resolve(ctx context.Context, id *pb.LockID, spans []*pb.Span, outcome *pb.Outcome) error {
	return c.router.Each(ctx, spans, width, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
		_, err := c.router.Do(ctx, resolving(id, keys.Hull(part), outcome))
		return err
	})
}

// finish resolves all of a decision's locks, and then lets its home forget it.
func (c *Coordinator) finish(ctx context.Context, d *pb.Decision) error {
	if err := c.resolve(ctx, d.Id, d.Prepared, d.Outcome); err != nil || d.Outcome.GetAt() == 0 {
		return err
	}
	_, err := c.router.Do(ctx, forgetting(d))
	return err
}

func resolving(id *pb.LockID, span *pb.Span, outcome *pb.Outcome) *pb.Request {
	return &pb.Request{Op: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: id, Outcome: outcome, Spans: []*pb.Span{span}}}}
}

func forgetting(d *pb.Decision) *pb.Request {
	return &pb.Request{Op: &pb.Request_Forget{Forget: &pb.Forget{Id: d.Id, Anchor: d.Anchor}}}
}
