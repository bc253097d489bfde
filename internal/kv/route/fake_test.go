package route

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

const (
	epoch     = 1_800_000_000_000_000
	clusterID = 77
	// staleAfter is how old a transaction's sent time may be, in microseconds.
	staleAfter = 5_000_000
)

// fake is a cluster in virtual time. It keeps the protocol's side of the bargain and no more: it
// recognizes a retried transaction only if the attempt and its start say so.
type fake struct {
	*testing.T
	w   *world.World
	rt  *world.Process
	r   *Router
	ctx context.Context

	nodes    []*pb.Node // node n is at n-1
	down     map[uint32]bool
	cut      map[uint32]bool // the nodes that only other nodes reach
	silent   []uint32        // the nodes that every answer calls so
	routes   []*pb.Route     // the truth, in key order
	meta     *pb.Route
	metaDown bool
	lastID   uint64
	version  uint32
	// strangers has the cluster of each address that belongs to another.
	strangers map[string]uint64

	versions  map[string][]*pb.Version // oldest first
	sorted    []string
	applied   map[[2]uint64]int64
	last      int64
	retention time.Duration
	pins      map[string]*pb.Pin
	pageRows  int
	// latency is the most that a message takes.
	latency time.Duration
	// slow is added to the time of a node's answers.
	slow map[uint32]time.Duration

	// before may answer a request in a node's place, and lose may drop a response.
	before func(node uint32, req *pb.Request) *pb.Response
	lose   func(req *pb.Request, resp *pb.Response) bool
	// delivered holds every request that reached a node.
	delivered []*pb.Request
}

func key(i int) []byte { return fmt.Appendf(nil, "k%06d", i) }

func span(from, to int) []*pb.Span { return []*pb.Span{{Start: key(from), End: key(to)}} }

// run runs a test against six nodes, and ranges that each hold ten of the keys from key(0) on.
func run(t *testing.T, seed uint64, ranges int, test func(f *fake)) uint64 {
	t.Helper()
	f := &fake{
		T: t, w: world.New(seed), ctx: context.Background(), down: map[uint32]bool{}, versions: map[string][]*pb.Version{},
		applied: map[[2]uint64]int64{}, pins: map[string]*pb.Pin{}, retention: 24 * time.Hour, pageRows: 4, lastID: pb.MetaRange,
		latency: time.Millisecond, version: uint32(pb.GateNewest),
	}
	f.rt = f.w.NewProcess(&world.Clock{})
	for n := range uint32(6) {
		f.nodes = append(f.nodes, &pb.Node{Id: n + 1, Address: fmt.Sprint("n", n+1)})
	}
	f.meta = &pb.Route{Range: &pb.Range{Id: pb.MetaRange, Generation: 1, Members: members(1, 2, 3)}, Leader: 1, Term: 1}
	for i := range ranges {
		s := keys.All()
		if i > 0 {
			s.Start = key(10 * i)
			f.routes[i-1].Range.Span.End = s.Start
		}
		f.lastID++
		f.routes = append(f.routes, &pb.Route{Range: &pb.Range{Id: f.lastID, Span: s, Generation: 1, Members: members(1, 2, 3)}, Leader: uint32(i%3 + 1), Term: 1})
	}
	err := f.w.Run(f.rt, 50_000_000, func() {
		f.r = New(Config{Runtime: f.rt, Network: f, Seeds: []string{"nobody", "n1", "n2"}, Timeout: 10 * time.Second})
		test(f)
	})
	if err != nil {
		t.Fatalf("seed %d: %v", seed, err)
	}
	return f.w.Trace()
}

// seeds returns how many seeds to run, of the n that a full run has.
func seeds(n uint64) uint64 {
	if testing.Short() {
		return (n + 4) / 5
	}
	return n
}

func members(nodes ...uint32) (list []*pb.Member) {
	for _, n := range nodes {
		list = append(list, &pb.Member{Node: n})
	}
	return list
}

// require ends the test unless ok. A task of the world cannot call Fatal.
func (f *fake) require(ok bool, format string, args ...any) {
	if !ok {
		panic(fmt.Sprintf(format, args...))
	}
}

func (f *fake) succeeds(err error) { f.require(err == nil, "unexpected error: %v", err) }

