package txn

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// group is one pass of some members through the two phases. It has no task: each step runs where the last answer arrived.
type group struct {
	*Coordinator
	queue *queue
	// members has nil for one that has left, and txns has the transactions of all.
	members []*member
	txns    []*pb.Txn
	// began and deadline are in monotonic time.
	began, deadline time.Duration
	age             int64
	// round is the latest of the members'.
	round uint64
	// urgent says that the node is busy with rounds, whose batches would cost the group more than a round trip, that the queue is busy, or
	// that its next group needs a key that this one locks.
	urgent bool

	decision *pb.Decision
	shares   []share
	// unanswered counts the last prepares that are out, and later the resolves. unresolved says that one of those failed.
	unanswered atomic.Int32
	unresolved atomic.Bool
	// again are the members to queue once this group's resolves are on their way.
	again []*member
	// room has what a group of one transfer needs, so that it is one allocation.
	room struct {
		decision pb.Decision
		txns     [2]*pb.Txn
		shares   [1]share
	}
}

// share is a range that a group prepares, and its answer.
type share struct {
	span *pb.Span
	// asked counts the members that it has been sent.
	asked  int
	result *pb.GroupResult
	err    error
}

// absent holds the place of a member that has left.
var absent = &pb.Txn{}

// startGroup sends the prepares of a queue's next group, if it has one.
func (c *Coordinator) startGroup(q *queue) {
	members, deadline := c.nextWanted(q)
	if members == nil {
		return
	}
	g := &group{Coordinator: c, queue: q, members: members, began: c.rt.Mono(), deadline: deadline, age: keys.Age(members[0].txn)}
	var allowed time.Duration
	g.txns = slices.Grow(g.room.txns[:0], len(members))
	for _, m := range members {
		g.txns, g.age, g.round, allowed = append(g.txns, m.txn), min(g.age, keys.Age(m.txn)), max(g.round, m.round), max(allowed, m.allowed)
	}
	g.urgent = g.round != 0 || len(members) > 1 || q.clearing || locksAny(q.ranges[0], q.contended)
	g.decision = &g.room.decision
	*g.decision = pb.Decision{Id: c.newID(), Anchor: members[0].home, KeepUntil: c.clock.Now() + allowed.Microseconds()}
	if q.clearing {
		q.previous, q.last = q.last, g.decision.Id
		c.renewTangles(members)
	}
	g.shares = slices.Grow(g.room.shares[:0], len(q.ranges)-1)
	for _, bounds := range q.ranges[1:] {
		g.shares = append(g.shares, share{span: g.hull(bounds)})
	}
	g.prepare()
}

// prepare asks the ranges that have not been asked. Groups that took contended keys in any order would wait for each
// other in circles. So those ranges go one at a time, from the highest down towards the home, and the rest go with the last.
func (g *group) prepare() {
	var room [4]*share
	unasked, contended := room[:0], []*share(nil)
	for i := range g.shares {
		if s := &g.shares[i]; s.asked == 0 {
			if unasked = append(unasked, s); slices.ContainsFunc(g.queue.contended, func(key []byte) bool { return keys.Contains(s.span, key) }) {
				contended = append(contended, s)
			}
		}
	}
	if len(contended) > 1 {
		g.ask(contended[len(contended)-1], len(unasked) < len(g.shares), func(s *share) {
			if s.err == nil && len(s.result.GetLeftOut()) < s.asked {
				g.prepare()
			} else {
				g.commit() // which aborts
			}
		})
		return
	}
	answered := func(*share) {
		if g.unanswered.Add(-1) == 0 {
			g.commit()
		}
	}
	g.unanswered.Store(int32(len(unasked)) + 1)
	for _, s := range unasked {
		g.ask(s, len(g.shares) > 1, answered)
	}
	answered(nil)
}

// ask sends one range's prepare. holding is as in pb.Prepare.
func (g *group) ask(s *share, holding bool, then func(*share)) {
	d := g.decision
	txns := g.txnsFor(s.span)
	for _, t := range txns {
		if t != absent {
			s.asked++
		}
	}
	m := &struct {
		op      pb.Request_Prepare
		prepare pb.Prepare
		lock    pb.Lock
		group   pb.Group
		spans   [1]*pb.Span
	}{lock: pb.Lock{Id: d.Id, Deadline: d.KeepUntil, Age: g.age, Anchor: d.Anchor}, spans: [1]*pb.Span{s.span}}
	m.op.Prepare, m.lock.Spans = &m.prepare, m.spans[:]
	m.prepare.Lock, m.prepare.Holding, m.prepare.Group = &m.lock, holding, g.part(&m.group, s.span, txns)
	m.group.FollowsHigh, m.group.FollowsLow = g.queue.previous.GetHigh(), g.queue.previous.GetLow()
	g.starter.Start(&pb.Request{Op: &m.op}, g.deadline, func(response *pb.Response, err error) {
		s.result, s.err = response.GetPrepare().GetGroup(), err
		then(s)
	})
}

