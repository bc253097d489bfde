package drafts

import "math/bits"

const (
	maxKeys  = 3
	maxTxns  = 3
	maxTime  = 10
	maxLinks = 24
)

type kind uint8

// The kinds of link, and of what the ranges can report of a key.
const (
	added kind = iota + 1
	put
	deleted
	// passed is the deletion of a span going over an absent key. It leaves no version.
	passed
	// rewound is a rewind's version, which is no link.
	rewound
)

// link is one write in a key's chain. An absent key holds 0.
type link struct {
	key, number, at, txn uint8
	kind                 kind
}

// links is a set of positions in history.writes.
type links uint32

func (set links) has(i uint8) bool { return set>>i&1 != 0 }

// history is the cluster as rewinds already know it: writes that are on or off. Each commit takes one tick.
type history struct {
	on          [maxTime]links
	writes      [maxLinks]link
	changes     [maxKeys][maxTime]kind
	now, length uint8
	// threshold is the time up to which deletions have been collected.
	threshold uint8
}

func (h *history) tick() {
	h.now++
	h.on[h.now] = h.on[h.now-1]
}

func (h *history) write(key uint8, k kind, number, txn uint8) (position uint8) {
	h.writes[h.length], h.changes[key][h.now] = link{key, number, h.now, txn, k}, k
	h.on[h.now] |= 1 << h.length
	h.length++
	return h.length - 1
}

func (h *history) where(wanted func(link) bool) (set links) {
	for i, w := range h.writes[:h.length] {
		if wanted(w) {
			set |= 1 << i
		}
	}
	return set
}

func (h *history) ofKey(key uint8) links { return h.where(func(w link) bool { return w.key == key }) }
func (h *history) ofTxn(txn uint8) links { return h.where(func(w link) bool { return w.txn == txn }) }

func (h *history) value(key, at uint8) (v uint8) {
	for i, w := range h.writes[:h.length] {
		if w.key == key && h.on[at].has(uint8(i)) {
			v = w.kind.apply(v, w.number)
		}
	}
	return v
}

func (k kind) apply(value, number uint8) uint8 {
	if k == added {
		return value + number
	}
	return number
}

// builtOn reports whether a write of on, other than an add, lies above one of a transaction's.
func (h *history) builtOn(txn, on links) bool {
	for i, w := range h.writes[:h.length] {
		if w.kind != added && (on &^ txn).has(uint8(i)) && txn&h.ofKey(w.key)&(1<<i-1) != 0 {
			return true
		}
	}
	return false
}

// without is a filtered rewind that keeps dependents.
func (h *history) without(chosen links) links {
	on := h.on[h.now]
	for before := ^on; before != on; {
		before = on
		for rest := chosen & on; rest != 0; {
			txn := h.ofTxn(h.writes[bits.Len32(uint32(rest))-1].txn) & chosen & on
			if rest &^= txn; !h.builtOn(txn, on) {
				on &^= txn
			}
		}
	}
	return on
}

// undone is the undo of what committed at a time.
func (h *history) undone(at uint8) links {
	before := h.on[at-1]
	on := h.without(h.on[at] &^ before)
	for rest := before &^ h.on[at] &^ on; rest != 0; {
		txn := h.ofTxn(h.writes[bits.TrailingZeros32(uint32(rest))].txn) & rest
		fits := !h.builtOn(txn, on)
		for i, w := range h.writes[:h.length] {
			if txn.has(uint8(i)) && w.kind != added && (on^before)&h.ofKey(w.key)&(1<<i-1) != 0 {
				fits = false // the writes beneath its put have changed
			}
		}
		if rest &^= txn; fits {
			on |= txn
		}
	}
	return on
}

// plain is a rewind of one key without a filter.
func (h *history) plain(key, to uint8) links {
	return h.on[h.now]&^h.ofKey(key) | h.on[to]&h.ofKey(key)
}

// switchTo commits a rewind.
func (h *history) switchTo(on links) {
	h.tick()
	h.on[h.now] = on
	for key := range uint8(maxKeys) {
		if (on^h.on[h.now-1])&h.ofKey(key) != 0 {
			h.changes[key][h.now] = rewound
		}
	}
}
