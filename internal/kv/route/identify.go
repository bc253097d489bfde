package route

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// An address says nothing of the cluster behind it: an endpoint that was ours last month may be another's
// today. So a client first settles which cluster it belongs to. Every request then names that cluster, and
// the nodes of any other refuse it.
//
// A client that hears of two clusters refuses to choose, since the one with more endpoints need not be the one with
// the data. So it hears from most of its endpoints, or from all that answer. It does without the rest only if the
// cluster's registry has nodes there. Any other may be the one with the data, and is awaited until it answers or fails.
//
// A majority of hundreds is too many to dial. So the first few are enough, if they agree and their registry has the rest.

const (
	// sampleVotes is how many endpoints are asked at first, and must agree before their registry may speak for the others.
	sampleVotes = 5
	// hedgeAfter is how long a poll waits for every endpoint that it has asked, before it does without some or asks more.
	hedgeAfter = 100 * time.Millisecond
	// shortestProxyWait is how long a silent proxy is awaited, however little time the call has.
	shortestProxyWait = 4 * hedgeAfter
)

// identify makes one attempt to settle the router's cluster. Its error is one that trying again cannot cure.
func (c *call) identify() error {
	c.bound()
	c.awaitsIdentity()
	refusal, _ := sched.WithLock(c.ctx, c.r.identifying, func() (error, error) { return c.pollEndpoints(), nil }) // the caller notices if time is up
	c.blameStrangers()
	return refusal
}

// pollWatch is what a poll shares with the calls that wait for it, since it may run in the background.
type pollWatch struct {
	// leastTime is the least that any of them had left, or 0.
	leastTime atomic.Int64
	awaited   atomic.Pointer[[]string]
}

// awaitsIdentity tells any poll how much time the call has.
func (c *call) awaitsIdentity() {
	least, left := &c.r.pollWatch.leastTime, int64(max(c.r.rt.Remaining(c.ctx), 2*shortestProxyWait))
	for old := least.Load(); old == 0 || left < old; old = least.Load() {
		least.CompareAndSwap(old, left)
	}
}

// blameStrangers has the call's error name the endpoints that hold a poll up.
func (c *call) blameStrangers() {
	if awaited := c.r.pollWatch.awaited.Load(); awaited != nil {
		for _, endpoint := range *awaited {
			c.note(target{address: endpoint}, pb.Errorf(pb.Code_UNAVAILABLE, "it has not said which cluster it belongs to; leave it out, or give the cluster's id"))
		}
	}
}

// endpointPoll asks each endpoint which cluster it belongs to.
type endpointPoll struct {
	// endpoints is in the order of asking, and answers goes with it.
	endpoints []string
	answers   []atomic.Pointer[pb.Response]
	arrived   sched.Signal
	asked     int
	// answered has those that have answered or failed.
	answered map[string]bool
	// firstAsked is when each was. silent has those that failed only after a wait, and have not answered since.
	firstAsked map[string]time.Duration
	silent     map[string]bool

	votes map[uint64][]string
	// first is the first answer that named a cluster, or nil.
	first   *pb.LookupResult
	refusal error
}

func (r *Router) newEndpointPoll() *endpointPoll {
	endpoints := slices.Compact(slices.Sorted(slices.Values(r.seedAddresses())))
	shuffle(r.rt, endpoints, len(endpoints))
	return &endpointPoll{
		endpoints: endpoints, answers: make([]atomic.Pointer[pb.Response], len(endpoints)), arrived: r.rt.NewSignal(),
		answered: map[string]bool{}, firstAsked: map[string]time.Duration{}, silent: map[string]bool{}, votes: map[uint64][]string{},
	}
}

func (c *call) pollEndpoints() error {
	r := c.r
	if r.dir.Cluster() != 0 {
		return nil
	}
	p := r.unfinishedPoll
	if r.unfinishedPoll = nil; p == nil {
		p = r.newEndpointPoll()
	}
	settled := c.gatherVotes(p, min(len(p.endpoints)/2+1, sampleVotes)) || len(p.answered) == len(p.endpoints)
	if settled = settled && c.hearStrangers(p); settled {
		r.pollWatch.awaited.Store(nil)
	}
	switch {
	case len(p.votes) > 1:
		return p.disagreement()
	case !settled: // time is up, and may be as short for every call
		r.unfinishedPoll = p
		return nil
	case p.first == nil:
		r.expandSoon()
		return p.refusal
	}
	r.packs.Store(p.first.Packs)
	r.favourite.Store(&target{address: p.supporters()[0]})
	r.dir.SetCluster(p.first.Cluster)
	return nil
}

func (p *endpointPoll) disagreement() error {
	var sides []string
	for _, cluster := range slices.Sorted(maps.Keys(p.votes)) {
		sides = append(sides, fmt.Sprintf("cluster %016x has %s", cluster, strings.Join(slices.Sorted(slices.Values(p.votes[cluster])), " and ")))
	}
	return pb.Errorf(pb.Code_INVALID, "the endpoints belong to different clusters (%s); give only those of one, or its id", strings.Join(sides, "; "))
}

// supporters returns the endpoints that agree with the first answer.
func (p *endpointPoll) supporters() []string { return p.votes[p.first.GetCluster()] }

