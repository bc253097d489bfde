package route

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/google/btree"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Directory caches where ranges are served and how nodes are reached. Readers take no lock.
//
// Keys are divided into segments, each with the newest route that has covered it. Ranges split and
// never merge, so every bound of a segment is a true boundary, for ever. When only one half of a
// split is learned, the other keeps the parent's route: its replicas are the best guess, and the
// only one while the meta range is down.
type Directory struct {
	mu sync.Mutex
	// draft is the writers' tree. tree is a copy-on-write clone of it that is never changed.
	draft   *btree.BTreeG[slot]
	tree    atomic.Pointer[btree.BTreeG[slot]]
	meta    atomic.Pointer[segment]
	nodes   atomic.Pointer[map[uint32]*pb.Node]
	cluster atomic.Uint64
}

type slot struct {
	start []byte
	seg   *segment
}

func newDirectory() *Directory {
	d := &Directory{draft: btree.NewG(16, func(a, b slot) bool { return bytes.Compare(a.start, b.start) < 0 })}
	d.tree.Store(d.draft.Clone())
	d.nodes.Store(&map[uint32]*pb.Node{})
	return d
}

// find returns the segment that holds key, or nil.
func find(tree *btree.BTreeG[slot], key []byte) (seg *segment) {
	tree.DescendLessOrEqual(slot{start: key}, func(s slot) bool {
		if keys.Below(key, s.seg.span.End) {
			seg = s.seg
		}
		return false
	})
	return seg
}

func (d *Directory) find(key []byte) *segment { return find(d.tree.Load(), key) }

// overlapping visits the segments that share keys with span, in order, while visit returns true.
func overlapping(tree *btree.BTreeG[slot], span *pb.Span, visit func(*segment) bool) {
	start := span.GetStart()
	if seg := find(tree, start); seg != nil {
		start = seg.span.Start
	}
	tree.AscendGreaterOrEqual(slot{start: start}, func(s slot) bool {
		return keys.Below(s.start, span.GetEnd()) && visit(s.seg)
	})
}

// hole returns the keys from key, which has no segment, up to the next that has one.
func (d *Directory) hole(key []byte) *pb.Span {
	hole := &pb.Span{Start: key}
	d.tree.Load().AscendGreaterOrEqual(slot{start: keys.Next(key)}, func(s slot) bool {
		hole.End = s.start
		return false
	})
	return hole
}

func usable(route *pb.Route) bool {
	rg := route.GetRange()
	return rg.GetId() != 0 && len(rg.Members) > 0 && keys.Below(rg.Span.GetStart(), rg.Span.GetEnd())
}

// Learn takes whatever in routes is newer than what is known: a higher generation, or else a higher term.
func (d *Directory) Learn(routes ...*pb.Route) {
	var fresh []*pb.Route
	for _, route := range routes {
		if !usable(route) {
			continue
		}
		if route.Range.Id == pb.MetaRange {
			d.SetMeta(route)
		} else if seg := d.find(route.Range.Span.GetStart()); seg != nil && seg.is(route.Range) {
			seg.hear(route)
		} else {
			fresh = append(fresh, route)
		}
	}
	if len(fresh) == 0 {
		return
	}
	var retired []*segment
	d.mu.Lock()
	for _, route := range fresh {
		retired = append(retired, d.insert(route)...)
	}
	d.tree.Store(d.draft.Clone())
	d.mu.Unlock()
	for _, seg := range retired {
		seg.wakeAll()
	}
}

// insert gives route the keys of its range that nothing newer holds, and returns the segments it replaced.
func (d *Directory) insert(route *pb.Route) (older []*segment) {
	whole := []*pb.Span{cmp.Or(route.Range.Span, keys.All())}
	var newer []*pb.Span
	overlapping(d.draft, whole[0], func(seg *segment) bool {
		if seg.route.Load().Range.Generation < route.Range.Generation {
			older = append(older, seg)
		} else {
			newer = append(newer, seg.span)
			seg.hear(route)
		}
		return true
	})
	for _, seg := range older {
		old := seg.route.Load()
		route = inherit(route, old)
		d.draft.Delete(slot{start: seg.span.Start})
		d.add(keys.Subtract([]*pb.Span{seg.span}, whole), old)
	}
	d.add(keys.Subtract(whole, newer), route)
	return older
}

func (d *Directory) add(spans []*pb.Span, route *pb.Route) {
	for _, span := range spans {
		d.draft.ReplaceOrInsert(slot{span.Start, newSegment(span, route)})
	}
}

// inherit keeps the leader of a range's old route if that was heard of in a later term than the new one's.
func inherit(route, old *pb.Route) *pb.Route {
	if old.Range.Id == route.Range.Id && old.Term > route.Term && route.Range.Member(old.Leader) != nil {
		return &pb.Route{Range: route.Range, Leader: old.Leader, Term: old.Term}
	}
	return route
}

// Routes returns the cached routes for span in key order, at most limit of them unless that is 0.
// There may be holes between them, and a route that is known to be out of date encloses newer ones.
func (d *Directory) Routes(span *pb.Span, limit int) (routes []*pb.Route) {
	overlapping(d.tree.Load(), span, func(seg *segment) bool {
		routes = append(routes, seg.route.Load())
		return len(routes) != limit
	})
	return routes
}

// SetMeta is Learn for the meta range's route.
func (d *Directory) SetMeta(route *pb.Route) {
	for usable(route) {
		old := d.meta.Load()
		if old != nil && old.route.Load().Range.Generation >= route.Range.Generation {
			old.hear(route)
			return
		}
		if d.meta.CompareAndSwap(old, newSegment(keys.All(), route)) {
			if old != nil {
				old.wakeAll()
			}
			return
		}
	}
}

// Meta returns the meta range's route, or nil.
func (d *Directory) Meta() *pb.Route {
	if seg := d.meta.Load(); seg != nil {
		return seg.route.Load()
	}
	return nil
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

// Address returns a node's address, or "" if it is not known.
func (d *Directory) Address(id uint32) string { return d.node(id).GetAddress() }
