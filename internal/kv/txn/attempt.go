package txn

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// lifetime is how long an attempt has to commit, plus perMiB for its size. Others may abort it after a quarter of that.
	lifetime = 2 * time.Second
	perMiB   = time.Second
	// longestLifetime bounds how far slow attempts stretch the next one's.
	longestLifetime = 16 * time.Second
	// cleanupLimit bounds resolving an attempt's locks. What is left, the ranges chase themselves.
	cleanupLimit = 2 * time.Second
	// longestPause bounds the wait between attempts.
	longestPause = 50 * time.Millisecond
	// maxSpanBytes bounds the spans that an attempt lists in its locks and its decision. They have each key twice, and every
	// replica holds several copies. Past it, each range locks all from the first of its keys to the last.
	maxSpanBytes = 4 << 20
)

// runAlone answers as soon as the outcome is known, and returns when the locks are resolved.
func (c *Coordinator) runAlone(m *member) {
	ctx, cancel := c.until(m.deadline)
	defer cancel()
	t, home, answer := m.txn, m.anchorRange, m.answer
	others := keys.Subtract(keys.OfTxn(t), []*pb.Span{home})
	if len(others) == 0 { // its range has passed it on for want of a lock
		home, others = nil, keys.OfTxn(t)
	}
	allowed := lifetime + perMiB*time.Duration(m.size)/(1<<20)
	var sent *atomic.Int64
	if m.size >= route.LargeTxn {
		var stop func()
		sent, stop = c.renewable(t)
		defer stop()
	}

	for pause := time.Millisecond; !c.leavesIfCancelled(m); pause = min(2*pause, longestPause) {
		a := &attempt{
			Coordinator: c, txn: t, allowed: allowed, sent: sent,
			decision: &pb.Decision{
				Id: c.newID(), Anchor: keys.Anchor(t), Prepared: others, KeepUntil: c.clock.Now() + allowed.Microseconds(),
			},
		}
		began := c.rt.Mono()
		spare := reprieve{until: began + allowed/4, sent: sent}
		if sent != nil {
			spare.copiesTo, a.decision.KeepUntil = others, c.clock.Now()+max(allowed, m.deadline-began).Microseconds()
		}
		c.spared.Store(keyOf(a.decision.Id), spare)
		result, err := a.run(ctx, home)
		c.spared.Delete(keyOf(a.decision.Id))
		allowed = stretch(allowed, c.rt.Mono()-began)
		// An attempt that gave way to an older transaction tries again, as old as it was.
		again := pb.Is(err, pb.Code_CONFLICT) && ctx.Err() == nil
		if !again {
			answer(respond(result, err))
		}
		if !a.unlocked {
			c.cleanUp(a.decision)
		}
		if !again {
			return
		}
		if errors.Is(err, pb.ErrNeedsLock) {
			home, others = nil, keys.OfTxn(t)
		}
		if !sched.Sleep(ctx, c.rt, sched.Jitter(c.rt, pause)) {
			answer(pb.Failure(err))
			return
		}
	}
}

// stretch returns the lifetime of the attempt after one that took so long. A slow range would otherwise have the others abort them all.
func stretch(allowed, took time.Duration) time.Duration {
	return max(allowed, min(8*took, longestLifetime))
}

// attempt is one pass through the two phases.
type attempt struct {
	*Coordinator
	txn *pb.Txn
	// allowed is its lifetime. sent is set if it is large: it then has the date of its try, and allowed counts only from the commit.
	allowed time.Duration
	sent    *atomic.Int64
	// decision has no Outcome while that is unknown.
	decision *pb.Decision
	// unlocked says that the attempt is known to hold no lock.
	unlocked bool
	// prepared has the answers of the other ranges.
	prepared []part
}

