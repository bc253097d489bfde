package consensus

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// logChange appends a change to a generation, or with 0 an ordinary entry.
func logChange(t *testing.T, g *Group, term, index, generation uint64) {
	e := &pb.LogEntry{Term: term, Index: index}
	if generation != 0 {
		commands, err := (&pb.Commands{Commands: []*pb.Command{{Range: voters(generation, 1, 2, 3)}}}).MarshalVT()
		if err == nil {
			e.Data, err = proto.Marshal(&raftpb.ConfChange{Context: commands})
		}
		if e.Type = uint32(raftpb.EntryConfChange); err != nil {
			t.Fatal(err)
		}
	}
	g.log.Append(raftlog.HardState{}, []*pb.LogEntry{e})
}

func TestLoggedChangesFollowTheLog(t *testing.T) {
	g := leaderless(t, 1, terms{2}, 0, new([]*pb.RangeMessage))
	want := func(generations ...uint64) {
		t.Helper()
		var got []uint64
		for _, desc := range g.unapplied() {
			got = append(got, desc.Generation)
		}
		if !slices.Equal(got, generations) {
			t.Fatalf("the changes are %v, want %v", got, generations)
		}
	}
	want()
	logChange(t, g, 2, 3, 7)
	want(7)
	logChange(t, g, 2, 4, 8)
	want(7, 8)
	logChange(t, g, 3, 4, 0) // a later leader replaces the second
	logChange(t, g, 3, 5, 9)
	want(7, 9)
	g.applied = 3
	want(9)
}

// After a crash, every refused request asks what the replica waits for. Reading an entry back allocates.
func TestWaitingReplicaReadsItsLogOnce(t *testing.T) {
	const entries = 2000
	r := restart(t, voters(1, 1, 2, 3), 0)
	for i := range uint64(entries - 1) {
		logChange(t, r.Group, 2, 3+i, 0)
	}
	logChange(t, r.Group, 2, 2+entries, 1)
	r.log.Release(2 + entries)
	allocations := testing.AllocsPerRun(10, func() {
		r.wantAwaits(2, 3)
		r.deliver(&pb.RangeMessage{Kind: pb.RangeMessage_RESYNC, From: member(2)})
		r.leaving()
	})
	if allocations > entries/10 {
		t.Errorf("%v allocations, with %d entries unapplied", allocations, entries)
	}
}
