package transport

import (
	"context"
	"errors"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport/socket"
)

// A peer that has fallen silent may only be behind a cut or a long queue. A new connection costs it over a dozen packets and a
// handshake, and after an outage thousands of callers would all pay that at once. So the calls fail, but their connection is kept
// while the next is dialled, and is used again if it is the first to carry a round trip.

// repeatEvery is how often the kernel is asked to try a silent connection again.
const repeatEvery = 1500 * time.Millisecond

var errRevived = errors.New("the old connection has answered")

// outwait follows the verdict that a peer is silent. It reports whether either connection is up.
func (p *peer) outwait() (up bool) {
	old, began := p.conn, now()
	ctx, revive := context.WithCancelCause(p.pool.ctx)
	defer revive(nil)
	old.pingThen(func() { revive(errRevived) })
	giveOld := func(d time.Duration) {
		if p.pool.config.Node { // whose callers are few, and needed at once
			return
		}
		select {
		case <-time.After(d):
		case <-old.ctx.Done():
		case <-ctx.Done():
		}
	}
	closeOld := func() {
		old.close(errSilent)
		<-p.ended //nolint:errcheck // no call is left to be told why
	}
	undo := socket.RepeatWithin(*old.socket.Load(), repeatEvery)
	favourOld := func(d socket.Descriptor) { giveOld(holdOff(old.spacing.path.queueOf(d))) }
	favourOld(*old.socket.Load())
	p.pool.noteEnd(p.address, errSilent)
	for ; ; giveOld(p.pool.redialPause(now() - began)) {
		next, early := newConn(p), p.pool.cluster.Load() == 0
		refusal := p.pool.connect(ctx, next, p.address, p.greeting(), dialSteps{
			accepted: favourOld,
			welcomed: func(welcome *pb.Welcome, setup, _ time.Duration) {
				closeOld()
				p.mu.Lock()
				p.conn = next
				p.mu.Unlock()
				p.welcomed(welcome, setup, 0)
			},
		})
		switch {
		case refusal == nil:
			return true
		case errors.Is(context.Cause(ctx), errRevived):
			if p.revived(began); undo != nil {
				undo()
			}
			return true
		case p.pool.config.Node || old.ctx.Err() != nil || refusal.Code != pb.Code_UNREACHABLE || now()-began > longestOutwait:
			closeOld()
			p.disconnect(refusal, true, early)
			return false
		}
	}
}

// longestOutwait is the silence after which a client gives the old connection up with its next failed dial.
const longestOutwait = 30 * time.Second

// revived takes calls again on a connection that was found silent at a time.
func (p *peer) revived(since time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at := now()
	p.down = nil
	if p.silence.noteLag(at, at-since); !p.pool.config.Node {
		p.silence.noteQueue(at, at-since+deadAfter)
	}
}

// A client favours its old connection for holdOffTimes the queue that a round trip has shown, up to longestHoldOff.
const holdOffTimes, longestHoldOff = 8, 4 * time.Second

// holdOff returns that time. On a clear network a new connection harms nobody, and the old one may never answer.
func holdOff(queue time.Duration) time.Duration {
	if queue < bearableQueue {
		return 0
	}
	return min(holdOffTimes*queue, longestHoldOff)
}
