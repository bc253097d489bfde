package replica

import (
	"reflect"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// At the stop, the node had range 2 below "m" and the meta range, and no token for the keys from "m" on.
func TestWhichReplicasHaveTokens(t *testing.T) {
	const stopped, later, holder = 7, 9, 1<<32 | 2
	member := consensus.ID(&pb.Member{Node: 1, Since: 3})
	tokens := NewRestartTokens(&pb.CleanStop{Incarnation: stopped, Replicas: []*pb.StoppedReplica{
		{Range: 2, Span: &pb.Span{End: []byte("m")}, Member: member, Holder: holder},
		{Range: pb.MetaRange, Span: &pb.Span{}, Member: member, Holder: holder + 1},
	}})
	for name, c := range map[string]struct {
		id, since, born uint64
		start, end      string
		has             bool
	}{
		"the replica itself":                        {2, 3, 0, "", "m", true},
		"its left half":                             {2, 3, 0, "", "f", true},
		"a half that names the stopped incarnation": {5, 3, stopped, "f", "m", true},
		"a half that names a later incarnation":     {5, 3, later, "f", "m", false},
		"a half that names no incarnation":          {5, 3, 0, "f", "m", false},
		"a half of other keys":                      {6, 3, stopped, "m", "", false},
		"the same range, added again":               {2, 8, later, "", "m", false},
		"a half to which the node was added anew":   {5, 8, stopped, "f", "m", false},
	} {
		var want consensus.RestartToken
		if c.has {
			want = consensus.RestartToken{Incarnation: stopped, Holders: []uint64{holder}}
		}
		desc := &pb.Range{Id: c.id, Span: &pb.Span{Start: []byte(c.start), End: []byte(c.end)}}
		if got := tokens.of(desc, &pb.Member{Node: 1, Since: c.since, Born: c.born}); !reflect.DeepEqual(got, want) {
			t.Errorf("%s has the token %v, want %v", name, got, want)
		}
	}
}

func TestDemotedMemberIsNotPromotedEvenInAHalf(t *testing.T) {
	voter, joining := &pb.Member{Node: 2, Since: 1, Born: 7}, &pb.Member{Node: 2, Since: 1, Born: 7, Learner: true}
	for learner, stays := range map[*pb.Member]bool{joining: true, asLearner(voter, true): false} {
		h := newTestHost(t, &pb.Member{Node: 1, Since: 1}, learner)
		leases, r := h.env.Leases, h.replicas[0]
		leases.Receive(leases.Peer(2), 7, &pb.Heartbeat{Sent: 1, EchoBoot: leases.Incarnation(), Echo: int64(leases.Now())})
		if born := r.bornNow()[1].Born; (born == 7) != stays {
			t.Errorf("in a half, %v is born in %d", learner, born)
		}
		r.Mover.Start(&pb.Order{Generation: 1, Add: 2})
		h.turn()
		h.sync()
		if (r.desc.Member(2) != nil) != stays {
			t.Errorf("after an order to promote %v, the range is %v", learner, r.desc)
		}
	}
}

// Older engine files bring back range 2 from before it split and moved away, and range 3 as an earlier member.
func TestNoTokenForAReplicaWhoseLogIsGone(t *testing.T) {
	const killed = 77
	first, later := &pb.Member{Node: 1, Since: 1, Born: killed}, &pb.Member{Node: 1, Since: 5, Born: killed}
	whole, right := &pb.Range{Id: 2, Span: &pb.Span{}}, &pb.Range{Id: 3, Span: &pb.Span{Start: []byte("m")}}
	tokens := NewRestartTokens(&pb.CleanStop{Incarnation: killed, Replicas: []*pb.StoppedReplica{{Range: 3, Span: right.Span, Member: consensus.ID(later)}, {Range: 2}}})
	if tokens.take(whole, later).Incarnation != 0 {
		t.Error("a removed replica has passed for a new half")
	}
	if tokens.take(&pb.Range{Id: 4, Span: right.Span}, later).Incarnation == 0 {
		t.Error("a new half has no token")
	}
	if tokens.take(right, first).Incarnation != 0 || tokens.take(right, later).Incarnation != 0 {
		t.Error("a token has outlasted its member's log")
	}
}
