package txn

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Small transactions that have the same home and the same other ranges join one queue, and leave it as a group. A queue
// has one group under way at a time, so its groups grow with the load, and a transaction that comes alone waits for nothing.
//
// Such a group waits for no key. A member that finds one taken moves to a queue for that key, and so does every
// newcomer that needs it while that queue lasts. Only those groups wait, and only for the keys that all their members need.
//
// Where that would make many queues for one key, its members go to the clearing queue instead: see clearing.go.

const (
	// A small transaction has at most so many conditions and writes, and bytes.
	smallSteps, smallBytes = 128, 64 << 10
	// mostContended is how many keys a member may find taken, one try at a time, before it waits for them all alone.
	mostContended = 4
	// A group has at most so many members, and stops taking more at so many bytes.
	maxMembers, groupBytes = 512, 128 << 10
	// mostLate bounds by how much a member's answer may miss its deadline, which leaves its sender some time to spare.
	mostLate = 50 * time.Millisecond
	// A key is stuck once members have waited for it for stuckAfter, and none has had it.
	stuckAfter = 250 * time.Millisecond
)

// member is a small transaction on its way through queues and groups.
type member struct {
	txn      *pb.Txn
	size     int
	deadline time.Duration
	answer   func(*pb.Response)
	// round is the timekeepers' round that must be heard before it commits, or 0.
	round uint64
	// anchorRange is for running it alone. One that another node has delegated has none, and goes back for that.
	anchorRange *pb.Span
	delegated   bool

	// home is the key whose range is to log the decision.
	home []byte
	// contended are those of its keys that have been found taken, in order.
	contended [][]byte
	// clears says that it is for the clearing queue, and ranges are then its own. passed counts that queue's failures to serve it.
	clears bool
	ranges []*pb.Span
	passed int
	// allowed is how long its next attempt has to commit, and pause how long it waits after one that fails.
	allowed, pause time.Duration
	// unread says that a range has failed to read its keys from memory, and outlasted that it has outlasted a group's time.
	unread, outlasted bool
}

// isSmall reports whether a transaction can run in a group. An update cannot, since it has turns to use up.
func isSmall(t *pb.Txn, size int) bool {
	return len(t.Then) > 0 && keys.Steps(t) <= smallSteps && size <= smallBytes &&
		!t.Yields && t.Claim == 0 && keys.NamesOnlyKeys(t)
}

func (m *member) contend(key []byte) {
	if i, found := slices.BinarySearchFunc(m.contended, key, bytes.Compare); !found {
		m.contended = slices.Insert(slices.Clip(m.contended), i, key)
	}
}

type queue struct {
	name     string
	clearing bool
	// ranges has the bounds of the home's range first, and then the others in order. In the clearing queue they are those of the group under way.
	ranges []*pb.Span
	// contended are the keys that the group under way waits for, and counted has those of each of its members.
	contended, counted [][]byte
	waiting            []*member
	// until is the deadline of the group under way.
	until time.Duration
	// last and previous name the clearing queue's group under way, and the one before.
	last, previous *pb.LockID
	// room is for the usual queue, which has one member and two ranges.
	room struct {
		ranges  [2]*pb.Span
		waiting [1]*member
	}
}

// queues has those with a group under way.
type queues struct {
	now      func() time.Duration
	tangles  tangles
	clearing contact

	mu         sync.Mutex
	byName     map[string]*queue
	contended  map[string]*contention
	restsUntil time.Duration
}

// contention is the wait for one key.
type contention struct {
	// waiting counts the members, delegated or not.
	waiting int
	// since is when the wait began, or when any of them last had the key.
	since time.Duration
}

