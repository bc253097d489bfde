// Package traffic is the black-box test's clients. They read, write and rewind as users do, and
// record every call. Between rounds they gather the evidence of what became of each write.
package traffic

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/test/blackbox/record"
)

const (
	// A team's workers crowd one group for a moment and then move on together, so that ranges go
	// from idle to contended and back. No two teams meet, which keeps the search for an order short.
	teams    = 12
	teamSize = 6
	stay     = 700 * time.Millisecond
	// rewinders is how many rewinds are started at a time.
	rewinders = 3
	// Watchers only read, each through a client of its own, and so seldom that the client's idea of
	// the time is out of date. A busy client tells a deposed leader that time has moved on.
	watchers = 60
	// The crowd follows the first team, and does nothing but update one of its keys.
	crowd      = 8
	inspectors = 72
	// The payers follow a team that keeps books, and all at once make transfers with one of its accounts.
	payers     = 16
	payersTeam = 2
	queuers    = 2
)

// Config describes the traffic.
type Config struct {
	Client client.Options
	Space  Space
	Seed   uint64
	// Rate is how many operations a second to offer.
	Rate int
	// Etcd sends gets, scans and transactions through the etcd protocol.
	Etcd bool
	// HTTP sends them through the HTTP API instead, and sends some transactions twice.
	HTTP bool
	// Deadlines has HTTP callers send their deadlines, where they would otherwise hang up at them.
	Deadlines bool
	// Patience is how long the cluster may take to answer between rounds.
	Patience time.Duration
	// RightClocks says that the nodes' wall clocks are the test's own.
	RightClocks bool
	// Clock is the test's monotonic clock.
	Clock func() time.Duration
}

// Traffic runs rounds: call Start, and then Finish, for each.
type Traffic struct {
	Config
	// admins are the administrator's connections, and users are the others'.
	admins, users []*connection
	// revoked was let in until the round began.
	revoked *connection
	workers []*worker
	// inspectors are the workers that act only when progress is demanded, and in the audit.
	inspectors []*worker
	lastID     atomic.Int64
	// Splits counts the ranges that it has split.
	Splits atomic.Int64

	round     *record.Round
	stop      context.CancelFunc
	running   sync.WaitGroup
	stopPulse func()
	// floor is the oldest timestamp that a call may name: the start of the round before.
	floor record.Timestamp
	// firstIDs holds the first operation of the round before, and of this one.
	firstIDs  [2]int64
	lastJob   uint64
	adminName string

	mu      sync.Mutex
	moments []moment // oldest first
	rewinds []*record.Op
	seen    record.Timestamp
	pulses  []record.Pulse
}

// moment is a timestamp, and when it was the present.
type moment struct {
	at   record.Timestamp
	born record.Interval
}

// connection is one user's two ways in. Each has its own sockets and its own idea of the time.
type connection struct {
	user   string
	native native
	door   door
}

func (t *Traffic) connect(user, token string) (*connection, error) {
	options := t.Client
	options.Token = token
	opened, err := client.Open(options)
	if err != nil {
		return nil, err
	}
	n := native{opened, t.Space}
	if t.HTTP {
		return &connection{user, n, openHTTP(options, n, len(t.admins)%2 == 1, t.Deadlines)}, nil
	}
	if !t.Etcd {
		return &connection{user, n, n}, nil
	}
	e, err := openEtcd(options, t.Space)
	if err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return &connection{user, n, e}, nil
}

func (c *connection) close() error {
	return errors.Join(c.native.Close(), c.door.Close())
}

// Open connects.
func Open(ctx context.Context, config Config) (*Traffic, error) {
	t := &Traffic{Config: config}
	for range teamSize + watchers {
		c, err := t.connect("", config.Client.Token)
		if err != nil {
			return nil, errors.Join(err, t.Close())
		}
		t.admins = append(t.admins, c)
	}
	t.hireStaff()
	if err := t.prepare(ctx); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	ctx, t.stopPulse = context.WithCancel(ctx)
	go t.takePulse(ctx)
	return t, nil
}

func (t *Traffic) admin() native { return t.admins[0].native }

func (t *Traffic) hire(c *connection, team int, act func(*worker), gap time.Duration) {
	number := len(t.workers)
	t.workers = append(t.workers, &worker{Traffic: t, connection: c, number: number, team: team, act: act, gap: gap,
		rand: rand.New(rand.NewPCG(t.Seed, uint64(number)+1))})
}

// pace is the gap at which the teams together offer the rate.
func (t *Traffic) pace() time.Duration { return time.Second * teams * teamSize / time.Duration(t.Rate) }

