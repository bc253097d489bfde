package route

import "github.com/ebbkv/ebb/internal/base/pb"

// Uploader is a Network that can time and date a long transaction from when the last of it is sent.
type Uploader interface {
	// Upload is Send. date returns the cluster time, or 0 once nobody waits for the answer.
	Upload(address string, req *pb.Request, date func() int64, done func(*pb.Response))
}

// longWrite is the size from which a transaction may be slow to send.
const longWrite = 64 << 10

// transmit hands a try to the network. Only a client renews a date, for a node's may stand for a caller that has gone.
func (c *call) transmit(t outgoing, done func(*pb.Response)) {
	network, uploads := c.r.cfg.Network.(Uploader)
	if !uploads || c.r.cfg.Self != 0 || c.origin != nil || c.txn.SizeVT() < longWrite {
		c.r.cfg.Network.Send(t.address, t.req, done)
		return
	}
	ctx, clock := c.ctx, c.r.clock
	network.Upload(t.address, t.req, func() int64 {
		if now := clock.Now(); ctx.Err() == nil {
			return now
		}
		return 0
	}, done)
}
