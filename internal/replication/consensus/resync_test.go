package consensus

import (
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

const stoppedIncarnation, stoppedTurn = 77, 500

// restarted is node 1's replica after a start. Its log ends at entry 2 of term 2, and its term is 5.
type restarted struct {
	*Group
	t    *testing.T
	wire []*pb.RangeMessage
}

func voters(generation uint64, nodes ...uint32) *pb.Range {
	desc := &pb.Range{Id: 2, Generation: generation}
	for _, node := range nodes {
		desc.Members = append(desc.Members, &pb.Member{Node: node, Since: 1})
	}
	return desc
}

func member(node uint32) uint64 { return ID(&pb.Member{Node: node, Since: 1}) }

// restart gives the replica a token if holder is not 0.
func restart(t *testing.T, desc *pb.Range, holder uint32) *restarted {
	r := &restarted{t: t}
	old := leaderless(t, 1, terms{2}, 0, &r.wire)
	var token RestartToken
	if holder != 0 {
		token = RestartToken{Incarnation: stoppedIncarnation, Turn: stoppedTurn, Holders: []uint64{member(holder)}}
	}
	r.Group = New(old.env, idleOwner{}, desc.Members[0], token)
	r.Start(old.log, desc, 1)
	r.env.Leases.Advance(r.now() + lease.Quiet)
	return r
}

// hear delivers a node's answer. Unless m says otherwise, the node has the same log and members.
func (r *restarted) hear(node uint32, m *pb.RangeMessage) {
	m.Kind, m.From, m.To, m.Nonce = pb.RangeMessage_WITNESS, member(node), r.id, r.resync.nonce
	if m.Descriptors == nil {
		m.Descriptors = []*pb.Range{r.desc}
	}
	if m.Index == 0 {
		m.LogTerm, m.Index = 2, 2
	}
	r.deliver(m)
}

func (r *restarted) wantAwaits(nodes ...uint32) {
	r.t.Helper()
	if got := r.Awaits(); !slices.Equal(got, nodes) {
		r.t.Fatalf("it waits for %v, want %v", got, nodes)
	}
}

// wantVote has node 2 stand in a term, with a log that ends at an index of term 2.
func (r *restarted) wantVote(term, index uint64, want bool) {
	r.t.Helper()
	r.wire = nil
	r.deliver(&pb.RangeMessage{From: member(2), To: r.id, Type: uint32(raftpb.MsgVote), Term: term, LogTerm: 2, Index: index})
	got := slices.ContainsFunc(r.wire, func(m *pb.RangeMessage) bool { return m.Type == uint32(raftpb.MsgVoteResp) && !m.Reject })
	if got != want {
		r.t.Fatalf("asked in term %d by a log of %d entries, it votes: %v", term, index, got)
	}
}

func TestResyncNeedsEveryOtherVoter(t *testing.T) {
	r := restart(t, voters(1, 1, 2, 3, 4, 5), 0)
	for node := uint32(2); node <= 4; node++ {
		r.hear(node, &pb.RangeMessage{})
	}
	r.wantAwaits(5)
	r.wantVote(6, 2, false)
	r.hear(5, &pb.RangeMessage{})
	r.wantVote(6, 2, true)
}

func TestResyncedReplicaVotesAboveItsFloorAndInALaterTerm(t *testing.T) {
	r := restart(t, voters(1, 1, 2, 3), 0)
	r.hear(2, &pb.RangeMessage{})
	r.hear(3, &pb.RangeMessage{Term: 8, LogTerm: 2, Index: 4})
	r.wantAwaits(3)
	r.wantVote(8, 4, false)
	r.wantVote(9, 3, false)
	r.wantVote(9, 4, true)
}

func TestLearnersLogCountsTowardsTheFloor(t *testing.T) {
	desc := voters(1, 1, 2, 3, 4)
	desc.Members[3].Learner = true
	r := restart(t, desc, 0)
	r.hear(4, &pb.RangeMessage{LogTerm: 2, Index: 3})
	r.hear(2, &pb.RangeMessage{})
	r.hear(3, &pb.RangeMessage{})
	r.wantVote(6, 2, false)
	r.wantVote(6, 3, true)
}

func TestFloorFallsWhenAnUnsyncedEntryIsLost(t *testing.T) {
	r := restart(t, voters(1, 1, 2, 3), 0)
	r.hear(2, &pb.RangeMessage{})
	r.hear(3, &pb.RangeMessage{LogTerm: 2, Index: 3})
	r.hear(3, &pb.RangeMessage{})
	r.wantVote(6, 2, true)
}

func TestResyncFollowsTheMembers(t *testing.T) {
	r := restart(t, voters(1, 1, 2, 3), 0)
	r.hear(2, &pb.RangeMessage{Descriptors: []*pb.Range{voters(4, 1, 2, 4), voters(5, 1, 2, 4, 5)}})
	r.wantAwaits(4, 5)
}

func TestAnswerToAnEarlierIncarnationIsIgnored(t *testing.T) {
	r := restart(t, voters(1, 1, 2), 0)
	r.deliver(&pb.RangeMessage{Kind: pb.RangeMessage_WITNESS, From: member(2), Nonce: r.resync.nonce + 1, Descriptors: []*pb.Range{r.desc}})
	r.wantAwaits(2)
}

func TestWhoeverSpeaksOfTheRangeIsAsked(t *testing.T) {
	r := restart(t, voters(1, 1, 2, 3), 0)
	r.deliver(&pb.RangeMessage{From: ID(&pb.Member{Node: 9, Since: 6}), To: r.id, Type: uint32(raftpb.MsgHeartbeat), Term: 7})
	r.Tick(false)
	if !slices.ContainsFunc(r.wire, func(m *pb.RangeMessage) bool { return m.Kind == pb.RangeMessage_RESYNC && m.To == 9 }) {
		t.Errorf("it sent only %v", r.wire)
	}
}

func TestRestartToken(t *testing.T) {
	three, returned, demoted := voters(1, 1, 2, 3), voters(6, 1, 2, 3), voters(2, 1, 2, 3)
	returned.Members[1].Since, demoted.Members[1].Learner = 5, true
	for name, c := range map[string]struct {
		from        uint32
		previous    uint64
		descriptors []*pb.Range
		admitted    bool
	}{
		"the holder vouches":                     {2, stoppedIncarnation, []*pb.Range{three}, true},
		"the holder has met a later incarnation": {2, stoppedIncarnation + 1, []*pb.Range{three}, false},
		"the holder has restarted":               {2, 0, []*pb.Range{three}, false},
		"another voter vouches":                  {3, stoppedIncarnation, []*pb.Range{three}, false},
		"the holder has left and returned":       {2, stoppedIncarnation, []*pb.Range{returned}, false},
		"the holder's demotion is logged":        {2, stoppedIncarnation, []*pb.Range{three, demoted}, false},
		"the two are not a quorum any more":      {2, stoppedIncarnation, []*pb.Range{three, voters(2, 1, 2, 3, 4)}, false},
		"the third voter has been replaced":      {2, stoppedIncarnation, []*pb.Range{voters(5, 1, 2, 4)}, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := restart(t, three, 2)
			r.hear(c.from, &pb.RangeMessage{PreviousIncarnation: c.previous, Descriptors: c.descriptors})
			r.wantVote(5, 2, false)
			r.wantVote(6, 2, c.admitted)
		})
	}
}

