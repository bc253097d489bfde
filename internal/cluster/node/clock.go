package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Cluster time is stepped on two occasions only: when nodes start and none of them knows it, and when an
// operator says so. In between, the meta range's leader compares it with every node's wall clock and has all
// nodes slew it. No node goes by its own neighbours, since a few wrong clocks can be a majority of those.

const (
	// startSample bounds the nodes that a starting one first asks for the time.
	startSample = 31
	// startPatience is how long nodes that start wait for one more wall clock, while no majority agrees.
	startPatience = 3 * time.Second
	// firstAsk is how long a starting node first waits for answers, and askPause how long it rests between tries.
	firstAsk = 400 * time.Millisecond
	askPause = 50 * time.Millisecond
	// steerEvery is the time between two comparisons.
	steerEvery = 3 * time.Second
	// longestSlew is what can be slewed in two of those, so that slewing ends when they do.
	longestSlew = 2 * steerEvery / hlc.SlewShare
	// quartzSlew is what two quartz clocks can drift apart in one. The margin for silent nodes allows for that much again.
	quartzSlew = steerEvery / 10_000
)

// keepTime sets the node's clock, and then steers the cluster's whenever the node leads the meta range.
func (m *member) keepTime() {
	m.setClock()
	// reference is the time by the wall clocks less the monotonic clock, or 0.
	var reference int64
	disagreed, back, forth := false, longestSlew, longestSlew
	for sched.Sleep(m.ctx, m.rt, steerEvery) {
		if m.guess.from.Load() != 0 {
			_ = m.settleGuess(m.readClocks(m.ctx, m.activeNodes(), 0, nil).Walls) // it is tried again
		}
		if _, leading := m.store.MetaRoute(); !leading {
			reference = 0
			continue
		}
		if reference != 0 {
			now := m.clock.Read()
			reference = min(max(reference+m.rt.Mono().Microseconds(), now-back.Microseconds()), now+forth.Microseconds())
		}
		asked := m.clock.Read()
		r := m.readClocks(m.ctx, m.activeNodes(), reference, nil)
		walls := r.Walls
		reference = walls.At + walls.Correction().Microseconds() - m.rt.Mono().Microseconds()
		back, forth = m.mostSlew(r)
		if _, _, heard := walls.Bounds(); !heard { // nodes that are steered take themselves to be in touch with the cluster
			reference = 0
		}
		if walls.Disagree() && !disagreed {
			m.log.Warn("most wall clocks disagree with cluster time, so dates and times of day are refused; see `ebb clock`", "ahead", walls.Median())
		}
		disagreed = walls.Disagree()
		_ = m.judgeTime(asked, walls) // likewise
	}
}

// mostSlew bounds the next slew. Silent nodes would not follow, so it is next to nothing while they may be taking writes.
// A slew back would leave any two with the same lead, which the margin misses if they then make up most of one side of a partition.
func (m *member) mostSlew(r readings) (back, forth time.Duration) {
	if r.Asked-len(r.ids) <= 1 {
		return longestSlew, longestSlew
	}
	ids := slices.Sorted(slices.Values(r.ids))
	silent := func(id uint32) bool {
		_, answered := slices.BinarySearch(ids, id)
		return !answered
	}
	if m.control.MayServe(silent) {
		return quartzSlew, quartzSlew
	}
	return quartzSlew, longestSlew
}

