package client

import (
	"bytes"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// initPause is the wait between the tries of Init.
	initPause  = 100 * time.Millisecond
	rangesPage = 1000
)

// InitOptions describes a new cluster.
type InitOptions struct {
	// Addresses are its first nodes, by default the client's endpoints. Those that the first to
	// answer was told to join are added.
	Addresses []string
	// SplitKeys are where its first ranges start.
	SplitKeys [][]byte
	// Settings that are zero take their defaults.
	Settings Settings
	// Counters and NoCounters are as in Policy. A restored cluster has those of its backup instead.
	Counters   [][]byte
	NoCounters bool
	// Nodes, if set, is how many nodes there are in all. Init starts no cluster on any other number, since
	// nodes that are off may have one already. With 0 it only fails, with ErrConflict if it finds a cluster.
	Nodes *uint32
}

// Init starts a new cluster on nodes whose disks are empty, and returns when it serves.
// If they already belong to one, the error is ErrConflict. If it loses touch with the node that leads
// the work, it asks that node again until its time is up.
func (c *Client) Init(ctx context.Context, opts InitOptions) error {
	for _, key := range opts.SplitKeys {
		if err := keys.CheckKey(key); err != nil {
			return failure(ctx, err)
		}
	}
	if i := slices.IndexFunc(opts.Counters, hasStar); i >= 0 {
		return errPattern(opts.Counters[i])
	}
	if len(opts.Addresses) == 0 {
		opts.Addresses = c.endpoints
	}
	ctx, cancel := c.bounded(ctx)
	defer cancel()
	call, settings := c.rt.Uint64(), opts.Settings.wire()
	settings.Counters, settings.NoCounters = opts.Counters, opts.NoCounters
	ask := func(address string, repeated bool) error {
		_, err := c.router.Address(ctx, address, &pb.Request{Op: &pb.Request_Init{Init: &pb.Init{
			Addresses: opts.Addresses, SplitKeys: opts.SplitKeys, Settings: settings, Nodes: opts.Nodes, Call: call, Repeated: repeated,
		}}})
		return err
	}
	// Two nodes might choose different founders, so another is asked only if the last was surely not reached.
	for i := 0; ; i++ {
		endpoints := c.router.Expand(ctx, c.endpoints)
		address := endpoints[i%len(endpoints)]
		err := ask(address, false)
		if pb.Is(err, pb.Code_INTERRUPTED) {
			return failure(ctx, c.repeatInit(ctx, err, func() error { return ask(address, true) }))
		}
		if !pb.Is(err, pb.Code_UNREACHABLE) || !sched.Sleep(ctx, c.rt, initPause) {
			return failure(ctx, err)
		}
	}
}

// repeatInit follows a try that lost its answer with others, until one has the outcome or ctx ends.
func (c *Client) repeatInit(ctx context.Context, last error, try func() error) error {
	for sched.Sleep(ctx, c.rt, initPause) {
		last = try()
		if !pb.Is(last, pb.Code_INTERRUPTED) && !pb.Is(last, pb.Code_UNREACHABLE) && !pb.Is(last, pb.Code_OVERLOADED) {
			return last
		}
	}
	return pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the cluster may or may not have been started; it is safe to repeat this: %v", last)
}

// NodeState is a node's part in the cluster.
type NodeState int

// The states of a node.
const (
	Active = NodeState(pb.Node_ACTIVE)
	// Draining keeps its replicas, and leads none.
	Draining = NodeState(pb.Node_DRAINING)
	// Decommissioning is having its replicas moved away, and then becomes Removed.
	Decommissioning = NodeState(pb.Node_DECOMMISSIONING)
	Removed         = NodeState(pb.Node_REMOVED)
	// Lost has a disk that is gone for good. Its replicas are rebuilt, and it may never return.
	Lost = NodeState(pb.Node_LOST)
)

func (s NodeState) String() string { return strings.ToLower(pb.Node_State(s).String()) }

// Node is a node's entry in the cluster's registry.
type Node struct {
	ID            uint32
	Address, Zone string
	State         NodeState
}

func nodeOf(n *pb.Node) Node {
	return Node{ID: n.GetId(), Address: n.GetAddress(), Zone: n.GetZone(), State: NodeState(n.GetState())}
}

// Nodes returns one node's copy of the registry, which may be a moment old. It works while the meta range is down.
func (c *Client) Nodes(ctx context.Context) ([]Node, error) {
	result, _, err := c.router.Survey(ctx)
	return each(result.GetNodes(), nodeOf), failure(ctx, err)
}

// ClusterID returns the id of the cluster that the client uses.
func (c *Client) ClusterID(ctx context.Context) (uint64, error) {
	result, _, err := c.router.Survey(ctx)
	return result.GetCluster(), failure(ctx, err)
}

// SetNodeState drains a node, decommissions it, declares it lost, or makes it active again.
func (c *Client) SetNodeState(ctx context.Context, id uint32, state NodeState) error {
	return c.setNode(ctx, &pb.SetNode{Node: id, State: pb.Node_State(state)})
}

