package route

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route/rangemap"
)

// Directory caches where ranges are served and how nodes are reached. Readers take no lock.
// Its routes are only good for sending: package rangemap says what they leave out.
type Directory struct {
	// meta has one route, for all keys. metaRange is that range's whole descriptor, which nodes store and pass on.
	ranges, meta *routeMap
	metaRange    atomic.Pointer[pb.Range]
	nodes        atomic.Pointer[map[uint32]*pb.Node]
	cluster      atomic.Uint64
	// mu is held to change the meta range's route, or the nodes.
	mu sync.Mutex
}

func newDirectory() *Directory {
	d := &Directory{ranges: rangemap.New[trouble](), meta: rangemap.New[trouble]()}
	d.nodes.Store(&map[uint32]*pb.Node{})
	return d
}

// find returns the segment that holds key. It may have no route.
func (d *Directory) find(key []byte) segment { return find(d.ranges, key) }

// Learn takes whatever in routes is newer than what is known: a higher generation, or else a higher term.
func (d *Directory) Learn(routes ...*pb.Route) { d.learn(routes, nil) }

// learn lets the segments for which yields is true give way even to older routes.
func (d *Directory) learn(routes []*pb.Route, yields func(*trouble) bool) {
	apart := func(route *pb.Route) bool { return !rangemap.Usable(route) || route.Range.Id == pb.MetaRange }
	if slices.ContainsFunc(routes, apart) {
		for _, route := range routes {
			if route.GetRange().GetId() == pb.MetaRange {
				d.setMeta(route, yields)
			}
		}
		routes = slices.DeleteFunc(slices.Clone(routes), apart)
	}
	wakeAll(d.ranges.Learn(routes, yields))
}

// Absorb learns the routes in the answer to a lookup. It returns the keys from the first to the last, or nil if there is none.
func (d *Directory) Absorb(result *pb.LookupResult) *pb.Span { return d.absorb(result, nil) }

func (d *Directory) absorb(result *pb.LookupResult, yields func(*trouble) bool) *pb.Span {
	if routes := result.GetRoutes(); len(routes) > 0 {
		d.learn(routes, yields)
		return &pb.Span{Start: routes[0].GetRange().GetSpan().GetStart(), End: routes[len(routes)-1].GetRange().GetSpan().GetEnd()}
	}
	covered, affected, _ := d.ranges.LearnPacked(result.GetPacked(), yields) // malformed routes are as good as none
	wakeAll(affected)
	return covered
}

// Routes returns the cached routes for span in key order, at most limit of them unless that is 0. There may be holes between them.
func (d *Directory) Routes(span *pb.Span, limit int) (routes []*pb.Route) {
	for e := range d.ranges.From(span.GetStart()) {
		if e.Known() {
			routes = append(routes, e.Route())
		}
		if limit > 0 && len(routes) == limit || !keys.Below(e.End(), span.GetEnd()) {
			break
		}
	}
	return routes
}

// Packed is Routes in the form of LookupResult.packed.
func (d *Directory) Packed(span *pb.Span, limit int) []byte { return d.ranges.Pack(span, limit) }

// Covers reports whether routes that are not known to be outdated follow on from each other, from the start of span to its end or to the limit.
func (d *Directory) Covers(span *pb.Span, limit int) bool {
	for e := range d.ranges.From(span.GetStart()) {
		if !e.Known() || e.Outdated() {
			return false
		}
		if limit--; limit == 0 || !keys.Below(e.End(), span.GetEnd()) {
			break
		}
	}
	return true
}

// Answers reports whether the answer to a lookup from a key has that key's route.
func Answers(result *pb.LookupResult, key []byte) bool {
	if routes := result.GetRoutes(); len(routes) > 0 {
		return keys.Contains(routes[0].GetRange().GetSpan(), key)
	}
	return rangemap.HasRoute(result.GetPacked(), key)
}

// Bounds returns the keys that are known to share a range with key, or nil if the directory has no route for it.
func (d *Directory) Bounds(key []byte) *pb.Span {
	if seg := d.find(key); seg.Known() {
		return seg.Span()
	}
	return nil
}

// SetMeta is Learn for the meta range's route.
func (d *Directory) SetMeta(route *pb.Route) { d.setMeta(route, nil) }

func (d *Directory) setMeta(route *pb.Route, yields func(*trouble) bool) {
	if !rangemap.Usable(route) {
		return
	}
	rg := route.Range
	all := &pb.Route{Range: &pb.Range{Id: rg.Id, Generation: rg.Generation, Members: rg.Members}, Leader: route.Leader, Term: route.Term}
	d.mu.Lock()
	affected := d.meta.Learn([]*pb.Route{all}, yields)
	if old := d.metaRange.Load(); old == nil || old.Generation != d.meta.Find(nil).Generation() {
		d.metaRange.Store(rg)
	}
	d.mu.Unlock()
	wakeAll(affected)
}

// Meta returns the meta range's route, or nil.
func (d *Directory) Meta() *pb.Route {
	rg := d.metaRange.Load()
	if rg == nil {
		return nil
	}
	leader, term := d.meta.Find(nil).Lead()
	return &pb.Route{Range: rg, Leader: leader, Term: term}
}

// SetCluster names the cluster that every later request is meant for.
func (d *Directory) SetCluster(id uint64) { d.cluster.Store(id) }

// Cluster returns the cluster's id, or 0 if it is not known yet.
func (d *Directory) Cluster() uint64 { return d.cluster.Load() }

// SetNodes adds nodes or replaces their entries. Nodes that it does not name are kept.
func (d *Directory) SetNodes(nodes []*pb.Node) { d.mergeNodes(nodes, true) }

// mergeNodes records nodes. Another node's copy of the registry may be older than ours, so hearsay
// counts only if it has a later revision, or says that a node has gone for good.
func (d *Directory) mergeNodes(nodes []*pb.Node, authoritative bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	known := *d.nodes.Load()
	var next map[uint32]*pb.Node
	for _, n := range nodes {
		if old := known[n.GetId()]; n.GetId() == 0 || old != nil && !replaces(n, old, authoritative) {
			continue
		}
		if next == nil {
			next = maps.Clone(known)
		}
		next[n.Id] = n
	}
	if next != nil {
		d.nodes.Store(&next)
	}
}

func replaces(n, old *pb.Node, authoritative bool) bool {
	if authoritative {
		return n != old
	}
	return n.Revision > old.Revision || n.Revision == old.Revision && n.Gone() && !old.Gone()
}

func (d *Directory) node(id uint32) *pb.Node { return (*d.nodes.Load())[id] }

// Nodes returns the known nodes in order of id.
func (d *Directory) Nodes() []*pb.Node {
	return slices.SortedFunc(maps.Values(*d.nodes.Load()), func(a, b *pb.Node) int { return cmp.Compare(a.Id, b.Id) })
}

// NodeCount returns how many of them there are.
func (d *Directory) NodeCount() int { return len(*d.nodes.Load()) }

// Address returns a node's address, or "" if it is not known.
func (d *Directory) Address(id uint32) string { return d.node(id).GetAddress() }

// HasAddress reports whether a node that has not left is at an address.
func (d *Directory) HasAddress(address string) bool {
	for _, n := range *d.nodes.Load() {
		if n.Address == address && !n.Gone() {
			return true
		}
	}
	return false
}
