package transport

import (
	"context"
	"errors"
	"math"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/mem"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const (
	// maxPiped is the largest request that goes in a batch.
	maxPiped = 30 << 10
	// batchBytes bounds a batch. The node starts on one only when it has all of it.
	batchBytes = 32 << 10

	// Past these, calls to one address are refused as OVERLOADED.
	maxCalls     = 1 << 16
	maxCallBytes = 128 << 20

	never = time.Duration(math.MaxInt64)
)

var errIdle = errors.New("the connection was idle")

// call is a request that awaits its response.
type call struct {
	done           func(*pb.Response)
	began, expires time.Duration
	bytes          int
	abort          context.CancelFunc // of a bulk call under way
}

// peer is the calls to one address. Whoever takes a call out of calls answers it.
type peer struct {
	pool    *Pool
	address string
	wake    signal      // there is something to write
	dialled atomic.Bool // until it is, the peer's silence says nothing

	mu      sync.Mutex
	link    *link     // nil while connecting
	down    *pb.Error // if set, why calls are refused
	retired bool      // no longer in the pool
	used    time.Duration
	silence silence

	calls   map[uint64]call
	bytes   int           // of calls
	soonest time.Duration // no call expires before this
	lastID  uint64
	// Calls with ids above written are still in batches and bulk, and surely not delivered.
	written uint64
	batches []*[]byte
	bulk    []bulkCall
}

func newPeer(pool *Pool, address string) *peer {
	return &peer{pool: pool, address: address, wake: newSignal(), calls: map[uint64]call{}, used: now()}
}

// send queues a call, unless it is refused or the peer has retired.
func (p *peer) send(req *pb.Request, size int, bulk []byte, done func(*pb.Response)) (refusal *pb.Error, retired bool) {
	c := call{done: done, began: now(), expires: never, bytes: size}
	if req.TimeoutMs > 0 {
		c.expires = c.began + time.Duration(req.TimeoutMs)*time.Millisecond
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.used = c.began
	if p.retired || p.down != nil {
		return p.down, p.retired
	}
	// A node this silent is losing its ranges. The calls that it has may wait on; new ones go to look for its heirs.
	if p.silence.overdue() && len(p.calls) > 0 && bulk == nil && seeksLeader(req) {
		return p.pool.refusal(p.address, errSilent), false
	}
	if len(p.calls) >= maxCalls || p.bytes+size > maxCallBytes || len(p.batches)*batchBytes > maxCallBytes {
		return pb.Errorf(pb.Code_OVERLOADED, "too many requests are waiting for %s", p.address), false
	}
	p.lastID++
	p.calls[p.lastID] = c
	p.bytes += size
	p.soonest = min(p.soonest, c.expires)
	if bulk != nil {
		p.bulk = append(p.bulk, bulkCall{p.lastID, bulk, req.GetPage().GetRows() != nil})
	} else {
		const framing = 16
		batch := p.batchWithRoom(size + framing)
		*batch = appendRequest(*batch, req, size, p.lastID)
	}
	if p.lastID == p.written+1 {
		p.wake.notify()
	}
	return nil, false
}

// seeksLeader reports whether req is the first step of a read or a write, which its sender will try elsewhere.
func seeksLeader(req *pb.Request) bool {
	return req.GetGet() != nil || req.GetTxn() != nil || req.GetPrepare() != nil
}

func (p *peer) batchWithRoom(room int) *[]byte {
	if n := len(p.batches); n == 0 || len(*p.batches[n-1])+room > cap(*p.batches[n-1]) {
		batch := buffers.Get(batchBytes)
		*batch = (*batch)[:0]
		p.batches = append(p.batches, batch)
	}
	return p.batches[len(p.batches)-1]
}

// take removes a call. The caller holds mu.
func (p *peer) take(id uint64) (call, bool) {
	c, ok := p.calls[id]
	if ok {
		delete(p.calls, id)
		p.bytes -= c.bytes
	}
	return c, ok
}

// run keeps a link up for as long as the address is in use.
func (p *peer) run() {
	leave := p.pool.dialLimiter.enter(p.pool.ctx.Done())
	p.dialled.Store(true)
	for lost := now(); ; {
		l, refusal := p.pool.connect(p.address, pb.Ebb_Pipe_FullMethodName)
		leave()
		if refusal != nil {
			p.disconnect(refusal, true)
			time.Sleep(p.pool.redialPause(now() - lost))
		} else {
			p.serve(l)
			lost = now()
			cause := context.Cause(l.ctx)
			p.disconnect(p.pool.refusal(p.address, cause), errors.Is(cause, errSilent))
		}
		if p.retire() {
			return
		}
	}
}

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

// disconnect fails every call. If down, it also refuses new ones until the next link is up.
func (p *peer) disconnect(refusal *pb.Error, down bool) {
	p.mu.Lock()
	p.link = nil
	p.failAll(refusal, down)
}

// failAll is disconnect for a caller that holds mu. It unlocks it.
func (p *peer) failAll(refusal *pb.Error, down bool) {
	calls, written := p.calls, p.written
	p.calls, p.bytes, p.batches, p.bulk, p.written = map[uint64]call{}, 0, nil, nil, p.lastID
	p.silence.quiet = 0
	if down {
		p.down = refusal
	}
	p.mu.Unlock()
	interrupted := &pb.Error{Code: pb.Code_INTERRUPTED, Message: refusal.Message}
	for id, c := range calls {
		if id <= written {
			c.done(&pb.Response{Error: interrupted})
		} else {
			c.done(&pb.Response{Error: refusal})
		}
	}
}

// serve carries calls on a link until it ends.
func (p *peer) serve(l *link) {
	p.mu.Lock()
	p.link, p.down = l, nil
	p.silence.connected(now(), l.setup)
	var idle *time.Timer
	idle = time.AfterFunc(idleAfter, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if len(p.calls) == 0 && now()-p.used >= idleAfter {
			l.cancel(errIdle)
		} else if l.ctx.Err() == nil {
			idle.Reset(idleAfter)
		}
	})
	p.mu.Unlock()
	defer idle.Stop()

	var writer sync.WaitGroup
	writer.Go(func() { p.write(l) })
	l.cancel(p.read(l))
	p.wake.notify()
	writer.Wait()
}

