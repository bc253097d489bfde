package store

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

func TestRangesAreDealtEvenly(t *testing.T) {
	t.Parallel()
	for _, stripes := range []int{6, 16, maxStripes} {
		for _, every := range []uint64{1, 2, 3, 4, 12, 16, 100} {
			counts := make([]int, stripes)
			for i := range uint64(20 * stripes) {
				counts[stripeNumber(2+i*every, stripes)]++
			}
			if slices.Max(counts) > 30 || slices.Min(counts) < 10 {
				t.Errorf("ids %d apart are dealt as %v", every, counts)
			}
		}
	}
}

// split makes range 3, in another stripe. It calls applied in range 2's stripe, and then started once the half has started.
func (l *lone) split(applied, started func()) {
	if l.loop.stripeFor(2) == l.loop.stripeFor(3) {
		l.t.Error("both halves are in one stripe")
	}
	done := false
	l.do(func() {
		l.sizes.turn = 1 << 20 // or the stripe would commit for the batch's size
		l.loop.replicas.byID[2].Submit(replica.NewRequest(&pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: []byte("m")}}}, l.now()+time.Minute, func(*pb.Response) {
			applied()
			l.env(2).Host.Defer(started)
			done = true
		}).WithHalf(3, 0))
	})
	for !done {
		l.process.Sleep(time.Millisecond)
	}
}

func TestNewHalfReadsWhatTheOldStripeHadApplied(t *testing.T) {
	t.Parallel()
	alone(t, pb.Version6, func(l *lone) {
		key := []byte("x")
		l.split(func() {
			l.env(2).Batch.Write(mvcc.User, key, l.cfg.Clock.Stamp(), mvcc.Stored{Exists: true, Count: 1})
		}, func() {
			reader, err := l.loop.replicas.byID[3].Reader()
			l.check(err)
			if v, err := reader.Get(key, math.MaxInt64); err != nil || !v.Exists {
				t.Errorf("the new half reads %v, %v", v, err)
			}
			l.check(reader.Close())
		})
	})
}

func TestLogIsShortenedOnlyOnceEveryStripeHasCommitted(t *testing.T) {
	t.Parallel()
	alone(t, pb.Version6, func(l *lone) {
		l.do(func() {
			for _, env := range l.loop.envs {
				env.Batch.Write(mvcc.User, []byte("k"), l.cfg.Clock.Stamp(), mvcc.Stored{Exists: true, Count: 1})
			}
			if l.shortenLog(); slices.ContainsFunc(l.loop.envs, func(e *replica.Env) bool { return !e.Batch.Empty() }) {
				t.Error("the flush will lack a stripe's batch")
			}
		})
	})
}

func TestRequestFollowsItsKeyToAnotherStripe(t *testing.T) {
	t.Parallel()
	alone(t, pb.Version6, func(l *lone) {
		var answer *pb.Response
		get := &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{[]byte("x")}}}}
		l.split(func() { l.Submit(get, func(r *pb.Response) { answer = r }) }, func() {
			if len(l.loop.stripeFor(2).inbox.requests) != 1 {
				t.Error("the get has not gone to the old stripe")
			}
		})
		if l.process.Sleep(3 * time.Second); answer.GetGet() == nil {
			t.Errorf("the get was answered with %v", answer)
		}
	})
}

func TestNoTimeIsClosedWhileAnyStripeHasYetToHearOfALease(t *testing.T) {
	t.Parallel()
	alone(t, pb.Version6, func(l *lone) {
		l.split(func() {}, func() {})
		for _, id := range []uint64{2, 3} {
			l.process.Sleep(time.Second)
			l.do(func() {
				before := l.neighbours.closedAt
				l.cfg.Clock.Stamp()
				l.loop.stripeFor(id).untold.add(l.loop.replicas.byID[id])
				if l.heartbeat(); before == 0 || l.neighbours.closedAt != before {
					t.Errorf("the closed time has gone from %d to %d, though range %d may have lost its lease", before, l.neighbours.closedAt, id)
				}
			})
		}
	})
}
