package txn

import (
	"sync/atomic"
	"time"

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

// makeRenewable gives a member a date that Renew raises until it is answered.
func (c *Coordinator) makeRenewable(m *member) {
	t, answer := m.txn, m.answer
	name := tryName{t.Client, t.Sequence, t.Attempt, t.User}
	m.sent = new(atomic.Int64)
	m.sent.Store(t.Sent)
	c.renewals.Store(name, m.sent)
	m.answer = func(response *pb.Response) {
		c.renewals.CompareAndDelete(name, m.sent)
		answer(response)
	}
}

// passRenewals has the renewals of a try that is being forwarded follow it, until stop is called.
func (c *Coordinator) passRenewals(t *pb.Txn) (stop func()) {
	name := tryName{t.Client, t.Sequence, t.Attempt, t.User}
	c.forwarded.Store(name, t)
	return func() { c.forwarded.CompareAndDelete(name, t) }
}

// StopRenewals keeps the tries that are running from committing later than route.TryLife from now. Their senders then try again.
func (c *Coordinator) StopRenewals() { c.renewals.Clear() }

// mayCommit reports whether a try's date is recent enough for its home.
func (c *Coordinator) mayCommit(sent int64) bool {
	return c.clock.Now()-sent <= route.TryLife.Microseconds()
}

// Renew raises the date of a user's try, if it is running here. It never blocks.
func (c *Coordinator) Renew(r *pb.Renew, user string) {
	name := tryName{r.GetClient(), r.GetSequence(), r.GetAttempt(), user}
	found, running := c.renewals.Load(name)
	if !running {
		if t, ok := c.forwarded.Load(name); ok && c.router.LedElsewhere(t.(*pb.Txn).Anchor) {
			c.passRenewal(r, user, c.router.LeaderOf(t.(*pb.Txn).Anchor))
		}
		return
	}
	sent, at := found.(*atomic.Int64), min(r.GetSent(), c.clock.Now())
	for old := sent.Load(); old < at && !sent.CompareAndSwap(old, at); {
		old = sent.Load()
	}
}

// passRenewal does not say whether it arrived, since the sender makes another every second.
func (c *Coordinator) passRenewal(r *pb.Renew, user string, node uint32) {
	c.spawn(func() {
		c.router.Direct(c.life, node, &pb.Request{User: user, Op: &pb.Request_Renew{Renew: r}}, time.Second)
	})
}
