// Package epoch decides which nodes are the timekeepers, and changes them without losing the order of writes.
//
// A change takes three steps:
//
//  1. The meta range's leader chooses keepers (choose.go) and names the new epoch in the meta range (steward.go).
//  2. A quorum of the old keepers is sealed: each stores the new epoch, refuses the old one from then on,
//     and returns its clock (seal.go). No more writes can be acknowledged in the old epoch.
//  3. The highest of those clocks is the new epoch's floor, and with it the epoch is open. A node moves its
//     clock to the floor before it uses the epoch, so its writes come after all those of earlier epochs.
//
// Any node can do steps 2 and 3, so writes resume even if the meta range fails after step 1.
// The rounds themselves are in package timekeep, and test/models/epochs searches a model of both.
package epoch

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

const (
	// callTimeout bounds one call to another node, and sealTimeout one that syncs.
	callTimeout = time.Second
	sealTimeout = 5 * time.Second
	// A node leaves the opening of an epoch to the meta leader for about firstPatience. It then tries by itself,
	// with pauses that grow to lastPatience.
	firstPatience = 250 * time.Millisecond
	lastPatience  = 2 * time.Second
)

// Config is what the package needs of its node.
type Config struct {
	Runtime sched.Runtime
	Logger  *slog.Logger
	Clock   *hlc.Clock
	Self    uint32
	Meta    *meta.DB
	// Nodes returns every node that has ever joined, in the order of their ids.
	Nodes func() []*pb.Node
	// Call sends a request to a node, once.
	Call func(ctx context.Context, node uint32, req *pb.Request) (*pb.Response, error)
	// Save stores an epoch durably. If urgent is set, writes wait for it.
	Save func(e *pb.Epoch, urgent bool) error
	// Health returns a state with Fit, Unwilling and Trusted filled in. It must not block.
	Health func() *pb.KeeperState
	// Changed is called after each change of Current. It must not block.
	Changed func()
	// Report has the node report its State to the meta leader soon. It must not block.
	Report func()
}

// Tracker has the latest epoch that a node knows of. It is safe for concurrent use.
type Tracker struct {
	cfg         Config
	wake        sched.Signal
	incarnation atomic.Uint64

	// current is replaced under mu, and never modified.
	mu      sync.Mutex
	current atomic.Pointer[pb.Epoch]
	// saved is what the disk has. It is replaced under saving.
	saving sched.Mutex
	saved  atomic.Pointer[pb.Epoch]

	neighbours neighbours
}

// NewTracker returns a tracker of the epoch that the node's disk has, or of none.
func NewTracker(cfg Config, stored *pb.Epoch) *Tracker {
	h := &Tracker{cfg: cfg, wake: cfg.Runtime.NewSignal(), saving: sched.NewMutex(cfg.Runtime)}
	cfg.Clock.Forward(stored.GetFloor())
	h.current.Store(stored)
	h.saved.Store(stored)
	h.NewIncarnation()
	return h
}

// Current returns the epoch, which may not be open yet, or nil before the first.
func (h *Tracker) Current() *pb.Epoch { return h.current.Load() }

// Incarnation identifies this run of the process.
func (h *Tracker) Incarnation() uint64 { return h.incarnation.Load() }

// NewIncarnation makes the node count as restarted, on evidence that its memory has gone back to a snapshot.
func (h *Tracker) NewIncarnation() {
	// The generator of random numbers has gone back too, so it could repeat an earlier incarnation.
	h.incarnation.Store(h.cfg.Runtime.Uint64() ^ uint64(h.cfg.Clock.Now()) | 1)
}

// Learn takes any node's epoch, which may be nil or out of date. It never blocks.
func (h *Tracker) Learn(e *pb.Epoch) {
	if !e.After(h.Current()) {
		return
	}
	h.cfg.Clock.Forward(e.Floor)
	h.mu.Lock()
	if e.After(h.Current()) {
		h.current.Store(e)
	}
	h.mu.Unlock()
	h.wake.Notify()
	h.cfg.Changed()
}

// State describes the node as a timekeeper. It never blocks.
func (h *Tracker) State() *pb.KeeperState {
	state := h.cfg.Health()
	state.Mono = int64(h.cfg.Clock.Tick())
	state.Incarnation, state.Saved, state.Now = h.Incarnation(), h.saved.Load().GetNumber(), h.cfg.Clock.Now()
	state.Ahead = h.cfg.Runtime.Wall().UnixMicro() - state.Now
	if e := h.Current(); e.Open() && state.Now >= e.Floor {
		state.Open = e.Number
	}
	return state
}

// Answer serves another node's ShareEpoch. The caller must read the clock for the response afterwards.
func (h *Tracker) Answer(ctx context.Context, share *pb.ShareEpoch) (*pb.KeeperState, error) {
	h.Learn(share.GetEpoch())
	if share.GetSeal() {
		if !h.cfg.Health().Fit { // its clock may still be below what it heard before it restarted
			return nil, pb.Errorf(pb.Code_UNAVAILABLE, "node %d is starting or stopping", h.cfg.Self)
		}
		if err := h.save(ctx, true); err != nil {
			return nil, err
		}
	}
	state := h.State()
	if h.Current().After(share.GetEpoch()) {
		state.Later = h.Current()
	}
	return state, nil
}

func (h *Tracker) save(ctx context.Context, urgent bool) error {
	_, err := sched.WithLock(ctx, h.saving, func() (struct{}, error) {
		e := h.Current()
		if e == h.saved.Load() {
			return struct{}{}, nil
		}
		err := h.cfg.Save(e, urgent)
		if err == nil {
			h.saved.Store(e)
		}
		return struct{}{}, err
	})
	return err
}

// Run stores each new epoch, fetches one that a neighbour has, and opens one that nobody else does, until ctx ends.
func (h *Tracker) Run(ctx context.Context) {
	for patience := firstPatience; ctx.Err() == nil; {
		// A failure means a full or failing disk, which the store reports.
		unsaved := h.save(ctx, false) != nil
		if h.behind() {
			_, _, _ = h.share(ctx, h.neighbours.ahead.Load(), &pb.ShareEpoch{Epoch: h.Current()}) // it is tried again
		}
		e, wait := h.Current(), sched.Forever
		unopened := e != nil && !e.Open()
		if unopened || unsaved || h.behind() {
			wait = sched.Jitter(h.cfg.Runtime, patience)
		}
		if h.wake.Wait(ctx, wait) {
			patience = firstPatience
			continue
		}
		if patience = min(2*patience, lastPatience); unopened {
			_ = h.open(ctx, e, nil) // likewise
		}
	}
}

// share sends a ShareEpoch and learns from the answer. It also returns that node's clock.
func (h *Tracker) share(ctx context.Context, node uint32, share *pb.ShareEpoch) (*pb.KeeperState, int64, error) {
	timeout := callTimeout
	if share.Seal {
		timeout = sealTimeout
	}
	ctx, cancel := h.cfg.Runtime.WithTimeout(ctx, timeout)
	defer cancel()
	resp, err := h.cfg.Call(ctx, node, &pb.Request{Op: &pb.Request_Control{Control: &pb.Control{Op: &pb.Control_ShareEpoch{ShareEpoch: share}}}})
	if err != nil {
		return nil, 0, err
	}
	state := resp.GetControl().GetKeeper()
	h.Learn(state.GetLater())
	return state, resp.Clock, nil
}
