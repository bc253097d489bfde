package consensus

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

type stoppedClock struct{ sched.Runtime }

func (stoppedClock) Mono() time.Duration { return time.Hour }

// leaderOf returns the leader, on node 1, of followers from node 2 on. Each letter is one: fit, overloaded, swamped,
// swamped with a full disk (x) or a spent one (z), or dead and last heard to be swamped. Capitals are learners.
func leaderOf(followers string, room pb.Room) *Group {
	const boot, now = 1, time.Hour
	leases := lease.NewTable(hlc.New(stoppedClock{}), boot, now, func(*lease.Peer) {})
	g := &Group{env: &Env{NodeState: &NodeState{Room: room}, Node: 1}, desc: &pb.Range{Id: 2, Members: []*pb.Member{{Node: 1}}}}
	for i, letter := range followers {
		peer, state := leases.Peer(uint32(i+2)), letter|0x20
		h := &pb.Heartbeat{
			EchoBoot: boot, Echo: int64(now), Epoch: 1, PromisedSent: int64(now), PromisedBound: math.MaxInt64,
			Room:       map[rune]pb.Room{'x': pb.Room_FULL, 'z': pb.Room_SPENT}[state],
			Overloaded: state != 'f', Swamped: state != 'f' && state != 'o',
		}
		if state == 'd' {
			h.Epoch = 0
		}
		leases.Receive(peer, 2, h)
		g.others = append(g.others, &follower{id: uint64(peer.Node), voter: letter == state, peer: peer})
		g.desc.Members = append(g.desc.Members, &pb.Member{Node: peer.Node, Learner: letter != state})
	}
	return g
}

func TestWhomALeaderWaitsFor(t *testing.T) {
	for followers, want := range map[string]uint32{
		"": 0, "ff": 0, "of": 0, "fo": 0, "fd": 0, "oo": 3, "od": 2, "o": 2,
		"sf": 2, "fs": 3, "so": 2, "ffS": 0, "ooF": 3, "ooff": 0, "ooof": 4, "odof": 4,
		"fx": 0, "ox": 2, "dx": 3, "sfX": 2,
	} {
		if node := leaderOf(followers, pb.Room_AMPLE).Pressed(false, false); node != want {
			t.Errorf("%q: waits for node %d, want node %d", followers, node, want)
		}
	}
}

func TestALeaderThatIsBehindRefusesNoSoonerThanItsFollowersLeaders(t *testing.T) {
	for followers, want := range map[string]uint32{"ff": 0, "ooff": 3, "offf": 0, "": 1, "fd": 1, "of": 2, "sf": 2} {
		g := leaderOf(followers, pb.Room_AMPLE)
		if overloaded, swamped := g.Pressed(true, false), g.Pressed(true, true); overloaded != want || swamped != 1 {
			t.Errorf("%q: waits for node %d if overloaded, want node %d, and for node %d if swamped", followers, overloaded, want, swamped)
		}
	}
}

func TestWhomARangeLeavesBehind(t *testing.T) {
	for _, c := range []struct {
		leader    pb.Room
		followers string
		room      pb.Room
		cramped   []uint32
	}{
		{pb.Room_AMPLE, "ff", pb.Room_AMPLE, nil},
		{pb.Room_AMPLE, "fx", pb.Room_AMPLE, []uint32{3}},
		{pb.Room_AMPLE, "xx", pb.Room_FULL, nil},
		{pb.Room_AMPLE, "dx", pb.Room_FULL, nil},
		{pb.Room_AMPLE, "zx", pb.Room_FULL, []uint32{2}},
		{pb.Room_AMPLE, "xxF", pb.Room_FULL, nil},
		{pb.Room_AMPLE, "ffX", pb.Room_AMPLE, []uint32{4}},
		{pb.Room_FULL, "ff", pb.Room_AMPLE, []uint32{1}},
		{pb.Room_FULL, "fd", pb.Room_FULL, nil},
		{pb.Room_SPENT, "xx", pb.Room_FULL, []uint32{1}},
		{pb.Room_SPENT, "zf", pb.Room_SPENT, nil},
	} {
		g := leaderOf(c.followers, c.leader)
		var cramped []uint32
		for _, m := range g.desc.Members {
			if g.Cramped(m.Node) {
				cramped = append(cramped, m.Node)
			}
		}
		if g.Room() != c.room || !slices.Equal(cramped, c.cramped) {
			t.Errorf("%v leading %q: the range is %v without %v, want %v without %v", c.leader, c.followers, g.Room(), cramped, c.room, c.cramped)
		}
	}
}
