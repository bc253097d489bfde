// Package txn coordinates work that spans ranges: transactions, and choosing a timestamp to read at.
//
// A transaction is coordinated by the leader of its anchor key. It prepares the other ranges, and
// then the anchor's range runs its own part and logs the decision in a single entry:
//
//	other ranges   prepare ──┐                ┌──▶ resolve
//	anchor's range           └─▶ commit ──────┤                 forget, after the deadline
//	client                                    └──▶ answer
//
// The commit timestamp is that entry's stamp, which is above every prepare's. If the coordinator
// dies, a range with an overdue lock asks the anchor, which logs "aborted" unless it has decided.
package txn

import (
	"context"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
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
	// width bounds the ranges that one coordinator talks to at once.
	width = 256
)

// Local serves a request on this node's own replica, once.
type Local func(context.Context, *pb.Request) (*pb.Response, error)

// Coordinator is safe for concurrent use.
type Coordinator struct {
	rt     sched.Runtime
	router *route.Router
	clock  *hlc.Clock
	local  Local
	// spared has, for each running attempt, when others may abort it.
	spared sync.Map
}

// New returns a node's coordinator.
func New(rt sched.Runtime, router *route.Router, clock *hlc.Clock, local Local) *Coordinator {
	return &Coordinator{rt: rt, router: router, clock: clock, local: local}
}

// newID returns ids in order of time, so that the records of locks and decisions are stored next to the last ones.
func (c *Coordinator) newID() *pb.LockID {
	return &pb.LockID{High: uint64(c.clock.Now()), Low: c.rt.Uint64()}
}

// Run runs a transaction whose anchor is in home, a range that this node leads. It answers as soon
// as the outcome is known, and returns when the locks are resolved.
func (c *Coordinator) Run(life context.Context, timeout time.Duration, t *pb.Txn, home *pb.Span, answer func(*pb.Response)) {
	ctx, cancel := c.rt.WithTimeout(life, timeout)
	defer cancel()
	others := keys.Subtract(keys.OfTxn(t), []*pb.Span{home})
	allowed := lifetime + perMiB*time.Duration(t.SizeVT())/(1<<20)

	for pause := time.Millisecond; ; pause = min(2*pause, longestPause) {
		a := &attempt{
			Coordinator: c, txn: t,
			decision: &pb.Decision{
				Id: c.newID(), Anchor: keys.Anchor(t), Prepared: others, KeepUntil: c.clock.Now() + allowed.Microseconds(),
			},
		}
		began := c.rt.Mono()
		c.spared.Store(keyOf(a.decision.Id), began+allowed/4)
		result, err := a.run(ctx, home)
		c.spared.Delete(keyOf(a.decision.Id))
		// A slow range would otherwise have the others abort every attempt.
		allowed = max(allowed, min(8*(c.rt.Mono()-began), longestLifetime))
		// An attempt that gave way to an older transaction tries again, as old as it was.
		again := pb.Is(err, pb.Code_CONFLICT) && ctx.Err() == nil
		if err == nil {
			answer(&pb.Response{Result: &pb.Response_Txn{Txn: result}})
		} else if !again {
			answer(pb.Failure(err))
		}
		a.cleanUp(life)
		if !again {
			return
		}
		if !sched.Sleep(ctx, c.rt, sched.Jitter(c.rt, pause)) {
			answer(pb.Failure(err))
			return
		}
	}
}

// WantsTime reports whether an attempt is running here and should not be aborted yet.
func (c *Coordinator) WantsTime(id *pb.LockID) bool {
	until, running := c.spared.Load(keyOf(id))
	return running && c.rt.Mono() < until.(time.Duration)
}

func keyOf(id *pb.LockID) [2]uint64 { return [2]uint64{id.GetHigh(), id.GetLow()} }

// attempt is one pass through the two phases.
type attempt struct {
	*Coordinator
	txn *pb.Txn
	// decision has no Outcome while that is unknown.
	decision *pb.Decision
	// unlocked says that the attempt is known to hold no lock.
	unlocked bool
	// prepared has the answers of the other ranges.
	prepared []part
}

