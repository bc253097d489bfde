package txn

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Callers that give up at a busy key, and call again, would fill its queue with transactions that nobody waits for, until
// it took longer than anyone does wait. So a cancelled member leaves at the next point where it could have run out of time.

const (
	// A cancel is remembered for cancelLife, which outlasts a try.
	cancelLife = 5 * time.Second
	// Past mostCancels the others are forgotten, and their members go on.
	mostCancels = 4 * maxRunning
)

var errCancelled = pb.Errorf(pb.Code_UNAVAILABLE, "the transaction's caller has gone")

// callName identifies a user's call.
type callName struct {
	client, sequence uint64
	user             string
}

func callOf(t *pb.Txn) callName { return callName{t.Client, t.Sequence, t.User} }

// cancels has the calls that have lately been cancelled.
type cancels struct {
	// some says that gone is not empty, so that the usual member costs no lock.
	some atomic.Bool
	mu   sync.Mutex
	gone map[callName]bool
	// expires is when gone is emptied, on the monotonic clock.
	expires time.Duration
	// stops has how to end the wait of each member that has been delegated.
	stops sync.Map
}

// Cancel follows the news that a user's call has been given up. It never blocks.
func (c *Coordinator) Cancel(cancel *pb.CancelTxn, user string) {
	cs, name := &c.cancels, callName{cancel.GetClient(), cancel.GetSequence(), user}
	cs.mu.Lock()
	if cs.gone == nil || len(cs.gone) >= mostCancels {
		cs.gone = map[callName]bool{}
	}
	cs.gone[name], cs.expires = true, c.rt.Mono()+cancelLife
	cs.some.Store(true)
	cs.mu.Unlock()
	if stop, found := cs.stops.LoadAndDelete(name); found {
		(*stop.(*func()))()
	}
}

// leavesIfCancelled answers a member that has had no effect, if its caller has gone.
func (c *Coordinator) leavesIfCancelled(m *member) (left bool) {
	cs := &c.cancels
	if !cs.some.Load() {
		return false
	}
	cs.mu.Lock()
	if c.rt.Mono() > cs.expires {
		cs.gone = nil
		cs.some.Store(false)
	}
	left = cs.gone[callOf(m.txn)]
	if cs.mu.Unlock(); left {
		m.answer(pb.Failure(errCancelled))
	}
	return left
}

// onCancel has stop called if a member is cancelled before forget is.
func (c *Coordinator) onCancel(m *member, stop func()) (forget func()) {
	name := callOf(m.txn)
	c.cancels.stops.Store(name, &stop)
	return func() { c.cancels.stops.CompareAndDelete(name, &stop) }
}

// passCancel tells the leader of a key's range, which a member was delegated to.
func (c *Coordinator) passCancel(m *member, to []byte) {
	cancel := &pb.CancelTxn{Client: m.txn.Client, Sequence: m.txn.Sequence, Anchor: to}
	c.starter.Start(&pb.Request{User: m.txn.User, Op: &pb.Request_CancelTxn{CancelTxn: cancel}}, m.deadline, func(*pb.Response, error) {})
}