// setClock returns once the node knows the time: from any node that does, or else from the wall clocks.
//
// It makes do without a majority of those only when a range waits for it, and no more nodes have come up for
// a while. Until then nothing is lost by waiting, and the first few machines to boot may be the wrong ones.
// A node that takes itself for the whole cluster may be an old copy, so it goes by no wall clock until it has been elected.
func (m *member) setClock() {
	most, grew := 0, m.rt.Mono() // the most clocks that have answered, and since when
	complained := m.rt.Mono()
	for limit := firstAsk; !m.clock.IsSet() && m.ctx.Err() == nil; limit = min(2*limit, 2*callTimeout) {
		nodes, meta := m.activeNodes(), m.router.Directory().Meta().GetRange()
		anyway := m.rt.Mono()-grew >= startPatience && m.hasBeenElected()
		alone := m.votesAlone(meta)
		believed := !alone && len(nodes) > 1 || m.hasBeenElected()
		walls := m.askTime(m.sampleNodes(), limit)
		// Some node's sample is always unlucky, so a sample decides nothing. A few nodes go on to ask all.
		if _, likely := walls.Start(); walls.Asked < len(nodes) && (anyway || likely && meta.Member(m.id) != nil) {
			walls = m.askTime(nodes, limit+2*time.Duration(len(nodes))*route.ConnectShare)
		}
		if len(walls.Ahead) > most {
			most, grew, anyway = len(walls.Ahead), m.rt.Mono(), false
		}
		by, ok := walls.Start()
		atLeast, atMost, _ := walls.Bounds()
		guessed := !ok || atMost-atLeast > hlc.DateError // the latter if the clocks are split in two halves
		if !ok && anyway {
			if by, ok = walls.StartAnyway(alone); !ok && len(walls.Ahead) > 1 && m.rt.Mono()-complained > complainEvery {
				complained = m.rt.Mono()
				m.log.Warn("the wall clocks of the nodes that are up disagree, so none serves; mend the wrong ones, or start more nodes")
			}
		}
		if ok && walls.Asked >= len(nodes) && believed && !m.clock.IsSet() {
			if guessed { // physical time has run on from the ceiling on the disk
				m.noteGuess(max(1, walls.At-(m.rt.Mono()-m.started).Microseconds()), walls.At+max(by, 0).Microseconds())
			}
			m.clock.Set(walls.At + by.Microseconds())
			m.log.Info("cluster time is set by the wall clocks", "clocks", len(walls.Ahead), "of", walls.Asked)
		} else if !m.clock.IsSet() {
			sched.Sleep(m.ctx, m.rt, askPause+time.Duration(min(walls.Asked, startSample))*retryShare)
		}
	}
}

// askTime reads the wall clocks of nodes, unless one of them knows the time.
func (m *member) askTime(nodes []*pb.Node, limit time.Duration) hlc.Walls {
	ctx, cancel := m.rt.WithTimeout(m.ctx, limit)
	defer cancel()
	r := m.readClocks(ctx, nodes, 0, func(hlc.Walls) bool { return m.clock.IsSet() })
	if r.guessed != 0 { // the time that it has taken over is no better
		m.noteGuess(r.guessed, m.clock.Read())
	}
	return r.Walls
}

// hasBeenElected reports whether some range has made this node its leader, and so could serve.
func (m *member) hasBeenElected() bool {
	state, err := m.store.State(m.ctx)
	return err == nil && state.Elections > 0
}

func (m *member) votesAlone(desc *pb.Range) bool {
	return desc != nil && !slices.ContainsFunc(desc.Members, func(other *pb.Member) bool { return other.Node != m.id && !other.Learner })
}

// sampleNodes returns this node and enough others, at random, to stand for the cluster.
func (m *member) sampleNodes() []*pb.Node {
	nodes := slices.DeleteFunc(m.activeNodes(), func(n *pb.Node) bool { return n.Id == m.id })
	size := min(len(nodes), startSample-1)
	for i := range size {
		j := i + int(m.rt.Uint64()%uint64(len(nodes)-i))
		nodes[i], nodes[j] = nodes[j], nodes[i]
	}
	return append(nodes[:size], m.self())
}

// readings is what some nodes have said of the time.
type readings struct {
	hlc.Walls
	// ids goes with Ahead.
	ids    []uint32
	doubts []*pb.Doubt
	// guessed is the earliest timestamp since which one's time has been a guess, or 0.
	guessed int64
	// steady is the earliest since which one's time has run on by itself, or 0.
	steady int64
	// noted is another node that keeps a note of wrong time, or 0.
	noted uint32
}

