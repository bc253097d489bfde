package transport

import (
	"bytes"
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
)

const (
	// Past these, calls to one address are refused as OVERLOADED.
	maxCalls     = 1 << 16
	maxCallBytes = 128 << 20

	never = time.Duration(math.MaxInt64)
)

var (
	errIdle    = errors.New("the connection was idle")
	errSuspect = errors.New("the connection has fallen silent")
)

// call is a request that awaits its response.
type call struct {
	done           func(*pb.Response)
	began, expires time.Duration
	bytes          int
	rows           bool // the answer is a page of them

	// These decide on a reprieve. read is set only in a client, and receiving is the peer's when it was last looked at.
	timeout, receiving time.Duration
	read               bool
	upload             *upload
}

// peer is the calls to one address, and the end of their connection. Whoever takes a call out of calls answers it.
type peer struct {
	pool    *Pool
	address string
	dialled atomic.Bool // until it is, the peer's silence says nothing
	ended   chan error  // why the connection closed
	// silent is signalled when the calls have failed for silence, and the connection is still open.
	silent chan struct{}
	// misled is signalled when the connection proves to lead to another node than is meant: see alias.go.
	misled chan struct{}

	// responses are those of the present read.
	responses []*pb.Response
	dones     []func(*pb.Response)

	mu sync.Mutex
	// conn has the calls. Until it is up, none of them has been delivered.
	conn    *conn
	up      bool
	alias   bool      // the node advertises another address
	down    *pb.Error // if set, why calls are refused
	early   bool      // the dial that set down began before the pool knew its cluster
	retired bool      // no longer in the pool
	watched bool
	used    time.Duration
	silence silence
	motion  motion

	calls   map[uint64]call
	bytes   int           // of calls
	soonest time.Duration // no call expires before this
	lastID  uint64
}

func newPeer(pool *Pool, address string) *peer {
	p := &peer{pool: pool, address: address, ended: make(chan error, 1), misled: make(chan struct{}, 1), calls: map[uint64]call{}, used: now()}
	p.conn, p.silent = newConn(p), make(chan struct{}, 1)
	return p
}

// requestTransfer encodes a long request, but for its id.
func requestTransfer(req *pb.Request, size int) *transfer {
	head := &pb.Request{Clock: req.Clock, Call: req.Call.CloneVT(), Serial: req.Serial, Relay: req.Relay}
	if txn := req.GetTxn(); txn != nil {
		head.Op = &pb.Request_Txn{Txn: &pb.Txn{Client: txn.Client, Sent: txn.Sent}}
	}
	wait := maxGateWait
	if req.TimeoutMs > 0 {
		// A request that is let in too late to finish leaves its caller in doubt.
		work := time.Second + time.Duration(size>>20)*time.Second/4
		wait = max(time.Duration(req.TimeoutMs)*time.Millisecond-work, 0)
	}
	t := transferOf(req, size)
	t.Head, t.WaitMs = head, uint32(wait.Milliseconds())
	return t
}

// send sends a call, unless it is refused or the peer has retired. long is set if the request is.
func (p *peer) send(req *pb.Request, size int, long *transfer, done func(*pb.Response)) (refusal *pb.Error, retired bool) {
	c := call{done: done, began: now(), expires: never, bytes: size, rows: req.GetPage().GetRows() != nil}
	if req.TimeoutMs > 0 {
		c.timeout = time.Duration(req.TimeoutMs) * time.Millisecond
		c.expires = c.began + c.timeout
	}
	if c.read = !p.pool.config.Node && (req.GetGet() != nil || req.GetPage() != nil); long != nil {
		c.upload = long.upload
	}
	p.mu.Lock()
	p.used, c.receiving = c.began, p.motion.receiving
	if refusal, retired = p.refuse(req, size), p.retired; refusal != nil || retired {
		p.mu.Unlock()
		return refusal, retired
	}
	p.lastID++
	p.calls[p.lastID] = c
	p.bytes += size
	p.soonest = min(p.soonest, c.expires)
	conn, alone, watched := p.conn, len(p.calls) == 1, p.watched
	if p.watched = true; long == nil {
		conn.sendRequest(req, size, p.lastID)
	} else {
		long.Id, long.expires, long.body = p.lastID, c.expires, append(long.body, appendID(nil, p.lastID))
		long.offered = long.body.size() > maxUnasked
		conn.mu.Lock()
		conn.sendChunked(long)
		conn.mu.Unlock()
	}
	p.mu.Unlock()

	// A lone call wakes no other thread. Among others, it shares a write with those that are about to be made.
	if alone {
		conn.flushNow()
	} else {
		conn.flush()
	}
	if !watched {
		watcher.add(p)
	}
	return nil, false
}

