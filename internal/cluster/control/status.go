package control

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// When a figure becomes a problem, and how many problems of a kind are spelled out.
const (
	worryingLag     = 5 * time.Second
	worryingOffset  = 500 * time.Millisecond
	worryingHorizon = time.Minute
	worryingExpiry  = 30 * 24 * time.Hour
	problemsOfAKind = 5
)

// Facts is what a status needs besides the nodes' reports.
type Facts struct {
	Now    int64
	Nodes  []*pb.Node
	Policy *pb.Policy
	Meta   *pb.Route
	Epoch  *pb.Epoch
	// zone is that of a GetStatus.
	zone string
	// metaDown says that the other facts are the last ones known.
	metaDown bool
	// metaBehind is RangeState.Behind of the meta range.
	metaBehind []uint32
	// failures holds the nodes that have just failed to report when asked. Their last reports may be an earlier incarnation's.
	failures map[uint32]pb.Code
	Problems []*pb.Problem
}

// diagnose sums up the picture, worst problems first.
func (p *picture) diagnose(now time.Duration, f Facts) *diagnosis {
	members := len(slices.DeleteFunc(slices.Clone(f.Nodes), (*pb.Node).Gone))
	d := &diagnosis{
		status: &pb.Status{Policy: f.Policy, Now: f.Now, Epoch: f.Epoch},
		live:   map[uint32]bool{}, awaitsRepair: map[uint32]bool{}, wanted: min(meta.Replicas, members),
		counts: map[pb.Problem_Kind]int{}, told: map[subject]bool{}, reasons: map[uint64]string{},
		absences: p.absences(now, f.Now, f.Nodes, f.Policy), stopping: nodesIn(f.zone, f.Nodes),
	}
	if f.Policy.IsRead() {
		d.status.Earliest = meta.Earliest(f.Policy, f.Now)
	}
	for _, n := range f.Nodes {
		d.live[n.Id] = p.live(now, n) && f.failures[n.Id] != pb.Code_UNREACHABLE && f.failures[n.Id] != pb.Code_WRONG_NODE
	}
	// The meta leader outlives its majority by the rest of its lease.
	if up, down := d.voters(f.Meta.GetRange()); len(down) > 0 && up <= len(down) {
		f.metaDown = true
	}
	d.successors = successors(f.Nodes, func(n *pb.Node) bool { return d.live[n.Id] })
	d.waiting(f.Nodes, func(node uint32) *pb.Waiting { return p.heardFrom(now, node).status.GetStore().GetWaiting() })
	for _, n := range f.Nodes {
		h := p.heardFrom(now, n.Id)
		d.node(n, h.status, now-h.at, f)
	}
	d.nodeInDoubt = len(d.status.Problems) > 0
	d.metaRange(f)
	d.rangeNeedsZone(f.Meta.GetRange())
	d.timekeepers(f)
	d.superseded(f.Meta.GetRange())
	zones, survivors := newZoneTally(f.Nodes), map[uint32]bool{}
	d.markBehind(f.metaBehind)
	d.noteRepairs(f.Meta.GetRange())
	zones.count(f.Meta.GetRange())
	p.walk(now, keys.All(), func(state *pb.RangeState, settled bool) bool {
		if isAbandoned(state.Route.Range, f.Policy, f.Nodes) {
			for _, member := range state.Route.Range.Members {
				survivors[member.Node] = true
			}
			return true
		}
		d.userRange(state, settled)
		d.markBehind(state.Behind)
		d.noteRepairs(state.Route.Range)
		d.rangeNeedsZone(state.Route.Range)
		d.superseded(state.Route.Range)
		zones.count(state.Route.Range)
		return true
	})
	for _, span := range f.Policy.GetAbandoned() {
		d.addf(pb.Problem_RANGE_ABANDONED, 0, 0, "the keys %s can never be read or written again, since most of their nodes were declared lost, "+
			"unless you rebuild them with `ebb ranges recover`", keys.Format(span))
	}
	if f.Policy.GetSettings().GetUsersUnconfirmed() {
		d.addf(pb.Problem_USERS_SUSPENDED, 0, 0, "only root's token works, since a recovery or a restore may have lost a revocation; check `ebb users`, and run `ebb ranges confirm users`")
	}
	for _, prefix := range keys.HeldCounters(f.Policy.GetSettings()) {
		d.addf(pb.Problem_COUNTERS_HELD, 0, 0, "the counters under %q refuse draws, %s", prefix, keys.WhyCountersAreHeld)
	}
	d.markHeirsBehind()
	d.standIns(f.Nodes)
	d.stores()
	d.decommissions(f.Nodes, f.Policy.GetAbandoned(), survivors)
	d.fragile(members, zones)
	d.history(f)
	d.version(f)
	for _, problem := range f.Problems {
		d.add(problem)
	}
	d.finish()
	return d
}

