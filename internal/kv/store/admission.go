package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/kv/timeline"
)

// A stream of batches costs a node far more than its share of the requests, so batches spend from the budget, in order.
// Other writes do only while storage is falling behind with no limit on it.
//
// A write waits before its range has seen it, so to the protocol it is only a slow message. None is refused here, and
// none waits for long: a sender with more in flight than its pace needs gets more than the pace.

const (
	// A write costs about this much for each key and for each byte, on its three replicas together.
	keyCost, byteCost = 8 * time.Microsecond, 10 * time.Nanosecond
	// A fix's staged version is in no cache and no index.
	stagedCost = time.Microsecond
	// A write waits for at most longestHold, or a quarter of its time.
	longestHold = 500 * time.Millisecond
)

// admission is the writes that wait for the budget.
type admission struct{ small, batches line }

func newAdmission(b *budget.Budget, room int) admission {
	return admission{line{budget: b, class: budget.Write, room: room}, line{budget: b, class: budget.Batch, room: room}}
}

// due returns when release next has work.
func (a *admission) due() time.Duration { return min(a.small.due(), a.batches.due()) }

func (a *admission) release(now time.Duration, dispatch func(*replica.Request)) {
	a.small.release(now, dispatch)
	a.batches.release(now, dispatch)
}

// line is the waiting writes of one class.
type line struct {
	budget *budget.Budget
	class  budget.Class
	held   []heldWrite
	// next is when to ask the budget again.
	next time.Duration
	// Past room bytes none waits, since they count against the memory for all requests.
	bytes, room int
}

type heldWrite struct {
	*replica.Request
	bytes int
	until time.Duration
}

// admit dispatches a request, unless it is a write that should wait its turn.
func (l *loop) admit(q *replica.Request) {
	q.Deadline = l.now() + patience(q.Request)
	if q.Wide {
		q.Timeline.Enter(timeline.Coordination, l.now())
		l.spreadOut(q)
		return
	}
	l.noteRequest(&l.traffic, q)
	if line := l.lineFor(q); line != nil {
		if r := l.replicas.find(kinds.FirstKey(q.Request)); r != nil && r.Leading() {
			line.add(q, l.now())
			return
		}
	}
	l.dispatch(q)
}

// lineFor returns where a request waits, or nil. Any task may call it.
func (l *loop) lineFor(q *replica.Request) *line {
	t, piece := q.GetTxn(), q.GetStage().GetFix()
	switch {
	case piece != nil && !piece.Fenced && int(piece.Count) >= l.sizes.batchWrites:
		return &l.admission.batches
	case q.Meta || t == nil:
		return nil
	case isBatch(t, l.sizes.batchWrites):
		return &l.admission.batches
	case !t.Yields && l.budget.Behind(): // others may be queueing for the keys of an update's last step
		return &l.admission.small
	}
	return nil
}

// isBatch leaves out a transaction that depends on what it has read, since it would lose more races for waiting.
func isBatch(t *pb.Txn, writes int) bool {
	return len(t.Then) >= writes && len(t.Conditions)+len(t.Reads) == 0
}

func (l *line) add(q *replica.Request, now time.Duration) {
	q.Timeline.Enter(timeline.Admission, now)
	h := heldWrite{q, q.GetTxn().SizeVT() + q.GetStage().SizeVT(), now + min(longestHold, (q.Deadline-now)/4)}
	l.held, l.bytes = append(l.held, h), l.bytes+h.bytes
	// They leave in order, so those ahead must not outstay this one.
	for i := len(l.held) - 2; i >= 0 && l.held[i].until > h.until; i-- {
		l.held[i].until = h.until
	}
}

func (l *line) due() time.Duration {
	if len(l.held) == 0 {
		return sched.Forever
	}
	if l.bytes > l.room {
		return 0
	}
	return min(l.next, l.held[0].until)
}

// release passes on the writes that the budget allows, and those that can wait no longer.
func (l *line) release(now time.Duration, dispatch func(*replica.Request)) {
	for l.due() <= now {
		h := l.held[0]
		if now < h.until && l.bytes <= l.room {
			if pause := l.budget.Pause(l.class); pause > 0 {
				l.next = now + pause
				return
			}
		}
		l.held[0], l.held, l.bytes = heldWrite{}, l.held[1:], l.bytes-h.bytes
		l.budget.Spend(l.class, time.Duration(len(h.GetTxn().GetThen()))*keyCost+time.Duration(h.GetStage().GetFix().GetCount())*stagedCost+time.Duration(h.bytes)*byteCost)
		dispatch(h.Request)
	}
}
