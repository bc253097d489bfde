// Package fair keeps one user's flood of requests from slowing a node's other users.
//
// A request's latency on a saturated node is the number of requests in flight there over the node's rate, whoever sent them.
// So each user may have only a window of requests in flight, and the rest wait here, in a queue of the user's own:
//
//	batch   ████████████████ ─▶ ▐ window ▌ ─┐
//	                                        ├─▶ replicas
//	billing                  ─▶ ▐ window ▌ ─┘
//
// All users have the same window, so it binds only those who ask for the most. It shrinks while the node's work
// is delayed, and otherwise grows, so a node with time to spare holds nobody back. Nor does one with a single regular user.
// The bound on that delay is tight only while some user floods the node.
// A user may also have a rate. See journal/fair-queues.md.
package fair

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// A request waits for at most longestWait, or half of its time, and is then refused.
	longestWait = 500 * time.Millisecond
	// The answer to one that has waited for its user's rate for busyAfter tells its client to keep fewer in flight.
	// A queue for the window says so only once it nearly overflows, or it would move to the clients, where it could grow unseen.
	busyAfter = 20 * time.Millisecond
	// burst is how far a user may run ahead of its rate.
	burst = 100 * time.Millisecond
	// leastPause lets requests that wait for a high rate leave together.
	leastPause = time.Millisecond
)

// Config is what the queues need from their node. None of the functions may block.
type Config struct {
	Runtime sched.Runtime
	Logger  *slog.Logger
	// Serve serves a request whose wait is over.
	Serve func(*pb.Request, func(*pb.Response))
	// Delay returns how long the node's work has lately waited for the CPU.
	Delay func() time.Duration
	// Rate returns the most requests a second that a user may make, or 0 for no limit.
	Rate func(user string) uint32
	// Cores sets the smallest window.
	Cores int
	// Room is the memory that one user's waiting requests may take.
	Room int
}

// Queues has a queue for each user that has lately made a request. It is safe for concurrent use.
type Queues struct {
	cfg     Config
	stirred sched.Signal

	mu     sync.Mutex
	byName map[string]*user
	// users has the same in the order of their arrival, so that a simulation repeats.
	users  []*user
	window window
	closed bool
}

type user struct {
	name     string
	inFlight inFlight
	// waiting take up bytes, and were last looked through at swept.
	waiting []request
	bytes   int
	swept   time.Duration
	// awaitsRoom says that Run must hear when the window has some.
	awaitsRoom bool
	// lastSeen is when it last made a request, and lastLive when it last made one that was not for history.
	lastSeen, lastLive time.Duration
	// quietUntil is when the log may next name the user.
	quietUntil time.Duration
	// demand is the usual number of its requests, waiting or in flight.
	demand float64
	pile   pile
	// arrivals is about how many requests it makes in a second, and usualInFlight its average over that time.
	arrivals, usualInFlight float64
	// rate was read at rateRead. Its requests so far would have taken until paidUntil at that rate.
	rate                uint32
	rateRead, paidUntil time.Duration
}

type request struct {
	*pb.Request
	done           func(*pb.Response)
	user           *user
	bytes          int
	arrived, until time.Duration
	// period is that of inFlight in which it was let through, unless it has a refusal.
	period  uint32
	refusal *pb.Error
	// busy says that its client is to keep fewer in flight.
	busy bool
}

// New returns queues that need Run.
func New(cfg Config) *Queues {
	return &Queues{cfg: cfg, stirred: cfg.Runtime.NewSignal(), byName: map[string]*user{}, window: newWindow(cfg.Cores)}
}

// UserOf returns the user in whose queue a request belongs, or nothing. The steps that a node takes for a request are in none.
func UserOf(req *pb.Request) string {
	if req.Meta || req.Wide {
		return ""
	}
	switch op := req.Op.(type) {
	case *pb.Request_Get, *pb.Request_Page:
		return req.User
	case *pb.Request_Txn:
		return op.Txn.GetUser()
	}
	return ""
}

// Submit serves a user's request now or later, or refuses it. It never blocks.
func (qs *Queues) Submit(name string, req *pb.Request, done func(*pb.Response)) {
	r := request{Request: req, done: done, arrived: qs.cfg.Runtime.Mono()}
	if !qs.hold(name, &r) {
		qs.finishWait(&r, r.arrived)
	}
}

// hold queues a request if it must wait, and otherwise lets it through or refuses it.
func (qs *Queues) hold(name string, r *request) (waits bool) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	now := r.arrived
	qs.review(now)
	u := qs.find(name, now)
	u.arrivals++
	if r.user, u.lastSeen = u, now; r.GetPage().GetAt() == 0 {
		u.lastLive = now
	}
	// Others may be waiting for the turn at a key that such a request uses up. It has waited once already, to claim that.
	if qs.closed || r.GetTxn().GetClaim() != 0 || len(u.waiting) == 0 && qs.mayStart(u, now) {
		r.period = u.start(now)
		return false
	}
	if r.bytes = 2*r.SizeVT() + 1<<10; len(u.waiting) > 0 && u.bytes+r.bytes > qs.cfg.Room {
		r.refusal = u.refusal(now)
		return false
	}
	if r.until = now + longestWait; r.TimeoutMs > 0 {
		r.until = min(r.until, now+time.Duration(r.TimeoutMs)*time.Millisecond/2)
	}
	if u.waiting, u.bytes = append(u.waiting, *r), u.bytes+r.bytes; len(u.waiting) == 1 {
		qs.stirred.Notify()
	}
	return true
}