func TestTrustAdmitsAndEndsTheFloor(t *testing.T) {
	for _, answered := range [][]uint32{nil, {3}, {2, 3}} {
		r := restart(t, voters(1, 1, 2, 3), 0)
		for _, node := range answered {
			r.hear(node, &pb.RangeMessage{LogTerm: 2, Index: 9})
		}
		r.env.Trust = &pb.Trust{Stopped: []uint32{2, 3}}
		r.tickResync()
		r.wantAwaits()
		r.wantVote(5, 2, false)
		r.wantVote(6, 2, true)
	}
}

func TestTrustExcusesOnlyTheNodesThatItNames(t *testing.T) {
	r := restart(t, voters(1, 1, 2, 3, 4), 0)
	r.env.Trust = &pb.Trust{Stopped: []uint32{4, 9}}
	r.tickResync()
	r.wantAwaits(2, 3)
	r.hear(2, &pb.RangeMessage{})
	r.hear(3, &pb.RangeMessage{LogTerm: 2, Index: 9})
	r.wantVote(6, 2, false)
	r.wantVote(6, 9, true)
}

func TestSoleVoterWaitsForEveryNodeThatItKnowsOf(t *testing.T) {
	r := restart(t, voters(1, 1), 0)
	r.env.Others = func() ([]uint32, bool) { return []uint32{2, 3}, false }
	r.hear(3, &pb.RangeMessage{Descriptors: []*pb.Range{{}}})
	for range 4 * stuckAfter {
		r.env.Leases.Advance(r.now() + askEvery)
		r.tickResync()
	}
	r.wantAwaits(2)
}

func TestBirthAdmitsOnlyTheIncarnationThatItNames(t *testing.T) {
	for born, admitted := range map[uint64]bool{0: false, 1: true, 3: false} {
		desc := voters(1, 1, 2, 3)
		desc.Members[0].Born = born
		restart(t, desc, 0).wantVote(5, 2, admitted)
	}
}

func TestLogHasTheResyncedTermOnceThereIsAToken(t *testing.T) {
	r := restart(t, voters(1, 1, 2, 3), 0)
	r.hear(2, &pb.RangeMessage{})
	r.hearAnswer(3, &pb.RangeMessage{Term: 9, Nonce: r.resync.nonce, Descriptors: []*pb.Range{r.desc}})
	if len(r.Vouchers()) != 2 || r.log.HardState().Term != 9 {
		t.Errorf("%v may vouch, for a log in term %d; the next incarnation must not vote in term 9 again", r.Vouchers(), r.log.HardState().Term)
	}
}

// Node 2 alone is in touch.
func TestHolderIsNamedOnlyOnceTheFloorIsReached(t *testing.T) {
	r := restart(t, voters(1, 1, 2, 3), 0)
	leases := r.env.Leases
	leases.Receive(leases.Peer(2), 9, &pb.Heartbeat{Sent: 1, EchoBoot: leases.Incarnation(), Echo: int64(r.now()), Epoch: 1, PromisedSent: int64(r.now())})
	want := func(when string, holder uint64) {
		if got := r.Holder(); got != holder {
			t.Errorf("%s the holder is %x, want %x", when, got, holder)
		}
	}
	want("before it is admitted", 0)
	r.hear(2, &pb.RangeMessage{})
	r.hear(3, &pb.RangeMessage{LogTerm: 2, Index: 3})
	want("below its floor", 0)
	r.log.Append(raftlog.HardState{}, []*pb.LogEntry{{Term: uint64(2), Index: uint64(3)}})
	want("at its floor", member(2))
}