// readClocks exchanges physical time with nodes, and reads their wall clocks until enough, if given, is satisfied.
func (m *member) readClocks(ctx context.Context, nodes []*pb.Node, reference int64, enough func(hlc.Walls) bool) (r readings) {
	// Each wall clock is kept as its lead over the monotonic clock, since physical time may be stepped meanwhile.
	var leads []int64
	// If these are all the nodes that this one knows, those that only others know of count as silent. An old disk may know a minority.
	all, joined, unknown := len(nodes) >= len(m.activeNodes()), len(m.known.Load().Nodes), 0
	read := func() hlc.Walls {
		walls := hlc.Walls{Asked: len(nodes) + unknown, At: m.clock.Read()}
		base := walls.At - m.rt.Mono().Microseconds()
		for _, lead := range leads {
			walls.Ahead = append(walls.Ahead, time.Duration(lead-base)*time.Microsecond)
		}
		return walls
	}
	ask, asked := &pb.ReadClock{Physical: m.knownTime(), Reference: reference}, m.rt.Mono()
	if reference != 0 {
		ask.Confirmed = m.walls.vouch.until.Load()
	}
	m.poll(ctx, nodes, &pb.Request{Op: &pb.Request_ReadClock{ReadClock: ask}}, sched.Forever, func(n *pb.Node, resp *pb.Response) bool {
		reading := resp.GetClockReading()
		if all {
			unknown = max(unknown, int(reading.GetJoined())-joined)
		}
		wall, waited, own := reading.GetWall(), (m.rt.Mono() - asked).Microseconds(), m.rt.Wall().UnixMicro()
		if reading.GetPhysical() == 0 {
			wall = onArrival(wall, waited, own)
		} else {
			physical := reading.Physical
			if !m.clock.IsSet() {
				physical = onArrival(physical, waited, own)
			}
			m.clock.SetBy(physical, reading.Steady)
			// A slow answer would make the wall clock seem behind, but not compared with its own node's time.
			// A difference beyond the time that the answer took is no delay, but a step of this node's clock.
			wall += min(m.clock.Read()-reading.Physical, waited)
		}
		r.ids, leads = append(r.ids, n.Id), append(leads, wall-m.rt.Mono().Microseconds())
		r.doubts = pb.MergeDoubts(r.doubts, reading.GetDoubts())
		r.guessed, r.steady = earlier(r.guessed, reading.GetGuessed()), earlier(r.steady, reading.GetSteady())
		if reading.GetNoted() && n.Id != m.id {
			r.noted = n.Id
		}
		return enough != nil && enough(read())
	})
	r.Walls = read()
	return r
}

// earlier returns the lower of two timestamps, where 0 stands for none.
func earlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// onArrival returns what a clock reads now, given what it read at some moment of a wait. This node's own wall clock says
// how much of that wait came after the reading. If that clock is far ahead none is counted, since time never steps back.
func onArrival(reading, waited, own int64) int64 {
	latest := reading + waited
	if own > latest+hlc.MaxOffset {
		return reading
	}
	return min(max(own, reading), latest)
}

// knownTime returns physical time, or 0 if the clock is not set.
func (m *member) knownTime() int64 {
	if m.clock.IsSet() {
		return m.clock.Read()
	}
	return 0
}

// readClock answers another node. It needs no store, which does not serve until the time is known.
func (m *member) readClock(ask *pb.ReadClock) *pb.Response {
	m.clock.Lift(ask.GetPhysical()) // not Set, since a request may be of any age
	if ask.GetReference() != 0 {
		// Both of the sender's times are equally late, so their difference is not.
		most := longestSlew.Microseconds()
		// A leader that steers heard most nodes in its last round, and has recorded any doubt that began in the round before.
		m.vouchUntil(max(ask.Confirmed, ask.Physical-2*steerEvery.Microseconds()))
		m.clock.Slew(min(max(ask.Reference-ask.Physical, -most), most))
	}
	reading := &pb.ClockReading{
		Physical: m.knownTime(), Wall: m.rt.Wall().UnixMicro(), Doubts: m.policy().GetDoubts(), Joined: uint32(len(m.known.Load().Nodes)),
		Steady: m.clock.Steady(), Noted: m.walls.note.Load() != nil,
	}
	if d := m.unrecorded(); d != nil {
		reading.Doubts = pb.MergeDoubts(reading.Doubts, []*pb.Doubt{d})
	}
	if reading.Physical != 0 {
		reading.Guessed = m.guess.from.Load()
	}
	return &pb.Response{Result: &pb.Response_ClockReading{ClockReading: reading}}
}

