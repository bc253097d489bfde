package httpapi

import (
	"cmp"
	"context"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// A write must not land long after its caller has given up, or after a rewind has repaired that caller's damage. The Go
// client dates each try with the latest time that it has been told, and ranges refuse a date that is too old.
//
// An HTTP caller can do the same. Every response has the time in timeHeader, and the caller sends the latest back in
// sentHeader. A request without it is dated by the latest moment at which its connection is known to have been open.

const (
	timeHeader    = "Ebb-Time"
	sentHeader    = "Ebb-Sent"
	timeoutHeader = "Ebb-Timeout-Ms"
	keyHeader     = "Idempotency-Key"

	longestTimeout = time.Hour
	// changeLife is how long after its arrival a request may still start a change.
	changeLife = 50 * time.Second
	// HeardLately is how recently an undated change's caller must have been there, for each try.
	HeardLately = 5 * time.Second
	// cutOffTimeout bounds a read on a node that is cut off. It can still serve the past from its own replicas, but little else.
	cutOffTimeout = time.Second
)

// Moment is a node's clock, and the date that it was telling callers then.
type Moment struct{ Clock, Date int64 }

// Before reports whether either of its times is lower than the other's.
func (m Moment) Before(other Moment) bool { return m.Clock < other.Clock || m.Date < other.Date }

var errCallerGone = pb.Errorf(pb.Code_UNAVAILABLE, "the caller no longer waits for the write")

// tellTime gives the caller a date. That stands still without the timekeepers, yet pins and feeds must be changed meanwhile.
// So it then follows the meta range's clock, which judges those changes, at a distance at which no transaction is accepted.
func (c *call) tellTime() { c.w.Header()[timeHeader] = []string{strconv.FormatInt(c.timeToTell(), 10)} }

func (c *Config) timeToTell() int64 {
	const distance = route.TryLife * 3 / 2
	return max(c.Date(), c.RecordsReadAt()-distance.Microseconds())
}

// timeout returns how long the call may take, or 0 for no limit.
func (c *call) timeout() (time.Duration, error) {
	ms, err := c.numberIn(timeoutHeader)
	if err != nil {
		return 0, err
	}
	timeout := cmp.Or(time.Duration(min(ms, longestTimeout.Milliseconds()))*time.Millisecond, c.op.timeout)
	if cutOff := c.CutOff(); cutOff && c.op.changes && !c.op.lines {
		return 0, problemf(codeUnavailable, "this node is out of touch with the cluster; ask another")
	} else if cutOff {
		timeout = min(cmp.Or(timeout, cutOffTimeout), cutOffTimeout)
	}
	if timeout > 0 {
		timeout += time.Duration(max(c.r.ContentLength, 0)>>20) * perMiB
	}
	return timeout, nil
}

// limit gives the call its deadline and, if it may change anything, its date.
func (c *call) limit() error {
	timeout, err := c.timeout()
	if timeout > 0 {
		c.ctx, c.cancel = context.WithTimeout(c.ctx, timeout)
	}
	if err != nil || !c.op.changes {
		return err
	}
	origin, err := c.origin()
	c.ctx = route.WithOrigin(c.ctx, origin)
	return err
}

// perMiB is the time that a large write is allowed on top, as in the Go client.
const perMiB = 2 * time.Second

func (c *call) origin() (*route.Origin, error) {
	sent, err := c.numberIn(sentHeader)
	if err != nil {
		return nil, err
	}
	arrived, err := c.DateOf(c.r)
	deadline, _ := c.ctx.Deadline()
	began := min(cmp.Or(sent, arrived-HeardLately.Microseconds()), arrived)
	origin := &route.Origin{
		Expires: min(arrived+time.Until(deadline).Microseconds(), began+changeLife.Microseconds()), FixedDate: sent != 0,
		Allowed: c.checkCaller, Waiting: func() (int64, error) { return sent, nil },
	}
	if sent == 0 {
		c.dateByConnection(origin)
	}
	return origin, err
}

func (c *call) checkCaller() error {
	// A request that has waited for the node may have the end of its connection right behind it. The
	// request's context shows that only once another goroutine has read so far, which can be too late.
	if c.HungUp(c.r) || c.r.Context().Err() != nil {
		return errCallerGone
	}
	_, err := c.DateOf(c.r)
	return err
}

// dateByConnection completes the origin of a change that has no date of its own.
func (c *call) dateByConnection(origin *route.Origin) {
	ctx, needed := c.ctx, new(atomic.Int64)
	origin.Refused = func() { needed.Store(c.Date()) }
	origin.Waiting = func() (int64, error) {
		since := Moment{c.Now() - HeardLately.Microseconds(), needed.Load()}
		heard, err := c.AwaitCaller(ctx, c.r, since)
		if err == nil && heard.Before(since) && c.probe != nil {
			c.probe()
			heard, err = c.AwaitCaller(ctx, c.r, since)
		}
		if err != nil {
			return 0, errCallerGone
		}
		return heard.Date, nil
	}
	origin.Allowed = func() error {
		_, err := origin.Waiting()
		return cmp.Or(err, c.checkCaller())
	}
}

// numberIn returns the positive number in a header, or 0 if there is no such header.
func (c *call) numberIn(header string) (int64, error) {
	values := c.r.Header[header]
	if values == nil {
		return 0, nil
	}
	n, err := strconv.ParseInt(values[0], 10, 64)
	if err != nil || n <= 0 || len(values) > 1 {
		return 0, invalid("the header %s must be one positive whole number", header)
	}
	return n, nil
}

// idempotencyKey returns the request's key, or "" if it has none.
func (c *call) idempotencyKey() (string, error) {
	switch values := c.r.Header[keyHeader]; {
	case values == nil:
		return "", nil
	case len(values) > 1 || values[0] == "":
		return "", invalid("the header %s is empty, or is given twice", keyHeader)
	default:
		return values[0], nil
	}
}