// diagnosis builds one status.
type diagnosis struct {
	status     *pb.Status
	live       map[uint32]bool
	successors map[uint32]uint32
	absences   absences
	stopping   stopping
	wanted     int // live voters that a range should have
	counts     map[pb.Problem_Kind]int
	told       map[subject]bool
	// awaitsRepair holds the nodes that are down, and still members of a range.
	awaitsRepair map[uint32]bool
	// reasons holds what replicas say of why their ranges have no leader.
	reasons map[uint64]string
	// changing says that a range has a problem which may be over in a moment, and nodeInDoubt that a node has one.
	changing, nodeInDoubt bool
	// awaitsStandIn says that a range counts on a node whose address has passed to another.
	awaitsStandIn bool
}

// subject is what a problem is about, so that several witnesses make one problem.
type subject struct {
	kind    pb.Problem_Kind
	rangeID uint64
	node    uint32
}

// listed returns how many problems of a kind are spelled out. Nothing else names the keys that are lost for good.
func listed(kind pb.Problem_Kind) int {
	if kind == pb.Problem_RANGE_ABANDONED {
		return math.MaxInt
	}
	return problemsOfAKind
}

func (d *diagnosis) add(p *pb.Problem) {
	about := subject{kind: p.Kind, rangeID: p.Range}
	if p.Range == 0 {
		about.node = p.Node
	}
	if d.told[about] && (p.Range != 0 || p.Node != 0) || d.stopping.hides(p) {
		return
	}
	d.told[about] = true
	if d.counts[p.Kind]++; d.counts[p.Kind] <= listed(p.Kind) {
		d.status.Problems = append(d.status.Problems, p)
	}
}

func (d *diagnosis) addf(kind pb.Problem_Kind, rangeID uint64, node uint32, format string, args ...any) {
	p := &pb.Problem{Kind: kind, Range: rangeID, Node: node}
	if d.counts[kind] < listed(kind) {
		p.Message = fmt.Sprintf(format, args...)
	}
	d.add(p)
}

func (d *diagnosis) finish() {
	for kind := range pb.Problem_Kind(len(pb.Problem_Kind_name)) {
		if more := d.counts[kind] - listed(kind); more > 0 {
			d.status.Problems = append(d.status.Problems, &pb.Problem{Kind: kind, Message: fmt.Sprintf("and %d more like these", more)})
		}
	}
	slices.SortStableFunc(d.status.Problems, func(a, b *pb.Problem) int { return cmp.Compare(a.Kind.Rank(), b.Kind.Rank()) })
}

func (d *diagnosis) node(n *pb.Node, last *pb.NodeStatus, silent time.Duration, f Facts) {
	s := &pb.NodeStatus{Node: n, Live: d.live[n.Id]}
	d.status.Nodes = append(d.status.Nodes, s)
	if n.Gone() {
		return
	}
	s.Store, s.CpuSeconds, s.PeakMemory, s.Version = last.GetStore(), last.GetCpuSeconds(), last.GetPeakMemory(), last.GetVersion()
	s.Starting, s.Stopping, s.Versions = last.GetStarting(), last.GetStopping(), last.GetVersions()
	s.Keeper = last.GetKeeper()
	d.certificate(n, last.GetCertExpires(), f.Now)
	switch _, failed := f.failures[n.Id]; {
	case s.Live && failed:
		d.addf(pb.Problem_NODE_DOWN, 0, n.Id, "node %d (%s) is slow to answer", n.Id, n.Address)
	case s.Live && last.Stopping:
		d.addf(pb.Problem_NODE_DOWN, 0, n.Id, "node %d (%s) is stopping", n.Id, n.Address)
	case s.Live:
		if last.Starting {
			d.addf(pb.Problem_UNDER_REPLICATED, 0, n.Id, "node %d (%s) has just started, and %d of its replicas have not yet heard from a leader; stop no other node",
				n.Id, n.Address, s.Store.GetLeaderless())
		}
		for _, p := range s.Store.GetProblems() {
			// The longer reason is the more particular.
			if p.Kind == pb.Problem_RANGE_UNAVAILABLE && len(p.Message) > len(d.reasons[p.Range]) {
				d.reasons[p.Range] = p.Message
			}
		}
	case d.successors[n.Id] != 0: // see superseded
	case f.metaDown:
		d.addf(pb.Problem_NODE_DOWN, 0, n.Id, "node %d (%s) does not answer", n.Id, n.Address)
	default:
		d.absent(n, silent)
	}
}

