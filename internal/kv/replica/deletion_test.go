package replica

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// deletions are in two ranges of 100 keys each, which are deleted one to a step.
type deletionHost struct{ *testHost }

func newDeletions(t *testing.T) deletionHost {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	for i := range 200 {
		h.env.Batch.Write(mvcc.User, fmt.Appendf(nil, "%c%03d", 'a'+i%2, i), 1, mvcc.Stored{Exists: true, Count: 1})
	}
	h.splitAt("b")
	h.elect()
	return deletionHost{h}
}

// submit returns where the answer will be.
func (h deletionHost) submit(r *Replica, req *pb.Request) **pb.Response {
	answer := new(*pb.Response)
	r.Submit(NewRequest(req, 100*h.mono, func(resp *pb.Response) { *answer = resp }))
	return answer
}

func (h deletionHost) run(turns int) {
	for range turns {
		for _, r := range h.replicas {
			r.Tick()
		}
		h.turn()
		h.syncOnce()
	}
}

func (h deletionHost) prepare(r *Replica) error { return h.prepareSpan(r, 1, r.desc.Span) }

func (h deletionHost) prepareSpan(r *Replica, id uint64, span *pb.Span) error {
	answer := h.submit(r, &pb.Request{Op: &pb.Request_Prepare{Prepare: &pb.Prepare{Lock: &pb.Lock{
		Id: &pb.LockID{Low: id}, Spans: []*pb.Span{span}, Anchor: []byte("z"), Deadline: h.env.Clock.Now() + 60e6,
		Txn: &pb.Txn{Start: h.env.Clock.Stamp(), Sent: h.env.Clock.Stamp(), Then: []*pb.Write{{Kind: pb.Write_DELETE_SPAN, Key: span.Start, End: span.End}}},
	}}}})
	if h.run(5); (*answer).Error != nil {
		return (*answer).Error
	}
	return nil
}

func (h deletionHost) commitBoth() {
	for _, r := range h.replicas {
		h.Fatal(h.prepare(r))
	}
	outcome := &pb.Outcome{At: h.env.Clock.Stamp(), Succeeded: true, Count: 200}
	for _, r := range h.replicas {
		h.submit(r, &pb.Request{Op: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: &pb.LockID{Low: 1}, Spans: []*pb.Span{r.desc.Span}, Outcome: outcome}}})
	}
}

// left returns how many keys each range has yet to delete.
func (h deletionHost) left() (counts [2]int) {
	for i, r := range h.replicas {
		reader, err := r.Reader()
		h.Fatal(err)
		h.Fatal(reader.EachLive(r.desc.Span, 1000, func([]byte) { counts[i]++ }))
		h.Fatal(reader.Close())
	}
	return counts
}

func TestShortDiskDeletesOneRangeAtATimeAndASpentOneWaits(t *testing.T) {
	h := newDeletions(t)
	h.env.Settling = SettleOverdue
	h.commitBoth()
	if h.run(20); h.left()[0] == 100 || h.left()[1] != 100 {
		t.Fatalf("on a short disk, %v are left", h.left())
	}
	h.env.Room = pb.Room_SPENT
	h.run(5)
	before := h.left()
	if h.run(20); h.left() != before || before[0] == 0 {
		t.Fatalf("on a spent disk, %v became %v", before, h.left())
	}
	h.env.Room = pb.Room_FULL
	if h.run(1000); h.left() != [2]int{} || h.replicas[0].locks.len()+h.replicas[1].locks.len() > 0 {
		t.Errorf("with room again, %v are left, or locks", h.left())
	}
}

func TestDeletionThatCouldSpendTheDiskInOneRangeIsRefused(t *testing.T) {
	h := newDeletions(t)
	h.env.MostDeleted = 399
	if err := h.prepare(h.replicas[0]); !pb.Is(err, pb.Code_DISK_FULL) {
		t.Errorf("400 bytes of keys: %v", err)
	}
	h.env.MostDeleted = 400
	h.Fatal(h.prepare(h.replicas[1]))
}

