// Package route takes a request to the replica that can answer it, for clients and nodes alike.
//
// A node never looks for the replica on a sender's behalf. It refuses a request with what it knows of its
// keys, and the router corrects its directory and tries again. All that it caches is a hint: a range's own log
// decides who may answer, so a wrong hint costs time and never a right answer.
//
// From the bottom up: directory.go and segment.go are the cache, which package rangemap stores, and lookup.go and
// finder.go fill it. call.go is one request, try.go sends it once, and judge.go decides what follows a failure.
// replicas.go aims the tries at a range, and nodes.go at any node.
// throttle.go holds tries back from a busy node. A full network is left to the transport's flow control. each.go divides
// spans among ranges, wide.go asks many with a request for each node, get.go and pages.go read across them,
// and hedge.go asks again for the last pages.
// identify.go keeps a client to one cluster, links.go knows which nodes are down, and relay.go takes tries round a
// broken link. origin.go makes a change expire, and replay.go is the receiver's
// guard against tries that are late or delivered twice.
//
// The package obeys the rules of package sched, so the simulator runs it unchanged.
package route

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Network carries one request to an address.
type Network interface {
	// Send never blocks, and calls done exactly once, perhaps inline and by req.TimeoutMs at the
	// latest. A failure is a response: UNREACHABLE if the request was surely not delivered, and
	// INTERRUPTED if it may have been.
	Send(address string, req *pb.Request, done func(*pb.Response))
}

// Clock holds the highest timestamp that a process has seen.
type Clock interface {
	Now() int64
	Forward(int64)
	// IsSet is false for a node that has started, and has yet to learn the time.
	IsSet() bool
}

// Config is what a Router needs.
type Config struct {
	Runtime sched.Runtime
	Network Network
	// Seeds are the addresses to ask until the cluster's nodes are known.
	Seeds []string
	// Clock is the node's own. Without one, the router keeps the highest timestamp it has seen.
	Clock Clock
	// Local, if set, serves requests to node Self without the network. It is also asked first for
	// a Lookup or an Instant.
	Local func(*pb.Request, func(*pb.Response))
	Self  uint32
	// Gateway has Admit accept tries from before the router began. Their connections ended with the earlier process.
	Gateway bool
	// Timeout bounds each request whose context has no deadline. 0 means no bound.
	Timeout time.Duration
	// Client says that the router may be one of thousands, each with its own connections.
	Client bool
}

// Router is safe for concurrent use. Its methods never modify a request, and their errors are *pb.Error.
type Router struct {
	cfg   Config
	rt    sched.Runtime
	clock Clock
	dir   *Directory
	// heard is when a response last told the time, on the monotonic clock. It stays 0 in a node, whose clock runs by itself.
	heard atomic.Int64
	// hiddenErasures is what hearOfErasures keeps.
	hiddenErasures atomic.Uint32
	// date is the latest that a response has told, and chosen the latest timestamp that was picked for a read. See dates.go.
	date, chosen highest
	timekeepers  Timekeepers

	// client and sequence name each transaction, so that a range can recognize its retries.
	client   atomic.Uint64
	sequence atomic.Uint64
	// serials numbers the tries of changes, so that a node can recognize a copy of one.
	serials serials
	replays replays

	identifying sched.Mutex
	// unfinishedPoll, which that guards, is one that a call had no time to finish, or nil.
	unfinishedPoll *endpointPoll
	pollWatch      pollWatch
	seeds          seedList

	// misses finds routes that the directory lacks, and repairs replaces those that have failed.
	misses, repairs finder
	// surveyed is when a background survey last started, and surveysBegan when the first of that run did, on the monotonic clock.
	surveyed, surveysBegan atomic.Int64
	// nodesDue is when a lookup next asks for the registry. packs says that the last node to answer one can pack routes.
	nodesDue atomic.Int64
	packs    atomic.Bool
	window   atomic.Pointer[window]
	// favourite last answered a request that any node could. Staying with it saves connections.
	favourite atomic.Pointer[target]
	// fallen is the last favourite that could not reach a range, until it serves again. It may be cut off and still answer lookups.
	fallen   atomic.Pointer[target]
	planners planners
	// probes counts the ranges that are being polled for a leader.
	probes  atomic.Int64
	replies *sync.Pool
	// links has a *link for each node that has been sent a request, or has been in the news. outages has the last *outage of each set of replicas.
	links, outages sync.Map
}

