package store

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/replication/consensus"
)

// Nearly all of a turn is the work of single replicas, and no two depend on each other. So the replicas are dealt into
// stripes by their ranges' ids, and the middle of each turn runs the stripes on as many cores as are free.
//
//	                      ┌─ stripe: messages, requests, Raft, applying ─┐
//	clock, heartbeats ────┼─ stripe                                      ┼──── pings, heartbeats, seal, packets
//	                      └─ stripe                                      ┘
//
// The turn keeps its one order, on which reads and acknowledgements rest. It has one number and one time, and all that its stripes
// have logged or sent is in its seal and its packets. Two rules make the middle safe without locks:
//
//   - While stripes run, the node's state stands still. A stripe may read it, and has any change deferred until all have ended.
//   - A stripe touches no replica but its own. The rest of the turn runs alone, and may touch any.

// maxStripes is twice the cores that one turn can keep busy.
const maxStripes = 64

// stripe is some of a loop's replicas, and all that a turn does with them. Other tasks reach it only through its inbox and committer.
type stripe struct {
	*resources
	loop *loop
	env  *replica.Env

	// worklist.go says which replicas each list has.
	ready, awake, changed, untold, postponed, gathering, touched worklist
	// unticked counts the replicas that the present round of ticks has yet to reach.
	unticked int
	// That round began at ticksBegan, and has taken ticksCost.
	ticksBegan, ticksCost time.Duration

	inbox inbox
	// mail is what the turn has taken from the inbox, and admitted are the requests that the loop has passed on.
	mail     mail
	admitted []*replica.Request
	unheard  unheard

	// The loop takes these once the stripes have ended.
	outgoing []outgoing
	strays   []stray
	deferred []func()
	// unconfirmed is the earliest turn whose echo an answer waits for, or 0.
	unconfirmed uint64
	traffic     traffic

	syncWaiters syncWaiters
	committer   committer
	lag         lag
	// cost is how long its part of a turn usually takes.
	cost time.Duration
	// waitingSince grows with the turn since which it has had Raft work left over.
	waitingSince uint64
}

// outgoing is a message, with what its packet needs to know. The core that has just made it can tell that most cheaply.
type outgoing struct {
	message *pb.RangeMessage
	node    uint32
	bytes   int
}

func outgoingOf(m *pb.RangeMessage) outgoing {
	o := outgoing{message: m, node: consensus.NodeOf(m.To)}
	for _, e := range m.Entries {
		o.bytes += len(e.Data)
	}
	return o
}

// newStripe leaves env and the committer's batch to be set once the engine is open.
func newStripe(l *loop) *stripe {
	return &stripe{
		resources: l.resources, loop: l, committer: committer{handed: l.rt.NewSignal()}, waitingSince: math.MaxUint64,
		ready: worklist{mark: readyMark}, awake: worklist{mark: awakeMark}, changed: worklist{mark: changedMark}, untold: worklist{mark: untoldMark},
		postponed: worklist{mark: postponedMark}, gathering: worklist{mark: gatheringMark}, touched: worklist{mark: touchedMark},
	}
}

// stripeNumber deals ranges evenly, even if a node has only every third id or the like.
func stripeNumber(rangeID uint64, stripes int) int {
	return int(rangeID * 0x9e3779b97f4a7c15 >> 32 * uint64(stripes) >> 32)
}

func (l *loop) stripeFor(rangeID uint64) *stripe {
	return l.stripes[stripeNumber(rangeID, len(l.stripes))]
}

func (l *loop) stripeOf(r *replica.Replica) *stripe { return l.stripeFor(r.Range().Id) }

// cores returns how many the stripes are meant for.
func (l *loop) cores() int { return max(len(l.stripes)/stripesPerCore, 1) }

// hasLeftOver reports whether the stripe would have work even if nothing arrived.
func (s *stripe) hasLeftOver() bool {
	return len(s.ready.replicas)+len(s.untold.replicas)+s.unticked+s.unheard.messages+len(s.admitted) > 0
}

