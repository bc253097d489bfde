package epochs

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/ebbkv/ebb/test/models/search"
)

// Order has node 0 make a write, and node 1 begin one after that is acknowledged. The two share nothing but the keepers.
// Node 1's clock never ticks, and a clock bound is the lowest allowed, since anything higher only helps.
type Order struct {
	steps
	// Epochs has each epoch's keepers, as a set of machines.
	Epochs []uint8
	// Top is the highest timestamp.
	Top uint8
	// Reverts lets a keeper go back with its memory, unnoticed. Crashes and old disks are always allowed.
	Reverts bool
	// Early lets a node make rounds before its write arrives, as it would for other writes.
	Early bool
	// Operator lets keepers be declared lost, and an epoch be opened without a quorum of the last one.
	Operator bool
	Mistake  Mistake
}

// The mistakes of Order.
const (
	JoinsARoundInFlight      Mistake = "a write joins a round in flight"
	NoQuorumAck              Mistake = "no second round"
	NoClockBound             Mistake = "no clock bound"
	TwoOldDisks              Mistake = "two old disks at once"
	NoSeal                   Mistake = "a sealed keeper goes on answering"
	SealInMemory             Mistake = "the seal is not on disk"
	OneSealFewer             Mistake = "one seal fewer"
	MixedEpochs              Mistake = "a round counts answers of two epochs"
	RoundMeetsNewIncarnation Mistake = "a round reaches a keeper's later incarnation"
	FloorDropped             Mistake = "the floor is not carried on"
	CaughtUpUnsealed         Mistake = "a restored keeper catches up without the seal"
	NoSpare                  Mistake = "a bare majority of an odd number after a restart"
	KeepersClocksOnly        Mistake = "an override hears only the keepers"
	QuorumUnsealed           Mistake = "an override leaves a quorum unsealed"
	FalseWord                Mistake = "an override beside an old disk"
	OffersAhead              Mistake = "an override after an offer that was ahead of its node's clock"
)

type keeper struct {
	// member and unbroken are sets of epochs: those that name the keeper, and those that name its present incarnation.
	member, unbroken uint8
	register         uint8
	// clockBound and sealed are on disk. The keeper refuses the epochs below sealed.
	clockBound, sealed uint8
	// answered is the set of tallies that have had its answer.
	answered uint8
	// forgot is 0, or the epoch that must be open before the keeper counts as caught up.
	forgot uint8
	lost   bool
}

// tally has the answers to a round, or to the requests to seal.
type tally struct {
	count, highest uint8
	// restarted says that one came from an incarnation that the epoch does not name, and outlasted that one came
	// from a keeper that had forgotten and has since caught up.
	restarted, outlasted bool
}

// sealing is the index of the tally of seals. Those of the nodes' rounds are 0 and 1.
const sealing = 2

type asker struct {
	clock, quorumAcked, epoch, offer uint8
	// timely says that the round left after the write arrived.
	asking, timely bool
	phase, stamp   uint8
}

// OrderState is a state of Order.
type OrderState struct {
	keepers [8]keeper
	nodes   [2]asker
	tallies [3]tally
	// named is the latest epoch in the meta range, and open the latest with a floor.
	named, open, floor uint8
	// overridden lasts from an override until every keeper is back and sealed. Status fails meanwhile, so no disk is restored.
	overridden bool
}

// Initial implements search.Model.
func (m Order) Initial() (s OrderState) {
	for e, set := range m.Epochs {
		for i := range s.keepers {
			s.keepers[i].member |= set >> i & 1 << e
		}
	}
	m.nameIncarnations(&s)
	return s
}

// Wrong implements search.Model.
func (Order) Wrong(s *OrderState) string {
	if s.nodes[1].phase == stamped && s.nodes[1].stamp <= s.nodes[0].stamp {
		return reversed
	}
	return ""
}

// Next implements search.Model. Keepers have no names, so each state has them sorted, and a trace does not tell them apart.
func (m Order) Next(from *OrderState, visit func(Step, *OrderState)) {
	s := *from
	if s.nodes[1].phase == stamped {
		return
	}
	var sorted OrderState
	emit := func(t OrderState, step Step) {
		sorted = t
		slices.SortFunc(sorted.keepers[:], func(a, b keeper) int { return bytes.Compare(search.Memory(&a), search.Memory(&b)) })
		visit(step, &sorted)
	}
	for n := range uint8(len(s.nodes)) {
		m.nodeSteps(s, n, emit)
	}
	for i, k := range s.keepers {
		if k.member != 0 && !k.lost && !slices.Contains(s.keepers[:i], k) {
			m.keeperSteps(s, uint8(i), emit)
			m.faults(s, uint8(i), emit)
		}
	}
	m.epochSteps(s, emit)
	if m.Operator {
		m.operatorSteps(s, emit)
	}
}

func (m Order) size(epoch uint8) uint8 { return uint8(bits.OnesCount8(m.Epochs[epoch])) }

// nameIncarnations leaves out the incarnations that the quorum rule never looks at.
func (m Order) nameIncarnations(s *OrderState) {
	for i := range s.keepers {
		if k := &s.keepers[i]; m.size(s.named)%2 == 1 {
			k.unbroken |= k.member & (1 << s.named)
		}
	}
}

// quorum is a majority. Of an odd number it takes one more if any of them has restarted in the epoch.
func (m Order) quorum(t tally, epoch uint8) bool {
	need := m.size(epoch)/2 + 1
	if t.restarted && m.Mistake != NoSpare {
		need++
	}
	return t.count >= need
}