func (f *fake) fails(err error, code pb.Code) {
	f.require(pb.Is(err, code), "got the error %v, want %v", err, code)
}

func (f *fake) within(d time.Duration) context.Context {
	ctx, cancel := f.rt.WithTimeout(f.ctx, d)
	f.rt.After(d, cancel)
	return ctx
}

func (f *fake) now() int64 {
	f.last = max(f.last, epoch+f.w.Now().Microseconds())
	return f.last
}

func (f *fake) index(key []byte) int {
	i, found := slices.BinarySearchFunc(f.routes, key, func(r *pb.Route, key []byte) int { return bytes.Compare(r.Range.Span.Start, key) })
	if !found {
		i--
	}
	return i
}

// change replaces the route of key's range with an edited copy.
func (f *fake) change(key []byte, edit func(*pb.Route)) {
	i := f.index(key)
	f.routes[i] = f.routes[i].CloneVT()
	edit(f.routes[i])
}

func (f *fake) elect(key []byte, leader uint32) {
	f.change(key, func(r *pb.Route) { r.Leader, r.Term = leader, r.Term+1 })
}

func (f *fake) move(key []byte, nodes ...uint32) {
	f.change(key, func(r *pb.Route) { r.Range.Members, r.Range.Generation = members(nodes...), r.Range.Generation+1 })
	f.elect(key, nodes[0])
}

func (f *fake) split(key []byte) {
	i := f.index(key)
	if bytes.Equal(f.routes[i].Range.Span.Start, key) {
		return
	}
	f.change(key, func(r *pb.Route) { r.Range.Generation++ })
	right := f.routes[i].CloneVT()
	f.lastID++
	f.routes[i].Range.Span.End, right.Range.Span.Start, right.Range.Id, right.Term = key, key, f.lastID, 1
	f.routes = slices.Insert(f.routes, i+1, right)
}

func (f *fake) write(key, value []byte) int64 {
	f.last = f.now() + 1
	if f.versions[string(key)] == nil {
		f.sorted = nil
	}
	f.versions[string(key)] = append(f.versions[string(key)], &pb.Version{At: f.last, Exists: true, Value: value})
	return f.last
}

// fill writes the first n keys, and returns a timestamp that sees them all.
func (f *fake) fill(n int) (at int64) {
	for i := range n {
		at = f.write(key(i), key(i))
	}
	return at
}

func (f *fake) read(key string, at int64) *pb.Version {
	for _, v := range slices.Backward(f.versions[key]) {
		if v.At <= at {
			return v
		}
	}
	return &pb.Version{}
}

// count returns how many delivered requests have the operation that get returns.
func count[Op comparable](f *fake, get func(*pb.Request) Op) (n int) {
	var none Op
	for _, req := range f.delivered {
		if get(req) != none {
			n++
		}
	}
	return n
}

func refuse(code pb.Code, routes ...*pb.Route) *pb.Response {
	return &pb.Response{Error: &pb.Error{Code: code, Message: code.String(), Routes: routes}}
}

func (f *fake) Send(address string, req *pb.Request, done func(*pb.Response)) {
	i := slices.IndexFunc(f.nodes, func(n *pb.Node) bool { return n.Address == address })
	if cluster := f.strangers[address]; cluster != 0 {
		f.rt.After(0, func() { done(stranger(cluster, req)) })
		return
	}
	if i < 0 || f.down[uint32(i+1)] || f.cut[uint32(i+1)] {
		done(refuse(pb.Code_UNREACHABLE))
		return
	}
	if req.Relay {
		if i = int(req.Node - 1); f.down[req.Node] {
			f.rt.After(f.latency, func() { done(refuse(pb.Code_UNREACHABLE)) })
			return
		}
	}
	f.rt.After(f.w.Between(f.latency/10, f.latency), func() {
		f.delivered = append(f.delivered, req)
		resp := f.serve(uint32(i+1), req)
		resp.Clock, resp.Date, resp.Silent, resp.ClusterVersion = f.now(), f.now(), f.silent, f.version
		resp.LeadsAnother = len(req.GetFindLeader().GetOthers()) > 0 && slices.ContainsFunc(f.routes, func(r *pb.Route) bool {
			return r.Leader == uint32(i+1) && slices.Contains(req.GetFindLeader().Others, r.Range.Id)
		})
		delay := f.w.Between(f.latency/10, f.latency)
		if delay += f.slow[uint32(i+1)]; f.lose != nil && f.lose(req, resp) {
			resp, delay = refuse(pb.Code_INTERRUPTED), min(400*time.Millisecond, time.Duration(req.TimeoutMs)*time.Millisecond)
		}
		f.rt.After(delay, func() { done(resp) })
	})
}