// refuse returns why a call cannot be made, if it cannot. It needs mu.
func (p *peer) refuse(req *pb.Request, size int) *pb.Error {
	switch {
	case p.down != nil:
		return p.whyDown()
	case p.silence.overdue() && len(p.calls) > 0 && seeksLeader(req):
		// A node this silent is losing its ranges. The calls that it has may wait on; new ones go to look for its heirs.
		return p.pool.refusal(p.address, errSilent)
	case len(p.calls) >= maxCalls || max(p.bytes, int(p.conn.backlog.Load()))+size > maxCallBytes:
		return pb.Errorf(pb.Code_OVERLOADED, "too many requests are waiting for %s", p.address)
	}
	return nil
}

// whyDown needs mu. What was a final refusal while the client sought its cluster may since have proved to be a stranger's.
func (p *peer) whyDown() *pb.Error {
	if p.early && p.pool.cluster.Load() != 0 {
		return &pb.Error{Code: pb.Code_UNREACHABLE, Message: p.down.Message}
	}
	return p.down
}

// seeksLeader reports whether req is the first step of a read or a write, which its sender will try elsewhere.
func seeksLeader(req *pb.Request) bool {
	return req.GetGet() != nil || req.GetTxn() != nil || req.GetPrepare() != nil || req.GetFindLeader() != nil
}

// take removes a call. The caller holds mu.
func (p *peer) take(id uint64) (call, bool) {
	c, ok := p.calls[id]
	if ok {
		delete(p.calls, id)
		if p.bytes -= c.bytes; c.upload != nil {
			c.upload.ended.Store(true)
		}
	}
	return c, ok
}

// run keeps a connection up for as long as the address is in use.
func (p *peer) run() {
	p.pool.inUse.Add(1)
	defer p.pool.inUse.Add(-1)
	leave := p.pool.dialLimiter.enter(p.pool.ctx, p.pool.dialHold)
	p.dialled.Store(true)
	for lost := now(); ; {
		early := p.pool.cluster.Load() == 0
		refusal := p.pool.connect(p.pool.ctx, p.conn, p.address, p.greeting(), dialSteps{welcomed: p.welcomed}) // only this goroutine replaces conn
		leave()
		if refusal != nil {
			p.disconnect(refusal, true, early)
			time.Sleep(p.pool.redialPause(now() - lost))
		} else {
			p.serve()
			lost = now()
		}
		if p.retire() {
			return
		}
	}
}

func (p *peer) greeting() *pb.Greeting {
	if p.pool.config.Node && !p.pool.forUsers {
		return &pb.Greeting{Role: pb.Greeting_PEER}
	}
	return new(pb.Greeting)
}

// welcomed is called before anything is sent on a new connection.
func (p *peer) welcomed(welcome *pb.Welcome, setup, _ time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.up, p.down, p.alias = true, nil, welcome.Address != "" && welcome.Address != p.address
	p.silence.connected(now(), setup)
}

