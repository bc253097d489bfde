package store

import (
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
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

// loop runs a set of replicas, one turn at a time. Other tasks reach it only through its inbox, outbox and committer.
type loop struct {
	*resources
	node   nodeWork
	runner sched.Loop
	env    *replica.Env

	replicas index
	// worklist.go says which replicas each list has.
	ready, awake, changed, untold, postponed worklist
	// leasesChanged says that a neighbour's promise has changed since untold was last filled.
	leasesChanged bool
	// ingesting counts the snapshots whose tables the engine is taking in. A commit would block meanwhile, so the loop puts off writing.
	ingesting int
	// deferred are run once the replicas have advanced.
	deferred []func()

	inbox       inbox
	outbox      outbox
	admission   admission
	batching    proposalBatching
	syncWaiters syncWaiters
	committer   committer
	pings       pings
	timers      timers
	lag         lag
	traffic     traffic
	maintainer  maintainer
	upkeep      upkeep
}

// nodeWork is the part of a turn that concerns the whole node. The methods are in the order in which a turn calls them.
type nodeWork interface {
	// beginTurn sets the turn's time, and passes the packets' messages to the replicas.
	beginTurn([]*pb.Packet)
	everySecond()
	// checkReplica is called for each replica about once a second.
	checkReplica(*replica.Replica)
	// receiveStrays deals with the turn's messages that found no replica.
	receiveStrays()
	// ping asks a neighbour for an echo in this turn's packet.
	ping(*lease.Peer)
	// renewLeases adds heartbeats to the packets if they are due.
	renewLeases()
	flushPackets()
	// nextDue returns when the node next needs a turn.
	nextDue() time.Duration
}

// newLoop leaves env and the committer's batch to be set once the engine is open. Without a runner, the turns get a task of their own.
func newLoop(res *resources, node nodeWork, runner sched.Loop) *loop {
	if runner == nil {
		runner = sched.NewLoop(res.rt)
	}
	return &loop{
		resources: res, node: node, runner: runner, replicas: newIndex(),
		ready: worklist{mark: readyMark}, awake: worklist{mark: awakeMark}, changed: worklist{mark: changedMark},
		untold: worklist{mark: untoldMark}, postponed: worklist{mark: postponedMark},
		admission:  newAdmission(res.budget, max(int(res.cfg.Memory/128), 1<<20)),
		batching:   proposalBatching{gathering: worklist{mark: gatheringMark}},
		committer:  committer{handed: res.rt.NewSignal()},
		maintainer: maintainer{queue: worklist{mark: maintenanceMark}, urgent: worklist{mark: urgentMark}, work: res.rt.NewSignal()},
		upkeep:     upkeep{reported: map[uint64]*pb.RangeState{}},
	}
}

// now returns the monotonic time at which the turn began.
func (l *loop) now() time.Duration { return l.env.Leases.Now() }

// serve runs turns until the store closes or fails.
func (l *loop) serve() {
	var m mail
	l.inbox.setState(true, false)
	l.runner.Run(l.ctx, func(late time.Duration) time.Duration {
		if l.ctx.Err() != nil {
			return sched.Forever
		}
		l.inbox.swap(&m)
		l.noteBacklog(&m)
		l.turn(&m)
		took := l.rt.Mono() - l.now()
		l.noteDelay(late + took)
		l.env.Lag = l.lag.endTurn(l.now(), took)
		return l.untilDue()
	})
}

// stop refuses the requests that still wait, runs the calls that do, and stops the replicas.
func (l *loop) stop() {
	var m mail
	l.inbox.setState(false, true)
	l.inbox.swap(&m)
	for _, q := range m.requests {
		q.Done(l.notServing())
	}
	l.admission.release(sched.Forever-1, func(q *replica.Request) { q.Done(l.notServing()) })
	l.env.RefuseUnordered(l.notServing)
	for _, call := range m.calls {
		call()
	}
	if !l.failed.Load() && l.env.Room == pb.Room_AMPLE {
		l.sealIndexes() // so that the next life has no gaps
		l.commit()
	}
	for r := range l.replicas.all() {
		r.Stop()
	}
}

// timers holds when each periodic job is next due.
type timers struct {
	tick, upkeep, rounds time.Duration
	// unticked counts the replicas that the present round of ticks has yet to reach.
	unticked int
}

func (l *loop) untilDue() time.Duration {
	if len(l.ready.replicas)+len(l.untold.replicas)+l.timers.unticked > 0 {
		return 0
	}
	due := min(l.node.nextDue(), l.timers.rounds, l.pingsDue(), l.batchingDue(), l.admission.due())
	if len(l.awake.replicas) > 0 || l.env.CandidatesWait() {
		due = min(due, l.timers.tick)
	}
	return max(0, due-l.now())
}

// turn handles the mail, and then does what that and time have made due.
func (l *loop) turn(m *mail) {
	l.collectAnswers()
	l.node.beginTurn(m.packets)
	for _, call := range m.calls {
		call()
	}
	l.env.ReviewDeletions()
	l.tellReplicas()
	if len(m.packets) > 0 {
		l.sendConfirmed()
	}
	l.env.ServeOrdered()
	l.sendAnswers()
	l.collectAnswers()
	l.releaseSynced()
	for _, q := range m.requests {
		l.admit(q)
	}
	l.admission.release(l.now(), l.dispatch)
	l.runTimers()
	l.releaseProposals()
	l.advance()
	l.node.receiveStrays()
	l.sendPings()
	l.node.renewLeases()
	l.sealUnlessEarly()
	l.node.flushPackets()
	l.timers.rounds = l.now() + min(l.env.FlushRounds(), upkeepEvery)
	l.gets.start()
	l.scans.start()
	l.plans.start()
	l.sendAnswers()
	l.commitSoon()
}

func (l *loop) runTimers() {
	now := l.now()
	if now >= l.timers.upkeep {
		l.timers.upkeep = now + upkeepEvery
		l.lookOver()
	} else if l.upkeep.position > 0 && now >= l.upkeep.nextSlice {
		l.lookAtSlice()
	}
	l.tick()
}

// tick starts a round of ticks if one is due, or goes on with the last.
func (l *loop) tick() {
	t := &l.timers
	if t.unticked == 0 && l.now() >= t.tick {
		l.env.CallCandidates()
		t.tick, t.unticked = l.now()+tickEvery, len(l.awake.replicas)
	}
	share := l.newRation(ticking)
	if t.unticked > 0 {
		// Work that has been left for a later turn may need ticks once it is done.
		l.awake.eachWhile(func() bool { return share.steps < t.unticked && share.take() }, func(r *replica.Replica) bool {
			l.replicas.touch(r)
			return r.Tick() || l.ready.has(r)
		})
	}
	t.unticked -= share.steps
	if meta := l.replicas.meta; t.unticked > 0 && l.awake.has(meta) {
		meta.Tick()
	}
	l.lag.ticks.note(share.steps, t.unticked)
}

// advance does the turn's Raft work. It leaves the rest for the next turn once its ration is spent or it has copied many bytes, or
// large entries in several ranges would together hold up the heartbeats, and all be in memory at once.
func (l *loop) advance() {
	copied := func() int64 { return l.log.Appended() + l.env.Batch.Written() }
	limit, share := copied()+l.sizes.turn, l.newRation(advancing)
	l.resumePostponed()
	for round := 0; round < maxRounds && len(l.ready.replicas) > 0; round++ {
		l.ready.eachWhile(func() bool { return copied() < limit && share.take() }, l.advanceOne)
	}
	if meta := l.replicas.meta; share.spent && l.ready.has(meta) {
		l.advanceOne(meta)
	}
	l.lag.ready.note(share.steps, len(l.ready.replicas))
	l.env.Stamped = 0
	for len(l.deferred) > 0 {
		f := l.deferred[0]
		l.deferred = l.deferred[1:]
		f()
	}
}

// tellReplicas has the replicas notice a change in the leases, for as long as a ration lasts.
func (l *loop) tellReplicas() {
	if l.leasesChanged {
		l.leasesChanged = false
		for r := range l.replicas.all() {
			l.untold.add(r)
		}
	}
	share := l.newRation(telling)
	l.untold.eachWhile(share.take, func(r *replica.Replica) bool {
		r.Group().NoticePeers()
		return false
	})
	l.lag.untold.note(share.steps, len(l.untold.replicas))
}
