package txn

import (
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// How long a large transaction takes to copy follows the links between nodes, which no lifetime foresees. So its attempts
// have all the time of its try, and it commits with the latest date that its sender has given that try.

// tryName tells a try from any other that can still commit. Nobody can renew another user's.
type tryName struct {
	client, sequence uint64
	attempt          uint32
	user             string
}

// renewable returns the date of a try, which Renew raises until stop is called.
func (c *Coordinator) renewable(t *pb.Txn) (sent *atomic.Int64, stop func()) {
	name, sent := tryName{t.Client, t.Sequence, t.Attempt, t.User}, new(atomic.Int64)
	sent.Store(t.Sent)
	c.renewals.Store(name, sent)
	return sent, func() { c.renewals.CompareAndDelete(name, sent) }
}

// StopRenewals keeps the tries that are running from committing later than route.TryLife from now. Their senders then try again.
func (c *Coordinator) StopRenewals() { c.renewals.Clear() }

// mayCommit reports whether a try's date is recent enough for its home.
func (c *Coordinator) mayCommit(sent int64) bool {
	return c.clock.Now()-sent <= route.TryLife.Microseconds()
}

// Renew raises the date of a user's try, if it is running here. It never blocks.
func (c *Coordinator) Renew(r *pb.Renew, user string) {
	found, running := c.renewals.Load(tryName{r.GetClient(), r.GetSequence(), r.GetAttempt(), user})
	if !running {
		return
	}
	sent, at := found.(*atomic.Int64), min(r.GetSent(), c.clock.Now())
	for old := sent.Load(); old < at && !sent.CompareAndSwap(old, at); {
		old = sent.Load()
	}
}