// certificate also speaks of a node that is down, since this may be why.
func (d *diagnosis) certificate(n *pb.Node, expires, now int64) {
	switch {
	case expires == 0 || expires > now+worryingExpiry.Microseconds():
	case expires > now:
		d.addf(pb.Problem_CERTIFICATE_EXPIRING, 0, n.Id, "the certificate of node %d (%s) runs out at %s; renew it", n.Id, n.Address, hlc.Format(expires))
	default:
		d.addf(pb.Problem_NODE_DOWN, 0, n.Id, "the certificate of node %d (%s) ran out at %s, so no new connection to it opens; renew it",
			n.Id, n.Address, hlc.Format(expires))
	}
}

// voters returns how many of a range's voters are up, and which are not.
func (d *diagnosis) voters(rg *pb.Range) (up int, down []uint32) {
	for _, m := range rg.GetMembers() {
		switch {
		case m.Learner:
		case d.live[m.Node]:
			up++
		default:
			down = append(down, m.Node)
		}
	}
	return up, down
}

func (d *diagnosis) markBehind(nodes []uint32) {
	for _, id := range nodes {
		if i := slices.IndexFunc(d.status.Nodes, func(s *pb.NodeStatus) bool { return s.Node.Id == id }); i >= 0 {
			d.status.Nodes[i].Behind = true
		}
	}
}

// short reports whether a range has too few voters, or a member that is down. If a learner was a voter, the followers may still count on it.
func (d *diagnosis) short(rg *pb.Range) bool {
	up, down := d.voters(rg)
	return up+len(down) < d.wanted || slices.ContainsFunc(rg.GetMembers(), func(m *pb.Member) bool { return !d.live[m.Node] && !d.stopping[m.Node] })
}

func (d *diagnosis) metaRange(f Facts) {
	up, down := d.voters(f.Meta.GetRange())
	if f.metaDown {
		why := cmp.Or(d.reasons[pb.MetaRange], "the meta range does not answer")
		d.addf(pb.Problem_RANGE_UNAVAILABLE, pb.MetaRange, 0, "%s (%d of its %d nodes are up). Until it is back, "+
			"ranges that have a majority serve, but rewinds, pins, settings, joins, repair and collection wait%s", why, up, up+len(down), lastResort(up, down))
	} else if rg := f.Meta.GetRange(); d.short(rg) {
		d.addf(pb.Problem_UNDER_REPLICATED, pb.MetaRange, 0, "the meta range has %d of %d replicas up", up, max(d.wanted, len(rg.GetMembers())))
	} else if len(d.stopping.others(f.metaBehind)) > 0 {
		d.inChange(pb.MetaRange, "the meta range has yet to catch up on %s", text.Nodes(f.metaBehind))
	}
}

// lastResort returns the advice for a range, if most of its voters are down.
func lastResort(up int, down []uint32) string {
	if up > len(down) {
		return ""
	}
	return "; only if those that are down have lost their disks, see `ebb ranges recover`"
}

// inChange is for a range that lacks no node, and cannot yet spare one.
func (d *diagnosis) inChange(rangeID uint64, format string, args ...any) {
	d.changing = true
	d.addf(pb.Problem_UNDER_REPLICATED, rangeID, 0, format+"; stop no node", args...)
}

func (d *diagnosis) userRange(state *pb.RangeState, settled bool) {
	r, rg := state.Route, state.Route.Range
	up, down := d.voters(rg)
	unavailable := func(format string, args ...any) {
		d.status.Unavailable++
		d.addf(pb.Problem_RANGE_UNAVAILABLE, rg.Id, 0, format, args...)
	}
	if rg.Id != 0 {
		d.status.Ranges++
	}
	switch {
	case rg.Id == 0 && settled:
		unavailable("no node has reported a range for the keys %s", keys.Format(rg.Span))
	case rg.Id == 0:
		d.inChange(0, "the range of the keys %s has yet to be reported", keys.Format(rg.Span))
	case up <= len(down):
		unavailable("range %d (%s) has %d of %d replicas up; nodes down: %v%s", rg.Id, keys.Format(rg.Span), up, up+len(down), down, lastResort(up, down))
	case settled && !d.live[r.Leader]:
		unavailable("%s", cmp.Or(d.reasons[rg.Id], fmt.Sprintf("range %d (%s) has no leader", rg.Id, keys.Format(rg.Span))))
	case d.short(rg):
		d.status.UnderReplicated++
		d.addf(pb.Problem_UNDER_REPLICATED, rg.Id, 0, "range %d has %d of %d replicas up", rg.Id, up, max(d.wanted, len(rg.Members)))
	case !settled:
		d.inChange(rg.Id, "range %d is splitting or changing its leader", rg.Id)
	case len(d.stopping.others(state.Behind)) > 0:
		d.status.UnderReplicated++
		d.inChange(rg.Id, "range %d has yet to catch up on %s", rg.Id, text.Nodes(state.Behind))
	}
}

