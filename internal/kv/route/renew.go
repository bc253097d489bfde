package route

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// No try commits more than TryLife after its date, and a large one across ranges may take longer than that to copy between nodes.
// So its sender renews the date while it waits. A renewal is dated and vouched for as a new try would be, so it allows nothing that one would not.

const (
	// LargeTxn is the size from which a transaction has extra time, and is renewed.
	LargeTxn   = 1 << 20
	renewEvery = time.Second
)

// await waits for the answer to a try. If that is renewed, it also returns about how long it waited.
func (c *call) await(to target, answer sched.Signal) (arrived bool, waited time.Duration) {
	if c.txn == nil || c.extra == 0 {
		return answer.Wait(c.ctx, sched.Forever), 0
	}
	began := c.r.rt.Mono()
	for !answer.Wait(c.ctx, renewEvery) {
		if c.ctx.Err() != nil {
			return false, 0
		}
		c.renew(to)
	}
	return true, c.r.rt.Mono() - began
}

// renew does not wait for the answer, which only brings the time for the next renewal.
func (c *call) renew(to target) {
	now, date := c.times(to)
	req := c.hint(to, now)
	req.Op = &pb.Request_Renew{Renew: &pb.Renew{Client: c.client, Sequence: c.sequence, Attempt: c.doubts, Sent: date}}
	if c.origin.vouch(req) == nil {
		c.r.sendHint(to, req)
	}
}