func TestCrampedDiskBeginsNoRangeUntilTheLastHasGivenItsRoomBack(t *testing.T) {
	h := newDeletions(t)
	h.env.Settling, h.env.Cramped, h.env.MostUncollected = SettleNone, true, 400
	h.commitBoth()
	if h.run(1000); h.left() != [2]int{0, 100} || h.replicas[0].locks.len() > 0 {
		t.Fatalf("before the first range was collected, %v are left, or its lock", h.left())
	}
	h.replicas[0].applied.Collected, h.env.MostUncollected = h.env.Clock.Stamp(), 0
	if h.run(100); h.left()[1] != 100 {
		t.Fatalf("before it was compacted, %v are left", h.left())
	}
	h.env.MostUncollected = 400
	if h.run(20); h.left()[1] == 100 {
		t.Fatal("the second range has not begun")
	}
	h.env.MostUncollected = 0
	if h.run(1000); h.left() != [2]int{} || h.replicas[1].locks.len() > 0 {
		t.Errorf("of a range that had begun, %v are left, or its lock", h.left())
	}
}

func TestDeletionsInOneRangeShareItsRoom(t *testing.T) {
	h := newDeletions(t)
	h.env.MostDeleted = 399
	r, low, high := h.replicas[0], &pb.Span{Start: []byte("a"), End: []byte("a100")}, &pb.Span{Start: []byte("a100"), End: []byte("b")}
	h.Fatal(h.prepareSpan(r, 1, low))
	if err := h.prepareSpan(r, 2, high); !pb.Is(err, pb.Code_DISK_FULL) {
		t.Fatalf("200 bytes of keys beside 200 more: %v", err)
	}
	outcome := &pb.Outcome{At: h.env.Clock.Stamp(), Succeeded: true, Count: 50}
	h.submit(r, &pb.Request{Op: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: &pb.LockID{Low: 1}, Spans: []*pb.Span{low}, Outcome: outcome}}})
	h.run(500)
	h.Fatal(h.prepareSpan(r, 3, high))
}

// mayBegin asks a replica in the next turn.
func (h *testHost) mayBegin(r *Replica) bool {
	run(&h.deferred)
	h.env.ReviewDeletions()
	return r.deletions.mayBeginDeleting()
}

func TestCrampedDiskWaitsForNoStalledDeletionAndHoldsNoRecordsUp(t *testing.T) {
	h := newDeletions(t)
	h.env.Cramped, h.env.MostUncollected = true, 400
	stalled, next := h.replicas[0], h.replicas[1]
	h.Fatal(h.prepare(stalled))
	if stalled.deletions.noteDeleted(400, h.env.Clock.Stamp()); h.mayBegin(next) {
		t.Error("a range may begin beside one that has just taken a step")
	}
	if meta := (&Replica{env: h.env, state: newState(&pb.Range{Id: pb.MetaRange})}); !(&deletions{r: meta}).mayBeginDeleting() {
		t.Error("the meta range waits")
	}
	if stalled.deletions.deleted.stepped -= stalledAfter + 1; !h.mayBegin(next) {
		t.Error("a range waits for one whose deletion has stalled")
	}
}

func TestCrampedDiskHoldsNoSmallDeletionBack(t *testing.T) {
	for found, want := range map[int][2]int{799: {100, 100}, 800: {}} {
		h := newDeletions(t)
		h.env.Settling, h.env.Cramped = SettleNone, true
		h.commitBoth()
		h.env.FoundBytes = found
		if h.run(1000); h.left() != want {
			t.Errorf("of 800 bytes of keys in all, %v are left if %d are few", h.left(), found)
		}
	}
}

func TestDeletionThatIsHeldBackHoldsNoOtherUp(t *testing.T) {
	h := newDeletions(t)
	h.env.Settling, h.env.Cramped = SettleNone, true
	h.commitBoth()
	h.replicas[1].deletions.noteDeleted(1, h.env.Clock.Stamp())
	h.replicas[1].deletions.deleted.largeAt = h.env.Clock.Stamp()
	if h.run(1000); h.left() != [2]int{100, 0} {
		t.Errorf("only the second range has begun, and %v are left", h.left())
	}
}