// write sends whatever is queued, until the link ends.
func (p *peer) write(l *link) {
	bulkClient := p.pool.secondClient(l, p.address)
	var batches []*[]byte
	for crowded := false; l.ctx.Err() == nil; <-p.wake {
		if crowded {
			// Let the other callers that are ready to run add to this batch.
			runtime.Gosched()
		}
		p.mu.Lock()
		batches, p.batches = p.batches, batches[:0]
		bulk := p.bulk
		p.bulk, p.written = nil, p.lastID
		crowded = len(p.calls) > 1
		p.mu.Unlock()

		for _, b := range bulk {
			go p.callBulk(l, bulkClient, b)
		}
		for _, batch := range batches {
			// The reader learns why the stream failed.
			_ = l.stream.SendMsg(mem.NewBuffer(batch, buffers))
		}
		clear(batches)
	}
}

// read answers calls until the link ends, and returns why it did.
func (p *peer) read(l *link) error {
	var batch pb.Responses
	var dones []func(*pb.Response)
	for {
		if err := l.stream.RecvMsg(&batch); err != nil {
			return err
		}
		at := now()
		p.mu.Lock()
		for _, resp := range batch.Responses {
			c, ok := p.take(resp.Id)
			if ok {
				p.silence.answered(at - c.began)
			}
			dones = append(dones, c.done)
		}
		p.mu.Unlock()
		for i, done := range dones {
			if done != nil {
				p.pool.permits.Learn(batch.Responses[i])
				done(batch.Responses[i])
			}
		}
		clear(dones)
		clear(batch.Responses)
		dones, batch.Responses = dones[:0], batch.Responses[:0]
	}
}

func (p *peer) busy() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.calls) > 0
}

// tick pings or gives up on a silent peer, and fails overdue calls. It reports whether any call waited.
func (p *peer) tick() bool {
	p.mu.Lock()
	if len(p.calls) == 0 {
		p.mu.Unlock()
		return false
	}
	at, reads := now(), p.silence.reads
	if p.link != nil {
		reads = p.link.reads.Load()
	}
	v := alive
	if p.dialled.Load() {
		v = p.silence.tick(at, reads)
	}
	switch {
	case v == dead && p.link == nil:
		p.failAll(p.pool.refusal(p.address, errSilent), true)
		return true
	case v == dead:
		p.link.cancel(errSilent)
	case v == doubtful && p.link != nil:
		// A batch with no capacity stays empty.
		p.batches = append(p.batches, new([]byte))
		p.wake.notify()
	}
	overdue := p.takeOverdue(at)
	p.mu.Unlock()
	for _, c := range overdue {
		if c.abort != nil {
			c.abort()
		}
		// Even one still queued will be sent if the link comes up.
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
			p.take(id)
			overdue = append(overdue, c)
		} else {
			p.soonest = min(p.soonest, c.expires)
		}
	}
	return overdue
}