// enqueue puts a transaction in its queue, and starts a group if none is under way there.
func (c *Coordinator) enqueue(m *member) {
	if c.leavesIfCancelled(m) {
		return
	}
	if m.home = c.heat.home(m.txn.Then); m.home == nil {
		m.home = keys.Anchor(m.txn)
	}
	var room [4]*pb.Span
	ranges := c.rangesOf(m, room[:0])
	if ranges == nil {
		c.locate(m)
		return
	}
	cleared := m.clears
	c.queues.mark(m, ranges[0])
	afar := m.clears && !cleared && c.router.LedElsewhere(clearingKey)
	if m.clears && (c.router.Leaderless(keys.OfTxn(m.txn)) || afar && !c.clearingAnswers()) {
		m.clears = false
	}
	if m.clears && afar {
		c.afterOwnRound(m, func() { c.delegate(m, clearingKey) })
	} else if !m.clears && c.mayDelegate(m, ranges[0]) {
		c.afterOwnRound(m, func() { c.delegate(m, m.home) })
	} else if q := c.queues.join(m, ranges); q != nil {
		c.startGroup(q)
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

// locksAny reports whether any of some keys is outside a home.
func locksAny(home *pb.Span, some [][]byte) bool {
	return slices.ContainsFunc(some, func(key []byte) bool { return !keys.Contains(home, key) })
}

// mark tells a member which of its keys others are waiting for, and whether it is for the clearing queue.
func (qs *queues) mark(m *member, home *pb.Span) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for key := range keys.NamedBy(m.txn) {
		if qs.contended[string(key)] != nil {
			m.contend(key)
		}
	}
	m.clears = qs.mayClear(m, home)
}

// contend changes the number of those that wait for some keys.
func (qs *queues) contend(some [][]byte, by int) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	qs.contendLocked(some, by)
}

func (qs *queues) contendLocked(some [][]byte, by int) {
	for _, key := range some {
		c := qs.contended[string(key)]
		if c == nil {
			c = &contention{since: qs.now()}
			qs.contended[string(key)] = c
		}
		if c.waiting += by; c.waiting == 0 {
			delete(qs.contended, string(key))
		}
	}
}

// served notes that one of those that wait for some keys has had them.
func (qs *queues) served(some [][]byte) {
	if len(some) == 0 {
		return
	}
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for _, key := range some {
		if c := qs.contended[string(key)]; c != nil {
			c.since = qs.now()
		}
	}
}

// isStuck needs mu.
func (qs *queues) isStuck(key []byte) bool {
	c := qs.contended[string(key)]
	return c != nil && qs.now()-c.since > stuckAfter
}

func (qs *queues) needsStuckKey(t *pb.Txn) bool {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for key := range keys.NamedBy(t) {
		if qs.isStuck(key) {
			return true
		}
	}
	return false
}

// join adds a member to its queue. It returns the queue if that is new, for the caller to start.
func (qs *queues) join(m *member, ranges []*pb.Span) *queue {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	var room [256]byte
	name := nameOf(m, ranges, room[:0])
	if qs.contendLocked(m.contended, 1); m.clears {
		m.ranges = slices.Clone(ranges)
	}
	if q := qs.byName[string(name)]; q != nil && qs.mayJoin(m, q) {
		q.waiting = append(q.waiting, m)
		return nil
	}
	q := &queue{name: string(name), clearing: m.clears, until: m.deadline}
	q.ranges, q.waiting = append(q.room.ranges[:0], ranges...), append(q.room.waiting[:0], m)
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
	for _, key := range m.contended {
		add(key)
	}
	return name
}

// next takes a queue's next group, and returns it with its deadline. If there is none, the queue ends.
func (qs *queues) next(q *queue, spread func([]*member) ([]*pb.Span, int)) (members []*member, deadline time.Duration) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	qs.contendLocked(q.counted, -1)
	if q.counted = q.counted[:0]; len(q.waiting) == 0 {
		if qs.byName[q.name] == q {
			delete(qs.byName, q.name)
		}
		return nil, 0
	}
	n, size := 0, 0
	q.until = q.waiting[0].deadline
	for _, m := range q.waiting {
		if q.until = min(q.until, m.deadline); n < maxMembers && size < groupBytes {
			n, size = n+1, size+m.size
		}
	}
	if q.clearing {
		q.until = min(q.until, qs.now()+clearingLimit)
		q.ranges, n = spread(q.waiting[:n])
	} else {
		q.contended = q.waiting[0].contended
	}
	members, q.waiting = q.waiting[:n:n], append([]*member(nil), q.waiting[n:]...)
	for _, m := range members {
		q.counted = append(q.counted, m.contended...)
	}
	return members, q.until
}