func TestDeletionFromWhenThereWasRoomCountsOnlyOnceItIsDue(t *testing.T) {
	h := newDeletions(t)
	earlier, next, at := h.replicas[0], h.replicas[1], h.env.Clock.Stamp()
	earlier.deletions.noteDeleted(400, at)
	if h.env.Cramped, h.env.MostUncollected = true, 400; !h.mayBegin(next) {
		t.Error("a range waits for the window to pass")
	}
	if earlier.applied.Threshold = at; h.mayBegin(next) {
		t.Error("a range may begin ahead of collection")
	}
}

func TestCrampedDiskHoldsNoDeletionBackWhileARewindWaitsForIt(t *testing.T) {
	h := newDeletions(t)
	h.env.Settling, h.env.Cramped = SettleNone, true
	to := h.env.Clock.Stamp()
	h.commitBoth()
	arm := func(r *Replica) **pb.Response {
		return h.submit(r, &pb.Request{Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: []*pb.Span{r.desc.Span}, Arm: to}}})
	}
	h.run(20)
	answer := arm(h.replicas[1])
	if h.run(1000); h.left() != [2]int{100, 0} || *answer == nil || (*answer).Error != nil {
		t.Fatalf("with a rewind of the second range, %v are left, and it is told %v", h.left(), *answer)
	}

	h.env.Room = pb.Room_SPENT
	arm(h.replicas[0])
	if h.run(100); h.left()[0] != 100 {
		t.Fatalf("on a spent disk, %v are left", h.left())
	}
	h.env.Room, intentOf(h.replicas[0].lockTable().All()[0]).deleting.awaitedUntil = pb.Room_FULL, 0
	if !h.replicas[0].deletions.holdsBack(h.replicas[0].lockTable().All()[0]) {
		t.Error("a deletion goes on for a rewind that no longer waits")
	}
}

func TestOtherDeletionsInARangeLetNoLargeOneBegin(t *testing.T) {
	h := newDeletions(t)
	r := h.replicas[0]
	commit := func(id, count uint64, from, to string) {
		span := &pb.Span{Start: []byte(from), End: []byte(to)}
		h.Fatal(h.prepareSpan(r, id, span))
		outcome := &pb.Outcome{At: h.env.Clock.Stamp(), Succeeded: true, Count: count}
		h.submit(r, &pb.Request{Op: &pb.Request_Resolve{Resolve: &pb.Resolve{Id: &pb.LockID{Low: id}, Spans: []*pb.Span{span}, Outcome: outcome}}})
		h.run(500)
	}
	commit(1, 10, "a", "a020")
	h.env.Settling, h.env.Cramped = SettleNone, true
	if commit(2, 50, "a100", "b"); h.left()[0] != 90 {
		t.Fatalf("after an earlier large deletion, %v are left", h.left())
	}
	if commit(3, 5, "a020", "a030"); h.left()[0] != 85 {
		t.Errorf("after a later small deletion, %v are left", h.left())
	}
}

func TestSteadyDeletionsDoNotKeepACollectedOneCounted(t *testing.T) {
	h := newDeletions(t)
	r := h.replicas[0]
	h.env.Cramped = true
	const purge, trim, window = 1_000_000, 10, 5
	began := h.env.Clock.Stamp()
	r.deletions.noteDeleted(purge, began)
	for i := int64(1); i < 10*window; i++ {
		r.deletions.noteDeleted(trim, began+i)
		run(&h.deferred)
		r.applied.Collected = began + i - window
		least, most := trim*min(i, window), int64(2*window*trim)
		if i < window {
			least, most = least+purge, least+purge
		}
		if counted := int64(h.env.uncollectedBytes()); counted < least || counted > most {
			t.Fatalf("after %d trims, %d bytes count, and not %d to %d", i, counted, least, most)
		}
	}
}