// serve returns once no connection is up, and the next has been prepared.
func (p *peer) serve() {
	cause := p.awaitEnd(p.conn)
	for ; errors.Is(cause, errSuspect); cause = p.awaitEnd(p.conn) {
		if !p.outwait() {
			return
		}
	}
	if cause != nil {
		p.pool.noteEnd(p.address, cause)
		p.disconnect(p.pool.refusal(p.address, cause), errors.Is(cause, errSilent), false)
	}
	select {
	case <-p.silent: // it was meant for that connection
	default:
	}
}

// outwait follows the verdict that the connection is silent. It reports whether that, or another, is up.
func (p *peer) outwait() (up bool) {
	old, began, early := p.conn, now(), false
	closeOld := func() {
		old.close(errSilent)
		<-p.ended //nolint:errcheck // no call is left to be told why
	}
	revived, refusal := p.pool.replace(old, p.address, p.greeting().Role, func(ctx context.Context) *pb.Error {
		next := newConn(p)
		early = p.pool.cluster.Load() == 0
		return p.pool.connect(ctx, next, p.address, p.greeting(), dialSteps{replaces: true, welcomed: func(welcome *pb.Welcome, setup, _ time.Duration) {
			closeOld()
			p.mu.Lock()
			p.conn = next
			p.mu.Unlock()
			p.welcomed(welcome, setup, 0)
		}})
	})
	if refusal != nil {
		closeOld()
		p.disconnect(refusal, true, early)
	} else if revived {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.down = nil
		p.silence.noteLag(now(), now()-began)
	}
	return refusal == nil
}

// awaitEnd waits for the connection to close, which it does if it is idle, and returns why it did.
// It returns errSuspect for one that is open and silent, and nil if it has given the connection up and prepared the next.
func (p *peer) awaitEnd(c *conn) error {
	for {
		select {
		case cause := <-p.ended:
			return cause
		case <-p.silent:
			return errSuspect
		case <-p.misled:
			return p.giveUp(c)
		case <-time.After(idleAfter / 4):
			p.mu.Lock()
			if len(p.calls) == 0 && now()-p.used >= idleAfter {
				c.close(errIdle)
			}
			p.mu.Unlock()
		}
	}
}

func (p *peer) closed(err error) { p.ended <- err }

// retire takes the peer out of the pool if nobody wants it.
func (p *peer) retire() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pool.ctx.Err() != nil && p.down != nil {
		return true // it stays, to refuse
	}
	if len(p.calls) == 0 && now()-p.used > wantedFor {
		p.retired = true
		p.pool.peers.Delete(p.address)
	}
	return p.retired
}

// disconnect fails every call, and prepares the next connection. If down, it refuses new calls until that one is up.
func (p *peer) disconnect(refusal *pb.Error, down, early bool) {
	p.mu.Lock()
	failure := refusal
	if down {
		p.down, p.early = refusal, early
		failure = p.whyDown()
	}
	failure = p.failure(failure)
	p.conn, p.up, p.silence.reads = newConn(p), false, 0
	p.failAll(failure)
}

// failure returns the error of the calls that the connection has, which may have been delivered if it is up. It needs mu.
func (p *peer) failure(refusal *pb.Error) *pb.Error {
	if p.up {
		return &pb.Error{Code: pb.Code_INTERRUPTED, Message: refusal.Message}
	}
	return refusal
}

// failAll needs mu, and unlocks it.
func (p *peer) failAll(failure *pb.Error) {
	calls := p.calls
	p.calls, p.bytes, p.silence.quiet = map[uint64]call{}, 0, 0
	p.mu.Unlock()
	for _, c := range calls {
		c.done(&pb.Response{Error: failure})
	}
}

func (p *peer) receive(data []byte) error {
	resp := new(pb.Response)
	if !p.pool.config.Node { // a program may append to what it is given, which must not be part of one buffer
		if err := resp.UnmarshalVT(data); err != nil {
			return breach("%v", err)
		}
	} else if err := unmarshal(resp, data); err != nil {
		return err
	}
	p.responses = append(p.responses, resp)
	return nil
}