func (f *fake) serve(node uint32, req *pb.Request) *pb.Response {
	if req.Node != 0 && req.Node != node || req.Cluster != 0 && req.Cluster != clusterID {
		return refuse(pb.Code_WRONG_NODE)
	}
	if f.before != nil {
		if resp := f.before(node, req); resp != nil {
			return resp
		}
	}
	if err := kinds.Check(req); err != nil {
		return pb.Failure(err)
	}
	switch {
	case req.Meta && f.meta.Range.Member(node) == nil:
		return refuse(pb.Code_WRONG_RANGE)
	case req.Meta && node != f.meta.Leader:
		return refuse(pb.Code_NOT_LEADER, f.meta)
	case req.Meta, req.GetInstant() != nil, req.GetHello() != nil:
		return &pb.Response{At: f.now()}
	case req.GetLookup() != nil:
		return f.lookup(req.GetLookup())
	case req.GetPutPin() != nil, req.GetDropPin() != nil:
		return f.pin(req)
	}
	return f.serveRange(node, req)
}

func (f *fake) lookup(q *pb.Lookup) *pb.Response {
	result := &pb.LookupResult{Cluster: clusterID, Meta: f.meta, Nodes: slices.Clone(f.nodes), Retention: f.retention.Microseconds()}
	if q.Span != nil && !f.metaDown {
		for _, r := range f.routes[f.index(q.Span.Start):] {
			if !keys.Overlap(r.Range.Span, q.Span) || len(result.Routes) == int(q.Limit) {
				break
			}
			result.Routes = append(result.Routes, r)
		}
	}
	return &pb.Response{Result: &pb.Response_Lookup{Lookup: result}}
}

func (f *fake) earliest() int64 { return f.now() - f.retention.Microseconds() }

func (f *fake) pin(req *pb.Request) *pb.Response {
	switch pin := req.GetPutPin().GetPin(); {
	case f.metaDown:
		return refuse(pb.Code_UNAVAILABLE)
	case pin == nil:
		delete(f.pins, req.GetDropPin().Name)
	case pin.At < f.earliest() && !f.pinned(pin.Name):
		return refuse(pb.Code_TOO_OLD)
	default:
		f.pins[pin.Name] = &pb.Pin{Expires: f.now() + req.GetPutPin().Ttl}
	}
	return &pb.Response{}
}

func (f *fake) pinned(name string) bool { return f.pins[name].GetExpires() > f.now() }

func (f *fake) serveRange(node uint32, req *pb.Request) *pb.Response {
	spans := slices.Concat(req.GetPage().GetSpans(), req.GetProbe().GetSpans())
	for _, k := range req.GetGet().GetKeys() {
		spans = append(spans, keys.Point(k))
	}
	if req.GetTxn() != nil {
		spans = append(spans, keys.Point(keys.Anchor(req.GetTxn())))
	} else if req.GetCancelTxn() != nil {
		return &pb.Response{}
	} else if req.GetFindLeader() != nil {
		spans = append(spans, keys.Point(req.GetFindLeader().Key))
	} else if req.GetCommit() != nil {
		spans = append(spans, keys.Point(req.GetCommit().Anchor))
	}
	route, at := f.routes[f.index(spans[0].Start)], max(req.GetGet().GetAt(), req.GetPage().GetAt())
	switch {
	case route.Range.Member(node) == nil:
		return refuse(pb.Code_WRONG_RANGE)
	case !keys.Encloses(route.Range.Span, keys.Hull(spans)):
		return refuse(pb.Code_WRONG_RANGE, route)
	case node != route.Leader && (at == 0 || at > f.now()-200_000):
		return refuse(pb.Code_NOT_LEADER, route)
	case at > 0 && at < f.earliest() && (!req.Pinned || !slices.ContainsFunc(slices.Collect(maps.Keys(f.pins)), f.pinned)):
		return refuse(pb.Code_TOO_OLD)
	case at == 0:
		at = f.now()
	}
	switch {
	case req.GetGet() != nil:
		result := &pb.GetResult{At: at}
		for _, k := range req.GetGet().Keys {
			result.Versions = append(result.Versions, f.read(string(k), at))
		}
		return &pb.Response{Result: &pb.Response_Get{Get: result}}
	case req.GetPage() != nil:
		return &pb.Response{Result: &pb.Response_Page{Page: f.page(req.GetPage(), at)}}
	case req.GetTxn() != nil:
		return f.txn(req.GetTxn())
	}
	return &pb.Response{At: at}
}

