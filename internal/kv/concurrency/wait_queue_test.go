package concurrency

import (
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// gate is a queueServer that serves the requests that are open, and has the others wait for its lock.
type gate struct {
	lock            *Lock
	open            map[*Guard]bool
	tried, timedOut []*Guard
}

func (s *gate) serve(g *Guard) bool {
	s.tried = append(s.tried, g)
	g.queued = !s.open[g]
	return s.open[g]
}

func (s *gate) stillBlocks(b blocker) bool { return b.lock != nil && !b.lock.dropped }
func (s *gate) timeOut(g *Guard)           { s.timedOut = append(s.timedOut, g) }

func newGate() *gate { return &gate{lock: &Lock{}, open: map[*Guard]bool{}} }

func putOf(key string) *Guard {
	return &Guard{Request: &pb.Request{Op: &pb.Request_Txn{Txn: &pb.Txn{Then: []*pb.Write{{Key: []byte(key)}}}}}}
}

func prepareOf(key string) *Guard {
	return &Guard{Request: &pb.Request{Op: &pb.Request_Prepare{Prepare: &pb.Prepare{}}}, Part: putOf(key).GetTxn()}
}

// join queues a request behind the gate's lock, with a deadline of one second.
func (s *gate) join(wq *waitQueue, g *Guard, age int64) *Guard {
	g.Age, g.Deadline, g.queued, g.exclusive = age, time.Second, true, true
	if g.behind == nil {
		g.blocker.lock = s.lock
	}
	wq.insert(wq.placeFor(g), g)
	return g
}

func (s *gate) expectTries(t *testing.T, wq *waitQueue, now time.Duration, want ...*Guard) {
	t.Helper()
	s.tried = nil
	if wq.retry(s, now); !slices.Equal(s.tried, want) {
		t.Errorf("tried %v, want %v", s.tried, want)
	}
}

func TestQueueRetriesCommitsAndThenTheOldest(t *testing.T) {
	s, wq := newGate(), &waitQueue{}
	young, old, asOld := s.join(wq, prepareOf("a"), 2), s.join(wq, prepareOf("b"), 1), s.join(wq, prepareOf("c"), 1)
	commit := s.join(wq, &Guard{Request: &pb.Request{Op: &pb.Request_Commit{Commit: &pb.Commit{Txn: putOf("d").GetTxn()}}}}, 3)
	s.expectTries(t, wq, 0)
	s.lock.dropped, s.open[commit], s.open[asOld] = true, true, true
	s.expectTries(t, wq, 0, commit, old, asOld, young)
	s.expectTries(t, wq, 0, old, young)
}

func TestQueueSkipsAFollowerUntilItsLeaderLeaves(t *testing.T) {
	s, wq, second := newGate(), &waitQueue{}, putOf("a")
	first := s.join(wq, prepareOf("a"), 0)
	if second.behind = wq.ahead(second, Access{}); second.behind != first || wq.ahead(putOf("b"), Access{}) != nil {
		t.Fatal("a request must queue behind those with its keys, and no others")
	}
	s.join(wq, second, 1)
	s.lock.dropped = true
	s.expectTries(t, wq, 0, first)
	s.open[first] = true
	s.expectTries(t, wq, 0, first, second)
}

func TestBlockedWaiterIsTriedWhenUnblockedAndAtItsDeadline(t *testing.T) {
	s, wq := newGate(), &waitQueue{}
	a, b := s.join(wq, putOf("a"), 1), s.join(wq, putOf("b"), 2)
	wq.unblock(func(w *waiter) bool { return w.Guard == b })
	s.expectTries(t, wq, 0, b)
	s.open[a] = true
	if s.expectTries(t, wq, time.Second, a, b); !slices.Equal(s.timedOut, []*Guard{b}) || wq.len() != 0 {
		t.Errorf("%v timed out, and %d still wait", s.timedOut, wq.len())
	}
}