// AbandonNode declares a node lost even if ranges are left without a majority. Their keys cannot then be read or written until Recover rebuilds them.
func (c *Client) AbandonNode(ctx context.Context, id uint32) error {
	return c.setNode(ctx, &pb.SetNode{Node: id, State: pb.Node_LOST, AbandonRanges: true})
}

func (c *Client) setNode(ctx context.Context, set *pb.SetNode) error {
	if id := set.Node; set.State == pb.Node_LOST { // the node that takes the request may be the one that is cut off
		brief, cancel := c.rt.WithTimeout(ctx, min(2*time.Second, c.rt.Remaining(ctx)/4))
		resp, err := c.router.Node(brief, id, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}})
		if cancel(); err == nil && resp.GetHello().GetNode().GetId() == id && !resp.GetHello().Node.Gone() {
			return failure(ctx, resp.GetHello().Node.NotLost())
		}
	}
	_, err := c.ask(ctx, &pb.Request{Op: &pb.Request_SetNode{SetNode: set}})
	return err
}

// Identity is what a node says of itself.
type Identity struct {
	// Cluster is 0 until the node has joined one.
	Cluster uint64
	Node    Node
	// Join holds the addresses that it was told to join.
	Join    []string
	Version string
}

// Hello asks the node at an address who it is, once.
func (c *Client) Hello(ctx context.Context, address string) (Identity, error) {
	resp, err := c.router.Address(ctx, address, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}})
	h := resp.GetHello()
	return Identity{Cluster: h.GetCluster(), Node: nodeOf(h.GetNode()), Join: h.GetJoin(), Version: h.GetVersion()}, failure(ctx, err)
}

// Range is a run of keys that is replicated as one, as its leader last described it.
type Range struct {
	// ID is 0 for keys that no node has spoken for.
	ID uint64
	// Span has an empty Start in the first range.
	Span             Span
	Generation       uint64
	Voters, Learners []uint32
	// Leader is 0 if the range has none.
	Leader uint32
	Term   uint64
	Bytes  uint64
	// Load is in operations a second.
	Load int
	// Nothing more can be written at or below Closed. History below Threshold has been collected.
	Closed, Threshold Timestamp
	// Markers counts rewinds not yet settled, and Locks prepared transactions.
	Markers, Locks int
}

func rangeOf(s *pb.RangeState) Range {
	rg := s.GetRoute().GetRange()
	r := Range{
		ID: rg.GetId(), Span: Span{rg.GetSpan().GetStart(), rg.GetSpan().GetEnd()}, Generation: rg.GetGeneration(),
		Leader: s.GetRoute().GetLeader(), Term: s.GetRoute().GetTerm(), Bytes: s.GetBytes(), Load: int(s.GetLoad()),
		Closed: Timestamp(s.GetClosed()), Threshold: Timestamp(s.GetThreshold()), Markers: int(s.GetMarkers()), Locks: int(s.GetLocks()),
	}
	for _, m := range rg.GetMembers() {
		if m.GetLearner() {
			r.Learners = append(r.Learners, m.GetNode())
		} else {
			r.Voters = append(r.Voters, m.GetNode())
		}
	}
	return r
}

// Ranges lists the ranges that overlap span, in key order.
func (c *Client) Ranges(ctx context.Context, span Span) iter.Seq2[Range, error] {
	return func(yield func(Range, error) bool) {
		rest, err := span.wire()
		for err == nil {
			var resp *pb.Response
			resp, err = c.ask(ctx, &pb.Request{Op: &pb.Request_ListRanges{ListRanges: &pb.ListRanges{Span: rest, Limit: rangesPage}}})
			if err != nil {
				break
			}
			var last Range
			for _, state := range resp.GetRanges().GetRanges() {
				if last = rangeOf(state); !yield(last, nil) {
					return
				}
			}
			if bytes.Compare(last.Span.End, rest.Start) <= 0 || !keys.Below(last.Span.End, rest.End) {
				return
			}
			rest = &pb.Span{Start: last.Span.End, End: rest.End}
		}
		yield(Range{}, err)
	}
}

// Locate returns the bounds of the range that holds key, as the client last heard them. Writes that
// are batched within those bounds most likely commit in one step.
func (c *Client) Locate(ctx context.Context, key []byte) (Span, error) {
	route, err := c.router.Locate(ctx, key)
	if err != nil {
		return Span{}, failure(ctx, err)
	}
	return spanOf(route.Range.Span), nil
}

// Split makes key the first of a range, unless it is already. Ranges also split by themselves.
func (c *Client) Split(ctx context.Context, key []byte) error {
	if err := keys.CheckKey(key); err != nil {
		return failure(ctx, err)
	}
	_, err := c.router.Do(ctx, &pb.Request{Op: &pb.Request_Split{Split: &pb.Split{Key: key}}})
	return failure(ctx, err)
}
