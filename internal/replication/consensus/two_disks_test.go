package consensus

import (
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// trio is a leader and two followers, which have committed all that they have. From then on the leader's disk stands still.
type trio struct {
	a, b, c *Group
	wire    []*pb.RangeMessage
}

// newTrio goes through Raft alone, since leases play no part in commits.
func newTrio(t *testing.T) *trio {
	r := new(trio)
	r.a, r.b, r.c = leaderless(t, 1, nil, 0, &r.wire), leaderless(t, 2, nil, 0, &r.wire), leaderless(t, 3, nil, 0, &r.wire)
	_ = r.a.raw.Campaign()
	r.exchange(func(*pb.RangeMessage) bool { return true })
	if r.a.env.AfterSync = func(func()) {}; r.a.applied != 2 {
		t.Fatalf("the leader has applied %d", r.a.applied)
	}
	return r
}

// exchange delivers messages until only those are left that pass does not want.
func (r *trio) exchange(pass func(*pb.RangeMessage) bool) {
	var kept []*pb.RangeMessage
	for groups := []*Group{r.a, r.b, r.c}; ; r.wire = r.wire[1:] {
		for _, g := range groups {
			for g.observe(); g.Advance(); {
			}
		}
		if len(r.wire) == 0 {
			r.wire = kept
			return
		} else if m := r.wire[0]; pass(m) {
			groups[m.To-1].raw.step(m)
		} else {
			kept = append(kept, m)
		}
	}
}

func (idleOwner) Republish() {}

func TestWhenFollowersStandInForTheLeadersDisk(t *testing.T) {
	for name, c := range map[string]struct {
		change bool
		// between runs once B has acknowledged the entry, and before C gets it.
		between func(*trio)
		commits bool
	}{
		"both have the entry":             {between: func(*trio) {}, commits: true},
		"C knows B's present incarnation": {between: func(r *trio) { r.c.env.Leases.HearOf(lease.Incarnation{Node: 2, ID: 1}) }, commits: true},
		"only B has it":                   {between: func(r *trio) { r.wire = nil }},
		"C knows a later incarnation":     {between: func(r *trio) { r.c.env.Leases.HearOf(lease.Incarnation{Node: 2, ID: 2}) }},
		"C knows other members": {between: func(r *trio) {
			r.c.SetRange(&pb.Range{Id: 2, Members: []*pb.Member{{Node: 1}, {Node: 4}, {Node: 3}}})
		}},
		"the leader's disk is far behind": {between: func(r *trio) {
			r.a.log.Append(raftlog.HardState{}, []*pb.LogEntry{{Term: r.a.term, Index: 3, Data: make([]byte, mostUnsynced)}})
		}},
		"it changes the members": {change: true, between: func(*trio) {}},
	} {
		r := newTrio(t)
		if c.change {
			_ = r.a.ProposeChange(raftpb.ConfChangeAddLearnerNode, 4, must((&pb.Commands{Commands: []*pb.Command{{Range: r.a.desc}}}).MarshalVT()))
		} else {
			_ = r.a.Propose([]byte("write"))
		}
		r.exchange(func(m *pb.RangeMessage) bool { return m.To != r.c.id })
		c.between(r)
		r.exchange(func(*pb.RangeMessage) bool { return true })
		if committed := r.a.raw.Commit == 3; committed != c.commits || lastOf(r.a.log).index != 3 {
			t.Errorf("%s: the leader has committed %d of %d", name, r.a.raw.Commit, lastOf(r.a.log).index)
		}
	}
}