func (t *Traffic) hireStaff() {
	for team := range teams {
		for _, c := range t.admins[:teamSize] {
			t.hire(c, team, (*worker).work, t.pace())
		}
	}
	for i, c := range t.admins[teamSize:] {
		t.hire(c, i%teams, (*worker).watch, time.Second)
	}
	for team := range newcomers {
		t.hire(t.admins[0], teams-1-team, (*worker).arrive, newcomerActs*t.pace())
	}
	for _, c := range t.admins[:rewinders] {
		t.hire(c, 0, (*worker).rewindSome, time.Second)
	}
	t.hire(t.admins[0], 0, (*worker).split, 3*time.Second)
	for i := range crowd {
		t.hire(t.admins[i%teamSize], 0, (*worker).jostle, t.pace())
	}
	for i := range payers {
		t.hire(t.admins[i%teamSize], payersTeam, (*worker).pay, t.pace())
	}
	for _, c := range t.admins[:queuers] {
		t.hire(c, 0, (*worker).useQueue, t.pace())
	}
	t.hire(t.admins[1], 0, (*worker).freezeSome, 500*time.Millisecond)
	for i := range administrators {
		t.hire(t.admins[i%teamSize], 0, administer(adminShelves[min(i/3, 1)]), 100*time.Millisecond)
	}
	for _, c := range t.admins[:feedFollowers] {
		t.hire(c, 0, (*worker).followFeed, 100*time.Millisecond)
	}
	for i := range inspectors {
		t.hire(t.admins[i%teamSize], 0, nil, 0)
	}
	t.inspectors = t.workers[len(t.workers)-inspectors:]
}

// takePulse notes when the meta range answers, between rounds too: only then can the window's edge move.
func (t *Traffic) takePulse(ctx context.Context) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		attempt, cancel := context.WithTimeout(ctx, time.Second)
		now, err := t.admin().Clock(attempt)
		var policy client.Policy
		if err == nil {
			policy, err = t.admin().Policy(attempt)
		}
		if cancel(); err == nil && !policy.Stale {
			t.mu.Lock()
			t.pulses = append(t.pulses, record.Pulse{When: t.Clock(), Now: record.Timestamp(now)})
			t.mu.Unlock()
		}
	}
}

// Close removes the test's pins and users, if it can, and disconnects.
func (t *Traffic) Close() (err error) {
	if t.stopPulse != nil {
		t.stopPulse()
	}
	if t.round != nil {
		ctx, cancel := context.WithTimeout(context.Background(), 2*time.Second)
		defer cancel()
		_ = t.releasePins(ctx, func(string) bool { return true }) // `ebb pin` lists any that are left
		t.dropUsers(ctx)
	}
	for _, c := range slices.Concat(t.admins, t.users) {
		err = errors.Join(err, c.close())
	}
	if t.revoked != nil {
		err = errors.Join(err, t.revoked.close())
	}
	return err
}

// Start starts a round's traffic.
func (t *Traffic) Start(ctx context.Context) {
	ctx, t.stop = context.WithCancel(ctx)
	for _, w := range t.workers {
		t.running.Go(func() {
			for ctx.Err() == nil && w.act != nil {
				pause := time.After(w.upTo(2 * w.gap))
				w.act(w)
				select {
				case <-pause:
				case <-ctx.Done():
				}
			}
		})
	}
}

// note remembers an acknowledged commit, for later calls to name.
func (t *Traffic) note(op *record.Op) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.seen = max(t.seen, op.At)
	if op.Kind == record.Rewind {
		t.rewinds = append(t.rewinds, op)
	}
	if op.At > t.floor {
		t.moments = append(t.moments, moment{op.At, op.Interval})
	}
}

// ago returns the timestamp of a commit that was acknowledged about so long ago, or else the oldest known.
func (t *Traffic) ago(age time.Duration) moment {
	t.mu.Lock()
	defer t.mu.Unlock()
	then := t.Clock() - age
	return t.moments[max(sort.Search(len(t.moments), func(i int) bool { return t.moments[i].born.Return > then })-1, 0)]
}

func (t *Traffic) latest() record.Timestamp {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.seen
}

// worker is one caller, with one call in flight.
type worker struct {
	*Traffic
	*connection
	number, team int
	// act is what it does, about once in each gap.
	act  func(*worker)
	gap  time.Duration
	rand *rand.Rand
	ops  []*record.Op
}

func (w *worker) newOp(kind record.Kind, spans ...record.Span) *record.Op {
	return &record.Op{ID: w.lastID.Add(1), Worker: w.number, User: w.user, Kind: kind, Spans: spans}
}

type sender func(context.Context, *record.Op) error

// call sends an operation and records it. Some calls wait out a failover. Most give up sooner, which
// keeps the load on the ranges that still serve, and some so soon that outcomes are often unknown.
func (w *worker) call(op *record.Op, send sender) bool {
	timeout := 150*time.Millisecond + w.upTo(350*time.Millisecond)
	if n := w.rand.IntN(25); n == 0 {
		timeout = time.Millisecond + w.upTo(30*time.Millisecond)
	} else if n < 5 || op.Kind == record.Rewind || op.Kind == record.Plan {
		timeout = 500*time.Millisecond + w.upTo(2500*time.Millisecond)
	}
	return w.callWithin(timeout, op, send) == nil
}

func (w *worker) callWithin(timeout time.Duration, op *record.Op, send sender) error {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	op.Call = w.Clock()
	err := send(ctx, op)
	op.Return, op.Outcome = w.Clock(), outcomeOf(op, err)
	if err != nil {
		op.Error = err.Error()
		if e, ok := errors.AsType[*client.Error](err); ok {
			op.Earliest = record.Timestamp(e.Earliest)
		}
	} else if op.Kind == record.Rewind || op.Kind == record.Txn && len(op.Branch(op.Succeeded)) > 0 {
		w.note(op)
	}
	w.ops = append(w.ops, op)
	return err
}

func (w *worker) oneIn(n int) bool { return w.rand.IntN(n) == 0 }

func (w *worker) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }
