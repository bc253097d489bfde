package txn

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Small transactions that have the same home and the same other ranges join one queue, and leave it as a group. A queue
// has one group under way at a time, so its groups grow with the load, and a transaction that comes alone waits for nothing.
//
// The members are strangers, so a group does not wait for another queue's lock. A member that finds a key taken
// moves to the clearing queue if the key is hot (clearing.go), or else to a queue for that key, whose groups wait for as long as it takes.

const (
	// A small transaction has at most so many conditions and writes, and bytes.
	smallSteps, smallBytes = 128, 64 << 10
	// A group has at most so many members, and stops taking more at so many bytes.
	maxMembers, groupBytes = 512, 128 << 10
	// mostLate bounds by how much a member's answer may miss its deadline, which leaves its sender some time to spare.
	mostLate = 50 * time.Millisecond
	// stuckAfter is how long a group waits for what usually takes milliseconds.
	stuckAfter = 250 * time.Millisecond
)

// member is a transaction on its way through queues and groups.
type member struct {
	txn      *pb.Txn
	size     int
	deadline time.Duration
	answer   func(*pb.Response)
	// round is the timekeepers' round that must be heard before it commits, or 0.
	round uint64
	// alone says that it can share no group. Its home is then anchorRange, or if that is nil, every key is locked.
	alone, delegated bool
	anchorRange      *pb.Span
	// sent is the date of its try, if it is large.
	sent *atomic.Int64

	// home is the key whose range is to log the decision.
	home []byte
	// awaited are those of its keys that have been found taken, in order.
	awaited [][]byte
	// clears says that it is for the clearing queue, and ranges are then its own. passed counts that queue's failures to serve it.
	clears bool
	ranges []*pb.Span
	passed int
	// allowed is how long its next attempt has to commit, and pause how long it waits after one that fails.
	allowed, pause time.Duration
	// unread says that a range has failed to read its keys from memory, and outlasted that it has outlasted a group's time.
	unread, outlasted bool
}

// isSmall reports whether a transaction can share a group. An update cannot, since it has turns to use up.
func isSmall(t *pb.Txn, size int) bool {
	return len(t.Then) > 0 && keys.Steps(t) <= smallSteps && size <= smallBytes &&
		!t.Yields && t.Claim == 0 && keys.NamesOnlyKeys(t)
}

// withKeys adds to a sorted set, which it leaves as it is.
func withKeys(set [][]byte, more ...[]byte) [][]byte {
	set = slices.Concat(set, more)
	slices.SortFunc(set, bytes.Compare)
	return slices.CompactFunc(set, bytes.Equal)
}

type queue struct {
	name     string
	clearing bool
	// ranges has the bounds of the home's range first, and then the others in order. In the clearing queue they are those of the group under way.
	ranges []*pb.Span
	// waiting are the newcomers, under queues.mu. Only the group under way uses backlog, which has those before them.
	waiting, backlog []*member
	// until is the deadline of that group.
	until time.Duration
}

// queues has those with a group under way.
type queues struct {
	now    func() time.Duration
	mu     sync.Mutex
	byName map[string]*queue
}

// enqueue puts a transaction in its queue, and starts a group if none is under way there.
func (c *Coordinator) enqueue(m *member) {
	if m.home = c.heat.home(m.txn.Then); m.home == nil || m.alone {
		m.home = keys.Anchor(m.txn)
	}
	switch {
	case c.leavesIfCancelled(m):
	case m.alone && m.delegated:
		m.answer(&pb.Response{}) // which sends it back to its anchor
	case m.alone: // whose answer may be a prepare's stamp
		c.afterOwnRound(m, func() { c.startGroup(&queue{waiting: []*member{m}}) })
	default:
		c.share(m)
	}
}

// share chooses a small transaction's queue, which may be another node's.
func (c *Coordinator) share(m *member) {
	var room [4]*pb.Span
	ranges := c.rangesOf(m, room[:0])
	if ranges == nil {
		c.locate(m)
		return
	}
	cleared := m.clears
	switch m.clears = c.mayClear(m); {
	case m.clears && !cleared && c.router.LedElsewhere(clearingKey):
		c.delegate(m, clearingKey)
	case !m.clears && !m.delegated && c.heat.locksBusy(m.txn, ranges[0]) && c.router.LedElsewhere(m.home):
		c.delegate(m, m.home)
	case !m.clears && len(m.awaited) > 0 && c.running.Load() > maxRunning/2:
		m.answer(pb.Failure(pb.Errorf(pb.Code_OVERLOADED, "too many transactions are waiting for a key that stays locked")))
	default:
		if q := c.queues.join(m, ranges); q != nil {
			c.startGroup(q)
		}
	}
}

