package txn

import (
	"bytes"
	"cmp"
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
// Members that each need several such keys would make a queue for every combination, whose small groups would all wait for
// each other. So as long as their keys keep changing hands they share one, whose group waits for the keys of its oldest member.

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
	// anchorRange is for running it alone. One that another node has delegated has none, and goes back for that.
	anchorRange *pb.Span
	delegated   bool

	// home is the key whose range is to log the decision.
	home []byte
	// contended are those of its keys that have been found taken, in order.
	contended [][]byte
	// mixes says that they are several, and that others have lately had them all.
	mixes bool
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
	name string
	// ranges has the bounds of the home's range first, and then the others in order.
	ranges []*pb.Span
	// contended are the keys that the group under way waits for, and counted has those of each of its members.
	contended, counted [][]byte
	waiting            []*member
	// until is the deadline of the group under way.
	until time.Duration
}

// queues has those with a group under way.
type queues struct {
	now func() time.Duration

	mu        sync.Mutex
	byName    map[string]*queue
	contended map[string]*contention
}

// contention is the wait for one key.
type contention struct {
	// waiting counts the members, delegated or not.
	waiting int
	// since is when the wait began or, if served is set, when any of them last had the key.
	since  time.Duration
	served bool
}

// enqueue puts a transaction in its queue, and starts a group if none is under way there.
func (c *Coordinator) enqueue(m *member) {
	if m.home = c.heat.home(m.txn.Then); m.home == nil {
		m.home = keys.Anchor(m.txn)
	}
	var room [4]*pb.Span
	ranges := c.rangesOf(m, room[:0])
	if ranges == nil {
		c.locate(m)
	} else if c.queues.mark(m); c.mayDelegate(m, ranges[0]) {
		c.delegate(m)
	} else if q := c.queues.join(m, ranges); q != nil {
		c.startGroup(q)
	}
}

// rangesOf returns a member's ranges in a queue's order, or nil if the directory lacks one.
func (c *Coordinator) rangesOf(m *member, ranges []*pb.Span) []*pb.Span {
	ranges = append(ranges, c.router.Directory().Bounds(m.home))
	for key := range keys.NamedBy(m.txn) {
		if ranges[len(ranges)-1] != nil && !slices.ContainsFunc(ranges, func(s *pb.Span) bool { return keys.Contains(s, key) }) {
			ranges = append(ranges, c.router.Directory().Bounds(key))
		}
	}
	if ranges[len(ranges)-1] == nil {
		return nil
	}
	slices.SortFunc(ranges[1:], func(a, b *pb.Span) int { return bytes.Compare(a.Start, b.Start) })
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

// mark tells a member which of its keys others are waiting for.
func (qs *queues) mark(m *member) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	for key := range keys.NamedBy(m.txn) {
		if qs.contended[string(key)] != nil {
			m.contend(key)
		}
	}
	m.mixes = len(m.contended) > 1 && !slices.ContainsFunc(m.contended, func(key []byte) bool {
		c := qs.contended[string(key)]
		return c == nil || !c.served || qs.isStuck(key)
	})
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
		c := qs.contended[string(key)]
		c.since, c.served = qs.now(), true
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
	qs.contendLocked(m.contended, 1)
	if q := qs.byName[string(name)]; q != nil && qs.mayJoin(m, q) {
		q.waiting = append(q.waiting, m)
		return nil
	}
	q := &queue{name: string(name), ranges: slices.Clone(ranges), waiting: []*member{m}, until: m.deadline}
	qs.byName[q.name] = q
	return q
}

// mayJoin reports whether a member can wait for the end of a queue's group, since nothing else wakes the queue. It needs mu.
func (qs *queues) mayJoin(m *member, q *queue) bool {
	left := m.deadline - qs.now()
	if m.mixes && slices.ContainsFunc(q.contended, qs.isStuck) {
		return false // it may not need that key
	}
	// Those that mix come back often, with ever less time. A group that is not stuck ends long before its deadline.
	return q.until <= m.deadline+max(min(left/10, mostLate), 0) || m.mixes && left > 2*stuckAfter
}

// nameOf appends what the members of one queue have in common. Those that have outlasted a group
// are kept apart, or newcomers with little time could end each of their attempts on a slow cluster.
func nameOf(m *member, ranges []*pb.Span, name []byte) []byte {
	add := func(key []byte) { name = append(binary.AppendUvarint(name, uint64(len(key))), key...) }
	name = binary.AppendUvarint(strconv.AppendBool(strconv.AppendBool(name, m.outlasted), m.mixes), uint64(len(ranges)))
	for _, s := range ranges {
		add(s.Start)
		add(s.End)
	}
	if !m.mixes {
		for _, key := range m.contended {
			add(key)
		}
	}
	return name
}

// next takes a queue's next group, and returns it with its deadline. If there is none, the queue ends.
func (qs *queues) next(q *queue) (members []*member, deadline time.Duration) {
	qs.mu.Lock()
	defer qs.mu.Unlock()
	qs.contendLocked(q.counted, -1)
	if q.counted = q.counted[:0]; len(q.waiting) == 0 {
		if qs.byName[q.name] == q {
			delete(qs.byName, q.name)
		}
		return nil, 0
	}
	if q.waiting[0].mixes {
		slices.SortStableFunc(q.waiting, func(a, b *member) int { return cmp.Compare(keys.Age(a.txn), keys.Age(b.txn)) })
	}
	n, size := 0, 0
	q.until = q.waiting[0].deadline
	for _, m := range q.waiting {
		if q.until = min(q.until, m.deadline); n < maxMembers && size < groupBytes {
			n, size, q.counted = n+1, size+m.size, append(q.counted, m.contended...)
		}
	}
	members, q.waiting = q.waiting[:n:n], slices.Clone(q.waiting[n:])
	q.contended = members[0].contended
	return members, q.until
}
