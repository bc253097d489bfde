package epoch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
)

const (
	// watchEvery is how often a node looks at its own wall clock, and the meta leader at what it has heard.
	watchEvery = 250 * time.Millisecond
	// firstWatch takes the place of watchEvery while there is no epoch, since no write can be made.
	firstWatch = 25 * time.Millisecond
	// confirmEvery is how often the meta leader records that the time is right. A later doubt reaches back to that record.
	confirmEvery = 2 * time.Second
	// lagSlack is added to a lag of the wall clocks as it is recorded, so that its jitter needs no new record.
	lagSlack = 100 * time.Millisecond
	// reviewTimeout bounds one look, with the change that it leads to.
	reviewTimeout = 2 * sealTimeout
)

// Steward changes the epoch when there is a reason to. It lives on every node, and acts while that node leads the meta range.
// A deposed leader that carries on does no harm, since the meta range names each epoch only once.
type Steward struct {
	Config
	// Watch is told of each look, so that a leader whose steward hangs is replaced. It may be set before Run.
	Watch func(what string, limit time.Duration) (done func())

	tracker   *Tracker
	metaRoute func() (route *pb.Route, leading bool)
	soleVoter func() bool
	calls     *sched.Group
	wake      sched.Signal

	// reviewing is held for a whole look, and guards the next four fields.
	reviewing sched.Mutex
	// recorded is the last epoch that this leader knows to be open in the meta range.
	recorded uint64
	// confirmedIn is the epoch in which it last confirmed the time, and confirmedAt when.
	confirmedIn uint64
	confirmedAt time.Duration
	// lag is how far the present doubt is known to allow for wall clocks that are behind.
	lag time.Duration

	mu   sync.Mutex
	view view
}

// NewSteward returns the steward of a node. metaRoute describes its replica of the meta range, and soleVoter
// reports whether a single node may be a quorum of some range.
func NewSteward(h *Tracker, metaRoute func() (route *pb.Route, leading bool), soleVoter func() bool) *Steward {
	rt := h.cfg.Runtime
	return &Steward{
		Watch:  func(string, time.Duration) func() { return func() {} },
		Config: h.cfg, tracker: h, metaRoute: metaRoute, soleVoter: soleVoter,
		calls: sched.NewGroup(rt), wake: rt.NewSignal(), reviewing: sched.NewMutex(rt), view: view{},
	}
}

// Run lasts until ctx ends.
func (s *Steward) Run(ctx context.Context) {
	defer s.calls.Wait()
	var reported *pb.KeeperState
	for pause := firstWatch; ctx.Err() == nil; s.wake.Wait(ctx, pause) {
		looked := s.Watch("choosing the timekeepers", reviewTimeout+5*callTimeout)
		if state := s.tracker.State(); differ(reported, state) {
			reported = state
			s.Report()
		}
		err := s.locked(ctx, func() error {
			if _, leading := s.metaRoute(); !leading {
				s.forget()
				return nil
			}
			return s.look(ctx)
		})
		if err != nil {
			s.Logger.Debug("the meta leader will try again", "step", "changing the timekeepers", "error", err)
		}
		if looked(); s.tracker.Current() != nil {
			pause = watchEvery
		}
	}
}

// Current returns the node's epoch.
func (s *Steward) Current() *pb.Epoch { return s.tracker.Current() }

// Reached returns a time that a quorum of the keepers has reported, or 0. It never blocks.
func (s *Steward) Reached() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	e := s.tracker.Current()
	var times []int64
	for _, k := range e.GetKeepers() {
		if state := s.view[k.Node].state; state.GetOpen() == e.Number && state.Incarnation == k.Incarnation {
			times = append(times, state.Now)
		}
	}
	return reachedBy(e.Quorum(false), times)
}

// Hear takes the state that a node has reported. It never blocks.
func (s *Steward) Hear(node uint32, state *pb.KeeperState) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.tracker.Current().Keeper(node) != nil && differ(s.view[node].state, state) {
		s.wake.Notify()
	}
	s.view.note(node, s.Runtime.Mono(), state)
}