// part fills in one range's share of the group, and returns it.
func (g *group) part(part *pb.Group, span *pb.Span, txns []*pb.Txn) *pb.Group {
	*part = pb.Group{Members: txns, Span: span, Awaited: g.queue.contended, Age: g.age, Urgent: g.urgent, Clearing: g.queue.clearing}
	return part
}

// txnsFor returns the members as a range is to prepare them. Where there are several such ranges, each gets only its part,
// unless it must see the whole to know that a member needs a receipt.
func (g *group) txnsFor(span *pb.Span) []*pb.Txn {
	if len(g.shares) == 1 && !g.queue.clearing {
		return g.txns
	}
	parts := slices.Clone(g.txns)
	for i, t := range parts {
		if !namesAny(t, span) {
			parts[i] = absent
		} else if !keys.NeedsReceipt(t) {
			parts[i] = keys.PartOf(t, span, &pb.Txn{})
		}
	}
	return parts
}

func namesAny(t *pb.Txn, span *pb.Span) bool {
	for key := range keys.NamedBy(t) {
		if keys.Contains(span, key) {
			return true
		}
	}
	return false
}

// hull returns the smallest span with all of the group's keys that are within bounds. Some member has one there.
func (g *group) hull(bounds *pb.Span) *pb.Span {
	var first, last []byte
	for _, t := range g.txns {
		for key := range keys.NamedBy(t) {
			if !keys.Contains(bounds, key) {
				continue
			}
			if first == nil || bytes.Compare(key, first) < 0 {
				first = key
			}
			if bytes.Compare(key, last) > 0 {
				last = key
			}
		}
	}
	hull := keys.Points([][]byte{last})[0]
	hull.Start = first
	return hull
}

// commit follows the last answer to a prepare.
func (g *group) commit() {
	d := g.decision
	var locked []*pb.Locked
	var err error
	for _, s := range g.shares {
		if err = cmp.Or(err, s.err); locked == nil {
			locked = slices.Clip(s.result.GetLocked())
		} else {
			locked = append(locked, s.result.GetLocked()...)
		}
		if len(s.result.GetLeftOut()) < s.asked {
			d.Prepared = append(d.Prepared, s.span)
		}
		g.heat.learn(s.result.GetHeat())
		g.noteTangled(s.result.GetTangled())
		g.leaveOut(s.result.GetLeftOut())
	}
	if len(g.shares) == 1 { // so those left out have no lock anywhere
		g.requeue()
	}
	if err != nil || !slices.ContainsFunc(g.members, func(m *member) bool { return m != nil }) {
		g.abort(err)
		return
	}

	txns := g.txns
	if slices.Contains(g.members, nil) {
		txns = slices.Clone(txns)
		for i, m := range g.members {
			if m == nil {
				txns[i] = absent
			}
		}
	}
	m := &struct {
		op     pb.Request_Commit
		commit pb.Commit
		group  pb.Group
	}{commit: pb.Commit{Id: d.Id, Anchor: d.Anchor, Deadline: d.KeepUntil, Prepared: d.Prepared}}
	m.op.Commit, m.commit.Group = &m.commit, g.part(&m.group, g.hull(g.queue.ranges[0]), txns)
	m.group.Locked = locked
	g.afterRound(g.round, min(g.deadline, g.rt.Mono()+stuckAfter), func(late error) {
		if late == nil {
			g.starter.Start(&pb.Request{Op: &m.op}, g.deadline, g.committed)
			return
		}
		// The senders try again, and the anchor then has them wait for the timekeepers before they take any lock.
		g.resolveAll(&pb.Outcome{})
		g.answerAll(late)
		g.end()
	})
}

// leaveOut answers the members that a range has not served, or finds them another way.
func (g *group) leaveOut(all []*pb.LeftOut) {
	for _, left := range all {
		m := g.members[left.Member]
		switch g.members[left.Member] = nil; {
		case m == nil:
		case left.Error != nil && m.clears: // the range may be none of its own
			m.passed, g.again = mostPassed, append(g.again, m)
		case left.Error != nil && !mayPass(m.txn, left.Error):
			m.answer(pb.Failure(left.Error))
		case len(left.Taken) > 0 && (len(m.contended) < mostContended || m.clears || g.queues.tangles.has(g.rt.Mono(), left.Taken)):
			if m.contend(left.Taken); m.clears {
				m.passed++
			}
			g.again = append(g.again, m)
		case len(left.Taken) == 0 && left.Error == nil && !m.unread:
			m.unread, g.again = true, append(g.again, m)
		default:
			g.leaveAlone(m)
		}
	}
}

