package store

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

const (
	// tickEvery is the pace of the replicas that are awake.
	tickEvery = 20 * time.Millisecond
	// upkeepEvery is the pace of looking over all replicas for splits, garbage and the like.
	upkeepEvery = time.Second
	// maxRounds bounds the Raft work of one turn. A replica with more left gets the next at once.
	maxRounds = 4
)

// loop runs a node's replicas, one turn at a time. Other tasks reach it only through its inbox and its stripes.
type loop struct {
	*resources
	node   nodeWork
	runner sched.Loop
	shared *replica.Shared
	state  *consensus.NodeState
	leases *lease.Table

	replicas index
	// stripes never changes, and envs has the Env of each. working are those with work in this turn, and striped is set while they run.
	stripes, working []*stripe
	envs             []*replica.Env
	striped          bool
	// only is the stripe that is running, if they run one after another.
	only *stripe
	// directory tells other tasks which stripe had each key at the end of the last turn.
	directory atomic.Pointer[[]placed]

	// synced is the log's highest durable sequence number, as this turn knows it.
	synced uint64
	// logged is the log's EntryBytes as the stripes began, and applied what those that have advanced have added to their batches.
	logged  int64
	applied atomic.Int64
	// leasesChanged says that a neighbour's promise has changed since the stripes' untold were last filled.
	leasesChanged bool
	// Until bulkUntil, the node may be behind only because of bulk work: see outpaced.go.
	bulkUntil time.Duration
	// ingesting counts the snapshots whose tables the engine is taking in. A commit would block meanwhile, so the loop puts off writing.
	ingesting int

	inbox       inbox
	pressure    pressure
	admission   admission
	batching    proposalBatching
	logSync     logSync
	syncWaiters syncWaiters
	pings       pings
	timers      timers
	traffic     traffic
	maintainer  maintainer
	upkeep      upkeep
}

// nodeWork is the part of a turn that concerns the whole node. The methods are in the order in which a turn calls them.
type nodeWork interface {
	// beginTurn sets the turn's time, and passes the packets' messages to the stripes.
	beginTurn([]arrival)
	noteSync(took time.Duration, bytes int64)
	everySecond()
	// checkReplica is called for each replica about once a second.
	checkReplica(*replica.Replica)
	// send puts a message in its neighbour's packet.
	send(outgoing)
	// receiveStrays deals with the turn's messages that found no replica.
	receiveStrays()
	// ping asks a neighbour for an echo in this turn's packet.
	ping(*lease.Peer)
	// renewLeases adds heartbeats to the packets if they are due.
	renewLeases()
	// flushPackets ends the turn, and also follows an early ping.
	flushPackets()
	// nextDue returns when the node next needs a turn.
	nextDue() time.Duration
}

// newLoop leaves leases and envs to be set once the files are open. Without a runner, the turns get a task of their own.
func newLoop(s *Store, runner sched.Loop) *loop {
	if runner == nil {
		runner = sched.NewLoop(s.rt)
	}
	stripes := stripesFor(s.cfg)
	l := &loop{
		resources: s.resources, node: s, runner: runner, shared: &s.shared, state: &s.state, replicas: newIndex(stripes),
		admission:  newAdmission(s.budget, max(int(s.cfg.Memory/128), 1<<20)),
		maintainer: newMaintainer(s.rt, s.sizes.maintainers),
		upkeep:     upkeep{reported: map[uint64]*pb.RangeState{}},
	}
	for range stripes {
		l.stripes = append(l.stripes, newStripe(l))
	}
	l.directory.Store(new([]placed))
	return l
}

// now returns the monotonic time at which the turn began.
func (l *loop) now() time.Duration { return l.leases.Now() }

// serve runs turns until the store closes or fails.
func (l *loop) serve() {
	var m mail
	l.renewDirectory()
	l.setInboxes(true, false)
	l.runner.Run(l.ctx, func(late time.Duration) time.Duration {
		if l.ctx.Err() != nil {
			return sched.Forever
		}
		l.takeMail(&m)
		l.noteBacklog(&m)
		l.turn(&m)
		took := l.rt.Mono() - l.now()
		l.noteDelay(late + took)
		l.noteLag(took)
		return l.untilDue()
	})
}

// stop refuses the requests that still wait, runs the calls that do, and stops the replicas.
func (l *loop) stop() {
	var m mail
	l.setInboxes(false, true)
	l.takeMail(&m)
	refuse := func(q *replica.Request) { q.Done(l.notServing()) }
	l.admission.release(sched.Forever-1, refuse)
	for _, s := range l.stripes {
		m.requests, m.calls = slices.Concat(m.requests, s.mail.requests, s.admitted), append(m.calls, s.mail.calls...)
		s.env.Order.RefuseAll(l.notServing)
	}
	for _, q := range m.requests {
		refuse(q)
	}
	for _, call := range m.calls {
		call()
	}
	if !l.failed.Load() && l.state.Room == pb.Room_AMPLE {
		l.sealIndexes() // so that the next life has no gaps
		l.commit()
	}
	for r := range l.replicas.all() {
		r.Stop()
	}
}

// timers holds when each periodic job is next due.
type timers struct{ tick, upkeep, rounds time.Duration }

func (l *loop) untilDue() time.Duration {
	due := min(l.node.nextDue(), l.timers.rounds, l.pingsDue(), l.batchingDue(), l.admission.due())
	for _, s := range l.stripes {
		if s.hasLeftOver() || l.leasesChanged {
			return 0
		}
		if len(s.awake.replicas) > 0 || s.env.CandidatesWait() {
			due = min(due, l.timers.tick)
		}
	}
	return max(0, due-l.now())
}

// turn handles the mail, and then does what that and time have made due.
func (l *loop) turn(m *mail) {
	l.node.beginTurn(m.packets)
	for _, call := range m.calls {
		call()
	}
	l.releaseSynced()
	l.pingEarly()
	for _, q := range m.requests {
		l.admit(q)
	}
	l.admission.release(l.now(), l.dispatch)
	l.runTimers()
	l.releaseProposals()
	l.planReview(len(m.packets) > 0)
	l.runStripes((*stripe).work)
	l.node.receiveStrays()
	l.sendPings()
	l.node.renewLeases()
	l.sealUnlessEarly()
	l.node.flushPackets()
	l.timers.rounds = l.now() + min(l.shared.Rounds.FlushRounds(l.leftAfterNextBeat()), upkeepEvery)
	l.gets.start()
	l.scans.start()
	l.plans.start()
	l.renewDirectory()
	for _, s := range l.stripes {
		s.commitSoon()
	}
}

func (l *loop) runTimers() {
	now := l.now()
	if now >= l.timers.upkeep {
		l.timers.upkeep = now + upkeepEvery
		l.lookOver()
	} else if l.upkeep.position > 0 && now >= l.upkeep.nextSlice {
		l.lookAtSlice()
	}
	if now >= l.timers.tick {
		l.timers.tick = now + tickEvery
		for _, s := range l.stripes {
			s.env.CallCandidates()
			s.beginTicks()
		}
	}
}
