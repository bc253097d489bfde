package replica

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The new half stores nothing more until it has a leader. If it forgot its last rewind in a crash before that,
// it would collect the history that an undo needs.
func TestACrashJustAfterASplitLosesNoState(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	r := h.replicas[0]
	r.applied.Threshold, r.applied.Collected, r.applied.FirstWrite, r.applied.LastWrite, r.applied.Rewound = 2, 1, 3, 5, 4
	h.splitAt("m")
	h.start()
	left, right := h.replicas[0].applied, h.replicas[1].applied
	if right.Index != 1 || !keys.Contains(h.replicas[1].desc.Span, []byte("m")) {
		t.Fatalf("the new half has applied %v", right)
	}
	if right.Index, right.Term = left.Index, left.Term; right.String() != left.String() || right.Rewound != 4 {
		t.Errorf("the new half has %v, and the old %v", right, left)
	}
}

// splitAt returns once the split has been applied.
func (h *testHost) splitAt(key string) {
	answered := false
	h.replicas[0].Submit(NewRequest(&pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: []byte(key)}}}, 2*h.mono, func(*pb.Response) { answered = true }).WithHalf(3, 0))
	for h.turn(); !answered; {
		h.syncOnce()
	}
}

// The engine has lost the split in a crash, and the node hears that it has left the left half before it has applied it again.
func TestRemovalWaitsForASplitToBeAppliedAgain(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	h.Fatal(h.env.Batch.Commit())
	h.skipCommits = true
	h.splitAt("m")
	h.env.Batch, h.skipCommits = h.engine.NewBatch(), false
	h.reopenLog()
	h.start()
	whole, by := h.replicas[0], &pb.Range{Id: 2, Span: &pb.Span{End: []byte("m")}, Generation: 9, Members: []*pb.Member{{Node: 2, Since: 3}}}
	tell := func() {
		whole.Group().Receive(h.env.Leases.Peer(2), &pb.RangeMessage{Range: 2, Kind: pb.RangeMessage_REMOVED, Descriptors: []*pb.Range{by}})
	}
	if tell(); whole.Stopped() {
		t.Fatalf("the replica was destroyed with the keys %s", keys.Format(whole.desc.Span))
	}
	h.turn()
	if tell(); !whole.Stopped() || len(h.replicas) != 2 || h.replicas[1].Stopped() {
		t.Errorf("the left half is removed: %v, and there are %d halves", whole.Stopped(), len(h.replicas))
	}
}

func TestHalfThatHasComeAndGoneStaysGone(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	by := &pb.Range{Id: 3, Span: &pb.Span{Start: []byte("m")}, Generation: 9, Members: []*pb.Member{{Node: 2, Since: 3}}}
	WriteTombstone(h.env.Batch, by, by)
	h.tombstones = map[uint64]*pb.Range{3: by}
	h.splitAt("m")
	h.Fatal(h.env.Batch.Commit())
	records, err := h.engine.Records()
	h.Fatal(err)
	if left, _ := Tombstone(records[3]); left == nil || len(h.replicas) != 1 {
		t.Errorf("there are %d replicas, and the half has the records %q", len(h.replicas), records[3])
	}
}

// The release with format 2 could store this.
func TestHalfBesideItsTombstoneLoads(t *testing.T) {
	h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
	h.splitAt("m")
	h.env.Batch.SetRecord(3, tombstoneKey, encode(&pb.Range{Id: 3, Generation: 9}))
	if h.start(); len(h.replicas) != 2 {
		t.Errorf("%d replicas were loaded", len(h.replicas))
	}
}

func TestHistoryThatWillGoSplitsOnlyAnOvergrownRange(t *testing.T) {
	const size, horizon, round = 1000, 10_000, 100
	for name, c := range map[string]struct {
		applied *pb.Applied
		pinned  pinnedSet
		most    uint64
	}{
		"in the window":            {&pb.Applied{FirstWrite: horizon + 1}, nil, size},
		"awaiting its round":       {&pb.Applied{FirstWrite: horizon - round}, nil, size},
		"never written":            {&pb.Applied{}, nil, size},
		"all pinned":               {&pb.Applied{FirstWrite: horizon - 2*round}, nil, 4 * size},
		"partly pinned":            {&pb.Applied{FirstWrite: horizon}, pinnedSet{{}}, 4 * size},
		"released, but still here": {&pb.Applied{FirstWrite: horizon, Threshold: horizon}, nil, 4 * size},
	} {
		h := newTestHost(t, &pb.Member{Node: 1, Since: 1})
		h.env.Window.Policy = &pb.Policy{Horizon: horizon, Settings: &pb.Settings{RangeBytes: size, Retention: round * stepsPerWindow}}
		r := h.replicas[0]
		r.applied, r.pinned = c.applied, c.pinned
		for _, bytes := range []uint64{c.most, c.most + 4} {
			r.applied.Bytes = bytes
			if _, splits := r.PlanSplit(); splits != (bytes > c.most) {
				t.Errorf("with history %s, a range of %d bytes splits: %v", name, bytes, splits)
			}
		}
	}
}
