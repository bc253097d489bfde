package route

import (
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A node that one sender cannot reach may be serving all the others. So a router that loses touch with a
// node looks for a relay: another node, which can reach it. Tries then go through the relay, until the
// direct path works again.
//
// A relay passes each try on once, with the date, the serial number and the login that it came with, and
// returns whatever comes back. It decides nothing more, so a relayed try expires, applies once and is authorized
// just as a direct one is. It never uses a relay itself, so no request can go round in a circle.

const (
	// The pause after a search that found no path grows fourfold between these.
	firstSearchPause, longestSearchPause = 100 * time.Millisecond, 3 * time.Second
	// recheckEvery is how often the direct path is tried while a relay is in use.
	recheckEvery = 5 * time.Second
	// replacedAfter is how long a node is out of everyone's reach before its ranges have probably elected others.
	replacedAfter = 800 * time.Millisecond
	// pathTimeout bounds the test of one path.
	pathTimeout = 2 * time.Second
	// largeCluster is the most nodes whose clients may all ask the same few to relay.
	largeCluster = 32
	// relayTime is what a relay's answer needs to reach the sender.
	relayTime = 25 * time.Millisecond
)

// detours knows the nodes that a router cannot reach directly.
//
// Every call asks it several questions, and takes no lock unless a search is due. A long line for a mutex moves by one call
// each time that a thread is woken. On a busy machine that is slower than calls arrive, so the line would never end.
type detours struct {
	// published has a copy of each of byNode, and count is their number.
	published sync.Map
	count     atomic.Int64

	mu     sync.Mutex
	byNode map[uint32]*detour
	// latest is the relay that was last found. One that reaches a node often reaches the others.
	latest target
}

type detour struct {
	via target // zero if there is no relay
	// lost is when the router last had a path.
	lost time.Duration
	// No search starts before nextSearch, on the monotonic clock. failures counts those in a row that found no path.
	nextSearch time.Duration
	failures   int
	searching  bool
	waiters    []sched.Signal
}

// of returns a copy of a node's detour, if it has one.
func (ds *detours) of(node uint32) (_ detour, found bool) {
	if ds.count.Load() == 0 {
		return detour{}, false
	}
	value, _ := ds.published.Load(node)
	d, found := value.(detour)
	return d, found
}

// relayTo returns the relay through which a node is reached, or zero.
func (r *Router) relayTo(node uint32) target {
	return r.searchIf(node, segment{}, func(d detour) bool { return r.rt.Mono() >= d.nextSearch+recheckEvery }).via
}

// hasDetour reports whether the router has lost touch with a node, and has not reached it directly since.
func (r *Router) hasDetour(node uint32) bool {
	_, found := r.detours.of(node)
	return found
}

// lostFor returns for how long a node has been out of reach by any path, or 0.
func (r *Router) lostFor(node uint32) time.Duration {
	if d, _ := r.detours.of(node); d.failures > 0 {
		return r.rt.Mono() - d.lost
	}
	return 0
}

// foundAgain follows an answer from a node that was taken for lost.
func (r *Router) foundAgain(node uint32) {
	r.searchIf(node, segment{}, func(d detour) bool { return d.failures > 0 })
}

// lostTouch reports whether a try may have failed for want of a path. A node's own answers carry its clock.
func lostTouch(resp *pb.Response, relayed bool) bool {
	return resp.Error != nil && (resp.Clock == 0 || relayed) && (misaddressed(resp.Error) || resp.Error.Code == pb.Code_INTERRUPTED)
}

// seekPath looks for a path to a node, in the background. It reports whether the last search found none.
// seg, if known, is a range that the node may lead, for then it is in touch with one of the other replicas.
func (r *Router) seekPath(node uint32, seg segment) (foundNone bool) {
	if !r.hasDetour(node) {
		r.addDetour(node, seg)
	}
	return r.searchIf(node, seg, func(d detour) bool { return r.rt.Mono() >= d.nextSearch }).failures > 0
}

func (r *Router) addDetour(node uint32, seg segment) {
	ds := &r.detours
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if ds.byNode == nil {
		ds.byNode = map[uint32]*detour{}
	}
	if ds.byNode[node] == nil {
		ds.byNode[node] = &detour{lost: r.rt.Mono()}
		ds.count.Add(1)
		r.startSearch(node, ds.byNode[node], seg)
	}
}

// searchIf starts a search for a node that has a detour, if one is due and none is running. It returns the detour, or zero.
func (r *Router) searchIf(node uint32, seg segment, due func(detour) bool) detour {
	ds := &r.detours
	seen, found := ds.of(node)
	if found && !seen.searching && due(seen) {
		ds.mu.Lock()
		defer ds.mu.Unlock()
		if d := ds.byNode[node]; d != nil && !d.searching && due(*d) {
			r.startSearch(node, d, seg)
		}
	}
	return seen
}

// startSearch needs detours.mu.
func (r *Router) startSearch(node uint32, d *detour, seg segment) {
	d.searching = true
	r.detours.published.Store(node, *d)
	known := []target{d.via, r.detours.latest}
	var peers []*pb.Member
	if seg.Known() {
		peers = seg.Range().Members
	}
	r.rt.Go(func() {
		via, found := r.firstPath(context.Background(), node, []target{{}})
		if !found {
			via, found = r.firstPath(context.Background(), node, r.relays(node, known, peers))
		}
		r.endSearch(node, d, via, found)
	})
}

func (r *Router) endSearch(node uint32, d *detour, via target, found bool) {
	ds := &r.detours
	ds.mu.Lock()
	defer ds.mu.Unlock()
	for _, w := range d.waiters {
		w.Notify()
	}
	pause, failures := min(firstSearchPause<<min(2*d.failures, 16), longestSearchPause), d.failures+1
	switch {
	case found && via == target{}:
		delete(ds.byNode, node)
		ds.published.Delete(node)
		ds.count.Add(-1)
		return
	case found:
		ds.latest, pause, failures, d.lost = via, firstSearchPause, 0, r.rt.Mono()
	}
	*d = detour{via: via, lost: d.lost, nextSearch: r.rt.Mono() + pause, failures: failures}
	ds.published.Store(node, *d)
}

// awaitRelay waits for the search for a node that has only just gone out of reach, and reports whether it has a relay.
func (r *Router) awaitRelay(ctx context.Context, node uint32) bool {
	ds, ended := &r.detours, r.rt.NewSignal()
	ds.mu.Lock()
	d := ds.byNode[node]
	worthWaiting := d != nil && d.searching && d.failures == 0
	if worthWaiting {
		d.waiters = append(d.waiters, ended)
	}
	ds.mu.Unlock()
	return worthWaiting && ended.Wait(ctx, sched.Forever) && r.relayTo(node) != target{}
}

// replaceRelay follows a failed try that has started no search, since its relay was only just found. It starts one when that is due.
func (r *Router) replaceRelay(ctx context.Context, node uint32) {
	ds, wait := &r.detours, time.Duration(0)
	ds.mu.Lock()
	if d := ds.byNode[node]; d != nil && !d.searching && d.via != (target{}) {
		wait = d.nextSearch - r.rt.Mono()
	}
	ds.mu.Unlock()
	if wait > 0 && sched.Sleep(ctx, r.rt, wait) {
		r.seekPath(node, segment{})
	}
}

// relays returns the few that are worth asking about a node. Beside the likely ones, they are the same two
// nodes and the same seed every time, so that a node's death does not make a router connect to all the others.
func (r *Router) relays(node uint32, known []target, peers []*pb.Member) (relays []target) {
	add := func(via target) bool {
		address := r.addressOf(via)
		useless := address == "" || via.node == node || via.node != 0 && via.node == r.cfg.Self || r.dir.node(via.node).Gone() ||
			slices.ContainsFunc(relays, func(other target) bool { return r.addressOf(other) == address })
		if !useless {
			relays = append(relays, via)
		}
		return !useless
	}
	// The clients of a large cluster have the same few seeds, and between them every node as a favourite. The loss of a zone
	// would swamp those seeds, and have every node dial every lost one. So a client that reaches nodes directly asks neither.
	direct := 0
	for range r.connectedNodes(0) {
		direct++
	}
	sparing := direct > passGroups/2 && r.dir.NodeCount() > largeCluster
	if favourite := r.favourite.Load(); favourite != nil && !sparing {
		known = append(known, *favourite)
	}
	for _, via := range known {
		add(via)
	}
	for _, m := range peers {
		add(target{node: m.GetNode()})
	}
	nodes, offset := r.dir.Nodes(), int(r.client.Load()>>40)
	for i := 0; i < len(nodes) && len(relays) < 2; i++ {
		add(target{node: nodes[(offset+i)%len(nodes)].Id})
	}
	// A client's endpoint may be a forwarded port, and the only way in.
	for i, seeds := 0, r.seedAddresses(); r.cfg.Self == 0 && !sparing && i < len(seeds); i++ {
		if seed := seeds[(offset+i)%len(seeds)]; seed != r.dir.Address(node) && add(target{address: seed}) {
			break
		}
	}
	return relays
}

func (r *Router) addressOf(to target) string {
	if to.node != 0 {
		return r.dir.Address(to.node)
	}
	return to.address
}

// Reaches reports whether a node answers, if only through a relay. It tries every path at once, so a
// running node answers in a round trip, and not only after the direct path has been given up.
func (r *Router) Reaches(ctx context.Context, node uint32) bool {
	_, found := r.firstPath(ctx, node, append(r.relays(node, []target{r.relayTo(node)}, nil), target{}))
	return found
}

// firstPath greets a node through all of relays at once, and returns the first to bring its answer. Zero is the direct path.
func (r *Router) firstPath(ctx context.Context, node uint32, relays []target) (_ target, found bool) {
	for i, resp := range r.greetThrough(ctx, node, r.dir.Address(node), relays) {
		if resp.Error == nil {
			return relays[i], true
		}
	}
	return target{}, false
}

// Greetings yields a node's answers from an address, and from wherever some relays know it to be.
func (r *Router) Greetings(ctx context.Context, node uint32, address string) iter.Seq2[int, *pb.Response] {
	return r.greetThrough(ctx, node, address, append(r.relays(node, nil, r.dir.Meta().GetRange().GetMembers()), target{}))
}

func (r *Router) greetThrough(ctx context.Context, node uint32, address string, relays []target) iter.Seq2[int, *pb.Response] {
	return r.askAll(ctx, len(relays), func(i int) (string, *pb.Request) {
		req := &pb.Request{Node: node, Cluster: r.dir.Cluster(), TimeoutMs: uint32(pathTimeout.Milliseconds()), Op: &pb.Request_Hello{Hello: &pb.Hello{}}}
		if req.Relay = relays[i] != (target{}); req.Relay {
			return r.addressOf(relays[i]), req
		}
		return address, req
	})
}

// Relay passes a request on to the node that it is meant for, and calls done with the answer. It modifies req, but not its id.
func (r *Router) Relay(req *pb.Request, done func(*pb.Response)) {
	id, address := req.Id, r.dir.Address(req.Node)
	answer := func(resp *pb.Response) {
		if e := resp.Error; lostTouch(resp, false) {
			resp = pb.Failure(pb.Errorf(e.Code, "through node %d: %s", r.cfg.Self, e.Message))
			if r.clock.IsSet() { // which tells the sender that the relay is not at fault
				resp.Clock = r.clock.Now()
			}
		}
		resp.Id = id
		done(resp)
	}
	// If the relay says that a try was not delivered, the node that it is for cannot know to refuse a copy.
	if err := r.Admit(req); err != nil {
		refusal := &pb.Response{Id: id, Error: pb.AsError(err)}
		if pb.Is(err, pb.Code_STALE) {
			refusal.Clock = r.clock.Now()
		}
		done(refusal)
		return
	}
	if address == "" {
		answer(pb.Failure(errNoAddress))
		return
	}
	req.Relay = false
	DropUnusedSource(req)
	req.TimeoutMs -= min(req.TimeoutMs/10, uint32(relayTime.Milliseconds()))
	r.cfg.Network.Send(address, req, answer)
}
