package route

import (
	"cmp"
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// TryLife is how long after its date a try of a change can be accepted.
const TryLife = 10 * time.Second

const (
	tryLife = int64(TryLife / time.Microsecond)
	// replayMemory is how long a try is remembered, in microseconds. Its sender may still be waiting after
	// TryLife, and must not take the refusal of a copy for the answer.
	replayMemory = tryLife + int64(tryTimeout<<maxDoublings/time.Microsecond)
)

// replays lets a node serve each try of a change at most once, however often the network delivers it.
//
// Looking for the copy's effect would not do. That takes a read before every write, and a try that was
// refused has no effect to find, yet its sender has been told that nothing was written. So the node keeps
// a bit for each try, until the try is too old to be accepted.
type replays struct {
	mu sync.Mutex
	// floor is above the date of every try that an earlier incarnation of the node can have served.
	floor int64
	// periods holds the tries by their dates, so that a period's are forgotten at no cost.
	periods map[int64]map[serialBlock]uint64
}

// serialBlock names 64 consecutive serial numbers of one sender.
type serialBlock struct{ sender, block uint64 }

// serials numbers a sender's tries. Each node has a run of numbers, or shares one with few others, so that its blocks fill.
type serials [512]atomic.Uint64

func (s *serials) next(node uint32) uint64 {
	run := uint64(node) % uint64(len(s))
	return run<<48 | s[run].Add(1)
}

var (
	// The first copy may be under way, so the sender must ask again to learn its outcome.
	errReplayed = pb.Errorf(pb.Code_INTERRUPTED, "the request was delivered twice")
	// A date that is not remembered may be served when its time has come, if the try is delivered again.
	errTooEarly = pb.Errorf(pb.Code_INTERRUPTED, "the request is dated far ahead of the node's clock")
	errTooLate  = pb.Errorf(pb.Code_STALE, "the request was sent too long ago")
)

// ErrTimeUnknown is the answer of a node whose clock is not set yet.
var ErrTimeUnknown = pb.Errorf(pb.Code_UNAVAILABLE, "the node has restarted, and does not know the time yet. After a full stop that takes every node: "+
	"start those that are down, or run `ebb nodes trust --all`. If all are up, compare their wall clocks")

// Admit returns nil if the router's node may serve a request that has just arrived.
func (r *Router) Admit(req *pb.Request) error {
	if req.Serial == 0 {
		return nil
	}
	known := r.clock.IsSet()
	if !known && needsFloor(req) {
		return ErrTimeUnknown
	}
	return r.replays.admit(req, r.Present(), known)
}

// needsFloor reports whether only its date shows that a try was not sent to an earlier incarnation. A leader refuses
// the transactions that were sent before it began to lead, which says nothing of a relay's incarnation. Trust names the incarnation that it is for.
func needsFloor(req *pb.Request) bool {
	return (req.GetTxn() == nil || req.Relay) && req.GetTrust() == nil
}

// restart refuses the tries dated until now, which the node may have served and forgotten.
func (r *replays) restart() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.floor = 0
}

func (r *replays) admit(req *pb.Request, now int64, timeKnown bool) error {
	date := DateOf(req)
	period := date / tryLife
	// A forwarded transaction has the call, and the serial number, of the node that forwards it.
	block, bit := serialBlock{cmp.Or(req.Call.GetClient(), req.GetTxn().GetClient()), req.Serial / 64}, uint64(1)<<(req.Serial%64)
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.floor == 0 && timeKnown {
		r.floor = now
	}
	seen := r.periods[period][block]
	switch {
	case seen&bit != 0:
		return errReplayed
	case date < now-tryLife, date < r.floor && needsFloor(req):
		return errTooLate
	case date > now+tryLife && timeKnown:
		return errTooEarly
	case r.periods[period] == nil:
		r.open(period, now)
	}
	r.periods[period][block] = seen | bit
	return nil
}

func (r *replays) open(period, now int64) {
	if r.periods == nil {
		r.periods = map[int64]map[serialBlock]uint64{}
	}
	maps.DeleteFunc(r.periods, func(old int64, _ map[serialBlock]uint64) bool { return (old+1)*tryLife < now-replayMemory })
	r.periods[period] = map[serialBlock]uint64{}
}
