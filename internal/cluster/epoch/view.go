package epoch

import (
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// Nodes report about once a second. One that has not for reportLate is asked, and a keeper that
	// then gives no answer for silenceLimit is replaced.
	reportLate   = 1250 * time.Millisecond
	silenceLimit = time.Second
	// smallCluster is the most nodes that a small epoch can have.
	smallCluster = 3
	// redateWithin is how close most wall clocks must come before an epoch is dated again. It is under hlc.DateError,
	// so that clocks which stay near that limit do not change the epoch at every look.
	redateWithin = hlc.DateError * 9 / 10
)

// view is what the meta leader has heard from the nodes. It does no I/O and reads no clock.
type view map[uint32]sighting

type sighting struct {
	// state is the node's last answer that said it was fit, or nil.
	state *pb.KeeperState
	// heard is when that came, and missed when the node first failed to give one after it, or 0.
	heard, missed time.Duration
}

// note takes a node's state, or nil if it did not answer a question that was sent at that time.
func (v view) note(id uint32, at time.Duration, state *pb.KeeperState) {
	if s := v[id]; state.GetFit() {
		v[id] = sighting{state: state, heard: at}
	} else if s.missed == 0 {
		v[id] = sighting{state: s.state, heard: s.heard, missed: at}
	}
}

// due reports whether a node should be asked for its state. One that is known to be down reports by itself when it is back.
func (v view) due(id uint32, now time.Duration) bool {
	s := v[id]
	return s.missed == 0 && (s.state == nil || now-s.heard > reportLate)
}

// answering returns the members that answered when they were last asked.
func (v view) answering(nodes []*pb.Node) answers {
	a := answers{}
	for _, n := range nodes {
		if s := v[n.Id]; s.state != nil && s.missed == 0 && !n.Gone() {
			a[n.Id] = s.state
		}
	}
	return a
}

// agreeing counts the wall clocks that are within a limit of cluster time.
func (a answers) agreeing(limit time.Duration) (count int) {
	for _, state := range a {
		count += flag(within(state.Ahead, limit))
	}
	return count
}

func (a answers) walls(asked int) hlc.Walls {
	w := hlc.Walls{Asked: asked}
	for _, state := range a {
		w.Ahead = append(w.Ahead, time.Duration(state.Ahead)*time.Microsecond)
	}
	return w
}

// lag returns how far most of so many nodes' wall clocks are behind. It is 0 if fewer have answered than the meta range needs:
// the leader has then been cut off, and has little but its own clock to go by.
func (a answers) lag(nodes int, meta *pb.Range) time.Duration {
	if meta == nil || len(a) <= len(meta.Voters())/2 {
		return 0
	}
	return a.walls(nodes).Lag()
}

// confirmed returns the latest time that a majority of so many nodes have reached with an epoch open and their wall clocks in agreement, or 0.
func (a answers) confirmed(e *pb.Epoch, nodes int) int64 {
	var times []int64
	for _, state := range a {
		if state.Open == e.Number && within(state.Ahead, hlc.DateError) {
			times = append(times, state.Now)
		}
	}
	return reachedBy(nodes/2+1, times)
}

// reachedBy returns the latest time that so many of some times have reached, or 0 if they are fewer.
func reachedBy(count int, times []int64) int64 {
	if len(times) < count {
		return 0
	}
	slices.Sort(times)
	return times[len(times)-count]
}

// facts is the rest of what decides the next epoch.
type facts struct {
	now time.Duration
	// members has the nodes that have not left the cluster.
	members []*pb.Node
	meta    *pb.Range
	// soleVoter reports whether a single node may be a quorum of some range.
	soleVoter func() bool
}

// propose returns the epoch that should follow the current one, which may be nil. It returns nil if there is no reason for a change.
func (v view) propose(current *pb.Epoch, f facts) *pb.Epoch {
	answering := v.answering(f.members)
	next := current.Next()
	if current == nil || current.Dated {
		next.Dated = 2*answering.agreeing(hlc.DateError) > len(answering)
	} else { // the clocks that contradicted the time may be among the silent ones
		next.Dated = 2*answering.agreeing(redateWithin) > len(f.members)
	}
	all, live := v.candidates(current, f)
	keepers := smallKeepers(current, f, all, answering)
	if next.Small = keepers != nil; !next.Small {
		keepers = choose(live)
		if next.Dated && 2*len(withoutAstray(keepers)) <= len(keepers) {
			keepers = choose(withoutAstray(live))
		}
	}
	for _, c := range keepers {
		next.Keepers = append(next.Keepers, &pb.Epoch_Keeper{Node: c.Id, Incarnation: c.incarnation})
	}
	same := func(a, b *pb.Epoch_Keeper) bool { return a.Node == b.Node && a.Incarnation == b.Incarnation }
	if len(keepers) == 0 || len(answering) == 0 ||
		current != nil && next.Small == current.Small && next.Dated == current.Dated && slices.EqualFunc(next.Keepers, current.Keepers, same) {
		return nil
	}
	return next
}

// candidates describes all the members, and those that may be chosen.
func (v view) candidates(current *pb.Epoch, f facts) (all, live []candidate) {
	for _, n := range f.members {
		s, keeper := v[n.Id], current.Keeper(n.Id)
		c := candidate{
			Node: n, incarnation: keeper.GetIncarnation(), astray: !within(s.state.GetAhead(), hlc.DateError),
			unwilling: s.state.GetUnwilling() || n.State != pb.Node_ACTIVE, inMeta: f.meta.Member(n.Id) != nil, incumbent: keeper != nil,
		}
		if s.state != nil {
			c.incarnation = s.state.Incarnation
		}
		all = append(all, c)
		up := s.state != nil && s.missed == 0 || c.incumbent && (s.missed == 0 || f.now-s.missed < silenceLimit)
		if up && n.State != pb.Node_DECOMMISSIONING {
			live = append(live, c)
		}
	}
	return all, live
}

// smallKeepers returns the nodes of a small epoch, or nil if the cluster cannot have one.
func smallKeepers(current *pb.Epoch, f facts, all []candidate, answering answers) []candidate {
	if len(all) > smallCluster {
		return nil
	}
	// A node that has joined a small epoch's cluster holds no replica yet. Unless it is running, it would only raise the quorum.
	all = slices.DeleteFunc(all, func(c candidate) bool { return current.GetSmall() && !c.incumbent && answering[c.Id] == nil })
	// While a cluster grows from one node to three, a range that is still on the first alone shares no node with the other two.
	// It may have been upgraded in that state, so the first epoch is no exception.
	settled := current.GetSmall() && !slices.ContainsFunc(all, func(c candidate) bool { return !c.incumbent })
	if len(all) == smallCluster && !settled && f.soleVoter() {
		return nil
	}
	return all
}

func withoutAstray(some []candidate) []candidate {
	return slices.DeleteFunc(slices.Clone(some), func(c candidate) bool { return c.astray })
}