// mayPass reports whether a refusal may be of a branch that the transaction does not take. A group's prepare cannot tell, and one made alone can.
func mayPass(t *pb.Txn, refusal *pb.Error) bool {
	return refusal.Code == pb.Code_FROZEN && len(t.Conditions)+len(t.Otherwise) > 0
}

var errTaken = pb.Errorf(pb.Code_UNAVAILABLE, "the transaction's keys were taken by others until its time ran out")

func (g *group) requeue() {
	for _, m := range g.again {
		if g.rt.Mono() < m.deadline {
			g.enqueue(m)
		} else {
			m.answer(pb.Failure(errTaken))
		}
	}
	g.again = nil
}

func (g *group) committed(response *pb.Response, err error) {
	if err = forSender(err); pb.Is(err, pb.Code_INTERRUPTED) {
		g.answerAll(err)
		g.spawn(func() { g.cleanUp(g.decision) })
		g.end()
		return
	} else if err != nil {
		g.abort(err)
		return
	}
	result := response.GetCommit().Group
	g.resolveAll(response.GetCommit().Outcome)
	g.leaveOut(result.LeftOut)
	g.heat.learn(result.Heat)
	for i, m := range g.members {
		if m != nil {
			g.queues.served(m.contended)
			g.heat.cool(m.home, result.Heat)
			g.answerCovered(m, result.Results[i])
		}
	}
	g.end()
}

func (g *group) answerAll(err error) {
	for _, m := range g.members {
		if m != nil {
			m.answer(pb.Failure(err))
		}
	}
}

// end lets those go on that had to follow the group's resolves.
func (g *group) end() {
	g.requeue()
	g.startGroup(g.queue)
}

// abort ends a group that has not committed and never will. Its members try again if that may help.
func (g *group) abort(err error) {
	g.resolveAll(&pb.Outcome{})
	defer g.end()
	members := slices.DeleteFunc(slices.Clone(g.members), func(m *member) bool { return m == nil })
	if len(members) == 0 {
		return
	}
	code := pb.AsError(err).Code
	outlasted := code == pb.Code_UNAVAILABLE || code == pb.Code_OVERLOADED
	// The range that has failed a clearing group may be none of a member's.
	if !outlasted && code != pb.Code_CONFLICT && code != pb.Code_WRONG_RANGE && !g.queue.clearing {
		g.answerAll(err)
		return
	}
	if g.queue.clearing && outlasted {
		g.queues.rest()
	}
	took, pause := g.rt.Mono()-g.began, sched.Jitter(g.rt, members[0].pause)
	members = slices.DeleteFunc(members, func(m *member) bool {
		late := g.rt.Mono()+pause+time.Millisecond >= m.deadline
		if late {
			m.answer(pb.Failure(err))
		}
		m.allowed, m.pause, m.outlasted = stretch(m.allowed, took), min(2*m.pause, longestPause), m.outlasted || outlasted
		if m.clears && code != pb.Code_WRONG_RANGE {
			m.passed = mostPassed
		}
		return late
	})
	// Their wait goes on through the pause.
	waitedFor := slices.Clone(g.queue.counted)
	g.queues.contend(waitedFor, 1)
	g.aside(members, func() {
		defer g.queues.contend(waitedFor, -1)
		sched.Sleep(g.life, g.rt, pause)
		for _, m := range members {
			g.enqueue(m)
		}
	})
}

// resolveAll sends the outcome to the ranges that may have a lock, and then lets the home forget it.
func (g *group) resolveAll(outcome *pb.Outcome) {
	d, deadline := g.decision, g.rt.Mono()+cleanupLimit
	d.Outcome = outcome
	resolved := func(_ *pb.Response, err error) {
		if pb.Is(err, pb.Code_WRONG_RANGE) {
			g.spawn(func() { g.cleanUp(d) })
		}
		if err != nil {
			g.unresolved.Store(true)
		}
		if g.unanswered.Add(-1) == 0 && !g.unresolved.Load() && outcome.At != 0 {
			g.forget(deadline)
		}
	}
	g.unanswered.Store(int32(len(d.Prepared)))
	for _, span := range d.Prepared {
		g.starter.Start(resolving(d.Id, span, outcome), deadline, resolved)
	}
}

// forget tells the home that the locks are resolved. If the news is lost, the home resolves them again, so this node's own replica gets it with no retry.
func (g *group) forget(deadline time.Duration) {
	if g.router.LedElsewhere(g.decision.Anchor) {
		g.starter.Start(forgetting(g.decision), deadline, func(*pb.Response, error) {})
	} else {
		g.cfg.Local(forgetting(g.decision), func(*pb.Response) {})
	}
}
