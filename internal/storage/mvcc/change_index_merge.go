package mvcc

import (
	"bytes"
	"math"
)

// selectedBody steps through the changes of a body that are selected.
type selectedBody struct {
	bodyReader
	Selection
	// writers says which are selected, or is nil if all are.
	writers []bool
	// chunk is set if the body is read with its facts.
	chunk *writesChunk
}

// advance moves to the next selected change, and returns how many bytes its key shares with that of the one before.
func (b *selectedBody) advance() (shared int, ok bool) {
	for shared = math.MaxInt; b.next(); {
		shared = min(shared, b.shared)
		// A writer that the summary lacks is not trusted to be one that can be left out.
		if (b.writer >= uint64(len(b.writers)) || b.writers[b.writer] || b.suspects(b.at)) && b.hasTime(b.at) && (b.Partition == nil || b.Partition.Has(b.key, b.at)) {
			return shared, true
		}
	}
	return 0, false
}

// merge yields the selected changes of many bodies in the order of keys. Those of one key come in the order of the bodies.
//
// It is a tree of losers with offset-value codes (Conner, 1977). Each contender has a code that says where its key first differs
// from the key that last beat it, and by which byte. Two that lost to the same key are compared by their codes alone, unless
// those are equal. A body stores just that offset, so long keys with long shared prefixes cost little more than short ones.
type merge struct {
	bodies []selectedBody
	// tree[0] is the winner. The others are the losers of the matches of a binary tree, whose leaves are the bodies.
	tree      []contender
	malformed bool
}

// contender is a code in the high half, and the index of a body in the low. The lower of two wins.
type contender uint64

const (
	sameKey   = 0
	exhausted = math.MaxUint32
	// farthest is above any offset in a key.
	farthest = 1 << 23
)

func contenderOf(key []byte, shared, body int) contender {
	if shared >= len(key) {
		return contender(body)
	}
	return contender(farthest-shared)<<40 | contender(key[shared])<<32 | contender(body)
}

func (c contender) code() uint32 { return uint32(c >> 32) }
func (c contender) body() int    { return int(uint32(c)) }

// start moves each body to its first key at or above from.
func (m *merge) start(from []byte, yield func()) {
	n := len(m.bodies)
	winners := make([]contender, 2*max(n, 1))
	winners[1], m.tree = exhausted<<32, make([]contender, max(n, 1))
	for i := range m.bodies {
		b := &m.bodies[i]
		_, ok := b.advance()
		// Keys rise, so one that shares more with the key before than that did with from is below it too.
		for ok && bytes.Compare(b.key, from) < 0 {
			for below, shared := sharedBytes(b.key, from), math.MaxInt; ok && shared > below; {
				shared, ok = b.advance()
			}
		}
		if winners[n+i] = m.entrant(i, 0, ok); i%chunksPerYield == chunksPerYield-1 {
			yield()
		}
	}
	for i := n - 1; i > 0; i-- {
		winners[i], m.tree[i] = m.match(winners[2*i], winners[2*i+1])
	}
	m.tree[0] = winners[1]
}

func (m *merge) entrant(i, shared int, ok bool) contender {
	if !ok {
		m.malformed = m.malformed || m.bodies[i].malformed
		return exhausted<<32 | contender(i)
	}
	return contenderOf(m.bodies[i].key, shared, i)
}

// match takes two contenders whose codes are from one key. It gives the loser its code from the winner.
func (m *merge) match(a, b contender) (winner, loser contender) {
	winner, loser = min(a, b), max(a, b)
	if code := a.code(); code != b.code() || code == sameKey || code == exhausted {
		return winner, loser
	}
	x, y, shared := m.bodies[winner.body()].key, m.bodies[loser.body()].key, farthest-int(a.code()>>8)+1
	shared += sharedBytes(x[shared:], y[shared:])
	if shared < len(x) && (shared == len(y) || y[shared] < x[shared]) {
		return loser, contenderOf(x, shared, winner.body())
	}
	return winner, contenderOf(y, shared, loser.body())
}

// top returns the body that is at the next change, or nil at the end. again says that the change before had the same key.
func (m *merge) top() (b *selectedBody, again bool) {
	if m.tree[0].code() == exhausted {
		return nil, false
	}
	return &m.bodies[m.tree[0].body()], m.tree[0].code() == sameKey
}

// pop moves on from top.
func (m *merge) pop() {
	i, tree := m.tree[0].body(), m.tree
	shared, ok := m.bodies[i].advance()
	winner := m.entrant(i, shared, ok)
	for node := (len(tree) + i) / 2; node > 0; node /= 2 {
		if other := tree[node]; other.code() != winner.code() {
			winner, tree[node] = min(winner, other), max(winner, other)
		} else {
			winner, tree[node] = m.match(winner, other)
		}
	}
	tree[0] = winner
}
