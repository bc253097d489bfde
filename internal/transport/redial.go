package transport

import (
	"context"
	"errors"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A peer that has fallen silent may be dead, cut off, or only behind a long queue, where every packet does harm. So its
// connection is kept, and is used again if it answers. Beside it, one dial at a time looks for a path that the kernel
// has all but stopped trying, or that has forgotten the connection.

const (
	// keptFor is the silence after which a connection is given up.
	keptFor = 30 * time.Second
	// A dial that has been accepted leaves the silent connection headStart of its own round trips, up to longestHeadStart.
	// A handshake costs over a dozen packets, and after an outage thousands of callers would all pay that at once.
	headStart, longestHeadStart = 8, 4 * time.Second
	// longestRedial bounds a client's average pause between attempts that are refused.
	longestRedial = 500 * time.Millisecond
	// See patience.
	patienceShare, leastPatience, mostPatience = 300 * time.Millisecond, 3 * time.Second, 10 * time.Second
)

// patience returns how long a handshake in a role may take, beside its round trips. A dial has two thirds of that, so the
// kernel repeats its SYN once or twice, and its pauses do not grow long.
//
// The more peers a pool has, the more pools each of those has to bear, and an attempt that is given up for being slow is only
// paid for again. But a node has only a few neighbours, however large its cluster.
func (p *Pool) patience(role pb.Greeting_Role) time.Duration {
	if role == pb.Greeting_NEIGHBOUR {
		return leastPatience
	}
	return min(max(time.Duration(p.inUse.Load())*patienceShare, leastPatience), mostPatience)
}

// redialPause returns how long to wait before dialling an address that has been unreachable for so long.
//
// A node has few neighbours, and needs each back at once. But clients are many, and behind a proxy each of their
// attempts costs a TLS key exchange. So their pause grows with the outage, and lengthens it by only a small share.
func (p *Pool) redialPause(outage time.Duration) time.Duration {
	if p.config.Node {
		return redialAfter
	}
	return sched.Jitter(sched.Real, min(max(outage/4, redialAfter), longestRedial))
}

var errRevived = errors.New("the old connection has answered")

// replace follows the verdict that a connection is silent. It calls dial until that succeeds, or the old connection answers
// or is not worth keeping. In the last case it returns why dial failed. It is for the caller to close the old one.
func (p *Pool) replace(old *conn, address string, role pb.Greeting_Role, dial func(context.Context) *pb.Error) (revived bool, refusal *pb.Error) {
	ctx, revive := context.WithCancelCause(p.ctx)
	defer revive(nil)
	old.pingThen(func() { revive(errRevived) })
	// Each dial into a queue costs a dozen packets, with the kernels' repeats. So one of a crowd first waits.
	lost, wait := now(), sched.Jitter(sched.Real, (p.patience(role)-leastPatience)/2)
	select {
	case <-time.After(wait):
	case <-old.ctx.Done():
	case <-ctx.Done():
	}
	for p.noteEnd(address, errSilent); ; sched.Sleep(ctx, sched.Real, p.redialPause(now()-lost)) {
		switch refusal := dial(ctx); {
		case refusal == nil:
			return false, nil
		case errors.Is(context.Cause(ctx), errRevived):
			return true, nil
		case old.ctx.Err() != nil || refusal.Code != pb.Code_UNREACHABLE || now()-lost > keptFor:
			return false, refusal
		}
	}
}
