package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// gate is a queueServer that serves the requests that are open, and has the others wait for its lock.
type gate struct {
	lock            *lock
	open            map[*Request]bool
	tried, timedOut []*Request
}

func (g *gate) serve(q *Request) bool {
	g.tried = append(g.tried, q)
	q.queued = !g.open[q]
	return g.open[q]
}

func (g *gate) stillBlocks(b blocker) bool { return b.lock != nil && !b.lock.dropped }
func (g *gate) timeOut(q *Request)         { g.timedOut = append(g.timedOut, q) }

func newGate() *gate { return &gate{lock: &lock{}, open: map[*Request]bool{}} }

func putOf(key string) *Request {
	return &Request{Request: &pb.Request{Op: &pb.Request_Txn{Txn: &pb.Txn{Then: []*pb.Write{{Key: []byte(key)}}}}}}
}

// join queues a request behind the gate's lock, with a deadline of one second.
func (g *gate) join(wq *waitQueue, q *Request, age int64) *Request {
	q.age, q.Deadline, q.queued, q.exclusive = age, time.Second, true, true
	if q.behind == nil {
		q.blocker.lock = g.lock
	}
	wq.insert(wq.placeFor(q), q)
	return q
}

func (g *gate) expectTries(t *testing.T, wq *waitQueue, now time.Duration, want ...*Request) {
	t.Helper()
	g.tried = nil
	if wq.retry(g, now); !slices.Equal(g.tried, want) {
		t.Errorf("tried %v, want %v", g.tried, want)
	}
}

func TestQueueRetriesCommitsAndThenTheOldest(t *testing.T) {
	g, wq := newGate(), &waitQueue{}
	young, old, asOld := g.join(wq, putOf("a"), 2), g.join(wq, putOf("b"), 1), g.join(wq, putOf("c"), 1)
	commit := g.join(wq, &Request{Request: &pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{Txn: putOf("d").GetTxn()}}}}, 3)
	g.expectTries(t, wq, 0)
	g.lock.dropped, g.open[commit], g.open[asOld] = true, true, true
	g.expectTries(t, wq, 0, commit, old, asOld, young)
	g.expectTries(t, wq, 0, old, young)
}

func TestQueueSkipsAFollowerUntilItsLeaderLeaves(t *testing.T) {
	g, wq, second := newGate(), &waitQueue{}, putOf("a")
	first := g.join(wq, putOf("a"), 0)
	if second.behind = wq.ahead(second, access{}); second.behind != first || wq.ahead(putOf("b"), access{}) != nil {
		t.Fatal("a request must queue behind those with its keys, and no others")
	}
	g.join(wq, second, 1)
	g.lock.dropped = true
	g.expectTries(t, wq, 0, first)
	g.open[first] = true
	g.expectTries(t, wq, 0, first, second)
}

func TestBlockedWaiterIsTriedWhenUnblockedAndAtItsDeadline(t *testing.T) {
	g, wq := newGate(), &waitQueue{}
	a, b := g.join(wq, putOf("a"), 1), g.join(wq, putOf("b"), 2)
	wq.unblock(func(w *waiter) bool { return w.Request == b })
	g.expectTries(t, wq, 0, b)
	g.open[a] = true
	if g.expectTries(t, wq, time.Second, a, b); !slices.Equal(g.timedOut, []*Request{b}) || wq.len() != 0 {
		t.Errorf("%v timed out, and %d still wait", g.timedOut, wq.len())
	}
}
