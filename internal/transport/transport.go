// Package transport moves requests and replication packets between processes over gRPC.
//
// A Pool keeps up to three connections to an address, so that no kind of traffic queues behind another:
//
//	pipe     one stream that carries every small request, in batches
//	bulk     one Call for each request that is large or may have a large answer
//	packets  one stream of replication between neighbours
//
// A Service is the other end of all three. Neither end spends a goroutine or a timer on a small request.
package transport

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// MaxRequest is the largest request or packet, in bytes.
	MaxRequest = 60 << 20

	// tick is how often waiting calls are looked at. Silence is counted in ticks and not in
	// elapsed time, so that a pause of this process is not held against the peer.
	tick = 25 * time.Millisecond
	// idleAfter is how long an unused connection stays open.
	idleAfter = 2 * time.Minute
	// wantedFor is how long after the last attempt to use an unreachable address it is still dialled.
	wantedFor = 2 * time.Second
	// redialAfter is the pause after a failed attempt to connect.
	redialAfter = 50 * time.Millisecond
)

// Config says how a Pool connects. The zero value connects in plain text.
type Config struct {
	// TLS, if set, is used for every connection.
	TLS *tls.Config
	// Token is a user's secret. It is sent only over TLS.
	Token string
	// Source, if set, is the IP address that connections come from.
	Source net.IP
	// Node says that the pool is a node's. It proves nothing: the certificate in TLS does that.
	Node bool
	// LargePackets is how many bytes of large messages may wait for one neighbour. One of any size always may.
	LargePackets int64
}

// Pool sends to any number of addresses, connecting on first use. It is safe for concurrent use.
type Pool struct {
	config Config
	ctx    context.Context // ends at Close
	close  context.CancelFunc

	peers       sync.Map // address to *peer
	neighbours  sync.Map // address to *neighbour
	narrow      sync.Map // the addresses that were last reached in lockstep
	dialLimiter dialLimiter
	watching    atomic.Bool
	permits     *Permits // nil in a node's pool, which carries many users' requests
}

// NewPool returns a pool with no connections.
func NewPool(config Config) *Pool {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Pool{config: config, ctx: ctx, close: cancel, dialLimiter: make(dialLimiter, dialLimiterWidth)}
	if !config.Node {
		p.permits = new(Permits)
	}
	return p
}

// Close drops every connection. Waiting calls fail, and so do later ones.
func (p *Pool) Close() { p.close() }

// Send sends req and calls done exactly once, perhaps before it returns. It never blocks, and done
// must not. It neither modifies req nor keeps it.
//
// A failure is a response: INTERRUPTED if the node may have got the request, and any other code if
// it surely has not. A call fails within a tick of req.TimeoutMs, or about 400 ms after its peer
// falls silent; new calls to that peer then fail at once until it is heard again.
func (p *Pool) Send(address string, req *pb.Request, done func(*pb.Response)) {
	req = p.permits.Attach(req)
	size := req.SizeVT()
	if size > MaxRequest {
		done(pb.Failure(pb.Errorf(pb.Code_LIMIT, "the request is %d bytes; the limit is %d MiB", size, MaxRequest>>20)))
		return
	}
	var bulk []byte
	if size > maxPiped || mayAnswerAtLength(req) {
		bulk = make([]byte, size)
		encode(req, bulk)
	}
	for {
		peer := entry(&p.peers, address, p, newPeer)
		refusal, retired := peer.send(req, size, bulk, done)
		switch {
		case retired:
			continue
		case refusal != nil:
			done(&pb.Response{Error: refusal})
		case !p.watching.Load() && p.watching.CompareAndSwap(false, true):
			go p.watch()
		}
		return
	}
}

// entry returns the value for an address, making it and starting its goroutine if there is none.
func entry[T interface{ run() }](m *sync.Map, address string, p *Pool, create func(*Pool, string) T) T {
	v, found := m.Load(address)
	if !found {
		if v, found = m.LoadOrStore(address, create(p, address)); !found {
			go v.(T).run()
		}
	}
	return v.(T)
}

// mayAnswerAtLength reports whether the answer to req could hold up the small ones behind it.
func mayAnswerAtLength(req *pb.Request) bool {
	const few = 256
	switch op := req.Op.(type) {
	case *pb.Request_Page:
		limit := op.Page.GetLimit()
		return (limit == 0 || limit > few) && !op.Page.GetRows().GetCountOnly()
	case *pb.Request_Lookup:
		return op.Lookup.GetLimit() > few
	case *pb.Request_SnapshotChunk, *pb.Request_GetStatus, *pb.Request_ListRanges, *pb.Request_ListRewinds, *pb.Request_PreviewRewind:
		return true
	}
	return false
}

// watch times out calls and finds silent peers. It runs only while some call waits.
func (p *Pool) watch() {
	for {
		time.Sleep(tick)
		if p.anyPeer((*peer).tick) {
			continue
		}
		p.watching.Store(false)
		// A call made just now may have seen watching still set.
		if !p.anyPeer((*peer).busy) || !p.watching.CompareAndSwap(false, true) {
			return
		}
	}
}

// anyPeer calls f on every peer, and reports whether it was true for any.
func (p *Pool) anyPeer(f func(*peer) bool) (found bool) {
	for _, v := range p.peers.Range {
		found = f(v.(*peer)) || found
	}
	return found
}

var start = time.Now()

// now reads the monotonic clock.
func now() time.Duration { return time.Since(start) }

// signal wakes one goroutine, and remembers one wake-up that nobody waited for.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) notify() {
	select {
	case s <- struct{}{}:
	default:
	}
}
