// Package client is the Go client of Ebb, a replicated key-value database that can be read as of a
// past time and rewound to one.
//
// A Client sends each request straight to a replica that can answer it, and rides out failovers,
// splits and moves by itself. A write that it retries is applied at most once.
//
// # Time
//
// Every write has a commit [Timestamp], and every read has one that it reads at. [Current] reads are
// linearizable. A read at any other timestamp gives the same answer every time, until that timestamp
// leaves the retention window.
//
// # Errors
//
// Test errors with [errors.Is]. After [ErrUnknownOutcome] a write may or may not have been applied.
// After [ErrUnavailable], [ErrInvalid] or [ErrConditionFailed] it was not.
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

// The defaults of Options.
const (
	DefaultEndpoint = "127.0.0.1:7100"
	DefaultTimeout  = 10 * time.Second
)

// Limits. A request past one is refused with ErrLimit, and nothing is written. Sizes are in bytes.
const (
	MaxKey   = keys.MaxKey
	MaxValue = keys.MaxValue
	MaxTag   = keys.MaxTag
	// MaxTxnOps bounds a transaction's writes and reads, its conditions, and the keys of one GetMany.
	MaxTxnOps = keys.MaxTxnOps
	// MaxTxnBytes bounds the sum of a transaction's keys and values.
	MaxTxnBytes = keys.MaxTxnBytes
	// MaxRewindSpans bounds the spans of any one request, after those that overlap have been merged.
	MaxRewindSpans = keys.MaxRewindSpans
	// MaxCurrentRanges bounds the ranges of a Current read that are being written. AsOfNow has no such limit.
	MaxCurrentRanges = keys.MaxCurrentRanges
)

// Options says how to reach a cluster.
type Options struct {
	// Endpoints are the host:port addresses of some of its nodes. The client learns the rest.
	// If it hears from two clusters among them, and Cluster is not set, calls fail with ErrInvalid.
	// A new client waits up to 2 s for a silent endpoint that is no node's own address, since that may be another cluster's.
	// If they are gateways, it sends everything through one of those, and dials nodes only while none answers.
	Endpoints []string
	// Cluster, if set, is the id of the only cluster to use, as ClusterID gives it. Without it, a client
	// cannot tell if every endpoint that answers has passed to one other cluster.
	Cluster uint64
	// Timeout bounds each call whose context has no deadline. In a listing it bounds each page, so
	// that a scan may take as long as it keeps moving.
	// The time that a page or a large write spends crossing the client's own link is allowed on top. Copying between
	// nodes is not, so raise it if their links are slow: 16 MiB across ranges needs about 30 s at 10 Mbit/s. The default is 10 s.
	Timeout time.Duration
	// Tag labels every write, for example with the deploy that makes it, so that a rewind can undo
	// just those writes.
	Tag string
	// Force makes every write of the client as with Txn.Force.
	Force bool
	// TLS, if set, secures every connection.
	TLS *tls.Config
	// Token is the user's secret. It needs TLS.
	Token string
}

// Client is safe for concurrent use. Share one: requests that are queued together travel together.
type Client struct {
	rt        sched.Runtime
	router    *route.Router
	lines     *lines
	endpoints []string
	timeout   time.Duration
	tag       string
	force     bool
	lists     listLimits
	close     func()
	// version is the cluster's, as last heard.
	version *atomic.Uint32
	// declarations are those of secondary indexes.
	declarations *declarations
}

// Open returns a client. It connects when it is first used.
func Open(opts Options) (*Client, error) {
	for _, endpoint := range opts.Endpoints {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" {
			return nil, errorf(ErrInvalid, "the endpoint %q is not of the form host:port", endpoint)
		}
	}
	if opts.Timeout < 0 {
		return nil, errorf(ErrInvalid, "the timeout is negative")
	}
	if strings.ContainsFunc(opts.Token, func(r rune) bool { return r < ' ' || r > '~' }) {
		return nil, errorf(ErrInvalid, "that is not a token: a token is one line of ASCII, without the line break")
	}
	if opts.Token != "" && opts.TLS == nil {
		return nil, errorf(ErrInvalid, "a token is sent only over TLS, and TLS is not set up")
	}
	if err := keys.CheckTag(opts.Tag); err != nil {
		return nil, failure(context.Background(), err)
	}
	pool := transport.NewClientPool(transport.Config{TLS: opts.TLS, Token: opts.Token})
	network := &closable{Network: pool, Resolver: pool, gateways: &gateways{rt: sched.Real, network: pool}}
	c := newClient(sched.Real, network, opts, true)
	c.close = func() {
		if !network.closed.Swap(true) {
			pool.Close()
		}
	}
	return c, nil
}

// Over returns a client on another runtime or network, ignoring the TLS and Token options. It is for
// Ebb's own console and simulator: other programs cannot name its arguments.
func Over(rt sched.Runtime, network route.Network, opts Options) *Client {
	if rt == sched.Real {
		return newClient(rt, network, opts, false) // it shares a node's connections
	}
	return newClient(rt, route.Wrap(network, &gateways{rt: rt, network: network}), opts, true)
}

func newClient(rt sched.Runtime, network route.Network, opts Options, connects bool) *Client {
	c := &Client{rt: rt, endpoints: slices.Clone(opts.Endpoints), timeout: cmp.Or(opts.Timeout, DefaultTimeout), tag: opts.Tag, force: opts.Force, lists: usualLists}
	c.declarations = new(declarations)
	if rt != sched.Real {
		c.lists = smallLists
	}
	c.close, c.lines, c.version = func() {}, newLines(rt), new(atomic.Uint32)
	if len(c.endpoints) == 0 {
		c.endpoints = []string{DefaultEndpoint}
	}
	c.router = route.New(route.Config{Runtime: rt, Network: network, Seeds: c.endpoints, Timeout: c.timeout, Client: connects})
	c.router.Directory().SetCluster(opts.Cluster)
	return c
}

// Close drops the client's connections. Calls in progress fail, and so do later ones.
func (c *Client) Close() error {
	c.close()
	return nil
}

// WithTag returns a client whose writes carry another tag. It is cheap, and shares everything else
// with c: closing either closes both.
func (c *Client) WithTag(tag string) *Client {
	tagged := *c
	tagged.tag = tag
	return &tagged
}

// closable refuses requests once it is closed, with an error that the router does not retry.
type closable struct {
	route.Network
	route.Resolver
	gateways *gateways
	closed   atomic.Bool
}

// The router finds these by type assertions, and would silently do without them.
var (
	_ route.Uploader = (*closable)(nil)
	_ route.Resolver = (*closable)(nil)
)

func (n *closable) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if n.closed.Load() {
		done(pb.Failure(pb.Errorf(pb.Code_INVALID, "the client is closed")))
		return
	}
	n.gateways.Send(address, req, done)
}

func (n *closable) Upload(address string, req *pb.Request, date func() int64, done func(*pb.Response)) {
	if network, uploads := n.Network.(route.Uploader); uploads && !n.closed.Load() {
		address, done = n.gateways.aim(address, req, done)
		network.Upload(address, req, date, done)
	} else {
		n.Send(address, req, done)
	}
}

// bounded applies the client's timeout to a call that makes several requests.
func (c *Client) bounded(ctx context.Context) (context.Context, context.CancelFunc) {
	if c.rt.Remaining(ctx) != sched.Forever {
		return ctx, func() {}
	}
	return c.rt.WithTimeout(ctx, c.timeout)
}

// ask checks a request that any node serves, and sends it.
func (c *Client) ask(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	if err := kinds.Check(req); err != nil {
		return nil, failure(ctx, err)
	}
	resp, err := c.router.Any(ctx, req)
	return resp, failure(ctx, err)
}