// differ reports whether a node has changed in a way that may hold writes up.
func differ(a, b *pb.KeeperState) bool {
	return a.GetIncarnation() != b.GetIncarnation() || a.GetFit() != b.GetFit() || a.GetTrusted() != b.GetTrusted() || a.GetContinues() != b.GetContinues() ||
		within(a.GetAhead(), hlc.DateError) != within(b.GetAhead(), hlc.DateError)
}

func (s *Steward) locked(ctx context.Context, f func() error) error {
	_, err := sched.WithLock(ctx, s.reviewing, func() (struct{}, error) { return struct{}{}, f() })
	return err
}

// forget drops what would be out of date if the node led again.
func (s *Steward) forget() {
	s.recorded, s.lag = 0, 0
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.view)
}

// look goes by the nodes' reports until those call for a change, and then asks every node afresh.
func (s *Steward) look(ctx context.Context) error {
	s.ask(ctx, s.due(), false)
	if current := s.tracker.Current(); current.Open() && s.recorded == current.Number {
		if s.propose(current) == nil || !s.answering().seal(current, &override{nodes: s.Nodes()}) {
			return cmp.Or(s.noteLag(ctx), s.confirm(ctx, current))
		}
	}
	s.ask(ctx, s.members(), false)
	ctx, cancel := s.Runtime.WithTimeout(ctx, reviewTimeout)
	defer cancel()
	return s.review(ctx, nil)
}

// confirm records that the time is right, if it is and a record is due.
func (s *Steward) confirm(ctx context.Context, e *pb.Epoch) error {
	now := s.Runtime.Mono()
	if !e.Dated || s.confirmedIn == e.Number && now-s.confirmedAt < confirmEvery {
		return nil
	}
	at := s.answering().confirmed(e, len(s.members()))
	if at == 0 {
		return nil
	}
	s.confirmedIn, s.confirmedAt, s.lag = e.Number, now, 0
	ctx, cancel := s.Runtime.WithTimeout(ctx, confirmEvery)
	defer cancel()
	return s.Meta.ConfirmTime(ctx, e.Number, at)
}

// noteLag has the dates refused that most wall clocks show while they are behind.
func (s *Steward) noteLag(ctx context.Context) error {
	route, _ := s.metaRoute()
	lag := s.answering().lag(len(s.members()), route.GetRange())
	if lag <= s.lag {
		return nil
	}
	ctx, cancel := s.Runtime.WithTimeout(ctx, confirmEvery)
	defer cancel()
	err := s.Meta.DoubtEarlierDates(ctx, lag+lagSlack)
	if err == nil {
		s.lag = lag + lagSlack
	}
	return err
}

// review finishes a change that is under way, and makes another if the view calls for one.
func (s *Steward) review(ctx context.Context, off []uint32) error {
	if err := s.noteLag(ctx); err != nil { // before an undated epoch lets writes go on
		return err
	}
	if err := s.finish(ctx, off); err != nil {
		return err
	}
	current := s.tracker.Current()
	next := s.propose(current)
	switch {
	case next == nil:
		return nil
	case current == nil: // the survey has moved this clock past those of all running nodes
		next.Floor = s.Clock.Now()
	case !current.Open():
		return pb.Errorf(pb.Code_UNAVAILABLE, "another node is changing the timekeepers")
	default:
		// Naming an epoch stops writes until it is open, so that must be likely to succeed.
		if _, err := s.planSeal(ctx, current, off); err != nil {
			return err
		}
	}
	named, err := s.Meta.NameEpoch(ctx, next)
	if err != nil {
		s.recorded = 0 // it may have been named all the same
		return err
	}
	s.Logger.Info("the timekeepers change", "epoch", named.Number, "keepers", named.KeeperIDs(), "dated", named.Dated)
	s.tracker.Learn(named)
	return s.finish(ctx, off)
}

