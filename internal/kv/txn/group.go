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

const (
	// lifetime is how long an attempt has to commit, plus perMiB for its size. Others may abort it after a quarter of that.
	lifetime = 2 * time.Second
	perMiB   = time.Second
	// longestLifetime bounds how far slow attempts stretch the next one's. A slow range would otherwise have the others abort them all.
	longestLifetime = 16 * time.Second
	// cleanupLimit bounds resolving an attempt's locks. What is left, the ranges push themselves.
	cleanupLimit = 2 * time.Second
	// longestPause bounds the wait between attempts.
	longestPause = 50 * time.Millisecond
)

// group is one attempt of some members at the two phases. Those of small transactions have no task: each step runs where the last answer arrived.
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
	// urgent says that its commands wait for no batch, since others are likely to be waiting for its keys.
	urgent, inPlace bool
	// awaited are keys that its members have found taken, whose locks it waits for.
	awaited [][]byte

	decision *pb.Decision
	shares   []share
	// unanswered counts the prepares that are out, and later the resolves. unresolved says that one of those failed.
	unanswered atomic.Int32
	unresolved atomic.Bool
	// again are the members to queue once this group's resolves are on their way.
	again []*member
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
	members := c.next(q)
	if members == nil {
		return
	}
	first := members[0]
	g := &group{Coordinator: c, queue: q, members: members, began: c.rt.Mono(), deadline: q.until, age: keys.Age(first.txn), inPlace: first.alone}
	var allowed time.Duration
	g.txns = make([]*pb.Txn, 0, len(members))
	for _, m := range members {
		g.txns, g.age, g.round, allowed = append(g.txns, m.txn), min(g.age, keys.Age(m.txn)), max(g.round, m.round), max(allowed, m.allowed)
	}
	g.decision = &pb.Decision{Id: c.newID(), Anchor: first.home, KeepUntil: c.clock.Now() + allowed.Microseconds()}
	switch {
	case g.inPlace:
		c.aside(members, g.runInPlace)
		return
	case q.clearing: // a member's deadline would end it for all, and then each would hold the busiest keys in turn
		g.deadline = g.began + min(max(clearingLimit, 4*time.Duration(c.clearing.took.Load())), restFor)
		c.renewContended(members)
		for _, m := range members {
			if m.passed >= oftenPassed {
				g.awaited = withKeys(g.awaited, m.awaited...)
			}
		}
	default:
		g.awaited = first.awaited
	}
	g.urgent = len(members) > 1 || q.clearing || g.awaited != nil || c.heat.locksBusy(first.txn, q.ranges[0])
	g.shares = make([]share, len(q.ranges)-1)
	g.unanswered.Store(int32(len(g.shares)) + 1)
	for i, bounds := range q.ranges[1:] {
		g.shares[i].span = g.hull(bounds)
		g.prepare(&g.shares[i])
	}
	g.prepared()
}

// prepare asks one range.
func (g *group) prepare(s *share) {
	d := g.decision
	txns := g.txnsFor(s.span)
	for _, t := range txns {
		if t != absent {
			s.asked++
		}
	}
	lock := &pb.Lock{Id: d.Id, Deadline: d.KeepUntil, Age: g.age, Anchor: d.Anchor, Spans: []*pb.Span{s.span}}
	prepare := &pb.Prepare{Lock: lock, Holding: len(g.shares) > 1, Group: g.part(s.span, txns)}
	g.starter.Start(&pb.Request{Op: &pb.Request_Prepare{Prepare: prepare}}, g.deadline, func(response *pb.Response, err error) {
		s.result, s.err = response.GetPrepare().GetGroup(), err
		g.prepared()
	})
}

// part returns one range's share of the group.
func (g *group) part(span *pb.Span, txns []*pb.Txn) *pb.Group {
	return &pb.Group{Members: txns, Span: span, Awaited: g.awaited, Age: g.age, Urgent: g.urgent, Clearing: g.queue.clearing}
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

// prepared counts an answer to a prepare, and sends the commit after the last.
func (g *group) prepared() {
	if g.unanswered.Add(-1) > 0 {
		return
	}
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
		if s.err == nil {
			g.hear(s.span, s.result)
		}
	}
	if len(g.shares) == 1 { // so those left out have no lock anywhere
		g.requeue()
	}
	if err != nil || !slices.ContainsFunc(g.members, func(m *member) bool { return m != nil }) {
		g.abort(err)
		return
	}

	txns := slices.Clone(g.txns)
	for i, m := range g.members {
		if m == nil {
			txns[i] = absent
		}
	}
	commit := &pb.Commit{Id: d.Id, Anchor: d.Anchor, Deadline: d.KeepUntil, Prepared: d.Prepared, Group: g.part(g.hull(g.queue.ranges[0]), txns)}
	commit.Group.Locked = locked
	g.afterRound(g.round, min(g.deadline, g.rt.Mono()+stuckAfter), func(late error) {
		if late == nil {
			g.starter.Start(&pb.Request{Op: &pb.Request_Commit{Commit: commit}}, g.deadline, g.committed)
			return
		}
		// The senders try again, and the anchor then has them wait for the timekeepers before they take any lock.
		g.resolveAll(&pb.Outcome{})
		g.answerAll(late)
		g.end()
	})
}

// hear takes a range's answer. It answers the members that have been left out, or finds them another way.
func (g *group) hear(span *pb.Span, result *pb.GroupResult) {
	g.heat.learn(g.members, span, result.Heat)
	for _, left := range result.LeftOut {
		m := g.members[left.Member]
		switch g.members[left.Member] = nil; {
		case m == nil:
			continue
		case left.Error != nil && m.clears: // the range may be none of its own
			m.passed = mostPassed
		case left.Error != nil && !mayPass(m.txn, left.Error):
			m.answer(pb.Failure(left.Error))
			continue
		case len(left.Taken) > 0:
			if m.awaited = withKeys(m.awaited, left.Taken); m.clears {
				m.passed++
			}
			if m.clears || g.heat.rate(left.Taken) > 0 && g.heat.rate(m.home) >= busy && !bytes.Equal(left.Taken, m.home) {
				g.clearing.contended.note(g.rt.Mono(), left.Taken)
			}
		case left.Error == nil && !m.unread:
			m.unread = true
		default:
			m.alone = true
		}
		g.again = append(g.again, m)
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
	if err != nil {
		g.fail(forSender(err))
		return
	}
	result := response.GetCommit().Group
	g.resolveAll(response.GetCommit().Outcome)
	g.hear(g.queue.ranges[0], result)
	for i, m := range g.members {
		if m != nil {
			g.answerQuorumAcked(m, result.Results[i])
		}
	}
	g.end()
}

// fail ends a group after an error. If the commit was interrupted the senders retry, and the anchor tells each try whether this one committed.
func (g *group) fail(err error) {
	if !pb.Is(err, pb.Code_INTERRUPTED) {
		g.abort(err)
		return
	}
	g.answerAll(err)
	g.spawn(func() { g.cleanUp(g.decision) })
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
	if g.queue.clearing {
		g.clearing.took.Store(int64(g.rt.Mono() - g.began))
	}
	g.requeue()
	g.startGroup(g.queue)
}

// abort ends a group that has not committed and never will. Its members try again if that may help, as old as they were.
func (g *group) abort(err error) {
	outlasted, moved, took := pb.Is(err, pb.Code_UNAVAILABLE) || pb.Is(err, pb.Code_OVERLOADED), pb.Is(err, pb.Code_WRONG_RANGE), g.rt.Mono()-g.began
	if g.queue.clearing && outlasted {
		g.clearing.restsUntil.Store(int64(g.rt.Mono() + restFor))
	}
	// The range that has failed a clearing group may be none of a member's. The prepares of one that is alone have retried by themselves.
	helps := pb.Is(err, pb.Code_CONFLICT) || !g.inPlace && (outlasted || moved || g.queue.clearing)
	var members []*member
	var pause time.Duration
	for _, m := range g.members {
		if m == nil {
			continue
		}
		if pause = cmp.Or(pause, sched.Jitter(g.rt, m.pause)); !helps || g.rt.Mono()+pause+time.Millisecond >= m.deadline {
			m.answer(pb.Failure(err))
			continue
		}
		m.allowed, m.pause, m.outlasted = max(m.allowed, min(8*took, longestLifetime)), min(2*m.pause, longestPause), m.outlasted || outlasted
		if members = append(members, m); m.clears && !moved {
			m.passed = mostPassed
		}
	}
	if g.resolveAll(&pb.Outcome{}); len(members) > 0 {
		g.aside(members, func() {
			sched.Sleep(g.life, g.rt, pause)
			for _, m := range members {
				g.enqueue(m)
			}
		})
	}
	g.end()
}

// resolveAll sends the outcome to the ranges that may have a lock, and then lets the home forget it.
func (g *group) resolveAll(outcome *pb.Outcome) {
	d, deadline := g.decision, g.rt.Mono()+cleanupLimit
	if d.Outcome = outcome; g.inPlace { // whose spans are not divided by ranges
		g.cleanUp(d)
		return
	}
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
