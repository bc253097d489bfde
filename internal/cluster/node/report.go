package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	reportEvery = time.Second
	// fullEvery bounds how long the sizes in the directory, or a mistake there, can last.
	fullEvery = 20 * time.Second
	// The store is asked for changed routes every idlePoll, and every busyPoll for busyFor after an order or a change.
	idlePoll = 250 * time.Millisecond
	busyPoll = 25 * time.Millisecond
	busyFor  = time.Second
	// downAfter is how long reports must fail before the meta range counts as down, not as changing leader.
	downAfter = 2 * time.Second
	// After a failure a node pauses for retryPause, and retryShare more for each node, so that the
	// meta range's nodes get about as many tries a second from a cluster of any size.
	retryPause = 50 * time.Millisecond
	retryShare = 3 * time.Millisecond
	// reportGap is the least time between reports, however often the node is nudged.
	reportGap = 5 * time.Millisecond
)

// reporter is the task that talks to the meta leader, and that keeps what it learns on disk.
type reporter struct {
	*member
	// term is that of the meta leader that has all but the changes. While it is 0, reports carry no
	// ranges: a thousand nodes that look for a leader must not send their lists to every candidate.
	term    uint64
	changes []*pb.RangeState
	// reported holds the routes sent since the last full report, to tell a new route from a new size.
	reported map[uint64]*pb.Route

	due, fullDue, busyUntil time.Duration
	failingSince            time.Duration // 0 if the last report arrived
	complained              time.Duration
	saveFailed              bool
	// reached says that a report has arrived since the node started.
	reached bool
	// met says that a peer has given its news since the node started.
	met atomic.Bool
	// revision is that of the last address that this process has started with or claimed.
	revision uint32
	capacity capacity
}

func newReporter(m *member) *reporter {
	return &reporter{member: m, revision: m.self().Revision, reported: map[uint64]*pb.Route{}}
}

func (r *reporter) run() {
	if !r.checkJoinList() {
		return
	}
	for nudged := true; r.ctx.Err() == nil; {
		if !r.claimAddress() {
			return
		}
		if rerouted := r.collect(); nudged || rerouted || r.rt.Mono() >= r.due {
			r.round()
			if r.retireIfGone() {
				return
			}
			sched.Sleep(r.ctx, r.rt, reportGap)
		}
		poll := idlePoll
		if r.rt.Mono() < r.busyUntil {
			poll = busyPoll
		}
		nudged = r.wake.Wait(r.ctx, max(0, min(poll, r.due-r.rt.Mono())))
	}
}

// collect takes the store's changes, and reports whether a route is among them.
func (r *reporter) collect() (rerouted bool) {
	if !r.rejoined.Load() {
		_, _ = r.status(r.ctx) // which notices when it has
	}
	if r.term == 0 {
		return false
	}
	states, err := r.store.Led(r.ctx, false)
	if err != nil {
		return false
	}
	r.changes = append(r.changes, states...)
	if rerouted = r.note(states); rerouted {
		r.busyUntil = r.rt.Mono() + busyFor
	}
	return rerouted
}

func (r *reporter) note(states []*pb.RangeState) (rerouted bool) {
	for _, s := range states {
		old := r.reported[s.Route.Range.Id]
		rerouted = rerouted || old.GetTerm() != s.Route.Term || old.GetRange().GetGeneration() != s.Route.Range.Generation
		r.reported[s.Route.Range.Id] = s.Route
	}
	return rerouted
}

// round reports, saves what it has learnt, and then releases those who were waiting for a report.
func (r *reporter) round() {
	r.mu.Lock()
	waiting := r.waiting
	r.waiting = nil
	r.mu.Unlock()

	again, err := r.report()
	if again {
		_, err = r.report()
	}
	r.save()
	for _, w := range waiting {
		w.err, w.usersUnsaved = err, r.saveFailed && r.saved.Load().Edition.GetUsers() != r.known.Load().Edition.GetUsers()
		w.ended.Notify()
	}
	if err != nil {
		r.failed(err)
		r.save()
		return
	}
	r.due, r.failingSince = r.rt.Mono()+reportEvery-sched.Jitter(r.rt, reportEvery/10), 0
	r.reached = true
	r.introduced.Store(true)
	if r.metaDown.Swap(false) {
		r.log.Info("the meta range is back")
	}
}

// failed arranges the next attempt. It need not be soon, for a new meta leader nudges every node.
func (r *reporter) failed(err error) {
	known := r.known.Load()
	r.term, r.failingSince = 0, cmp.Or(r.failingSince, r.rt.Mono())
	if r.rt.Mono()-r.failingSince > downAfter && r.ctx.Err() == nil && known.Edition != nil && (!r.metaDown.Swap(true) || r.rt.Mono()-r.complained > complainEvery) {
		r.complained = r.rt.Mono() // the cause may change, as when a node comes back with an older build
		r.log.Warn("cannot report to the meta range; serving from what is known", "error", err)
		r.introduced.Store(true)
	}
	pause := retryPause + time.Duration(len(known.Nodes))*retryShare
	if r.metaDown.Load() {
		pause = max(pause, idlePoll)
	}
	if known.Edition != nil || r.rt.Mono()-r.failingSince > downAfter {
		r.findPeers()
	}
	r.due = r.rt.Mono() + sched.Jitter(r.rt, pause)
}