// gatherVotes reports whether so many endpoints name one cluster, and none another, before the endpoints or the time run out.
// After the sample it waits for only as many answers as it lacks, or for about twice the goal once they are late.
func (c *call) gatherVotes(p *endpointPoll, goal int) bool {
	late := c.r.rt.Mono() + hedgeAfter
	for len(p.votes) <= 1 && len(p.answered) < len(p.endpoints) && c.ctx.Err() == nil {
		lacking, patience := goal-len(p.supporters()), late-c.r.rt.Mono()
		if lacking <= 0 && (len(p.answered) == p.asked || patience <= 0) {
			break
		}
		if patience <= 0 {
			lacking, patience = 2*goal-1, sched.Forever
		}
		for p.asked < min(max(len(p.answered)+lacking, sampleVotes), len(p.endpoints)) {
			c.askEndpoint(p, p.asked)
		}
		c.awaitVotes(p, patience)
	}
	return len(p.votes) == 1 && len(p.supporters()) >= goal
}

// hearStrangers reports whether every endpoint that the cluster's registry lacks has answered or failed in time.
// The transport soon gives up on a silent one, which may only have lost a packet, so that is asked again for lookupTimeout.
//
// If the registry lacks those that have answered too, the endpoints are proxies, and a silent one is likely a node that is down.
// That must fail no call, so it gets only half of a call's time.
func (c *call) hearStrangers(p *endpointPoll) bool {
	var proxies bool
	over := func(endpoint string) bool {
		since, asked := p.firstAsked[endpoint]
		waited := c.r.rt.Mono() - since
		if proxies && asked && waited >= time.Duration(c.r.pollWatch.leastTime.Load())/2 {
			return true
		}
		return p.answered[endpoint] && (!p.silent[endpoint] || waited >= lookupTimeout)
	}
	awaited := slices.DeleteFunc(slices.Clone(p.endpoints), over)
	if len(awaited) == 0 || len(p.votes) != 1 {
		return true
	}
	members := c.registered(p)
	awaited = c.r.strangers(c.ctx, awaited, members)
	proxies = len(awaited) > 0 && len(members) > 0 && len(c.r.strangers(c.ctx, p.supporters(), members)) > 0
	for again := time.Duration(0); len(awaited) > 0 && len(p.votes) == 1 && c.ctx.Err() == nil; awaited = slices.DeleteFunc(awaited, over) {
		if now := c.r.rt.Mono(); now >= again {
			again = now + hedgeAfter
			c.r.pollWatch.awaited.Store(new(slices.Clone(awaited)))
			for _, endpoint := range awaited {
				if i := slices.Index(p.endpoints, endpoint); i >= p.asked || p.answered[endpoint] {
					c.askEndpoint(p, i)
				}
			}
		}
		c.awaitVotes(p, hedgeAfter)
	}
	return len(awaited) == 0
}

// askEndpoint asks one that owes no answer.
func (c *call) askEndpoint(p *endpointPoll, i int) {
	endpoint := p.endpoints[i]
	if delete(p.answered, endpoint); i >= p.asked {
		p.endpoints[i], p.endpoints[p.asked] = p.endpoints[p.asked], endpoint
		i, p.asked, p.firstAsked[endpoint] = p.asked, p.asked+1, c.r.rt.Mono()
	}
	answer, arrived := &p.answers[i], p.arrived
	c.r.cfg.Network.Send(endpoint, whichCluster(false), func(resp *pb.Response) {
		answer.Store(resp)
		arrived.Notify()
	})
}

func (c *call) awaitVotes(p *endpointPoll, patience time.Duration) {
	p.arrived.Wait(c.ctx, patience)
	for i := range p.asked {
		if resp := p.answers[i].Swap(nil); resp != nil {
			c.countVote(p, p.endpoints[i], resp)
		}
	}
}

func whichCluster(withNodes bool) *pb.Request {
	return &pb.Request{TimeoutMs: uint32(lookupTimeout.Milliseconds()), Op: &pb.Request_Lookup{Lookup: &pb.Lookup{WithNodes: withNodes}}}
}

func (c *call) countVote(p *endpointPoll, endpoint string, resp *pb.Response) {
	code := resp.Error.GetCode()
	waited := p.silent[endpoint] || c.r.rt.Mono()-p.firstAsked[endpoint] >= hedgeAfter
	p.answered[endpoint], p.silent[endpoint] = true, waited && (code == pb.Code_UNREACHABLE || code == pb.Code_INTERRUPTED)
	c.r.leaveIfEmpty(endpoint, resp)
	if cluster := resp.GetLookup().GetCluster(); cluster != 0 {
		if p.votes[cluster] = append(p.votes[cluster], endpoint); p.first == nil {
			p.first = resp.GetLookup()
		}
	} else if resp.Error != nil && c.judge(target{address: endpoint}, resp.Error) == stop {
		p.refusal = resp.Error
	}
}

// registered returns the addresses of the nodes that the cluster has or has had, or none if it does not say.
func (c *call) registered(p *endpointPoll) (addresses []string) {
	for _, resp := range c.r.askAll(c.ctx, 1, func(int) (string, *pb.Request) { return p.supporters()[0], whichCluster(true) }) {
		for _, n := range resp.GetLookup().GetNodes() {
			if resp.GetLookup().Cluster == p.first.Cluster {
				addresses = append(addresses, n.Address)
			}
		}
	}
	return addresses
}