// hasWork is false only if work would do nothing in this turn.
func (s *stripe) hasWork() bool {
	return len(s.mail.requests)+len(s.mail.calls)+len(s.postponed.replicas) > 0 || s.hasLeftOver() ||
		s.syncWaiters.due(s.loop.synced) || s.loop.pings.review && s.env.Order.Confirming() || s.env.Order.AwaitsRounds()
}

// work is the stripe's part of a turn.
func (s *stripe) work() {
	s.hearParcels()
	for _, call := range s.mail.calls {
		call()
	}
	s.tellReplicas()
	if s.loop.pings.review {
		s.unconfirmed = s.env.Order.SendConfirmed()
	}
	s.env.Order.ServeOrdered()
	s.syncWaiters.release(s.loop.synced)
	for _, q := range s.mail.requests {
		q.Deadline = s.loop.now() + patience(q.Request)
		s.noteRequest(&s.traffic, q)
		s.dispatch(q)
	}
	for _, q := range s.admitted {
		s.dispatch(q)
	}
	s.admitted = emptied(s.admitted)
	s.mail.empty()
	s.tick()
	s.advance()
	if len(s.loop.working) > 1 { // a wait for the engine would hold up only this core, and at the end of the turn all
		s.commitSoon()
	}
}

// runStripes does the middle of a turn, and then what the stripes have left to the loop.
func (l *loop) runStripes(work func(*stripe)) {
	l.shared.ReviewDeletions()
	l.spreadLeaseNews()
	l.chooseStripes()
	l.logged = l.log.EntryBytes()
	l.applied.Store(0)
	l.striped = true
	if len(l.working) > 1 && !l.cfg.Simulated {
		l.runner.Each(len(l.working), func(i int) {
			s, began := l.working[i], l.rt.Mono()
			work(s)
			s.cost += (l.rt.Mono() - began - s.cost) / 16
		})
	} else {
		for _, l.only = range l.working {
			work(l.only)
		}
	}
	l.striped, l.only = false, nil
	l.shared.EndStripes()
	for _, s := range l.working {
		for _, o := range s.outgoing {
			l.node.send(o)
		}
		s.outgoing = emptied(s.outgoing)
	}
	for _, s := range l.working {
		for _, f := range s.deferred {
			f()
		}
		s.deferred = emptied(s.deferred)
	}
}

// chooseStripes lists those with work. Those that earlier turns have cut short go first, so that none starves.
// Then come the slowest, so that the cores finish together.
func (l *loop) chooseStripes() {
	l.working = l.working[:0]
	for _, s := range l.stripes {
		if !s.hasWork() {
			continue
		}
		if l.cfg.Simulated && len(l.stripes) > 1 { // where one runs after another, in any order that cores might give them
			s.cost = time.Duration(l.rt.Uint64() >> 40)
		}
		l.working = append(l.working, s)
	}
	slices.SortFunc(l.working, func(a, b *stripe) int {
		return cmp.Or(cmp.Compare(a.waitingSince, b.waitingSince), cmp.Compare(b.cost, a.cost))
	})
}

// checkRunning stops a node in which one stripe works on another's replica. Where they run one after
// another, as in the simulator, that would do no harm, and so would go unnoticed.
func (s *stripe) checkRunning() {
	if only := s.loop.only; only != nil && only != s {
		panic("store: a stripe has touched a replica of another")
	}
}

// alone runs f once no stripe is running: at once, or else before the turn goes on.
func (s *stripe) alone(f func()) {
	if s.checkRunning(); s.loop.striped {
		s.deferred = append(s.deferred, f)
	} else {
		f()
	}
}

// send passes a message on to its packet.
func (s *stripe) send(m *pb.RangeMessage) {
	s.checkRunning()
	if o := outgoingOf(m); s.loop.striped {
		s.outgoing = append(s.outgoing, o)
	} else {
		s.loop.node.send(o)
	}
}

