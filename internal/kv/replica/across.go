package replica

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/timeline"
)

// Coordinator is how a leader reaches other ranges. No method blocks, and each may call back from any task.
type Coordinator interface {
	// Run runs a transaction that reaches beyond home, its anchor's range, or needs a lock there, until a deadline in monotonic time.
	// No earlier try can still commit, and earlier is the result of the one that has, if any.
	Run(t *pb.Txn, home *pb.Span, earlier *pb.TxnResult, deadline time.Duration, answer func(*pb.Response))
	// Forward has the leader of its receipt key run a transaction that has a caller's idempotency key.
	Forward(t *pb.Txn, deadline time.Duration, answer func(*pb.Response))
	// CheckNoTrace puts check to every range that a transaction may write. A recovery may have lost its receipt.
	CheckNoTrace(t *pb.Txn, check *pb.CheckNoTrace, deadline time.Duration, answer func(*pb.Response))
	// Push learns an overdue lock's outcome and resolves it.
	// If patient, it leaves an attempt alone whose coordinator has asked for time.
	Push(lock *pb.Lock, patient bool, done func())
	// FenceDeadline returns when a fence is overdue. A Push may learn that it has more time than it was logged with.
	FenceDeadline(fence *pb.Lock) int64
	// Finish resolves the locks of a decision whose coordinator has not.
	Finish(d *pb.Decision, done func())
}

// crosses reports whether a request is a transaction that is anchored in a span and reaches beyond it.
func (q *Request) crosses(span *pb.Span) bool {
	t := q.GetTxn()
	return t != nil && !keys.TxnWithin(t, span) && keys.Contains(span, keys.Anchor(t))
}

// passOn gives the coordinator a transaction that crosses ranges, that needs a lock in its only one, or that is to be forwarded.
//
// A retry first concludes here, as if its conditions had failed. After that no leader of the anchor
// accepts an earlier try, so the coordinator can treat it as a first.
func (r *Replica) passOn(q *Request, t *pb.Txn, safe int64) (answered bool) {
	if r.awaitClocks(q) { // it has not if the range had no lease when it arrived
		return true
	}
	if err := r.checkOrder(t); err != nil {
		return q.fail(err)
	}
	earlier, ok, answered := r.earlier(q, t)
	if !ok {
		return answered
	}
	coordinator, home, answer := r.env.Coordinator, r.desc.Span, q.Done
	q.Timeline.Correct(timeline.Coordination)
	q.DropKeys() // the request is kept until its answer
	if t.Attempt == 0 && t.Idempotency == nil {
		// The usual case needs none of the closures below.
		coordinator.Run(t, home, nil, q.Deadline, answer)
		return true
	}
	run := func(answer func(*pb.Response)) { coordinator.Run(t, home, earlier, q.Deadline, answer) }
	forwards := earlier == nil && r.forwards(t)
	if forwards {
		run = func(answer func(*pb.Response)) { coordinator.Forward(t, q.Deadline, answer) }
	}
	if check, checked := r.traceToCheck(t), run; check != nil && earlier == nil {
		if err := r.refuseUntraced(t, check); err != nil {
			return q.fail(err)
		}
		run = func(answer func(*pb.Response)) {
			coordinator.CheckNoTrace(t, check, q.Deadline, andThen(checked, answer))
		}
	}
	switch {
	case forwards && !r.applied.ForwardsKeys:
		q.Done = andThen(run, answer)
		r.log(&pb.Command{Stamp: r.env.Clock.Stamp(), ForwardKeys: true}, q, &pb.Response{})
		return true
	case forwards || t.Attempt == 0 && earlier == nil:
		run(answer)
		return true
	case earlier == nil:
		q.Done = andThen(func(answer func(*pb.Response)) {
			run(func(response *pb.Response) { answer(finalRefusal(t, response)) })
		}, answer)
	default:
		q.Done = andThen(run, answer)
	}
	return r.conclude(q, safe, func(int64) *pb.Response { return &pb.Response{} })
}

// andThen returns what to do with the response to one step: answer with its error, or else go on to the next.
func andThen(next func(answer func(*pb.Response)), answer func(*pb.Response)) func(*pb.Response) {
	return func(response *pb.Response) {
		if response.Error != nil {
			answer(response)
		} else {
			next(answer)
		}
	}
}

// finalRefusal marks a refusal of a retry as true of the whole request. The anchor must have found no earlier try, and have concluded.
func finalRefusal(t *pb.Txn, response *pb.Response) *pb.Response {
	if code := response.Error.GetCode(); t.Attempt > 0 && (code == pb.Code_FROZEN || code == pb.Code_INVALID || code == pb.Code_LIMIT || code == pb.Code_DISK_FULL) {
		return pb.Failure(&pb.Error{Code: code, Message: response.Error.Message, Settled: true})
	}
	return response
}