// run commits in home. If that is nil, every key is prepared.
func (a *attempt) run(ctx context.Context, home *pb.Span) (*pb.TxnResult, error) {
	t, d := a.txn, a.decision
	d.Outcome = &pb.Outcome{} // only this attempt's Commit can make it anything else
	// With nothing to read or write on failure, one false condition is the whole answer. An idempotency key may need its receipt even then.
	failFast := len(t.Otherwise) == 0 && len(t.Reads) == 0 && !keys.UsesUpKey(t, false)
	// A claimant must still ask the anchor, to give its turn back.
	early := failFast && t.Claim == 0
	failed, err := a.prepare(ctx, early)
	if err != nil {
		return nil, err
	}
	if failed != nil && early {
		return &pb.TxnResult{At: failed.Stamp, ReadAt: failed.Stamp}, nil
	}

	own, deadline := partAt(home, t), d.KeepUntil
	if a.sent != nil {
		own.Sent, deadline = a.sent.Load(), min(deadline, a.clock.Now()+a.allowed.Microseconds())
	}
	response, err := a.local(ctx, &pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{
		Id: d.Id, Txn: own, Anchor: d.Anchor, Deadline: deadline,
		Prepared: d.Prepared, PreparedSucceeded: failed == nil, PreparedThen: a.total(true), PreparedOtherwise: a.total(false),
		ThenWrites: len(t.Then) > 0, OtherwiseWrites: len(t.Otherwise) > 0, Receipt: keys.NeedsReceipt(t), FailFast: failFast,
		ThenSpanSum: keys.Sum(keys.DeletedBySpans(t.Then)), OtherwiseSpanSum: keys.Sum(keys.DeletedBySpans(t.Otherwise)),
	}}})
	if pb.Is(err, pb.Code_INTERRUPTED) {
		// The sender retries, and the anchor tells that try whether this one committed.
		d.Outcome = nil
	}
	if err != nil {
		return nil, err
	}
	d.Outcome = response.GetCommit().Outcome
	result := response.GetCommit().Result
	result.Sums = a.sums(home, result)
	return result, nil
}

// partAt returns the part of a transaction that commits with its decision. Without a home, that only names the anchor.
func partAt(home *pb.Span, t *pb.Txn) *pb.Txn {
	if home != nil {
		return keys.ClipTxn(t, home)
	}
	anchor := keys.Point(keys.Anchor(t))
	part := keys.ClipTxn(t, anchor)
	part.Conditions, part.Then, part.Otherwise, part.Reads = nil, nil, nil, []*pb.Span{anchor}
	return part
}

// prepare locks the other ranges. failed is the answer of one whose conditions do not hold, if any.
func (a *attempt) prepare(ctx context.Context, failFast bool) (failed *pb.PrepareResult, err error) {
	var mu sync.Mutex
	d := a.decision
	coarse := d.SizeVT() > maxSpanBytes
	var timeoutMs uint32
	if a.sent != nil { // its parts share the links, and a second try of one would only add to their load
		timeoutMs = uint32(max(1, min(a.rt.Remaining(ctx), time.Hour).Milliseconds()))
	}
	err = a.router.Each(ctx, d.Prepared, width, func(ctx context.Context, _ *pb.Range, spans []*pb.Span) error {
		hull := keys.Hull(spans)
		alone := keys.Encloses(hull, keys.Hull(d.Prepared))
		if coarse {
			spans = []*pb.Span{hull}
		}
		response, err := a.router.Do(ctx, &pb.Request{TimeoutMs: timeoutMs, Op: &pb.Request_Prepare{Prepare: &pb.Prepare{
			Lock: &pb.Lock{
				Id: d.Id, Deadline: d.KeepUntil, Age: keys.Age(a.txn), Spans: spans, Txn: keys.ClipTxn(a.txn, hull), Anchor: d.Anchor,
			},
			Holding: !alone, FailFast: failFast,
		}}})
		if err != nil {
			return err
		}
		result := response.GetPrepare()
		a.clock.Forward(result.Stamp)
		mu.Lock()
		defer mu.Unlock()
		a.prepared = append(a.prepared, part{hull, result})
		if !result.Succeeded {
			failed, a.unlocked = result, alone && failFast
		}
		return nil
	})
	if coarse && err == nil {
		d.Prepared = nil
		for _, p := range a.prepared {
			d.Prepared = append(d.Prepared, p.hull)
		}
		d.Prepared = keys.Normalize(d.Prepared)
	}
	return failed, err
}
