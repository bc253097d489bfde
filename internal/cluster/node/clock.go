package node

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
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
)

// keepTime sets the node's clock, and then steers the cluster's whenever the node leads the meta range.
func (m *member) keepTime() {
	m.setClock()
	m.dates.started.Store(m.clock.Read())
	// reference is the time by the wall clocks less the monotonic clock, or 0.
	var reference int64
	disagreed := false
	for sched.Sleep(m.ctx, m.rt, steerEvery) {
		if _, leading := m.store.MetaRoute(); !leading {
			reference = 0
			continue
		}
		if reference != 0 {
			now, most := m.clock.Read(), longestSlew.Microseconds()
			reference = min(max(reference+m.rt.Mono().Microseconds(), now-most), now+most)
		}
		walls := m.readClocks(m.ctx, m.activeNodes(), reference, nil).Walls
		reference = walls.At + walls.Correction().Microseconds() - m.rt.Mono().Microseconds()
		if walls.Disagree() && !disagreed {
			m.log.Warn("most wall clocks disagree with cluster time, so dates and times of day are refused; see `ebb clock`", "ahead", walls.Median())
		}
		disagreed = walls.Disagree()
	}
}

// setClock returns once the node knows the time: from any node that does, or else from the wall clocks.
//
// It makes do without a majority of those only when a range waits for it, and no more nodes have come up for
// a while. Until then nothing is lost by waiting, and the first few machines to boot may be the wrong ones.
// A node that takes itself for the whole cluster may be an old copy, so it goes by no wall clock until it has been elected.
// full_stop.go says how few nodes are too few.
func (m *member) setClock() {
	most, grew := 0, m.rt.Mono() // the most clocks that have answered, and since when
	complained := m.rt.Mono()
	defer m.store.AwaitNodes(nil)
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
		if !ok && anyway {
			if by, ok = walls.StartAnyway(alone); !ok && len(walls.Ahead) > 1 && m.rt.Mono()-complained > complainEvery {
				complained = m.rt.Mono()
				m.log.Warn("the wall clocks of the nodes that are up disagree, so none serves; mend the wrong ones, or start more nodes")
			}
		}
		var awaited []uint32
		read := m.rt.Mono()
		if ok = ok && walls.Asked >= len(nodes) && believed && !m.clock.IsSet(); ok {
			awaited, ok = m.awaitedForStart(nodes, walls, limit)
		}
		if m.store.AwaitNodes(awaited); ok && !m.clock.IsSet() {
			m.clock.Set(walls.At + (by + m.rt.Mono() - read).Microseconds())
			m.log.Info("cluster time is set by the wall clocks", "clocks", len(walls.Ahead), "of", walls.Asked)
		} else if !m.clock.IsSet() {
			sched.Sleep(m.ctx, m.rt, askPause+time.Duration(min(walls.Asked, startSample))*retryShare)
		}
	}
}

// askTime reads the wall clocks of nodes, unless one of them knows the time.
func (m *member) askTime(nodes []*pb.Node, limit time.Duration) readings {
	ctx, cancel := m.rt.WithTimeout(m.ctx, limit)
	defer cancel()
	return m.readClocks(ctx, nodes, 0, func(hlc.Walls) bool { return m.clock.IsSet() })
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
	ask, asked := &pb.ReadClock{Physical: m.knownTime(), Reference: reference, Sender: m.id, Token: m.ownToken()}, m.rt.Mono()
	m.poll(ctx, nodes, &pb.Request{Op: &pb.Request_ReadClock{ReadClock: ask}}, sched.Forever, func(n *pb.Node, resp *pb.Response) bool {
		reading := resp.GetClockReading()
		if reading.GetLost() {
			m.learnOwnLoss()
			return true
		}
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
			m.clock.Set(physical)
			// A slow answer would make the wall clock seem behind, but not compared with its own node's time.
			// A difference beyond the time that the answer took is no delay, but a step of this node's clock.
			wall += min(m.clock.Read()-reading.Physical, waited)
		}
		r.ids, leads = append(r.ids, n.Id), append(leads, wall-m.rt.Mono().Microseconds())
		r.doubts = pb.MergeDoubts(r.doubts, reading.GetDoubts())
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
	if known := m.known.Load(); meta.FindNode(known.Nodes, ask.GetSender()).GetState() == pb.Node_LOST || isStranger(known, ask.GetSender(), ask.GetToken()) {
		return &pb.Response{Result: &pb.Response_ClockReading{ClockReading: &pb.ClockReading{Lost: true}}}
	}
	m.clock.Lift(ask.GetPhysical()) // not Set, since a request may be of any age
	if ask.GetReference() != 0 {
		// Both of the sender's times are equally late, so their difference is not.
		most := longestSlew.Microseconds()
		m.clock.Slew(min(max(ask.Reference-ask.Physical, -most), most))
	}
	reading := &pb.ClockReading{
		Physical: m.knownTime(), Wall: m.rt.Wall().UnixMicro(), Doubts: m.unrecordedDoubts(), Joined: uint32(len(m.known.Load().Nodes)),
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
			m.node.tasks.Go(func() { // the rest may still have an unrecorded doubt
				sched.Sleep(asking, m.rt, stragglerWait)
				cancel()
			})
		}
		return false
	})
	unsure := get.GetUntilAgreed() && (r.Refute() || !m.knowsAllDoubts(ctx))
	// If most nodes are out of reach, their clocks could yet outvote the keepers', and the doubt would then reach back.
	if _, _, most := r.Bounds(); unsure || get.GetUntilAgreed() && !most {
		r.doubts = append(r.doubts, &pb.Doubt{From: max(m.dates.confirmed.Load()-r.Lag().Microseconds(), 0)})
	}
	clocks := &pb.Clocks{Now: m.clock.Read(), Asked: uint32(r.Asked), Doubts: pb.MergeDoubts(r.doubts, m.policy().GetDoubts())}
	if unsure || !m.dates.confirmedSinceStart() {
		clocks.Steady = clocks.Now
	}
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
	read := m.rt.Mono()
	by, _, ok := walls.Bounds()
	agreed := time.Duration(step.GetBy()) * time.Microsecond
	switch {
	case !ok:
		return nil, pb.Errorf(pb.Code_UNAVAILABLE, "a step needs the wall clocks of most nodes, and %d of %d answer", len(walls.Ahead), walls.Asked)
	case by-hlc.Tolerance > agreed:
		return nil, pb.Errorf(pb.Code_CONFLICT, "most wall clocks are now %v ahead of cluster time, not %v; nothing was changed",
			by.Round(time.Millisecond), agreed.Round(time.Millisecond))
	case by > hlc.DateError && !m.awaitUndated(ctx):
		return nil, pb.Errorf(pb.Code_CONFLICT, "the cluster has yet to record that its time is in doubt, which needs the meta range and the timekeepers; "+
			"nothing was changed; see `ebb status`")
	case by > 0:
		to := walls.At + (by + m.rt.Mono() - read).Microseconds()
		if err := m.store.PrepareStep(ctx, to); err != nil {
			return nil, err
		}
		m.clock.Set(to)
		m.log.Warn("an operator has stepped cluster time", "by", by)
	}
	return m.clocks(ctx, nil) // which tells every node
}
