package replica

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Coordinator is how a leader reaches other ranges. No method blocks, and each may call back from any task.
type Coordinator interface {
	// Run runs a transaction that reaches beyond home, its anchor's range, or needs a lock there, until a deadline in monotonic time.
	// No earlier try can still commit, and earlier is the result of the one that has, if any.
	Run(t *pb.Txn, home *pb.Span, earlier *pb.TxnResult, deadline time.Duration, answer func(*pb.Response))
	// RunUntraced is Run for a transaction whose receipt a recovery may have lost. It first puts check to every range that it may write.
	RunUntraced(t *pb.Txn, home *pb.Span, check *pb.CheckNoTrace, deadline time.Duration, answer func(*pb.Response))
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

// passOn gives the coordinator a transaction that crosses ranges, or that needs a lock in its only one.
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
	q.Timeline.stage = Coordination
	q.spans, q.writeSpans = nil, nil // they have a copy of every key, and the request is kept until its answer
	check := r.traceToCheck(t)
	if t.Attempt == 0 && earlier == nil {
		runAnew(coordinator, t, home, check, q.Deadline, answer)
		return true
	}
	q.Done = func(response *pb.Response) {
		switch {
		case response.Error != nil:
			answer(response)
		case earlier != nil:
			coordinator.Run(t, home, earlier, q.Deadline, answer)
		default:
			runAnew(coordinator, t, home, check, q.Deadline, func(response *pb.Response) { answer(finalRefusal(t, response)) })
		}
	}
	return r.conclude(q, safe, func(int64) *pb.Response { return &pb.Response{} })
}

func runAnew(c Coordinator, t *pb.Txn, home *pb.Span, check *pb.CheckNoTrace, deadline time.Duration, answer func(*pb.Response)) {
	if check != nil {
		c.RunUntraced(t, home, check, deadline, answer)
	} else {
		c.Run(t, home, nil, deadline, answer)
	}
}

// finalRefusal marks a refusal of a retry as true of the whole request. The anchor must have found no earlier try, and have concluded.
func finalRefusal(t *pb.Txn, response *pb.Response) *pb.Response {
	if code := response.Error.GetCode(); t.Attempt > 0 && (code == pb.Code_FROZEN || code == pb.Code_INVALID || code == pb.Code_LIMIT || code == pb.Code_DISK_FULL) {
		return pb.Failure(&pb.Error{Code: code, Message: response.Error.Message, Settled: true})
	}
	return response
}