// expect makes room for a long response. A page's rows point into the one copy that is made of it.
func (p *peer) expect(_ context.Context, t *pb.Transfer, offered bool) *arrival {
	p.mu.Lock()
	c, waiting := p.calls[t.Id]
	conn := p.conn
	p.mu.Unlock()
	if !waiting && !offered {
		conn.signal(kindDone, t.Id)
	}
	if !waiting || offered {
		return nil
	}
	size := int(t.Size)
	if !c.rows {
		buf := Buffers.Get(size)
		return &arrival{buf: *buf, abandon: func() {}, complete: func(time.Duration) error {
			defer Buffers.Put(buf)
			return p.receive(*buf)
		}}
	}
	var buf []byte
	if size > rows.BufferBytes/2 && size <= rows.BufferBytes {
		buf = rows.Buffer()[:size]
	} else {
		buf = make([]byte, size)
	}
	return &arrival{buf: buf, abandon: func() {}, complete: func(time.Duration) error {
		resp := new(pb.Response)
		if err := resp.UnmarshalVTUnsafe(buf); err != nil {
			return breach("%v", err)
		}
		if page := resp.GetPage(); page != nil {
			page.Resume = bytes.Clone(page.Resume) // it outlives the rows, which may be recycled
		}
		p.responses = append(p.responses, resp)
		return nil
	}}
}

// received answers the calls of one read.
func (p *peer) received() {
	if len(p.responses) == 0 {
		return
	}
	at := now()
	p.mu.Lock()
	for _, resp := range p.responses {
		c, ok := p.take(resp.Id)
		if ok {
			p.silence.answered(at - c.began)
		}
		p.noteIfMisled(resp)
		p.dones = append(p.dones, c.done)
	}
	p.mu.Unlock()
	for i, done := range p.dones {
		if done != nil {
			p.pool.permits.Learn(p.responses[i])
			done(p.responses[i])
		}
	}
	clear(p.dones)
	clear(p.responses)
	p.dones, p.responses = p.dones[:0], p.responses[:0]
}

// tick pings or gives up on a silent peer, and fails overdue calls. It reports whether the peer is still watched.
func (p *peer) tick() bool {
	p.mu.Lock()
	if len(p.calls) == 0 {
		p.watched = false
		p.mu.Unlock()
		return false
	}
	at, c, v := now(), p.conn, alive
	if p.dialled.Load() && (p.up || !p.pool.backlogged()) && (c.reads.Load() != p.silence.reads || !c.behind()) {
		p.silence.lull = c.lull()
		v = p.silence.tick(at, c.reads.Load())
	}
	switch {
	case v != dead:
	case p.up && c.transferring():
		c.close(errSilent) // or it would go on with long messages that nobody waits for
	default:
		if p.up {
			p.silent <- struct{}{} // no other can follow until calls are taken again
		} else {
			c.drop() // it may yet come up, and must not then carry calls that are said not to have been delivered
		}
		p.down, p.early = p.pool.refusal(p.address, errSilent), false
		p.failAll(p.failure(p.down))
		return true
	}
	p.watchMotion(at)
	ping, overdue := v == suspect && p.up, p.takeOverdue(at)
	p.mu.Unlock()
	if ping {
		c.signal(kindPing, 0)
	}
	for _, c := range overdue {
		// Even one still queued will be sent if the connection comes up.
		c.done(pb.Failure(pb.Errorf(pb.Code_INTERRUPTED, "%s did not answer in time", p.address)))
	}
	return true
}

func (p *peer) takeOverdue(at time.Duration) (overdue []call) {
	if at < p.soonest {
		return nil
	}
	p.soonest = never
	for id, c := range p.calls {
		if c.expires <= at {
			c.expires = at + p.reprieve(id, &c, at)
			p.calls[id] = c
		}
		if c.expires <= at {
			p.take(id)
			overdue = append(overdue, c)
		} else {
			p.soonest = min(p.soonest, c.expires)
		}
	}
	return overdue
}
