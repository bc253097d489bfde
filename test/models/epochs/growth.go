package epochs

import "math/bits"

// Growth starts with three nodes in a small epoch, and has a fourth join. Any node makes a write, and any begins one after that is
// acknowledged. Each may use any other for its echo and its append, as ranges come and go. The new keepers are one register.
type Growth struct {
	steps
	Mistake Mistake
}

// The mistakes of Growth.
const (
	EchoLacksEpoch    Mistake = "an echo does not carry the epoch"
	AppendLacksEpoch  Mistake = "the answer to an append does not carry the epoch"
	OneNodeSealed     Mistake = "one of three is sealed"
	NoMetaRead        Mistake = "the floor comes from the seals alone"
	MetaReadFirst     Mistake = "the meta range is read before the seals"
	AnyNodeOpens      Mistake = "a node that is not sealed itself opens the epoch"
	JoinerServesEarly Mistake = "the fourth node takes replicas in the small epoch"
)

// What a node knows of the new epoch.
const (
	unaware = iota
	knowsNamed
	knowsOpen
)

const (
	founders = 3
	joiner   = 3
)

// GrowthState is a state of Growth.
type GrowthState struct {
	knows, clock [founders + 1]uint8
	// resyncing has the node that runs on an old disk and has yet to hear from the others. Only one ever does.
	resyncing uint8
	restored  bool

	// epoch is what the meta range knows. sealed is a set of nodes, and opener has the one that collects the seals.
	epoch, sealed, opener, floor, register uint8
	metaRead                               bool
	writes                                 [2]struct {
		phase, leader, stamp uint8
		echoed, asked        bool
	}
}

// Initial implements search.Model.
func (Growth) Initial() (s GrowthState) { return s }

// Wrong implements search.Model.
func (Growth) Wrong(s *GrowthState) string {
	if s.writes[1].phase == stamped && s.writes[1].stamp <= s.writes[0].stamp {
		return reversed
	}
	return ""
}

// Next implements search.Model.
func (m Growth) Next(s *GrowthState, visit func(Step, *GrowthState)) {
	t := *s
	emit := func(format string, a, b uint8) { visit(Step{format, a, b}, &t); t = *s }
	switch {
	case s.writes[1].phase == stamped:
		return
	case s.writes[0].phase == acknowledged:
		m.writeSteps(s, &t, 1, emit)
	default:
		m.writeSteps(s, &t, 0, emit)
	}
	m.epochSteps(s, &t, emit)
	for n := range uint8(founders) {
		leads := func(w int) bool { return s.writes[w].leader == n && s.writes[w].phase%acknowledged != idle }
		if !s.restored && !leads(0) && !leads(1) {
			t.restored, t.resyncing, t.knows[n], t.clock[n] = true, 1<<n, unaware, 0
			if has(s.opener, n) {
				t.opener, t.sealed, t.floor, t.metaRead = 0, 0, 0, false
			}
			emit("node %d restarts from an old disk", n, 0)
		}
		if has(s.resyncing, n) {
			for other := range uint8(founders) {
				t.hear(n, other, true)
			}
			t.resyncing = 0
			emit("node %d has heard from both others, and votes again", n, 0)
		}
	}
}

// hear delivers a packet.
func (s *GrowthState) hear(to, from uint8, withEpoch bool) {
	if s.clock[to] = max(s.clock[to], s.clock[from]); withEpoch {
		s.knows[to] = max(s.knows[to], min(s.knows[from], knowsNamed))
	}
}

// serves reports whether a node may count in a range's quorum.
func (m Growth) serves(s *GrowthState, n uint8) bool {
	return !has(s.resyncing, n) && (n != joiner || s.knows[n] == knowsOpen || m.Mistake == JoinerServesEarly)
}

func (m Growth) epochSteps(s, t *GrowthState, emit func(string, uint8, uint8)) {
	switch s.epoch {
	case unaware:
		t.epoch = knowsNamed
		emit("the meta range names the new epoch", 0, 0)
		return
	case knowsOpen:
		for n := range uint8(len(s.knows)) {
			t.knows[n], t.clock[n] = knowsOpen, max(s.clock[n], s.floor)
			emit("node %d learns the floor", n, 0)
		}
		return
	}
	seals := bits.OnesCount8(s.sealed)
	enough := seals >= 2 || seals == 1 && m.Mistake == OneNodeSealed
	for n := range uint8(founders) {
		t.sealed, t.knows[n], t.floor = s.sealed|1<<n, knowsNamed, max(s.floor, s.clock[n])
		if s.sealed == 0 && m.Mistake != AnyNodeOpens {
			t.opener = t.sealed
		}
		emit("node %d is sealed at %d", n, s.clock[n])
		if other := (n + 1) % founders; (enough || m.Mistake == MetaReadFirst) && m.serves(s, n) && m.serves(s, other) {
			t.metaRead, t.floor = true, max(s.floor, s.clock[n], s.clock[other])
			emit("nodes %d and %d serve a read of the meta range", n, other)
		}
	}
	if enough && (s.metaRead || m.Mistake == NoMetaRead) {
		t.epoch, t.sealed, t.opener, t.metaRead = knowsOpen, 0, 0, false
		emit("the new epoch opens with floor %d", s.floor, 0)
	}
}

func (m Growth) writeSteps(s, t *GrowthState, which uint8, emit func(string, uint8, uint8)) {
	w, v := s.writes[which], &t.writes[which]
	n := w.leader
	for peer := range uint8(len(s.knows)) {
		switch {
		case !m.serves(s, peer):
		case w.phase == idle:
			v.phase, v.leader = arrived, peer
			emit("a write arrives at node %d", peer, 0)
		case w.phase == arrived && peer != n:
			v.echoed = true
			t.hear(n, peer, m.Mistake != EchoLacksEpoch)
			emit("node %d has an echo from node %d", n, peer)
		case w.phase == stamped && peer != n:
			v.phase = committed
			t.hear(peer, n, true)
			t.hear(n, peer, m.Mistake != AppendLacksEpoch)
			emit("node %d commits it with node %d", n, peer)
		}
	}
	switch {
	case w.phase == arrived && (w.asked || w.echoed && s.knows[n] == unaware):
		t.clock[n] += 2 - which // the first write's clock is the faster
		v.phase, v.stamp = stamped, t.clock[n]
		emit("node %d stamps it %d", n, v.stamp)
	case w.phase == arrived && s.knows[n] == knowsOpen:
		v.asked, t.clock[n] = true, max(s.clock[n], s.register)
		emit("node %d hears %d from the keepers", n, s.register)
	case w.phase == committed && s.knows[n] == unaware:
		v.phase = acknowledged
		emit("node %d acknowledges it", n, 0)
	case w.phase == committed && s.knows[n] == knowsOpen:
		v.phase, t.register = acknowledged, max(s.register, w.stamp)
		emit("node %d has it quorum-acked, and acknowledges it", n, 0)
	}
}
