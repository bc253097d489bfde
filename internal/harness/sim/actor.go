package sim

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// actor is a user of the public client. Its methods block, and put what they ask and are told in the record.
// It runs one transaction at a time.
type actor struct {
	*cluster
	address, user string
	process       *world.Process
	endpoint      *simnet.Endpoint
	client        *client.Client
	timeout       time.Duration // for each call; with sched.Forever, the client's own applies
	calls         int
	sending       *check.Txn
	resender      *resender // nil for most
}

var users = []string{"billing", "support"}

// memory is what the actors share. They could have told each other.
type memory struct {
	lastMoment time.Duration
	firstWrite int64
	keepsBooks bool
	commits    []int64 // timestamps, as they were learned
	committed  []*rewind
	rewinds    []*rewind
	pins       []*pin
}

func (c *cluster) newActor() *actor {
	clock := c.newClock()
	a := &actor{cluster: c, address: fmt.Sprintf("c%d", len(c.actors)), process: c.world.NewProcess(&clock), timeout: 3 * time.Second}
	if n := len(c.actors) % 3; n > 0 {
		a.user = users[n-1]
	}
	a.endpoint = c.network.Attach(a.address, a.process)
	a.client = client.Over(a.process, a, client.Options{Endpoints: endpointsIn(c), Timeout: time.Second})
	c.actors = append(c.actors, a)
	return a
}

// Send implements route.Network. It notes the identity that the client gave to the actor's transaction,
// and names the user, as a node's door does after a login.
func (a *actor) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if t := req.GetTxn(); t != nil {
		a.txns[txnID{t.Client, t.Sequence}], t.User = a.sending, a.user
	}
	a.endpoint.Send(address, req, done)
}

func (a *actor) context() (context.Context, context.CancelFunc) {
	return a.process.WithTimeout(context.Background(), a.timeout)
}

// moment returns the true time, but never the same twice. Time stands still between one call's return
// and the next one's start, and the record must still show which came first.
func (c *cluster) moment() time.Duration {
	c.lastMoment = max(c.lastMoment+1, c.world.Now())
	return c.lastMoment
}

func (a *actor) begin(call *check.Call) {
	a.calls++
	call.Name, call.Invoked = fmt.Sprintf("%s#%d", a.address, a.calls), a.moment()
}

// finish records how a call ended. An error that no fault explains fails the run.
func (a *actor) finish(call *check.Call, err error) {
	call.Returned, call.Clock, call.Err = a.moment(), a.witness.clock, err
	switch {
	case err == nil:
		call.Outcome = check.OK
	case errors.Is(err, client.ErrUnknownOutcome):
		call.Outcome = check.Unknown
	case errors.Is(err, client.ErrTooOld):
		call.Outcome = check.TooOld
	case errors.Is(err, client.ErrFrozen):
		call.Outcome = check.Frozen
	case errors.Is(err, client.ErrUnavailable), errors.Is(err, client.ErrDiskFull), errors.Is(err, client.ErrRewindCancelled), errors.Is(err, client.ErrRefused):
		call.Outcome = check.Failed
	default:
		a.fail("unexpected error", "%v: %v", call, err)
	}
}

// show logs a call that has ended.
func (a *actor) show(call *check.Call, details any) {
	if a.opts.Log != nil {
		a.logf(a.address, "%s %+v", call.Name, details)
	}
}

// together has n new clients do something at once, and waits for them.
func (a *actor) together(n int, do func(*actor)) {
	running := sched.NewGroup(a.process)
	for range n {
		b := a.newActor()
		b.timeout = a.timeout
		running.Go(func() { do(b) })
	}
	running.Wait()
}

// ask sends one request to one machine, with no routing and no retry.
func (a *actor) ask(m *machine, req *pb.Request) (resp *pb.Response) {
	answered := a.process.NewSignal()
	req.TimeoutMs = uint32(min(a.timeout, 3*time.Second).Milliseconds())
	a.Send(m.address, req, func(r *pb.Response) { resp = r; answered.Notify() })
	for resp == nil {
		answered.Wait(context.Background(), time.Hour)
	}
	return resp
}

func spanOf(s check.Span) client.Span {
	if s == (check.Span{}) {
		return client.All()
	}
	return client.Span{Start: []byte(s.Start), End: []byte(s.End)}
}

func spansOf(spans []check.Span) []client.Span {
	var list []client.Span
	for _, s := range spans {
		list = append(list, spanOf(s))
	}
	return list
}

func points(keys ...string) []check.Span {
	spans := make([]check.Span, len(keys))
	for i, key := range keys {
		spans[i] = check.Point(key)
	}
	return spans
}

// everything is the span of all keys.
var everything = []check.Span{{}}
