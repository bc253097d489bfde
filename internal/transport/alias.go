package transport

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A name is looked up only when it is dialled. If it was out of date at that moment, the connection leads to some other
// node, which refuses every request and so keeps the connection alive for ever. The handshake cannot simply refuse it,
// because a client may reach any node through an alias, such as a load balancer. So a pool dials again when a node that
// advertises another address says that it is not the one meant. A node that advertises the address dialled is the right
// one whatever it says, as after its disk has been replaced.

// misledPause spaces the attempts while a name stays wrong.
const misledPause = 250 * time.Millisecond

// noteIfMisled needs mu.
func (p *peer) noteIfMisled(resp *pb.Response) {
	if p.alias && resp.Error.GetCode() == pb.Code_WRONG_NODE {
		select {
		case p.misled <- struct{}{}:
		default:
		}
	}
}

// giveUp replaces a connection at a moment when it has no calls, so that none is left in doubt. It returns what serve does.
func (p *peer) giveUp(c *conn) error {
	for pause := misledPause; ; pause = tick {
		select {
		case cause := <-p.ended:
			return cause
		case <-time.After(pause):
		}
		p.mu.Lock()
		idle := len(p.calls) == 0
		if idle {
			p.conn, p.up, p.silence.reads = newConn(p), false, 0
		}
		p.mu.Unlock()
		if idle {
			c.close(errIdle)
			<-p.ended //nolint:errcheck // no call is left to be told why
			return nil
		}
	}
}