// clocks answers GetClocks.
func (m *member) clocks(ctx context.Context, get *pb.GetClocks) (*pb.Response, error) {
	if !m.clock.IsSet() {
		return nil, route.ErrTimeUnknown
	}
	asking, cancel := m.rt.WithCancel(ctx)
	defer cancel()
	agreed := false
	r := m.readClocks(asking, m.activeNodes(), 0, func(w hlc.Walls) bool {
		if get.GetUntilAgreed() && !agreed && w.Confirm() {
			agreed = true
			m.node.tasks.Go(func() { // the rest may still know of a guess
				sched.Sleep(asking, m.rt, stragglerWait)
				cancel()
			})
		}
		return false
	})
	if r.guessed != 0 {
		r.doubts = pb.MergeDoubts(r.doubts, []*pb.Doubt{{From: r.guessed}})
	}
	if r.Refute() && !slices.ContainsFunc(r.doubts, func(d *pb.Doubt) bool { return d.To == 0 }) {
		r.doubts = slices.Insert(r.doubts, 0, &pb.Doubt{}) // since when is not on record yet; merged, it would hide those that have ended
	}
	if _, _, most := r.Bounds(); get.GetUntilAgreed() && !most {
		// The others may have recorded a doubt since the meta range's leader was last heard.
		r.doubts = pb.MergeDoubts(r.doubts, []*pb.Doubt{{From: m.walls.vouch.until.Load()}})
	}
	clocks := &pb.Clocks{Now: m.clock.Read(), Asked: uint32(r.Asked), Doubts: r.doubts, Steady: r.steady}
	for i, id := range r.ids {
		clocks.Nodes = append(clocks.Nodes, &pb.Clocks_Node{Id: id, Ahead: r.Ahead[i].Microseconds()})
	}
	slices.SortFunc(clocks.Nodes, func(a, b *pb.Clocks_Node) int { return cmp.Compare(a.Id, b.Id) })
	return &pb.Response{Result: &pb.Response_Clocks{Clocks: clocks}}, ctx.Err()
}

// stepClock answers StepClock. It steps to a time and not by an amount, so a second try changes nothing.
func (m *member) stepClock(ctx context.Context, step *pb.StepClock) (*pb.Response, error) {
	if !m.clock.IsSet() {
		return nil, route.ErrTimeUnknown
	}
	walls := m.readClocks(ctx, m.activeNodes(), 0, nil).Walls
	by, _, ok := walls.Bounds()
	agreed := time.Duration(step.GetBy()) * time.Microsecond
	switch {
	case !ok:
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "a step needs the wall clocks of most nodes, and %d of %d answer", len(walls.Ahead), walls.Asked)
	case walls.Asked-len(walls.Ahead) > 1:
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "a step must reach every node but one, or those out of reach could stamp writes out of order, and %d of %d answer; "+
			"start the others, or declare them lost", len(walls.Ahead), walls.Asked)
	case by-hlc.Tolerance > agreed:
		return nil, pb.Errorf(pb.Code_CONFLICT, "most wall clocks are now %v ahead of cluster time, not %v; nothing was changed",
			by.Round(time.Millisecond), agreed.Round(time.Millisecond))
	case by > 0:
		to := walls.At + by.Microseconds()
		if walls.Refute() && m.policy().ClusterVersion() >= pb.Version3 {
			if err := m.recordDoubt(ctx, 0, to); err != nil {
				return nil, pb.Errorf(pb.Code_UNAVAILABLE, "a step needs the meta range, to record which dates it skips: %v", err)
			}
		}
		if err := m.store.PrepareStep(ctx, to); err != nil {
			return nil, err
		}
		m.clock.Set(to)
		m.log.Warn("an operator has stepped cluster time", "by", by)
	}
	return m.clocks(ctx, nil) // which tells every node
}
