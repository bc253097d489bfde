package route

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// step is what to do after a try has failed.
type step int

const (
	stop      step = iota // the error is the answer
	elsewhere             // try another node
	again                 // try the same node at once
	later                 // back off first
)

// judge learns from a failed try and decides on the next.
func (c *call) judge(from target, e *pb.Error) step {
	c.bound()
	c.note(from, e)
	c.r.dir.Learn(e.Routes...)
	if c.barred {
		return stop
	}
	if c.corrected.ahead && e.Code == pb.Code_UNAVAILABLE {
		if c.stales++; c.stales <= 3 && c.r.cfg.Clock == nil {
			return again
		}
		return later // a node's clock cannot fall back, but its packets soon lift the other's
	}
	switch e.Code {
	case pb.Code_NOT_LEADER, pb.Code_WRONG_RANGE, pb.Code_UNREACHABLE, pb.Code_WRONG_NODE:
		return elsewhere
	case pb.Code_INTERRUPTED, pb.Code_UNKNOWN_OUTCOME, pb.Code_UNAVAILABLE:
		c.timeouts++
		if c.seg.Known() && c.seg.Leader() == from.node && !e.Settled && !errors.Is(c.ctx.Err(), context.Canceled) {
			c.seg.trouble().doubted.Store(from.node)
		}
		c.stales = 0 // each node refuses the first date that it sees, so only a run of refusals says that the call is too old
		if e.Code != pb.Code_UNAVAILABLE && c.effect != kinds.NoEffect {
			c.doubts, c.doubt = c.doubts+1, cause{from, e}
		}
		if c.req.GetCommit() != nil || c.forwards() || e.Settled { // no later try would learn more
			return stop
		}
		return elsewhere
	case pb.Code_STALE:
		if c.origin != nil && c.origin.Refused != nil {
			c.origin.Refused()
		}
		if c.req.GetPrepare() != nil || c.forwards() || c.txn != nil && c.origin != nil && c.origin.FixedDate {
			return stop // the date is the transaction's, which only its sender can renew
		}
		if c.stales++; c.stales <= 3 {
			return again
		}
		if c.doubts > 0 && c.needsReceipt() {
			return stop // it is the call's start that is too old, and that can no longer move
		}
		return later
	case pb.Code_OVERLOADED:
		if c.req.GetGet().GetClaim() != nil {
			// Hundreds are ahead in the key's queue, so the short pauses would all be wasted.
			c.backoffs = max(c.backoffs, longPause)
		}
		return later
	case pb.Code_CONFLICT:
		if c.txn != nil || c.req.GetGet() != nil || c.req.GetInstant() != nil {
			return later
		}
	default:
	}
	return stop
}

// hasEffect reports whether the call is sent as a change, with a date and a number.
func (c *call) hasEffect() bool { return c.effect == kinds.Change || c.effect == kinds.RecordChange }

// needsTime reports whether a transaction must hear from a node before its next try. A try that goes unanswered fixes
// the call's start at the router's clock, which stands still while it is idle, and the evidence of a try is kept only for so long.
func (c *call) needsTime() bool {
	heard := time.Duration(c.r.heard.Load())
	if c.txn == nil || c.doubts > 0 || heard == 0 {
		return false
	}
	idle := c.r.rt.Mono() - heard
	// Past TryLife the try would be refused anyway.
	return idle > TryLife || idle > receiptIdle && keys.NeedsReceipt(c.txn)
}

// needsReceipt reports whether a late try could undo what a later call has done to the cluster's records.
func (c *call) needsReceipt() bool { return c.effect == kinds.RecordChange }

func (c *call) note(from target, e *pb.Error) {
	if i := slices.IndexFunc(c.causes, func(old cause) bool { return old.from == from }); i >= 0 {
		// A last try that was cut short says less than the answer before it.
		if (e.Code == pb.Code_INTERRUPTED || e.Code == pb.Code_UNKNOWN_OUTCOME) && c.timeLeft() < lastTry {
			return
		}
		c.causes = slices.Delete(c.causes, i, i+1)
	}
	c.causes = append(c.causes[max(0, len(c.causes)+1-maxCauses):], cause{from, e})
}

// nextPause returns a jittered pause that doubles each time, up to limit.
func (c *call) nextPause(limit time.Duration) time.Duration {
	c.backoffs++
	return sched.Jitter(c.r.rt, min(firstPause<<min(c.backoffs-1, 16), limit))
}

func (c *call) backOff(limit time.Duration) { sched.Sleep(c.ctx, c.r.rt, c.nextPause(limit)) }

// fail returns the error that ends the call. A refusal of one try says nothing of an earlier one, unless it is settled.
func (c *call) fail(e *pb.Error) error {
	switch {
	case c.doubts == 0, e.Settled:
		return e
	case c.req.GetPutPin().GetNoWait() && (e.Code == pb.Code_TOO_OLD || e.Code == pb.Code_DENIED):
		return e // a reader must know why it has no pin, and one that an earlier try left expires
	case strings.Contains(e.Message, c.doubt.err.Message):
		return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the request may or may not have been applied: %s", e.Message)
	}
	return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the request may or may not have been applied (%v), and then: %s", c.doubt, e.Message)
}

// expire is fail for a call that has run out of time, or has been cancelled. what names whoever should have answered.
func (c *call) expire(what string) error {
	code := pb.Code_UNAVAILABLE
	var reasons []string
	for _, cause := range c.causes {
		reasons = append(reasons, cause.String())
		if cause.err.Code == pb.Code_OVERLOADED {
			code = pb.Code_OVERLOADED
		}
	}
	message := unanswered(c.ctx, what)
	if len(reasons) > 0 {
		message += " (" + strings.Join(reasons, "; ") + ")"
	}
	return c.fail(pb.Errorf(code, "%s", message))
}

// unanswered says why a wait for someone has ended.
func unanswered(ctx context.Context, who string) string {
	if errors.Is(ctx.Err(), context.Canceled) {
		return "the caller cancelled or hung up while the call waited for " + who
	}
	return who + " did not answer in time"
}
