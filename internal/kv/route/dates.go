package route

import (
	"cmp"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Every response tells two times.
//
// Its clock is the node's own, and the highest of those goes with each request, so that what a caller does next is stamped
// after what it has seen. One node's clock may be far ahead, as when it is cut off and the rest were paused. So a client gives
// that time up as soon as a range's leader says that it has not come.
//
// Its date is a time that a quorum of the timekeepers has reached, so every write and rewind that has yet to begin is stamped
// above it. A client dates its changes by the highest of those. No clock can then make a change seem newer than it is.

// Timekeepers is what a node's router knows of them.
type Timekeepers interface {
	// Reached returns a time that a quorum of them has reached, or 0.
	Reached() int64
}

// SetTimekeepers completes a node's router, before it is used.
func (r *Router) SetTimekeepers(t Timekeepers) { r.timekeepers = t }

// NoDate is the date of a node that knows none. Release 0.5.0 would take 0 to mean that the clock is the date.
const NoDate = 1

// Date returns the latest time that a quorum of the timekeepers is known to have reached, or NoDate.
func (r *Router) Date() int64 {
	date := max(r.date.Now(), NoDate)
	if r.timekeepers != nil {
		return max(date, r.timekeepers.Reached())
	}
	return date
}

// Present estimates cluster time. In a node that is its clock. Elsewhere it is the latest time heard, plus the time since.
func (r *Router) Present() int64 {
	if heard := time.Duration(r.heard.Load()); heard != 0 {
		return r.clock.Now() + (r.rt.Mono() - heard).Microseconds()
	}
	return r.clock.Now()
}

// NoteDate takes a time that a quorum of the timekeepers has reached.
func (r *Router) NoteDate(at int64) { r.date.Forward(at) }

// DateOf returns the date of a try of a change.
func DateOf(req *pb.Request) int64 { return cmp.Or(req.GetTxn().GetSent(), req.Clock) }

// Hear takes the times from a response.
func (r *Router) Hear(resp *pb.Response) {
	// Another cluster's time must not enter this one's.
	if hello := resp.GetHello(); resp.Error.GetCode() == pb.Code_WRONG_NODE || hello != nil && hello.Cluster != r.dir.Cluster() {
		return
	}
	r.clock.Forward(resp.Clock)
	r.date.Forward(resp.Date)
	if resp.Clock == 0 || r.cfg.Clock != nil {
		return
	}
	r.heard.Store(int64(r.rt.Mono()))
}

// correction is what the refusal of a call's last try has said of its times.
type correction struct {
	// clock is that of the node that refused, or 0 if the times were not the reason.
	from  target
	clock int64
	// ahead says that the try's clock was too high. Otherwise its date was too low.
	ahead bool
}

// times returns the clock and the date for a try. Only a transaction can carry both, so any other change has its date for a clock.
func (c *call) times(to target) (clock, date int64) {
	r, last := c.r, c.corrected
	if clock = r.clock.Now(); r.cfg.Clock != nil {
		return clock, clock
	}
	if date = r.date.Now(); last.ahead { // another call may have heard the high clock again
		clock = min(clock, last.clock)
	}
	switch {
	case !c.hasEffect():
		return clock, clock
	case c.txn != nil:
		return max(clock, date), date
	case !last.ahead && last.from == to:
		// Some changes must work without the timekeepers. A node's own clock is a true date for that node alone.
		date = max(date, last.clock)
	}
	return date, date
}

// correct learns from a try whether its times were to blame, and returns its response as the call should judge it.
func (c *call) correct(t outgoing, resp *pb.Response) *pb.Response {
	r, code := c.r, resp.Error.GetCode()
	c.corrected = correction{}
	if resp.SenderAhead || code == pb.Code_STALE {
		c.corrected = correction{from: t.to, clock: resp.Clock, ahead: resp.SenderAhead}
	}
	if seen, ok := r.clock.(*highest); ok && resp.SenderAhead {
		seen.fallBack(max(resp.Clock, r.date.Now()))
	}
	// A node that has no later date to give is out of the timekeepers' reach, so another must be asked.
	undated := code == pb.Code_STALE && c.txn != nil && c.hasEffect() && r.cfg.Clock == nil && resp.Date != 0 && r.Date() <= DateOf(t.req)
	// A time that the cluster itself has given is not in the future, whatever one range's clock says.
	behind := code == pb.Code_FUTURE && c.readAt() != 0 && c.readAt() <= max(resp.Clock, r.Date(), r.chosen.Now())
	if undated || behind {
		resp.Error = pb.Errorf(pb.Code_UNAVAILABLE, "%s", resp.Error.Message)
	}
	return resp
}

// choose notes a timestamp that the cluster has picked for a read.
func (r *Router) choose(at int64) {
	r.clock.Forward(at)
	r.chosen.Forward(at)
}
