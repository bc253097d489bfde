package replica

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
)

func TestRepairsLosePatienceWithALock(t *testing.T) {
	locked, other := []*pb.Span{keys.Point([]byte("a"))}, []*pb.Span{keys.Point([]byte("b"))}
	probe := func(spans []*pb.Span, arm int64) *pb.Request {
		return &pb.Request{Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: spans, Arm: arm}}}
	}
	freeze := func(tag string) *pb.Request {
		f := &pb.Freeze{Name: "f", Added: 1, Spans: locked, Expires: 60_000_000, Filter: &pb.Filter{Tags: []string{tag}}}
		return &pb.Request{Op: &pb.Request_Freeze{Freeze: f}}
	}
	for name, c := range map[string]struct {
		waiter  *pb.Request
		patient bool
	}{
		"a rewind":                 {probe(locked, 1), false},
		"a freeze":                 {freeze("bad"), false},
		"a read":                   {probe(locked, 0), true},
		"a rewind of other keys":   {probe(other, 1), true},
		"a freeze of other writes": {freeze("good"), true},
	} {
		h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
		r, now := h.replicas[0], h.env.Clock.Now()
		submit := func(req *pb.Request) {
			req.Clock = h.env.Clock.Now()
			r.Submit(NewRequest(req, h.mono+time.Minute, func(*pb.Response) {}))
			h.turn()
			h.sync()
		}
		txn := &pb.Txn{Client: 1, Sent: now, Tag: "bad", Then: []*pb.Write{{Key: locked[0].Start}}}
		lock := &pb.Lock{Id: &pb.LockID{Low: 1}, Txn: txn, Spans: locked, Anchor: []byte("afar"), Deadline: now + time.Minute.Microseconds()}
		submit(&pb.Request{Op: &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: lock}}})
		h.wait(time.Second)
		submit(c.waiter)
		if _, patient := r.txns.Overdue(r.lockTable().All()[0]); !patient {
			t.Errorf("%s has no patience with a new lock", name)
		}
		h.wait(commit.RepairPatience)
		if _, patient := r.txns.Overdue(r.lockTable().All()[0]); patient != c.patient {
			t.Errorf("with %s and an old lock, patient is %t", name, patient)
		}
	}
}

func TestFencedRangeSleepsUntilItsFenceIsOverdue(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r, now := h.replicas[0], h.env.Clock.Now()
	lock := &pb.Lock{Id: pb.FenceID(1, 1), Spans: []*pb.Span{keys.All()}, Deadline: now + time.Minute.Microseconds(), Fence: &pb.Fence{Job: 1, Attempt: 1, To: now}}
	r.Submit(NewRequest(&pb.Request{Clock: now, Op: &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: lock}}}, h.mono+time.Minute, func(*pb.Response) {}))
	h.turn()
	h.sync()
	want := func(when string, due bool) {
		t.Helper()
		awake, fence := r.Tick(), r.lockTable().All()[0]
		if fence.Pushing != due || awake {
			t.Errorf("%s: chased=%t, awake=%t", when, fence.Pushing, awake)
		}
		fence.Pushing, h.woken = false, false // as after a chase that has failed
		if r.WatchLocks(); h.woken != due {
			t.Errorf("%s: woken=%t", when, h.woken)
		}
	}
	h.wait(time.Minute - time.Second)
	want("just before the deadline", false)
	h.wait(2 * time.Second)
	want("just after it", true)
	h.extendedTo = lock.Deadline + time.Minute.Microseconds()
	want("once it is extended", false)
	h.wait(time.Minute)
	want("after the extension", true)
}
