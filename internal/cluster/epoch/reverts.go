package epoch

import (
	"context"
	"fmt"
	"slices"
	"sync"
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
// silent, which is before the others can elect a leader without it. It also looks when cluster time leaps.
type RevertWatch struct {
	holder   *Holder
	reverted func(evidence string)
	wake     sched.Signal

	mu       sync.Mutex
	readings map[uint32]monoReading
}

// monoReading says that one life of a keeper showed mono at some moment after this node's clock showed asked.
type monoReading struct {
	ownLife, life uint64
	asked, mono   time.Duration
}

// NewRevertWatch returns a watch that gives its evidence to reverted, which must not block.
func NewRevertWatch(h *Holder, reverted func(evidence string)) *RevertWatch {
	return &RevertWatch{holder: h, reverted: reverted, wake: h.cfg.Runtime.NewSignal(), readings: map[uint32]monoReading{}}
}

// Look asks for a comparison now. It never blocks.
func (w *RevertWatch) Look() { w.wake.Notify() }

// Run lasts until ctx ends.
func (w *RevertWatch) Run(ctx context.Context) {
	cfg := w.holder.cfg
	calls := sched.NewGroup(cfg.Runtime)
	defer calls.Wait()
	var lead time.Duration
	due := cfg.Runtime.Mono() + sched.Jitter(cfg.Runtime, compareEvery) // so that nodes which start together do not ask together
	for turn := int(cfg.Self); ctx.Err() == nil; {
		suspect := w.wake.Wait(ctx, watchEvery)
		e, now, before := w.holder.Current(), cfg.Clock.Tick(), lead
		lead = time.Duration(cfg.Clock.Now())*time.Microsecond - now
		keepers := slices.DeleteFunc(e.KeeperIDs(), func(id uint32) bool { return id == cfg.Self })
		switch {
		case len(keepers) == 0 || e.Small: // in which the keepers are the neighbours
			continue
		case suspect || lead-before > lease.Duration:
		case now >= due:
			turn, due = (turn+1)%len(keepers), now+compareEvery
			keepers = keepers[turn : turn+1]
		default:
			continue
		}
		for _, id := range keepers {
			calls.Go(func() { w.compare(ctx, id) })
		}
	}
}

func (w *RevertWatch) compare(ctx context.Context, keeper uint32) {
	h := w.holder
	r := monoReading{ownLife: h.Life(), asked: h.cfg.Runtime.Mono()}
	state, _, err := h.share(ctx, keeper, &pb.ShareEpoch{Epoch: h.Current()})
	if err != nil {
		return
	}
	r.life, r.mono = state.GetLife(), time.Duration(state.GetMono())
	w.mu.Lock()
	defer w.mu.Unlock()
	// A reading from an earlier life of this node would show a loss that has been dealt with.
	if last := w.readings[keeper]; last.life == r.life && last.ownLife == h.Life() {
		if lost := lease.LostTime(h.cfg.Runtime.Mono()-last.asked, r.mono-last.mono); lost > 0 {
			clear(w.readings)
			w.reverted(fmt.Sprintf("the monotonic clock has lost %v against that of node %d, a timekeeper", lost.Round(time.Millisecond), keeper))
		}
	}
	w.readings[keeper] = r
}