// stores adds what the live nodes say of themselves, the worst closed-timestamp lag first.
func (d *diagnosis) stores() {
	live := slices.DeleteFunc(slices.Clone(d.status.Nodes), func(s *pb.NodeStatus) bool { return !s.Live || s.Store == nil })
	slices.SortStableFunc(live, func(a, b *pb.NodeStatus) int { return cmp.Compare(b.Store.ClosedLag, a.Store.ClosedLag) })
	for _, s := range live {
		id, store := s.Node.Id, s.Store
		d.status.Earliest = max(d.status.Earliest, store.Earliest)
		for _, p := range store.Problems {
			switch {
			case p.Kind == pb.Problem_DISK_FULL:
				d.addf(p.Kind, 0, id, "node %d (%s): %s", id, s.Node.Address, p.Message)
			case p.Kind == pb.Problem_NODE_SLOW, p.Kind == pb.Problem_NODE_DOWN:
				d.addf(p.Kind, 0, id, "node %d (%s) %s", id, s.Node.Address, p.Message)
			case p.Kind == pb.Problem_COPY_FAILING && !d.live[p.Node]: // which says it all
			case p.Kind == pb.Problem_LINK_FAILING && !d.settled(p.Node):
			case p.Kind == pb.Problem_LINK_FAILING && slices.ContainsFunc(d.status.Problems, func(o *pb.Problem) bool { return o.Message == p.Message }):
			case p.Kind != pb.Problem_RANGE_UNAVAILABLE:
				d.add(p)
			case !d.told[subject{kind: p.Kind, rangeID: p.Range}]:
				d.addf(pb.Problem_UNDER_REPLICATED, p.Range, id, "the replica of range %d on node %d is out of touch with its leader", p.Range, id)
			}
		}
		if lag := micros(store.ClosedLag); lag > worryingLag {
			d.addf(pb.Problem_CLOSED_LAG, store.ClosedLagRange, id, "the closed timestamp of range %d on node %d is %v behind: %s",
				store.ClosedLagRange, id, lag.Round(time.Millisecond), store.ClosedLagCause)
		}
		if offset := micros(store.ClockOffset); offset.Abs() > worryingOffset {
			d.addf(pb.Problem_CLOCK_OFFSET, 0, id, "the wall clock of node %d (%s) is %v from the cluster's time, and is ignored",
				id, s.Node.Address, offset.Round(time.Millisecond))
		}
	}
}

// settled reports whether a node is up, and its neighbours have had the time to notice.
func (d *diagnosis) settled(id uint32) bool {
	i, found := slices.BinarySearchFunc(d.status.Nodes, id, func(s *pb.NodeStatus, id uint32) int { return cmp.Compare(s.Node.Id, id) })
	return found && d.live[id] && !d.told[subject{kind: pb.Problem_NODE_DOWN, node: id}] && !d.status.Nodes[i].Starting
}

// history names whatever keeps versions that retention alone would let go, the oldest first.
func (d *diagnosis) history(f Facts) {
	horizon := f.Policy.GetHorizon()
	for _, pin := range slices.SortedStableFunc(slices.Values(f.Policy.GetPins()), func(a, b *pb.Pin) int { return cmp.Compare(a.At, b.At) }) {
		if pin.At >= horizon {
			break
		}
		until := "it is released"
		if pin.Expires != 0 {
			until = hlc.Format(pin.Expires)
		}
		owner := ""
		if pin.Owner != "" {
			owner = fmt.Sprintf(" (owner %q)", pin.Owner)
		}
		d.addf(pb.Problem_COLLECTION_HELD, 0, 0, "pin %q%s holds history from %s until %s", pin.Name, owner, hlc.Format(max(pin.At, f.Policy.GetBegan())), until)
	}
	retention := micros(f.Policy.GetSettings().GetRetention())
	if behind := micros(f.Now-horizon) - retention; behind > max(worryingHorizon, retention/4) && !f.metaDown {
		d.addf(pb.Problem_COLLECTION_HELD, 0, 0, "%v more history is kept than retention asks for, after a stop or a jump of the clocks; "+
			"it is let go at the pace of real time", behind.Round(time.Second))
	}
}

func micros(n int64) time.Duration { return time.Duration(n) * time.Microsecond }
