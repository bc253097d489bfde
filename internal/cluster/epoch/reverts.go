package epoch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// compareEvery is how often the node compares its clock with that of one keeper, each in turn.
// The allowance for drift grows with the age of a reading, to about 2 s for the oldest.
const compareEvery = 5 * time.Second

// RevertWatch notices that the node's machine has lost time against the timekeepers' monotonic clocks, as it does when it is
// reverted to a snapshot with its memory. The neighbours' packets usually show that, but not if those machines have lost as much.
//
// A revert loses writes only if the one neighbour that has them is out of reach. So the watch looks as soon as a neighbour falls
// silent, which is before the others can elect a leader without it. It also looks when cluster time leaps, as it does
// with the node's first round. No round counts until that look is over, so a reverted leader stamps no write.
type RevertWatch struct {
	tracker  *Tracker
	reverted func(evidence string)
	wake     sched.Signal
	// lead is how far cluster time was ahead of the monotonic clock at the last look that is over.
	lead atomic.Int64
	// doomed is an incarnation of the node that has been found reverted.
	doomed atomic.Uint64

	mu       sync.Mutex
	readings map[uint32]monoReading
}

// monoReading says that one incarnation of a keeper showed mono at some moment after this node's clock showed asked.
type monoReading struct {
	ownIncarnation, incarnation uint64
	asked, mono                 time.Duration
}

// NewRevertWatch returns a watch that gives its evidence to reverted, which must not block.
func NewRevertWatch(h *Tracker, reverted func(evidence string)) *RevertWatch {
	return &RevertWatch{tracker: h, reverted: reverted, wake: h.cfg.Runtime.NewSignal(), readings: map[uint32]monoReading{}}
}

// Look asks for a comparison now. It never blocks.
func (w *RevertWatch) Look() { w.wake.Notify() }

// InDoubt reports whether cluster time has leapt, and it has yet to be seen whether the machine has lost that time. It never blocks.
func (w *RevertWatch) InDoubt() bool {
	if w.tracker.Current().GetSmall() {
		return false
	}
	if w.hasLeapt(w.readLead()) {
		w.Look()
		return true
	}
	return w.doomed.Load() == w.tracker.Incarnation()
}

func (w *RevertWatch) readLead() time.Duration {
	clock := w.tracker.cfg.Clock
	now := clock.Tick()
	return time.Duration(clock.Physical())*time.Microsecond - now
}

func (w *RevertWatch) hasLeapt(lead time.Duration) bool {
	return lead-time.Duration(w.lead.Load()) > lease.Duration
}

// Run lasts until ctx ends.
func (w *RevertWatch) Run(ctx context.Context) {
	cfg := w.tracker.cfg
	calls := sched.NewGroup(cfg.Runtime)
	defer calls.Wait()
	due := cfg.Runtime.Mono() + sched.Jitter(cfg.Runtime, compareEvery) // so that nodes which start together do not ask together
	for turn := int(cfg.Self); ctx.Err() == nil; {
		suspect := w.wake.Wait(ctx, watchEvery)
		e, now, lead := w.tracker.Current(), cfg.Runtime.Mono(), w.readLead()
		keepers := slices.DeleteFunc(e.KeeperIDs(), func(id uint32) bool { return id == cfg.Self })
		switch {
		case len(keepers) == 0 || e.Small: // in which the keepers are the neighbours
			keepers = nil
		case suspect || w.hasLeapt(lead):
		case now >= due:
			turn, due = (turn+1)%len(keepers), now+compareEvery
			keepers = keepers[turn : turn+1]
		default:
			keepers = nil
		}
		if enough := w.compareAll(ctx, calls, keepers); len(keepers) > 0 && w.hasLeapt(lead) {
			enough.Wait(ctx, callTimeout)
		}
		w.lead.Store(int64(lead))
	}
}

// compareAll returns a signal that comes once over half of the keepers have answered, or all have answered or failed.
func (w *RevertWatch) compareAll(ctx context.Context, calls *sched.Group, keepers []uint32) (enough sched.Signal) {
	enough = w.tracker.cfg.Runtime.NewSignal()
	var answered, ended atomic.Int64
	for _, id := range keepers {
		calls.Go(func() {
			most := w.compare(ctx, id) && 2*int(answered.Add(1)) > len(keepers)
			if int(ended.Add(1)) == len(keepers) || most {
				enough.Notify()
			}
		})
	}
	return enough
}

func (w *RevertWatch) compare(ctx context.Context, keeper uint32) (answered bool) {
	h := w.tracker
	r := monoReading{ownIncarnation: h.Incarnation(), asked: h.cfg.Runtime.Mono()}
	state, _, err := h.share(ctx, keeper, &pb.ShareEpoch{Epoch: h.Current()})
	if err != nil {
		return false
	}
	r.incarnation, r.mono = state.GetIncarnation(), time.Duration(state.GetMono())
	w.mu.Lock()
	defer w.mu.Unlock()
	// A reading from an earlier incarnation of this node would show a loss that has been dealt with.
	if last := w.readings[keeper]; last.incarnation == r.incarnation && last.ownIncarnation == h.Incarnation() {
		if lost := lease.LostTime(h.cfg.Runtime.Mono()-last.asked, r.mono-last.mono); lost > 0 {
			clear(w.readings)
			w.doomed.Store(last.ownIncarnation)
			w.reverted(fmt.Sprintf("the monotonic clock has lost %v against that of node %d, a timekeeper", lost.Round(time.Millisecond), keeper))
		}
	}
	w.readings[keeper] = r
	return true
}
