package route

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Uploader is a Network that can time and date a long transaction from when the last of it is sent.
type Uploader interface {
	// Upload is Send. date returns the cluster time, or 0 once nobody waits for the answer. Its calls come one at a time.
	Upload(address string, req *pb.Request, date func() int64, done func(*pb.Response))
}

const (
	// longWrite is the size from which a transaction may be slow to send.
	longWrite = 64 << 10
	// askTimeEvery is how often a client asks for the time while it sends one, since its clock moves only with responses.
	askTimeEvery = 500 * time.Millisecond
)

// transmit hands a try to the network. Only a client renews a date, for a node's may stand for a caller that has gone.
func (c *call) transmit(t outgoing, done func(*pb.Response)) {
	network, uploads := c.r.cfg.Network.(Uploader)
	if !uploads || c.r.cfg.Self != 0 || c.origin != nil || c.txn == nil || c.size < longWrite {
		c.r.cfg.Network.Send(t.address, t.req, done)
		return
	}
	r, ctx, to, asked := c.r, c.ctx, t.to, c.r.rt.Mono()
	network.Upload(t.address, t.req, func() int64 {
		if now := r.rt.Mono(); now-max(asked, time.Duration(r.heard.Load())) > askTimeEvery {
			asked = now
			r.rt.Go(func() { _, _ = r.once(ctx, to, &pb.Request{Op: &pb.Request_Lookup{Lookup: &pb.Lookup{}}}) }) // without it the date is only older
		}
		if now := r.Date(); ctx.Err() == nil {
			return now
		}
		return 0
	}, done)
}

// unbind takes the router's timeout out of ctx for one try, which the network times. It returns what was left of it.
func (c *call) unbind() time.Duration {
	left := c.r.rt.Remaining(c.ctx)
	c.cancel()
	c.ctx = c.unbound
	return left
}

// rebind charges the call for that try, but not for any time past its timeout, which the network allows only to bytes that move.
func (c *call) rebind(left, began, timeout time.Duration) {
	c.ctx, c.cancel = c.r.rt.WithTimeout(c.unbound, left-min(c.r.rt.Mono()-began, timeout))
}
