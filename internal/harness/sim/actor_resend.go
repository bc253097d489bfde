package sim

import (
	"errors"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// resender gives each of an actor's transactions an idempotency key. Other clients send copies, as
// the nodes do that an HTTP caller turns to, and know nothing of each other's tries.
type resender struct {
	others []*actor
	sent   []keyedTxn
}

type keyedTxn struct {
	*check.Txn
	request client.Txn
}

// resending is the work that a resender does besides writing. By then a rewind may have taken the transaction back.
var resending = []work{{8, "resend", func(a *actor) {
	if sent := a.resender.sent; len(sent) > 0 {
		a.sendCopy(recent(a.world, sent))
	}
}}}

func (a *actor) becomeResender() {
	a.resender = &resender{others: []*actor{a.newActor(), a.newActor()}}
	for _, other := range a.resender.others {
		other.user = a.user
	}
}

// sendCopies is txn for a resender. The transaction stays Unknown until some copy gets its whole answer.
func (a *actor) sendCopies(t *check.Txn, request client.Txn) *check.Txn {
	date := client.Timestamp(0)
	if len(a.resender.sent)%4 == 1 {
		ctx, cancel := a.context()
		date, _ = a.client.Now(ctx) // without one, it is a caller's own key
		cancel()
	}
	a.beginTxn(t)
	request.IdempotencyKey, t.Err = t.Name, client.ErrUnknownOutcome
	if len(a.resender.sent)%4 == 2 { // whose receipt stays under its own anchor
		request.IdempotencyKey = keys.AutomaticKeyPrefix + t.Name
	} else if date != 0 {
		request.IdempotencyKey = keys.DatedKey(int64(date), t.Name)
	}
	keyed, running := keyedTxn{t, request}, sched.NewGroup(a.process)
	a.resender.sent = append(a.resender.sent, keyed)
	for _, other := range a.resender.others[:a.world.Rand.IntN(len(a.resender.others)+1)] {
		running.Go(func() {
			other.process.Sleep(a.world.Spread(time.Microsecond, 100*time.Millisecond))
			other.timeout = pick(a.world, a.timeout, 300*time.Millisecond)
			other.sendCopy(keyed)
		})
	}
	if a.sendCopy(keyed).Outcome == check.Unknown {
		a.sendCopy(keyed)
	}
	running.Wait()
	return t
}

func (a *actor) sendCopy(t keyedTxn) *check.Copy {
	ctx, cancel := a.context()
	defer cancel()
	c := &check.Copy{Of: t.Txn}
	a.begin(&c.Call)
	a.record.Copies, a.sending = append(a.record.Copies, c), t.Txn
	result, err := a.client.Txn(ctx, t.request)
	c.Succeeded, c.At, c.ReadAt, c.Sums = result.Succeeded, int64(result.At), int64(result.ReadAt), result.Sums
	c.Rewound, c.Untraceable = errors.Is(err, client.ErrRewound), result.Replayed && errors.Is(err, client.ErrTooOld)
	switch {
	case c.Rewound || c.Untraceable || errors.Is(err, client.ErrConditionFailed):
		err = nil
	case errors.Is(err, client.ErrInvalid) && !errors.Is(err, client.ErrKeyReused): // an add has met a value that is no number
		err = client.ErrUnavailable
	}
	a.finish(&c.Call, err)
	a.show(&c.Call, *c)
	if result.Replayed {
		a.counts["copies answered from a receipt"]++
	}
	if c.Rewound {
		a.counts["copies of a rewound write"]++
	}
	if t.Outcome == check.Unknown && err == nil && !c.Rewound && !c.Untraceable {
		t.Succeeded, t.At, t.ReadAt, t.Sums = c.Succeeded, c.At, c.ReadAt, c.Sums
		a.finishTxn(t.Txn, nil)
	} else if t.Outcome == check.Unknown {
		t.Returned, t.Clock = c.Returned, c.Clock
	}
	return c
}