// rangesOf returns a member's ranges in a queue's order, or nil if the directory lacks one.
func (c *Coordinator) rangesOf(m *member, room []*pb.Span) []*pb.Span {
	if home := c.router.Directory().Bounds(m.home); home != nil {
		if ranges := c.addRanges(m, append(room, home)); ranges != nil {
			return inOrder(ranges)
		}
	}
	return nil
}

// addRanges appends the ranges of those of a member's keys that are in none of them yet, or returns nil if the directory lacks one.
func (c *Coordinator) addRanges(m *member, ranges []*pb.Span) []*pb.Span {
	for key := range keys.NamedBy(m.txn) {
		if slices.ContainsFunc(ranges, func(s *pb.Span) bool { return keys.Contains(s, key) }) {
			continue
		}
		bounds := c.router.Directory().Bounds(key)
		if bounds == nil || slices.ContainsFunc(ranges, func(s *pb.Span) bool { return keys.Overlap(s, bounds) }) {
			return nil // the directory has changed meanwhile
		}
		ranges = append(ranges, bounds)
	}
	return ranges
}

// locate has the routes of a member's keys looked up, and then queues it.
func (c *Coordinator) locate(m *member) {
	c.aside([]*member{m}, func() {
		ctx, cancel := c.until(m.deadline)
		defer cancel()
		if _, err := c.router.Divide(ctx, keys.OfTxn(m.txn)); err != nil {
			m.answer(pb.Failure(err))
		} else {
			c.enqueue(m)
		}
	})
}

// aside starts a task that takes over some members, none of which has had an effect.
func (c *Coordinator) aside(members []*member, task func()) {
	if !c.spawn(task) {
		for _, m := range members {
			m.answer(pb.Failure(errStopping))
		}
	}
}

// join adds a member to its queue. It returns the queue if that is new, for the caller to start.
func (qs *queues) join(m *member, ranges []*pb.Span) *queue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	var room [256]byte
	name := nameOf(m, ranges, room[:0])
	if m.clears {
		m.ranges = slices.Clone(ranges)
	}
	if q := qs.byName[string(name)]; q != nil && qs.mayJoin(m, q) {
		q.waiting = append(q.waiting, m)
		return nil
	}
	q := &queue{name: string(name), clearing: m.clears, ranges: slices.Clone(ranges), waiting: []*member{m}, until: m.deadline}
	qs.byName[q.name] = q
	return q
}

// mayJoin reports whether a member can wait for the end of a queue's group, since nothing else wakes the queue. It needs mu.
func (qs *queues) mayJoin(m *member, q *queue) bool {
	left := m.deadline - qs.now()
	return q.clearing || q.until <= m.deadline+max(min(left/10, mostLate), 0)
}

// nameOf appends what the members of one queue have in common. Those that have outlasted a group
// are kept apart, or newcomers with little time could end each of their attempts on a slow cluster.
func nameOf(m *member, ranges []*pb.Span, name []byte) []byte {
	if m.clears {
		return name
	}
	add := func(key []byte) { name = append(binary.AppendUvarint(name, uint64(len(key))), key...) }
	name = binary.AppendUvarint(strconv.AppendBool(name, m.outlasted), uint64(len(ranges)))
	for _, s := range ranges {
		add(s.Start)
		add(s.End)
	}
	for _, key := range m.awaited {
		add(key)
	}
	return name
}

// refill moves a queue's newcomers to its backlog, and sets the deadline of its next group. If there are no members, the queue ends.
func (qs *queues) refill(q *queue) (goesOn bool) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	if len(q.backlog) == 0 {
		q.backlog, q.waiting = q.waiting, nil
	}
	q.backlog, q.waiting, q.until = append(q.backlog, q.waiting...), nil, sched.Forever
	for _, m := range q.backlog {
		q.until = min(q.until, m.deadline)
	}
	if len(q.backlog) == 0 && qs.byName[q.name] == q {
		delete(qs.byName, q.name)
	}
	return len(q.backlog) > 0
}

// next takes the members of a queue's next group, or returns nil.
func (c *Coordinator) next(q *queue) (members []*member) {
	for c.queues.refill(q) {
		if q.backlog = slices.DeleteFunc(q.backlog, c.leavesIfCancelled); len(q.backlog) == 0 {
			continue
		}
		n, size := 0, 0
		for ; n < min(len(q.backlog), maxMembers) && size < groupBytes; n++ {
			size += q.backlog[n].size
		}
		if q.clearing {
			q.ranges, n = c.spread(q.backlog[:n])
		}
		members, q.backlog = q.backlog[:n:n], slices.Clone(q.backlog[n:])
		return members
	}
	return nil
}