// count adds keeper i's answer to a tally.
func (m Order) count(s *OrderState, which, i, epoch, value uint8) {
	k, t := &s.keepers[i], &s.tallies[which]
	k.answered |= 1 << which
	t.count, t.highest = t.count+1, max(t.highest, value)
	t.restarted = t.restarted || m.size(epoch)%2 == 1 && !has(k.unbroken, epoch)
}

func has(set, member uint8) bool { return set>>member&1 == 1 }

// end empties a tally.
func (s *OrderState) end(which uint8) {
	s.tallies[which] = tally{}
	for i := range s.keepers {
		s.keepers[i].answered &^= 1 << which
	}
	if which != sealing {
		n := &s.nodes[which]
		n.asking, n.timely, n.offer = false, false, 0
	}
}

func (m Order) epochSteps(s OrderState, visit func(OrderState, Step)) {
	if t := s; s.named == s.open && int(s.named)+1 < len(m.Epochs) {
		t.named++
		m.nameIncarnations(&t)
		visit(t, Step{"the meta range names epoch %d", t.named, 0})
	}
	seals := s.tallies[sealing]
	if m.Mistake == OneSealFewer {
		seals.count++
	}
	if t := s; s.named > s.open && m.quorum(seals, s.open) {
		if t.open, t.floor = s.named, max(s.floor, seals.highest); m.Mistake == FloorDropped {
			t.floor = seals.highest
		}
		t.end(sealing)
		visit(t, Step{"epoch %d opens with floor %d", t.open, t.floor})
	}
}

func (m Order) nodeSteps(s OrderState, n uint8, visit func(OrderState, Step)) {
	a, t := s.nodes[n], s
	if a.phase == acknowledged {
		return
	}
	b := &t.nodes[n]
	emit := func(format string, x uint8) { visit(t, Step{format, n, x}); t = s }
	if n == 0 && a.phase == heard && a.clock+1 < m.Top {
		b.clock++
		emit("node %d's clock reaches %d", b.clock)
	}
	active := m.Early || a.phase != idle
	if active && a.epoch < s.open {
		if b.epoch, b.clock = s.open, max(a.clock, s.floor); m.Mistake != MixedEpochs {
			t.end(n)
		}
		emit("node %d learns of epoch %d", s.open)
	}
	if a.asking {
		t.end(n)
		emit("node %d gives its round up", 0)
	}
	for offer := a.clock; active && !a.asking && offer <= m.Top && (n == 0 || offer == a.clock); offer++ {
		b.asking, b.timely, b.offer = true, a.phase == arrived, offer
		if m.Operator && m.Mistake != OffersAhead { // only an override relies on this
			b.clock = offer
		}
		emit("node %d offers %d", offer)
	}
	if answers := s.tallies[n]; a.asking && m.quorum(answers, a.epoch) {
		b.clock, b.quorumAcked = max(a.clock, answers.highest), max(a.quorumAcked, a.offer)
		if a.phase == arrived && (a.timely || m.Mistake == JoinsARoundInFlight) {
			b.phase = heard
		}
		t.end(n)
		emit("node %d has a quorum, and hears %d", answers.highest)
	}
	switch {
	case a.phase == idle && (n == 0 || s.nodes[0].phase == acknowledged):
		b.phase = arrived
		emit("a write arrives at node %d", 0)
	case a.phase == heard && (n == 1 || a.clock < m.Top):
		b.phase, b.clock, b.stamp = stamped, a.clock+1, a.clock+1
		emit("node %d stamps it %d", b.stamp)
	case a.phase == stamped && (a.stamp <= a.quorumAcked || m.Mistake == NoQuorumAck):
		t.end(n)
		*b = asker{phase: acknowledged, clock: a.stamp, stamp: a.stamp}
		emit("node %d acknowledges it", 0)
	}
}

func (m Order) keeperSteps(s OrderState, i uint8, visit func(OrderState, Step)) {
	k := s.keepers[i]
	awaits := func(n uint8) bool {
		a := s.nodes[n]
		return a.asking && has(k.member, a.epoch) && !has(k.answered, n) && a.epoch >= k.sealed && !m.quorum(s.tallies[n], a.epoch)
	}
	// It answers either node, or both from the same old value, as through a relay.
	for _, batch := range []struct {
		nodes  []uint8
		format string
	}{{[]uint8{0}, "a keeper tells node 0 of %d"}, {[]uint8{1}, "a keeper tells node 1 of %d"}, {[]uint8{0, 1}, "a keeper tells both of %d"}} {
		if !awaits(batch.nodes[0]) || !awaits(batch.nodes[len(batch.nodes)-1]) {
			continue
		}
		t := s
		c := &t.keepers[i]
		for _, n := range batch.nodes {
			m.count(&t, n, i, s.nodes[n].epoch, k.register)
			c.register = max(c.register, s.nodes[n].offer)
		}
		if m.Mistake != NoClockBound {
			c.clockBound = max(k.clockBound, c.register)
		}
		visit(t, Step{batch.format, k.register, i})
	}
	if t := s; s.named > s.open && has(k.member, s.open) && !has(k.answered, sealing) && !m.quorum(s.tallies[sealing], s.open) {
		if m.count(&t, sealing, i, s.open, k.register); m.Mistake != NoSeal {
			t.keepers[i].sealed = s.named
		}
		visit(t, Step{"a keeper is sealed at %d", k.register, i})
	}
}
