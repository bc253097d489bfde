package route

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A node that one sender cannot reach may be serving all the others. So a router that has lost touch with a node, and
// has reason to think it up, looks for a relay: another node, which can reach it. Tries then go through the relay, until the
// direct path works again.
//
// A relay passes each try on once, with the date, the serial number and the login that it came with, and
// returns whatever comes back. It decides nothing more, so a relayed try expires, applies once and is authorized
// just as a direct one is. It never uses a relay itself, so no request can go round in a circle.

const (
	// The pause after a search that found no path grows fourfold between these. The first outlasts suspicion.
	firstSearchPause, longestSearchPause = 150 * time.Millisecond, 3 * time.Second
	// recheckEvery is how often the direct path is tried while a relay is in use.
	recheckEvery = 5 * time.Second
	// pathTimeout bounds the test of one path.
	pathTimeout = 2 * time.Second
	// relayTime is what a relay's answer needs to reach the sender.
	relayTime = 25 * time.Millisecond
)

// pathSearch is the part of a link that looks for a relay. A call takes no lock here unless it waits for one. A long line
// for a mutex moves by one call each time that a thread is woken, and on a busy machine would never end.
type pathSearch struct {
	// via is the relay in use, or nil.
	via atomic.Pointer[target]
	// No search starts before nextSearch, on the monotonic clock. failures counts those in a row that found no path.
	nextSearch, failures atomic.Int64
	searching            atomic.Bool

	mu      sync.Mutex
	waiters []sched.Signal
}

// lostTouch reports whether a try may have failed for want of a path. A node's own answers carry its clock.
func lostTouch(resp *pb.Response, relayed bool) bool {
	return resp.Error != nil && (resp.Clock == 0 || relayed) && (misaddressed(resp.Error) || resp.Error.Code == pb.Code_INTERRUPTED)
}

// relay returns the one through which the node is reached, or zero.
func (l *link) relay() target {
	via := l.via.Load()
	if via == nil {
		return target{}
	}
	if l.rt.Mono() >= time.Duration(l.nextSearch.Load())+recheckEvery {
		l.seek(segment{}, target{})
	}
	return *via
}

// seekPaths looks for a path to those of a range's nodes that the router has lost touch with.
func (r *Router) seekPaths(nodes []uint32, seg segment) {
	for _, node := range nodes {
		if l := r.link(node); l.lostAt.Load() != 0 && l.via.Load() == nil {
			l.seek(seg, target{})
		}
	}
}

// seek looks for a path in the background, if a search is due. seg, if known, is a range that the node has.
// witness, unless it is zero, has said that it hears the node, and the first search asks no other.
func (l *link) seek(seg segment, witness target) {
	if int64(l.rt.Mono()) < l.nextSearch.Load() || l.searching.Swap(true) {
		return
	}
	r, known := l.r, []target{witness, l.relay()}
	var peers []*pb.Member
	if seg.Known() {
		peers = seg.Range().Members
	}
	l.rt.Go(func() {
		via, found := r.firstPath(context.Background(), l.node, []target{{}})
		if !found && witness != (target{}) && l.failures.Load() == 0 {
			via, found = r.firstPath(context.Background(), l.node, known[:1])
		} else if !found {
			via, found = r.firstPath(context.Background(), l.node, r.relays(l.node, known, peers))
		}
		l.endSearch(via, found)
	})
}

func (l *link) endSearch(via target, found bool) {
	pause := firstSearchPause
	switch {
	case !found:
		l.via.Store(nil)
		pause = min(firstSearchPause<<min(2*(l.failures.Add(1)-1), 16), longestSearchPause)
	case via == target{}:
		pause = 0
		l.via.Store(nil)
		l.reached()
	default:
		l.via.Store(&via)
		l.failures.Store(0)
	}
	l.nextSearch.Store(int64(l.rt.Mono() + pause))
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, w := range l.waiters {
		w.Notify()
	}
	l.waiters = nil
	l.searching.Store(false)
}

// awaitRelay waits for the search for a node that has only just gone out of reach, and reports whether it has a relay.
func (l *link) awaitRelay(ctx context.Context) bool {
	ended := l.rt.NewSignal()
	l.mu.Lock()
	worthWaiting := l.searching.Load() && l.failures.Load() == 0
	if worthWaiting {
		l.waiters = append(l.waiters, ended)
	}
	l.mu.Unlock()
	return worthWaiting && ended.Wait(ctx, sched.Forever) && l.via.Load() != nil
}

// replaceRelay follows a failed try that has started no search, since its relay was only just found. It starts one when that is due.
func (l *link) replaceRelay(ctx context.Context) {
	wait := time.Duration(l.nextSearch.Load()) - l.rt.Mono()
	if wait > 0 && !l.searching.Load() && l.via.Load() != nil && sched.Sleep(ctx, l.rt, wait) {
		l.seek(segment{}, target{})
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
	if favourite := r.favourite.Load(); favourite != nil {
		// If it answers only through a relay, that may be the one node in reach.
		if known = append(slices.Clip(known), *favourite); favourite.node != 0 {
			known = append(known, *cmp.Or(r.link(favourite.node).via.Load(), favourite))
		}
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
	for i, seeds := 0, r.seedAddresses(); r.cfg.Self == 0 && i < len(seeds); i++ {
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
	_, found := r.firstPath(ctx, node, append(r.relays(node, []target{r.link(node).relay()}, nil), target{}))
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