// submit tries each replica of the meta range once, the leader first.
func (r *reporter) submit(ctx context.Context, report *pb.Report) (*pb.ReportResult, error) {
	req, cache := &pb.Request{Meta: true, Op: &pb.Request_Report{Report: report}}, r.router.Directory()
	var failures []error
	for tried := []uint32{0}; ; {
		route := cache.Meta()
		candidates := []uint32{route.Leader}
		for _, member := range route.Range.Members {
			candidates = append(candidates, member.Node)
		}
		i := slices.IndexFunc(candidates, func(id uint32) bool { return !slices.Contains(tried, id) })
		if i < 0 {
			return nil, errors.Join(failures...)
		}
		resp, err := r.router.Node(ctx, candidates[i], req)
		if err == nil {
			return resp.GetReport(), nil
		}
		cache.Learn(pb.AsError(err).Routes...)
		tried, failures = append(tried, candidates[i]), append(failures, fmt.Errorf("node %d: %w", candidates[i], err))
	}
}

// report sends one report and acts on the answer. again asks for a full one at once.
func (r *reporter) report() (again bool, err error) {
	report, err := r.compose(r.ctx)
	if err != nil {
		return false, err
	}
	// The time starts only now, or a node that is slow to list its ranges would list them again and again.
	ctx, cancel := r.rt.WithTimeout(r.ctx, callTimeout)
	defer cancel()
	sent, heardErasures := r.rt.Mono(), r.store.AskingForErasures()
	result, err := r.submit(ctx, report)
	if err != nil {
		return false, err
	}
	if err := r.node.checkVersion(result.Update.GetRules()); err != nil {
		r.cancel()
		r.node.cfg.Fatal(err)
		return false, err
	}
	if result.Meta != nil {
		r.router.Directory().SetMeta(result.Meta)
	}
	r.term = result.Meta.GetTerm()
	r.epochs.Learn(result.Epoch)
	r.learn(func(k *pb.Known) *pb.Known {
		next := updated(k, result.Update)
		next.Unrecorded = slices.DeleteFunc(slices.Clone(k.Unrecorded), func(id uint32) bool { return slices.Contains(next.Policy.Lost, id) })
		return next
	})
	if r.known.Load().Edition.GetErased() >= result.Update.Edition.Erased { // an update is ignored if a peer has given later users
		heardErasures()
	}
	r.dates.hear(result.Update)
	r.node.usersCheck.passed(sent)
	r.node.leaderCheck.passed(sent)
	if len(result.Orders) > 0 {
		r.store.Order(result.Orders)
		r.busyUntil = r.rt.Mono() + busyFor
	}
	if result.Resend {
		r.resend.Store(true)
	}
	return result.Resend && !report.Full, nil
}

func (r *reporter) compose(ctx context.Context) (report *pb.Report, err error) {
	if r.term != 0 && (r.resend.Swap(false) || r.rt.Mono() >= r.fullDue) {
		if report, err = r.fullReport(ctx, false); err != nil {
			return nil, err
		}
		clear(r.reported)
		r.note(report.Ranges)
		r.fullDue = r.rt.Mono() + sched.Jitter(r.rt, fullEvery)
	} else {
		report = &pb.Report{Ranges: r.changes, Term: r.term}
		if report.Status, err = r.status(ctx); err != nil {
			return nil, err
		}
	}
	r.changes = nil
	known := r.known.Load()
	report.Edition, report.Lost = known.Edition, known.Unrecorded
	report.Capacity = r.measureCapacity()
	return report, nil
}

// fullReport lists the ranges that the node leads, and those that know no leader or, if asked, all the rest.
//
// While the meta range is down, every node asks every other for one. Each takes a slice of every turn, so together they would
// make the turns longer than leases allow. They therefore go one at a time, and one whose asker has left is not begun.
func (m *member) fullReport(ctx context.Context, everyReplica bool) (*pb.Report, error) {
	return sched.WithLock(ctx, m.listing, func() (*pb.Report, error) { return m.composeFull(ctx, everyReplica) })
}

func (m *member) composeFull(ctx context.Context, everyReplica bool) (*pb.Report, error) {
	led, err := m.store.Led(ctx, true)
	if err != nil {
		return nil, err
	}
	routes, err := m.store.Routes(ctx, everyReplica)
	if err != nil {
		return nil, err
	}
	for _, route := range routes {
		led = append(led, &pb.RangeState{Route: route})
	}
	status, err := m.status(ctx)
	return &pb.Report{Status: status, Ranges: led, Full: true}, err
}

// save only warns if it fails, for a full disk must not stop the node.
func (r *reporter) save() {
	err := r.saveKnown()
	if err != nil && !r.saveFailed {
		r.log.Warn("cannot save what is known of the cluster", "error", err)
	}
	r.saveFailed = err != nil
}

// waiter is told how a report that has yet to start ends.
type waiter struct {
	ended        sched.Signal
	err          error
	usersUnsaved bool
}

// awaitReport makes the node report, and returns when the answer is in force.
// DISK_FULL says that it is, but that a restart would bring earlier users back.
func (m *member) awaitReport(ctx context.Context) error {
	w := &waiter{ended: m.rt.NewSignal()}
	m.mu.Lock()
	m.waiting = append(m.waiting, w)
	m.mu.Unlock()
	m.wake.Notify()
	if !w.ended.Wait(ctx, callTimeout) || w.err != nil {
		return pb.Errorf(pb.Code_UNAVAILABLE, "node %d has not managed to report", m.id)
	}
	if w.usersUnsaved {
		return pb.Errorf(pb.Code_DISK_FULL, "node %d cannot save its users", m.id)
	}
	return nil
}