func (qs *Queues) find(name string, now time.Duration) *user {
	u := qs.byName[name]
	if u == nil {
		u = &user{name: name}
		qs.byName[name], qs.users = u, append(qs.users, u)
	}
	if u.rateRead == 0 || now-u.rateRead >= burst {
		u.rate, u.rateRead = qs.cfg.Rate(name), now
	}
	return u
}

func (qs *Queues) mayStart(u *user, now time.Duration) bool {
	return u.inFlight.count() < qs.window.size && !u.overRate(now)
}

func (u *user) overRate(now time.Duration) bool { return u.rate > 0 && u.paidUntil > now+burst }

// nearRate reports whether it is the user's rate that holds its requests back, and not the window.
func (u *user) nearRate(now time.Duration) bool { return u.rate > 0 && u.paidUntil > now+burst/2 }

func (u *user) start(now time.Duration) (period uint32) {
	if u.rate > 0 {
		u.paidUntil = max(u.paidUntil, now) + time.Second/time.Duration(u.rate)
	}
	u.pile.started++
	return u.inFlight.add()
}

func (u *user) refusal(now time.Duration) *pb.Error {
	if u.nearRate(now) {
		return pb.Errorf(pb.Code_OVERLOADED, "user %q is over its limit of %d requests a second at each node", u.name, u.rate)
	}
	return pb.Errorf(pb.Code_OVERLOADED, "user %q has more than its share of a busy node", u.name)
}

// finishWait serves or refuses a request. It must not have mu, since the answer may come at once.
func (qs *Queues) finishWait(r *request, now time.Duration) {
	if r.refusal != nil {
		r.done(&pb.Response{Error: r.refusal, Busy: true})
		return
	}
	waited := now - r.arrived
	if spent := uint32(waited.Milliseconds()); spent > 0 && r.TimeoutMs > 0 {
		r.TimeoutMs -= min(spent, r.TimeoutMs-1)
	}
	u, period, busy, done := r.user, r.period, r.busy, r.done
	qs.cfg.Serve(r.Request, func(resp *pb.Response) {
		qs.leave(u, period)
		resp.Busy = busy
		done(resp)
	})
}

func (qs *Queues) leave(u *user, period uint32) {
	qs.mu.Lock()
	u.inFlight.remove(period)
	awaited := u.awaitsRoom && u.inFlight.count() < qs.window.size
	u.awaitsRoom = u.awaitsRoom && !awaited
	qs.mu.Unlock()
	if awaited {
		qs.stirred.Notify()
	}
}

// Run ends the requests' waits. Once ctx has ended, none waits.
func (qs *Queues) Run(ctx context.Context) {
	var over []request
	for pause, open := sched.Forever, true; open; {
		qs.stirred.Wait(ctx, pause)
		open = ctx.Err() == nil
		qs.mu.Lock()
		now := qs.cfg.Runtime.Mono()
		qs.closed, pause = !open, sched.Forever
		qs.review(now)
		for _, u := range qs.users {
			qs.report(u, now)
			over = qs.takeFrom(u, now, over)
			pause, u.awaitsRoom = min(pause, u.pause(now)), len(u.waiting) > 0 && !u.overRate(now)
		}
		qs.mu.Unlock()
		for i := range over {
			qs.finishWait(&over[i], now)
		}
		over = slices.Delete(over, 0, len(over))
	}
}

// report names a user whose requests wait noticeably, at most once a minute.
func (qs *Queues) report(u *user, now time.Duration) {
	if len(u.waiting) > 0 && now-u.waiting[0].arrived >= busyAfter && now >= u.quietUntil {
		u.quietUntil = now + time.Minute
		qs.cfg.Logger.Info("holding requests back", "waiting", len(u.waiting), "cause", u.refusal(now).Message)
	}
}

// takeFrom appends those at the head of a user's queue whose wait is over.
func (qs *Queues) takeFrom(u *user, now time.Duration, over []request) []request {
	for len(u.waiting) > 0 {
		r := u.waiting[0]
		if waited := now - r.arrived; u.nearRate(now) {
			r.busy = waited >= busyAfter
		} else if r.busy = waited >= (r.until-r.arrived)/2 || u.bytes-r.bytes >= qs.cfg.Room*3/4; r.busy {
			qs.window.relieve(now)
		}
		switch {
		case now >= r.until:
			r.refusal = u.refusal(now)
		case qs.closed || qs.mayStart(u, now):
			r.period = u.start(now)
		default:
			return u.takeOverdue(now, over)
		}
		u.waiting[0], u.waiting, u.bytes = request{}, u.waiting[1:], u.bytes-r.bytes
		over = append(over, r)
	}
	return over
}

// takeOverdue appends those with short deadlines, which cannot wait to reach the head. It looks once in each review.
func (u *user) takeOverdue(now time.Duration, over []request) []request {
	if now-u.swept < reviewEvery {
		return over
	}
	u.swept = now
	u.waiting = slices.DeleteFunc(u.waiting, func(r request) bool {
		if now >= r.until {
			r.refusal, u.bytes = u.refusal(now), u.bytes-r.bytes
			over = append(over, r)
		}
		return now >= r.until
	})
	return over
}

// pause returns how long a user's queue can be left, if no request ends.
func (u *user) pause(now time.Duration) time.Duration {
	switch {
	case len(u.waiting) == 0:
		return sched.Forever
	case u.overRate(now):
		return min(max(u.paidUntil-burst-now, leastPause), reviewEvery)
	}
	return reviewEvery
}
