package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// terms is a log, as the term of each entry after the first, which is of term 1.
type terms []uint64

func (l terms) last() position {
	if len(l) == 0 {
		return position{1, 1}
	}
	return position{l[len(l)-1], uint64(len(l) + 1)}
}

// everyLog returns all logs of up to four entries in terms 2 to 5.
func everyLog() []terms {
	logs := []terms{nil}
	for i := 0; len(logs[i]) < 4; i++ {
		for term := max(2, logs[i].last().term); term <= 5; term++ {
			logs = append(logs, append(slices.Clone(logs[i]), term))
		}
	}
	return logs
}

// coexist reports whether one range could have both logs: each leader started from one place.
func coexist(a, b terms) bool {
	return !slices.ContainsFunc(a, func(term uint64) bool {
		i, j := slices.Index(a, term), slices.Index(b, term)
		return j >= 0 && !slices.Equal(a[:i], b[:j])
	})
}

type idleOwner struct{ Owner }

func (idleOwner) PutsOff([]byte) bool          { return false }
func (idleOwner) Wake()                        {}
func (idleOwner) Apply(uint64, uint64, []byte) {}

// leaderless returns node's replica of a range of three. Its first entries are known to be committed.
func leaderless(t *testing.T, node uint32, l terms, committed int, wire *[]*pb.RangeMessage) *Group {
	disk, err := raftlog.Open(raftlog.Options{FS: vfs.NewMem(), Dir: "raft", SegmentBytes: 4 << 10})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = disk.Close() })
	desc := &pb.Range{Id: 2, Members: []*pb.Member{{Node: 1}, {Node: 2}, {Node: 3}}}
	log := disk.Group(desc.Id, uint64(node), 1, 1)
	for i, term := range l {
		state := raftlog.HardState{Term: uint64(5), Commit: uint64(1 + min(committed, i+1))}
		log.Append(state, []*pb.LogEntry{{Term: term, Index: uint64(i + 2)}})
	}
	g := New(&Env{
		NodeState: &NodeState{}, Node: node, Leases: lease.NewTable(hlc.New(stoppedClock{}), 1, time.Hour, func(*lease.Peer) {}),
		Random: func() uint64 { return 0 }, AfterSync: func(f func()) { f() },
		Send: func(m *pb.RangeMessage) { *wire = append(*wire, m) },
	}, idleOwner{}, &pb.Member{Node: node, Born: 1}, RestartToken{})
	g.Start(log, desc, 1)
	g.election.precedence.over = true
	return g
}

func (g *Group) deliver(m *pb.RangeMessage) {
	for g.Receive(g.env.Leases.Peer(NodeOf(m.From)), m); g.Advance(); {
	}
}

func (g *Group) terms() (l terms) {
	for index := uint64(2); index <= lastOf(g.log).index; index++ {
		term, _ := g.log.Term(index)
		l = append(l, term)
	}
	return l
}

// Entries travel one at a time, and every message arrives again at the end.
func TestBetterLogIsCopied(t *testing.T) {
	logs := everyLog()
	for _, worse := range logs {
		for _, better := range logs {
			if !coexist(worse, better) || !worse.last().before(better.last()) {
				continue
			}
			var wire []*pb.RangeMessage
			a, b := leaderless(t, 1, worse, 0, &wire), leaderless(t, 2, better, 1, &wire)
			groups, term := map[uint64]*Group{1: a, 2: b}, a.term
			a.fetch(2, worse.last())
			b.fetch(1, better.last())
			for i := 0; i != len(wire); i++ { // the wire grows meanwhile
				m := wire[i]
				if m.Kind != pb.RangeMessage_FETCH && m.Kind != pb.RangeMessage_RELAY || i > 20 {
					t.Fatalf("%v from %v: message %d is %v", worse, better, i, m)
				}
				m.Entries = m.Entries[:min(1, len(m.Entries))]
				groups[m.To].deliver(m)
			}
			for _, m := range wire {
				groups[m.To].deliver(m)
			}
			replaced := len(worse) > len(better) || !slices.Equal(worse, better[:len(worse)])
			switch {
			case !slices.Equal(a.terms(), better) || !slices.Equal(b.terms(), better):
				t.Fatalf("%v and %v became %v and %v", worse, better, a.terms(), b.terms())
			case a.applied != 2:
				t.Fatalf("%v from %v: applied %d, where the sender had committed 2", worse, better, a.applied)
			case len(worse) > 0 && replaced != (a.term > term), a.term < better.last().term:
				t.Fatalf("%v from %v: term %d became %d", worse, better, term, a.term)
			}
		}
	}
}

// The answer was asked for by a shorter log, which has since grown past the sender's, or been committed.
func TestLateRelayTakesNothingAway(t *testing.T) {
	for _, tc := range []struct {
		own, relayed terms
		committed    int
	}{
		{own: terms{2, 4}, relayed: terms{2, 3, 3}},
		{own: terms{2, 2, 2}, relayed: terms{2, 2}},
		{own: terms{2, 2}, relayed: terms{2, 3}, committed: 2},
		{own: terms{2, 2}, relayed: terms{3}, committed: 2},
	} {
		var wire []*pb.RangeMessage
		a, b := leaderless(t, 1, tc.own, tc.committed, &wire), leaderless(t, 2, tc.relayed, 0, &wire)
		term := a.term
		a.fetch(2, tc.own[:1].last())
		b.deliver(wire[0])
		if a.deliver(wire[1]); !slices.Equal(a.terms(), tc.own) || a.term != term {
			t.Errorf("%v became %v, in term %d, on hearing of %v", tc.own, a.terms(), a.term, tc.relayed)
		}
	}
}

// A restarted voter goes by a learner's log, so a voter that has not heard of the learner could never be elected.
func TestBetterLogIsCopiedFromAnUnknownMember(t *testing.T) {
	var wire []*pb.RangeMessage
	g := leaderless(t, 1, terms{2}, 0, &wire)
	learner := ID(&pb.Member{Node: 4, Since: 2})
	g.deliver(&pb.RangeMessage{Kind: pb.RangeMessage_FETCH, From: learner, To: 1, LogTerm: 2, Index: 3})
	if len(wire) != 1 || wire[0].Kind != pb.RangeMessage_FETCH || wire[0].To != 4 || wire[0].Index != 2 {
		t.Errorf("the replica sent %v", wire)
	}
}
