package rounds

// The keys. A set of them is their sum.
const (
	A uint8 = 1 << iota
	B
	C
)

var keysOf = [ranges]uint8{A | B, C}

type kind uint8

const (
	// good puts stay, and the repair sets out to take back the bad ones.
	good kind = iota
	bad
	// erasure takes away the earlier writes of its keys, and so whatever they held.
	erasure
)

type event struct {
	kind kind
	keys uint8
}

// traffic is what may happen while the job runs.
var traffic = []event{{good, A}, {good, C}, {bad, C}, {bad, A | B}, {bad, B | C}, {erasure, C}}

func (e event) meets(r int) bool { return e.keys&keysOf[r] != 0 }

// set has a bit for each event of a history.
type set uint8

func (s set) has(i int) bool { return s>>i&1 != 0 }

type history struct {
	events [mostEvents]event
	now    uint8
}

func (h *history) add(e event) {
	h.events[h.now] = e
	h.now++
}

func (h *history) where(match func(event) bool) (found set) {
	for i, e := range h.events[:h.now] {
		if match(e) {
			found |= 1 << i
		}
	}
	return found
}

// in returns a range's events between two timestamps.
func (h *history) in(r int, after, upTo uint8) set {
	return h.where(func(e event) bool { return e.meets(r) }) & (1<<upTo - 1) &^ (1<<after - 1)
}

func (h *history) of(k kind) set { return h.where(func(e event) bool { return e.kind == k }) }

// crossing returns the transactions that wrote in both ranges.
func (h *history) crossing() set {
	return h.where(func(e event) bool { return e.meets(0) && e.meets(1) })
}

// walk visits the writes that no erasure has taken among some events of a range, the newest first.
func (h *history) walk(r int, seen set, visit func(i int, keys uint8)) {
	left := keysOf[r]
	for i := int(h.now) - 1; i >= 0; i-- {
		switch e := h.events[i]; {
		case !seen.has(i):
		case e.kind == erasure:
			left &^= e.keys
		case e.keys&left != 0:
			visit(i, e.keys&left)
		}
	}
}

// damage returns the bad transactions among some events of a range.
func (h *history) damage(r int, seen set) (found set) {
	h.walk(r, seen, func(i int, _ uint8) { found |= 1 << i })
	return found & h.of(bad)
}

// held returns the bad transactions of a range that stay, given some that do. A put that stays holds every write beneath it.
func (h *history) held(r int, seen, given set) (found set) {
	var covered uint8
	h.walk(r, seen, func(i int, keys uint8) {
		if h.events[i].kind == good || given.has(i) || keys&covered != 0 {
			found, covered = found|1<<i, covered|keys
		}
	})
	return found & h.of(bad)
}

// exceptions is the rule itself, applied to all keys at once. It returns the bad transactions that stay.
func (h *history) exceptions(seen [ranges]set) (found set) {
	var live [mostEvents]uint8
	for r := range ranges {
		h.walk(r, seen[r], func(i int, keys uint8) { live[i] |= keys })
	}
	var covered uint8
	for i := int(h.now) - 1; i >= 0; i-- {
		if h.events[i].kind == good || live[i]&covered != 0 {
			found, covered = found|1<<i, covered|live[i]
		}
	}
	return found & h.of(bad)
}
