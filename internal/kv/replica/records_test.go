package replica

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
)

// After a failover every caller retries at once, and the loop must go on renewing its leases.
func TestRetriesFindTheirReceiptsAmongAMillion(t *testing.T) {
	const receipts, retries = 1_000_000, 3000
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r, now := h.replicas[0], h.env.Clock.Now()
	txn := func(i int) *pb.Txn {
		return &pb.Txn{Client: 7, Sequence: uint64(i), Attempt: 1, Start: now, Sent: now, Anchor: []byte("k"), Otherwise: []*pb.Write{{Key: []byte("k")}}}
	}
	for i := 1; i <= receipts; i++ {
		r.decisions.table.Add(commit.ReceiptOf(txn(i), []byte("k"), &pb.Outcome{At: int64(i)}))
	}
	// Whatever walks the table, or looks into a receipt that no retry asks for, now meets a nil pointer.
	others := r.decisions.table.All()[:receipts-retries]
	for i, d := range others {
		d.Decision, others[i] = nil, nil
	}
	// A search that only compares pointers would not. It shows in this thread's CPU time, which leaves out any wait for a core.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	began, found := threadTime(t), 0
	for i := receipts; i > receipts-retries; i-- {
		r.Submit(NewRequest(&pb.Request{Op: &pb.Request_Txn{Txn: txn(i)}}, 2*h.mono, func(resp *pb.Response) {
			if found++; resp.GetTxn().GetAt() != int64(i) {
				t.Fatalf("retry %d was answered %v", i, resp)
			}
		}))
		if i%1000 == 0 { // only so many may wait
			h.turn()
		}
	}
	if h.turn(); found != retries {
		t.Errorf("%d of %d retries were answered", found, retries)
	}
	if took := threadTime(t) - began; took > 3*time.Second {
		t.Errorf("the retries took %v of CPU", took)
	}
}

func threadTime(t *testing.T) time.Duration {
	var now unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now); err != nil {
		t.Fatal(err)
	}
	return time.Duration(now.Nano())
}

func TestReleasedFreezeKeepsNoKeysAndStillWins(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r, f := h.replicas[0], &pb.Freeze{Name: "f", Added: 1, Expires: 1 << 60}
	for i := range 9000 {
		f.Spans = append(f.Spans, keys.Point(fmt.Appendf(nil, "%05d", i)))
	}
	released := f.CloneVT()
	released.Released = true
	for _, arrived := range []*pb.Freeze{f, released, f} {
		r.freezes.apply(r.records(), arrived, r.applied.Stamp)
	}
	h.splitAt("04000")
	for _, half := range h.replicas {
		if len(half.freezes) != 1 || !half.freezes[0].Released || half.freezes[0].SizeVT() > 100 {
			t.Errorf("range %d keeps %.200v", half.desc.Id, fmt.Sprint(half.freezes))
		}
	}
}

func TestExpiredFreezesGoWhenTheThresholdRises(t *testing.T) {
	r := newTestHost(t, &pb.Member{Node: 1, Since: 1}).replicas[0]
	now := r.applied.Stamp
	for i, released := range []bool{true, false, true} {
		r.freezes.apply(r.records(), &pb.Freeze{Name: "f", Added: int64(1 + i), Spans: []*pb.Span{keys.All()}, Expires: now + int64(1+i), Released: released}, r.applied.Stamp)
	}
	r.applied.Stamp += 2
	if r.applyThresholds(&pb.Command{Threshold: 1}); len(r.freezes) != 1 || r.freezes[0].Added != 3 {
		t.Errorf("the range keeps %v", r.freezes)
	}
}