// New returns a router with an empty directory. It sends nothing until it is used.
func New(cfg Config) *Router {
	r := &Router{cfg: cfg, rt: cfg.Runtime, clock: cfg.Clock, dir: newDirectory()}
	r.client.Store(r.rt.Uint64() | 1)
	if r.clock == nil {
		r.clock = new(highest)
	}
	if cfg.Gateway {
		r.replays.floor = NoDate
	}
	r.identifying = sched.NewMutex(r.rt)
	r.misses.r, r.misses.serve = r, r.misses.findMissing
	r.repairs.r, r.repairs.serve = r, r.repairs.repair
	if r.replies = realReplies; r.rt != sched.Real {
		r.replies = newReplies(r.rt)
	}
	return r
}

// NewLife gives the router's later calls another name. A machine that has gone back to a snapshot of its memory
// would otherwise use those of calls that it has forgotten. Its random numbers have gone back too, but not the time.
func (r *Router) NewLife() {
	r.client.Store((r.rt.Uint64() ^ uint64(r.clock.Now())<<1) | 1)
	r.replays.restart()
}

// Directory returns the router's cache.
func (r *Router) Directory() *Directory { return r.dir }

// Seen returns the highest timestamp that the router has seen.
func (r *Router) Seen() int64 { return r.clock.Now() }

// Do sends a request to the range of its first key, and retries until ctx ends. It returns
// WRONG_RANGE only if the keys no longer fit one range, and the directory then knows the boundary.
//
// A Txn applies at most once, and a Commit is never resent once it may have arrived; if the
// outcome of either cannot be learned the error is UNKNOWN_OUTCOME. Every other operation must be
// idempotent. A TimeoutMs set in req replaces the usual bound on each try.
func (r *Router) Do(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if req.GetPage() != nil {
		return r.page(ctx, req)
	}
	var c call
	c.init(ctx, r, req)
	return c.toRange()
}

// Meta is Do for the meta range. It also carries requests that only that range's leader serves.
func (r *Router) Meta(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	var c call
	c.init(ctx, r, req)
	c.req.Meta = true
	return c.toRange()
}

// Txn runs a transaction exactly once. It supplies the fields that identify the attempt.
func (r *Router) Txn(ctx context.Context, t *pb.Txn) (*pb.TxnResult, error) {
	c := call{r: r, ctx: ctx, txn: t}
	c.begin()
	return TxnResultOf(c.toRange())
}

// TxnResultOf unpacks the end of a transaction's call.
func TxnResultOf(resp *pb.Response, err error) (*pb.TxnResult, error) {
	if err != nil {
		return nil, err
	}
	if resp.GetTxn() == nil {
		return nil, pb.Errorf(pb.Code_UNKNOWN_OUTCOME, "the answer to a transaction has no result")
	}
	return resp.GetTxn(), nil
}

// highest is the Clock of a process that is not a node.
type highest struct{ seen atomic.Int64 }

func (h *highest) Now() int64 { return h.seen.Load() }

func (h *highest) IsSet() bool { return true }

func (h *highest) fallBack(t int64) {
	if seen := h.seen.Load(); t < seen {
		h.seen.CompareAndSwap(seen, t)
	}
}

func (h *highest) Forward(t int64) {
	for {
		if seen := h.seen.Load(); t <= seen || h.seen.CompareAndSwap(seen, t) {
			return
		}
	}
}
