package node

import (
	"context"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// fewPeers is how many addresses of a list a node tries at once, whatever the size of the cluster.
const fewPeers = 4

// answerPeer serves what other nodes ask of any member.
func (m *member) answerPeer(ctx context.Context, c *pb.Control) (*pb.ControlResult, error) {
	switch op := c.GetOp().(type) {
	case *pb.Control_Nudge_:
		if route := op.Nudge.GetMeta(); route != nil {
			m.router.Directory().SetMeta(route)
		}
		if op.Nudge.GetFull() {
			m.resend.Store(true)
		}
		if op.Nudge.GetWait() {
			return &pb.ControlResult{}, m.awaitReport(ctx)
		}
		m.wake.Notify()
		return &pb.ControlResult{}, nil
	case *pb.Control_Meet_:
		m.hear(op.Meet)
		standing, err := m.takeNotice(ctx, op.Meet.GetNotice())
		if err != nil {
			return nil, err
		}
		news := m.news(op.Meet.GetHighest()) // no older than the losses that have ended other notices
		news.Nodes, news.Notices = append(news.Nodes, m.dismissals(op.Meet.GetNodes())...), standing
		return &pb.ControlResult{Meet: news}, nil
	case *pb.Control_TakeOver_:
		return &pb.ControlResult{}, m.jobs.TakeOver(ctx, op.TakeOver)
	case *pb.Control_CompareUsers_:
		later, err := m.laterUsers(op.CompareUsers.GetEdition())
		return &pb.ControlResult{LaterUsers: later}, err
	case *pb.Control_ShareEpoch:
		state, err := m.epochs.Answer(ctx, op.ShareEpoch)
		return &pb.ControlResult{Keeper: state}, err
	case *pb.Control_TestLink_:
		return &pb.ControlResult{TestLink: m.store.AnswerLinkTest(op.TestLink)}, nil
	case *pb.Control_Survey_:
		// Listing every range uses up the changes that the reporter has not yet seen.
		defer m.resend.Store(true)
		report, err := m.fullReport(ctx, op.Survey.GetEveryReplica())
		return &pb.ControlResult{Survey: report}, err
	}
	return nil, pb.Errorf(pb.Code_INVALID, "only the meta leader serves %T", c.GetOp())
}

// news returns what a peer that knows the nodes up to highest may have missed. This node is always
// among it, since a peer on an old disk may know no other that could name it.
func (m *member) news(highest uint32) *pb.Control_Meet {
	known := m.known.Load()
	meet := &pb.Control_Meet{Meta: m.router.Directory().Meta()}
	for _, n := range known.Nodes {
		meet.Highest = known.Policy.GetForgotten().Skip(meet.Highest)
		if n.Id == meet.Highest+1 { // a peer may have named itself ahead of others
			meet.Highest++
		}
		if n.Revision > 0 || n.Gone() || n.Id > highest || n.Id == m.id {
			meet.Nodes = append(meet.Nodes, n)
		}
	}
	return meet
}

func (m *member) meetRequest() *pb.Control {
	return &pb.Control{Op: &pb.Control_Meet_{Meet: m.news(^uint32(0))}}
}

func (m *member) hear(meet *pb.Control_Meet) {
	if meet.GetMeta() != nil {
		m.router.Directory().SetMeta(meet.Meta)
	}
	news := slices.Clone(meet.GetNodes())
	for i, n := range news {
		// Another incarnation has claimed another address under the same revision. Giving way makes this one claim its own again.
		if self := m.self(); n.Id == m.id && n.Revision == self.Revision && n.Address != self.Address {
			news[i] = n.CloneVT()
			news[i].Revision++
		}
	}
	before := len(m.known.Load().Nodes)
	if m.learn(func(k *pb.Known) *pb.Known { return told(k, news) }); len(m.known.Load().Nodes) > before {
		m.noteGrowth(meet)
	}
}

// findPeers swaps news with a few nodes. It is how a node finds a meta range that has moved, and
// how the nodes of that range find each other when their addresses have changed.
func (r *reporter) findPeers() {
	if !r.reached && !r.checkJoinList() {
		return
	}
	addresses := r.node.sampleJoin(r.ctx)
	for _, n := range sample(r.rt, r.known.Load().Nodes) {
		addresses = append(addresses, n.Address)
	}
	slices.Sort(addresses)
	addresses = r.node.others(slices.Compact(addresses))
	ctx, cancel := r.rt.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	req := controlRequest(r.meetRequest())
	sched.Parallel(r.rt, len(addresses), len(addresses), func(i int) {
		if resp, err := r.router.Address(ctx, addresses[i], req); err == nil {
			r.hear(resp.GetControl().GetMeet())
			if r.self().Address == r.node.cfg.Address || r.isAnother(ctx, addresses[i]) {
				r.met.Store(true)
			}
		}
	})
}

// isAnother reports whether an address leads to another process, since --join may have this one under a second name.
func (r *reporter) isAnother(ctx context.Context, address string) bool {
	hello, err := r.node.greet(ctx, address)
	return err == nil && hello.GetNode().GetAddress() != r.node.cfg.Address
}

// sample returns a run of at most fewPeers items from a random place in a list.
func sample[T any](rt sched.Runtime, list []T) (some []T) {
	from := rt.Uint64() >> 1
	for i := range uint64(min(len(list), fewPeers)) {
		some = append(some, list[(from+i)%uint64(len(list))])
	}
	return some
}

// others returns addresses without this node's own.
func (n *Node) others(addresses []string) []string {
	return slices.DeleteFunc(slices.Clone(addresses), func(a string) bool { return a == n.cfg.Address || slices.Contains(n.cfg.Listens, a) })
}

// greetingWidth is how many silent nodes are asked at once.
const greetingWidth = 128

// greetAll asks who is at each address, width at a time. An address that does not answer has nil.
func (n *Node) greetAll(ctx context.Context, addresses []string, width int) []*pb.HelloResult {
	hellos := make([]*pb.HelloResult, len(addresses))
	sched.Parallel(n.cfg.Runtime, len(addresses), width, func(i int) { hellos[i], _ = n.greet(ctx, addresses[i]) })
	return hellos
}

// claimAddress makes this process's address and zone the node's, unless a copy of the folder is running at the registered one.
// It leaves the claim to a later call while it cannot tell which that is, and reports whether the node may go on.
func (r *reporter) claimAddress() bool {
	cfg := r.node.cfg
	here := func(n *pb.Node) bool { return n.Address == cfg.Address && n.Zone == cfg.Zone }
	if !here(r.self()) && !r.reached && !r.met.Load() { // a sole voter asks too, for --join may lead to the node
		if r.findPeers(); !r.knowsItsAddress() {
			return r.ctx.Err() == nil
		}
	}
	self := r.self()
	if here(self) {
		r.revision = self.Revision
		return true
	}
	if running := r.runningElsewhere(self); running != nil {
		r.refuseAsCopy(running)
		return false
	}
	if r.ctx.Err() != nil || r.self().Revision != self.Revision { // the greeting was cut short, or went to the wrong place
		return r.ctx.Err() == nil
	}
	if self.Revision != r.revision {
		// That process may have voted and acknowledged, so this one's disk is now an old one.
		r.store.Reverted(fmt.Sprintf("a copy of this node has been running at %s", self.Address))
	}
	moved := self.CloneVT()
	// An old disk has forgotten the moves since, so counting alone would use their revisions again.
	moved.Address, moved.Zone, moved.Revision = cfg.Address, cfg.Zone, max(self.Revision+1, uint32(r.rt.Wall().Unix()))
	r.learn(func(k *pb.Known) *pb.Known { return told(k, []*pb.Node{moved}) })
	r.revision = moved.Revision
	r.save()
	r.log.Info("the node has moved", "from", self.Address, "to", cfg.Address, "zone", cfg.Zone)
	r.findPeers()
	return true
}

func (m *member) fail(format string, args ...any) {
	err := fmt.Errorf(format, args...)
	m.refusal.Store(pb.Errorf(pb.Code_WRONG_NODE, "%v", err))
	m.cancel()
	m.node.cfg.Fatal(err)
}
