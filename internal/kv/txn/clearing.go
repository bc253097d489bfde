package txn

import (
	"bytes"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Transactions among many busy keys, such as transfers between the hundred largest accounts, would make a queue for
// every combination of keys. Each key's lock would pass through all of its queues in turn, at two rounds of replication each.
//
// So a hot key that a member with a busy home has found taken counts as contended, and those that name one go to one node's clearing queue.
// Its group takes members whatever their ranges, and locks each key once for them all. They are strangers, so it does not
// wait long for a slow range. A member that it fails goes back to a queue for its own ranges. See journal/clearing.md.

const (
	// Once a member has been left out oftenPassed times, the group waits for its keys. After mostPassed it goes back. Older groups
	// go ahead of the clearing queue, so with a low limit each member that went back would make others go back too.
	oftenPassed, mostPassed = 3, 64
	// clearingLimit is the least time that one of its groups has. Over slow hops it has four times what the last took.
	clearingLimit = 2 * stuckAfter
	// Each range of a group has a place for every member. mostPlaces bounds that product.
	mostPlaces = 8192
	// After a group has run out of time the node clears nothing for restFor, since each held the busiest keys in vain.
	restFor = 4 * clearingLimit
	// contendedFor is how long a key counts as contended after the last sign of that.
	contendedFor = time.Second
)

// clearingKey is in the range whose leader has the clearing queue. Every node must take the same, and a wrong guess costs only time.
var clearingKey = []byte("clearing")

// clearing is what a node knows for choosing that queue.
type clearing struct {
	contended contendedKeys
	// heardUntil is when the last answer of the queue's node ceases to count. restsUntil is set at that node. Both are monotonic times.
	heardUntil, restsUntil atomic.Int64
	asking                 atomic.Bool
	// took is the duration of the last group.
	took atomic.Int64
}

// clearingAnswers reports whether the clearing queue's node has answered lately, and asks it again in good time.
// The range that it leads is none of the members', so they must not wait for that if it is unavailable.
func (c *Coordinator) clearingAnswers() bool {
	heard, now := &c.clearing, c.rt.Mono()
	left := time.Duration(heard.heardUntil.Load()) - now
	if left < stuckAfter/2 && heard.asking.CompareAndSwap(false, true) {
		ask := &pb.Request{Op: &pb.Request_FindLeader{FindLeader: &pb.FindLeader{Key: clearingKey}}}
		c.starter.Start(ask, now+restFor, func(_ *pb.Response, err error) {
			if err == nil {
				heard.heardUntil.Store(int64(c.rt.Mono() + stuckAfter))
			}
			heard.asking.Store(false)
		})
	}
	return left > 0
}

// mayClear reports whether a member belongs in the clearing queue: it names a contended key, and no range of its own or of the queue is down.
// That goes for its home too, which the clearing groups would otherwise keep locked while it held its other keys.
func (c *Coordinator) mayClear(m *member) bool {
	now, wanted := c.rt.Mono(), m.clears
	if m.passed >= mostPassed || int64(now) < c.clearing.restsUntil.Load() || m.deadline-now < stuckAfter {
		return false
	}
	for key := range keys.NamedBy(m.txn) {
		wanted = wanted || c.clearing.contended.has(now, key)
	}
	return wanted && !c.router.Leaderless(keys.OfTxn(m.txn)) && (m.clears || !c.router.LedElsewhere(clearingKey) || c.clearingAnswers())
}

// contendedKeys has each for contendedFor.
// A slot has the upper half of a key's hash, and the millisecond at which it ends. A wrong guess costs only time.
type contendedKeys [4096]atomic.Uint64

func (t *contendedKeys) note(now time.Duration, some ...[]byte) {
	for _, key := range some {
		hash := xxhash.Sum64(key)
		t[hash%uint64(len(t))].Store(hash&^math.MaxUint32 | uint64(uint32((now + contendedFor).Milliseconds())))
	}
}

func (t *contendedKeys) has(now time.Duration, key []byte) bool {
	hash := xxhash.Sum64(key)
	slot := t[hash%uint64(len(t))].Load()
	return slot>>32 == hash>>32 && uint32(slot)-uint32(now.Milliseconds()) <= uint32(contendedFor.Milliseconds())
}

// of returns those of a transaction's keys that are contended.
func (t *contendedKeys) of(now time.Duration, txn *pb.Txn) (contended [][]byte) {
	for key := range keys.NamedBy(txn) {
		if t.has(now, key) {
			contended = append(contended, key)
		}
	}
	return contended
}

// renewContended notes the keys that members of a clearing group would lock from different queues. Nothing else keeps a key
// in the clearing queue, so a pair of busy keys, which is better off at its own home, soon leaves it.
func (c *Coordinator) renewContended(members []*member) {
	first, now := map[string]*member{}, c.rt.Mono()
	sameRange := func(a, b *pb.Span) bool { return bytes.Equal(a.Start, b.Start) }
	for _, m := range members {
		for key := range keys.NamedBy(m.txn) {
			if keys.Contains(m.ranges[0], key) {
				continue
			}
			if other := first[string(key)]; other == nil {
				first[string(key)] = m
			} else if !slices.EqualFunc(other.ranges, m.ranges, sameRange) {
				c.clearing.contended.note(now, key)
			}
		}
	}
}

// spread returns the ranges of a clearing group in a queue's order, and how many of the members fit in it. Its home
// is at the hottest key. If the directory lacks a route of the first member, the ranges are those that it had as it joined.
func (c *Coordinator) spread(members []*member) (ranges []*pb.Span, n int) {
	for ; n < len(members); n++ {
		more := c.addRanges(members[n], ranges)
		if more == nil || n > 0 && (n+1)*len(more) > mostPlaces {
			break
		}
		ranges = more
	}
	if n == 0 {
		return members[0].ranges, 1
	}
	hottest := 0
	for i, m := range members[:n] {
		if c.heat.rate(m.home) > c.heat.rate(members[hottest].home) {
			hottest = i
		}
	}
	members[0], members[hottest] = members[hottest], members[0]
	home := slices.IndexFunc(ranges, func(s *pb.Span) bool { return keys.Contains(s, members[0].home) })
	ranges[0], ranges[home] = ranges[home], ranges[0]
	return inOrder(ranges), n
}

// inOrder sorts all ranges but the first, which is the home.
func inOrder(ranges []*pb.Span) []*pb.Span {
	slices.SortFunc(ranges[1:], func(a, b *pb.Span) int { return bytes.Compare(a.Start, b.Start) })
	return ranges
}