// beginTicks starts a round of ticks, unless it is too soon after the last. The meta range's replica never waits for one.
func (s *stripe) beginTicks() {
	now, awake := s.loop.now(), len(s.awake.replicas)
	if s.unticked == 0 && (awake <= leastSteps || now-s.ticksBegan >= min(tickShare*s.ticksCost, s.ticksCost+longestTickGap)) {
		s.unticked, s.ticksBegan, s.ticksCost = awake, now, 0
	} else if meta := s.meta(); s.awake.has(meta) {
		meta.Tick()
	}
}

// tick goes on with the round of ticks, if there is one.
func (s *stripe) tick() {
	share := s.newSlice(ticking)
	if s.unticked > 0 {
		began := s.rt.Mono()
		// Work that has been left for a later turn may need ticks once it is done.
		s.awake.eachWhile(func() bool { return share.steps < s.unticked && share.take() }, func(r *replica.Replica) bool {
			s.touched.add(r)
			return r.Tick() || s.ready.has(r)
		})
		s.ticksCost += s.rt.Mono() - began
	}
	s.unticked -= share.steps
	s.lag.ticks.note(share.steps, s.unticked)
}

// meta returns the meta range's replica if this stripe has it, or else nil.
func (s *stripe) meta() *replica.Replica {
	if s.loop.stripeFor(pb.MetaRange) == s {
		return s.loop.replicas.meta
	}
	return nil
}

// advance does the turn's Raft work. It leaves the rest for the next turn once its time slice is spent or the stripes have copied many bytes, or
// large entries in several ranges would together hold up the heartbeats, and all be in memory at once.
func (s *stripe) advance() {
	l, before, share := s.loop, s.env.Batch.Written(), s.newSlice(advancing)
	mayCopy := func() bool {
		return l.log.EntryBytes()-l.logged+l.applied.Load()+s.env.Batch.Written()-before < s.sizes.turn
	}
	s.resumePostponed()
	for round := 0; round < maxRounds && len(s.ready.replicas) > 0; round++ {
		s.ready.eachWhile(func() bool { return mayCopy() && share.take() }, s.advanceOne)
	}
	if meta := s.meta(); share.spent && s.ready.has(meta) {
		s.advanceOne(meta)
	}
	l.applied.Add(s.env.Batch.Written() - before)
	if len(s.ready.replicas) == 0 {
		s.waitingSince = math.MaxUint64
	} else if share.steps > 0 || s.waitingSince == math.MaxUint64 {
		s.waitingSince = l.leases.Turn()*2 + uint64(min(share.steps, 1)) // behind those that got nothing done
	}
	s.lag.ready.note(share.steps, len(s.ready.replicas))
	s.env.Stamped = 0
}

// spreadLeaseNews has every replica told, if a neighbour's promise has changed. That alone touches them all. So further changes
// wait until all have been told of the last, or else a promise that lapses in a long turn would make the next turn long too.
func (l *loop) spreadLeaseNews() {
	if l.leasesChanged && !slices.ContainsFunc(l.stripes, (*stripe).hasUntold) {
		l.leasesChanged = false
		for r := range l.replicas.all() {
			l.stripeOf(r).untold.add(r)
		}
	}
}

// allTold reports whether every replica has noticed the last change in the leases.
func (l *loop) allTold() bool {
	return !l.leasesChanged && !slices.ContainsFunc(l.stripes, (*stripe).hasUntold)
}

func (s *stripe) hasUntold() bool { return len(s.untold.replicas) > 0 }

// tellReplicas has the replicas notice a change in the leases, for as long as a time slice lasts.
func (s *stripe) tellReplicas() {
	share := s.newSlice(telling)
	s.untold.eachWhile(share.take, func(r *replica.Replica) bool {
		r.Group().NoticePeers()
		return false
	})
	s.lag.untold.note(share.steps, len(s.untold.replicas))
}

// emptied returns a slice with no elements, whose array keeps nothing alive.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