func (a *attempt) run(ctx context.Context, home *pb.Span) (*pb.TxnResult, error) {
	t, d := a.txn, a.decision
	d.Outcome = &pb.Outcome{} // only this attempt's Commit can make it anything else
	// With nothing to read or write on failure, one false condition is the whole answer.
	failFast := len(t.Otherwise) == 0 && len(t.Reads) == 0
	// A retry must still ask the anchor, since its own earlier try may be what made the condition
	// false. So must a claimant, to give its turn back.
	early := failFast && t.Attempt == 0 && t.Claim == 0
	failed, err := a.prepare(ctx, early)
	if err != nil {
		return nil, err
	}
	if failed != nil && early {
		return &pb.TxnResult{At: failed.Stamp, ReadAt: failed.Stamp, Heat: a.heat(nil)}, nil
	}

	response, err := a.local(ctx, &pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{
		Id: d.Id, Txn: keys.ClipTxn(t, home), Anchor: d.Anchor, Deadline: d.KeepUntil,
		Prepared: d.Prepared, PreparedSucceeded: failed == nil, PreparedThen: a.total(true), PreparedOtherwise: a.total(false),
		ThenWrites: len(t.Then) > 0, OtherwiseWrites: len(t.Otherwise) > 0, Receipt: keys.NeedsReceipt(t), FailFast: failFast,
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
	result.Heat = a.heat(result.Heat)
	result.Sums, err = a.sums(ctx, home, result)
	return result, err
}

// prepare locks the other ranges. failed is the answer of one whose conditions do not hold, if any.
func (a *attempt) prepare(ctx context.Context, failFast bool) (failed *pb.PrepareResult, err error) {
	var mu sync.Mutex
	d := a.decision
	err = a.router.Each(ctx, d.Prepared, width, func(ctx context.Context, _ *pb.Range, spans []*pb.Span) error {
		hull := keys.Hull(spans)
		alone := keys.Encloses(hull, keys.Hull(d.Prepared))
		response, err := a.router.Do(ctx, &pb.Request{Op: &pb.Request_Prepare{Prepare: &pb.Prepare{
			Lock: &pb.Lock{
				Id: d.Id, Deadline: d.KeepUntil, Age: a.txn.Start, Spans: spans, Txn: keys.ClipTxn(a.txn, hull), Anchor: d.Anchor,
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
	return failed, err
}

func (a *attempt) cleanUp(life context.Context) {
	d := a.decision
	if a.unlocked {
		return
	}
	ctx, cancel := a.rt.WithTimeout(life, cleanupLimit)
	defer cancel()
	// Failures here are left to the ranges, which chase overdue locks and unfinished decisions.
	if d.Outcome == nil {
		outcome, err := a.Decide(ctx, &pb.Lock{Id: d.Id, Anchor: d.Anchor, Deadline: d.KeepUntil}, false)
		if err != nil {
			return
		}
		d.Outcome = outcome
	}
	_ = a.Finish(ctx, d)
}

// Decide returns the outcome of a lock's attempt, aborting it if it has none. A decision is dropped
// only once its locks are resolved, so "aborted" for one that was dropped harms no lock that matters.
func (c *Coordinator) Decide(ctx context.Context, l *pb.Lock, patient bool) (*pb.Outcome, error) {
	decide := &pb.Decide{Id: l.Id, Anchor: l.Anchor, Deadline: l.Deadline, Patient: patient}
	response, err := c.router.Do(ctx, &pb.Request{Op: &pb.Request_Decide{Decide: decide}})
	return response.GetOutcome(), err
}

// Resolve applies an outcome to an attempt's locks in spans, however they have split since.
func (c *Coordinator) Resolve(ctx context.Context, id *pb.LockID, spans []*pb.Span, outcome *pb.Outcome) error {
	return c.router.Each(ctx, spans, width, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
		resolve := &pb.Resolve{Id: id, Spans: []*pb.Span{keys.Hull(part)}, Outcome: outcome}
		_, err := c.router.Do(ctx, &pb.Request{Op: &pb.Request_Resolve{Resolve: resolve}})
		return err
	})
}

// Finish resolves all of a decision's locks, and then lets the anchor's range forget it.
func (c *Coordinator) Finish(ctx context.Context, d *pb.Decision) error {
	if err := c.Resolve(ctx, d.Id, d.Prepared, d.Outcome); err != nil || d.Outcome.GetAt() == 0 {
		return err
	}
	_, err := c.local(ctx, &pb.Request{Op: &pb.Request_Forget{Forget: &pb.Forget{Id: d.Id, Anchor: d.Anchor}}})
	return err
}