// finish opens the current epoch if need be, tells every node, and records its floor.
func (s *Steward) finish(ctx context.Context, off []uint32) error {
	for e := s.tracker.Current(); e != nil && e.Number != s.recorded; e = s.tracker.Current() {
		if !e.Open() {
			o, err := s.planSeal(ctx, e.Before(), off)
			if err == nil {
				err = s.tracker.open(ctx, e, o)
			}
			if err != nil {
				return err
			}
			continue
		}
		s.ask(ctx, s.members(), false)
		latest, err := s.Meta.OpenEpoch(ctx, e)
		if err != nil {
			return err
		}
		s.recorded = e.Number
		s.tracker.Learn(latest)
	}
	return nil
}

// planSeal returns the override that sealing an epoch would take, if any, or why it cannot be sealed.
func (s *Steward) planSeal(ctx context.Context, e *pb.Epoch, off []uint32) (*override, error) {
	answering := s.answering()
	if answering.quorum(e) {
		return nil, nil
	}
	records, err := s.Meta.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	o := &override{nodes: records.Nodes, off: off}
	return o, o.check(e, answering)
}

// ask tells nodes of the epoch and notes their states. Unless it is patient, it does not wait for those that were silent the last time.
func (s *Steward) ask(ctx context.Context, nodes []*pb.Node, patient bool) {
	awaited, asked, share := sched.NewGroup(s.Runtime), s.Runtime.Mono(), &pb.ShareEpoch{Epoch: s.tracker.Current()}
	for _, n := range nodes {
		group := awaited
		s.mu.Lock()
		if s.view[n.Id].missed != 0 && !patient {
			group = s.calls
		}
		s.mu.Unlock()
		group.Go(func() {
			if state, _, err := s.tracker.share(ctx, n.Id, share); err == nil || ctx.Err() == nil {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.view.note(n.Id, asked, state)
			}
		})
	}
	awaited.Wait()
}

func (s *Steward) members() []*pb.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes()), (*pb.Node).Gone)
}

func (s *Steward) due() []*pb.Node {
	now := s.Runtime.Mono()
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(s.members(), func(n *pb.Node) bool { return !s.view.due(n.Id, now) })
}

func (s *Steward) answering() answers {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.view.answering(s.Nodes())
}

func (s *Steward) propose(current *pb.Epoch) *pb.Epoch {
	route, _ := s.metaRoute()
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.view.propose(current, facts{now: s.Runtime.Mono(), members: s.members(), meta: route.GetRange(), soleVoter: s.soleVoter})
}

// Settle makes any change that is due. It returns an error unless the keepers are then the best choice, each in the incarnation
// that the epoch names, and every live node has the epoch on its disk. Only then has a node with a restored disk caught up.
func (s *Steward) Settle(ctx context.Context, live []*pb.Node) error {
	return s.locked(ctx, func() error {
		s.ask(ctx, live, true)
		if err := s.review(ctx, nil); err != nil {
			return fmt.Errorf("the timekeepers have yet to change: %w", err)
		}
		var behind []uint32
		answering, number := s.answering(), s.tracker.Current().GetNumber()
		for _, n := range live {
			if answering[n.Id].GetSaved() < max(number, 1) {
				behind = append(behind, n.Id)
			}
		}
		if len(behind) > 0 {
			return fmt.Errorf("the list of timekeepers has yet to be stored on %s", text.Nodes(behind))
		}
		return nil
	})
}

// Replace serves ReplaceKeepers.
func (s *Steward) Replace(ctx context.Context, off []uint32) error {
	return s.locked(ctx, func() error {
		s.ask(ctx, s.members(), true)
		answering := s.answering()
		for _, id := range off {
			if !slices.ContainsFunc(s.Nodes(), func(n *pb.Node) bool { return n.Id == id }) {
				return pb.Errorf(pb.Code_NOT_FOUND, "there is no node %d", id)
			}
			if answering[id] != nil {
				return pb.Errorf(pb.Code_CONFLICT, "node %d is running, so it is not off; nothing was changed", id)
			}
		}
		s.mu.Lock()
		for _, id := range off {
			s.view[id] = sighting{missed: -silenceLimit} // there is no need to wait and see
		}
		s.mu.Unlock()
		return s.review(ctx, off)
	})
}
