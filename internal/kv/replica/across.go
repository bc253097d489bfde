package replica

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
	"github.com/ebbkv/ebb/internal/kv/timeline"
)

// Coordinator is how a leader reaches other ranges. No method blocks, and each may call back from any task.
type Coordinator interface {
	// Run runs a transaction that reaches beyond home, its anchor's range, or needs a lock there, until a deadline in monotonic time.
	// No earlier try can still commit, and earlier is the result of the one that has, if any. round is from order.Wait.EarlyRound.
	Run(t *pb.Txn, home *pb.Span, earlier *pb.TxnResult, round uint64, deadline time.Duration, answer func(*pb.Response))
	// Forward has the leader of its receipt key run a transaction that has a caller's idempotency key.
	Forward(t *pb.Txn, deadline time.Duration, answer func(*pb.Response))
	// CheckNoTrace puts check to every range that a transaction may write. A recovery may have lost its receipt.
	CheckNoTrace(t *pb.Txn, check *pb.CheckNoTrace, deadline time.Duration, answer func(*pb.Response))
	commit.Recoverer
}

// passOn gives the coordinator a transaction that crosses ranges, that needs a lock in its only one, or that is to be forwarded.
//
// A retry first concludes here, as if its conditions had failed. After that no leader of the anchor
// accepts an earlier try, so the coordinator can treat it as a first.
func (d *dedup) passOn(q *Request, t *pb.Txn, safe int64) (answered bool) {
	if d.r.awaitClocks(q) { // it has not if the range had no lease when it arrived
		return true
	}
	if err := d.checkOrder(t); err != nil {
		return q.fail(err)
	}
	earlier, ok, answered := d.earlier(q, t)
	if !ok {
		return answered
	}
	coordinator, home, answer := d.r.env.Coordinator, d.r.desc.Span, q.Done
	q.Timeline.Correct(timeline.Coordination)
	q.DropKeys() // the request is kept until its answer
	if t.Attempt == 0 && t.Idempotency == nil {
		// The usual case needs none of the closures below.
		coordinator.Run(t, home, nil, q.EarlyRound(), q.Deadline, answer)
		return true
	}
	run := func(answer func(*pb.Response)) { coordinator.Run(t, home, earlier, q.EarlyRound(), q.Deadline, answer) }
	forwards := earlier == nil && d.r.forwards(t)
	if forwards {
		run = func(answer func(*pb.Response)) { coordinator.Forward(t, q.Deadline, answer) }
	}
	if check, checked := d.traceToCheck(t), run; check != nil && earlier == nil {
		if err := d.refuseUntraced(t, check); err != nil {
			return q.fail(err)
		}
		run = func(answer func(*pb.Response)) {
			coordinator.CheckNoTrace(t, check, q.Deadline, andThen(checked, answer))
		}
	}
	switch {
	case forwards && !d.r.applied.ForwardsKeys:
		q.Done = andThen(run, answer)
		d.r.log(&pb.Command{Stamp: d.r.env.Clock.Stamp(), ForwardKeys: true}, q, &pb.Response{})
		return true
	case forwards || t.Attempt == 0 && earlier == nil:
		run(answer)
		return true
	case earlier == nil:
		q.Done = andThen(func(answer func(*pb.Response)) {
			run(func(response *pb.Response) { answer(commit.FinalRefusal(t, response)) })
		}, answer)
	default:
		q.Done = andThen(run, answer)
	}
	return d.r.txns.Conclude(&q.Guard, safe, func(int64) *pb.Response { return &pb.Response{} })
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