func (f *fake) txn(t *pb.Txn) *pb.Response {
	if t.Sent < f.now()-staleAfter {
		return refuse(pb.Code_STALE)
	}
	id := [2]uint64{t.Client, t.Sequence}
	if t.Attempt == 0 || f.applied[id] <= t.Start {
		for _, w := range t.Then {
			f.applied[id] = f.write(w.Key, w.Value)
		}
	}
	return &pb.Response{Result: &pb.Response_Txn{Txn: &pb.TxnResult{Succeeded: true, At: f.applied[id]}}}
}

// keysIn returns the keys that have been written in spans, in order.
func (f *fake) keysIn(spans []*pb.Span) (list []string) {
	if f.sorted == nil {
		f.sorted = slices.Sorted(maps.Keys(f.versions))
	}
	for _, s := range spans {
		i, _ := slices.BinarySearch(f.sorted, string(s.Start))
		for ; i < len(f.sorted) && keys.Below([]byte(f.sorted[i]), s.End); i++ {
			list = append(list, f.sorted[i])
		}
	}
	return list
}

func (f *fake) page(p *pb.Page, at int64) *pb.PageResult {
	result := &pb.PageResult{At: at}
	full := func() bool { return int(result.Count) == f.pageRows || p.Limit > 0 && result.Count == p.Limit }
	if p.GetHistory() != nil {
		for v := f.read(string(p.Spans[0].Start), at); v.At > 0; v = f.read(string(p.Spans[0].Start), v.At-1) {
			if result.More = full(); result.More {
				break
			}
			result.Versions = append(result.Versions, v)
			result.Count++
		}
		return result
	}
	list := f.keysIn(p.Spans)
	if p.GetRows().GetReverse() {
		slices.Reverse(list)
	}
	for _, k := range list {
		if result.More = full(); result.More {
			if result.Resume = []byte(k); p.GetRows().GetReverse() {
				result.Resume = keys.Next(result.Resume)
			}
			break
		}
		if v := f.read(k, at); v.Exists {
			result.Rows = rows.Append(result.Rows, []byte(k), v.At, "", v.Value)
			result.Count++
		}
	}
	return result
}

// churn splits, moves and re-elects ranges, and loses some responses, until the test ends.
func (f *fake) churn(keys int) {
	f.lose = func(*pb.Request, *pb.Response) bool { return f.w.OneIn(20) }
	f.rt.Go(func() {
		for sched.Sleep(f.ctx, f.rt, f.w.Spread(time.Millisecond, 200*time.Millisecond)) {
			k, n := key(f.w.Rand.IntN(keys)), f.w.Rand.Perm(len(f.nodes))
			switch f.w.Rand.IntN(3) {
			case 0:
				f.split(k)
			case 1:
				f.move(k, uint32(n[0]+1), uint32(n[1]+1), uint32(n[2]+1))
			default:
				f.elect(k, f.routes[f.index(k)].Range.Members[n[0]%3].Node)
			}
		}
	})
}

func (f *fake) put(ctx context.Context, key []byte) error {
	_, err := f.r.Txn(ctx, &pb.Txn{Then: []*pb.Write{{Key: key, Value: []byte("v")}}})
	return err
}

func (f *fake) get(ctx context.Context, key []byte) error {
	_, err := f.r.Get(ctx, [][]byte{key}, 0)
	return err
}
