// Package drafts is a model of a fix of any size that commits at one timestamp. journal/drafts.md has the rule in words.
//
// Each transaction of the fix is run on a snapshot, and gives a draft: what it read, and the writes that it stages.
// The coordinator follows what others commit, rejects the drafts that this disturbs, and may draft them again. It does
// so a last time inside the fences, and the drafts that are left become writes at one timestamp.
//
// Every script of a few transactions over a few keys is tried, among puts, adds, span deletes, rewinds, undos and
// collection. Each key is a range. The first holds a put and an add, and the others are absent.
// Fences do not lapse here, no sum overflows, and the keys that a transaction names do not depend on what it reads.
package drafts

// Mistake is a wrong variant of the rule.
type Mistake uint8

// The mistakes.
const (
	ReadsUnguarded Mistake = iota + 1
	AbsentUnguarded
	ReadRangesUnfenced
	NoLastRound
	SinceFirstRound
	GuardByValue
	AddsDisturbNothing
	RewindsDisturbNothing
	PassesDisturbNothing
	AddsUnguarded
	AddsIgnoreRewinds
	AddsGuardedLikePuts
	NoCascade
	BlindToEarlierDrafts
	NoPin
	NoRecord
	OneTransaction
	AddsSummed
	PutsUnmerged
	EqualKeysUnguarded
	UntilFromRangesAlone
)

// Model is the rule, unless it has a Mistake.
type Model struct {
	// Keys and Txns bound the script, and Events counts what others may commit.
	Keys, Txns, Events uint8
	// Redraft runs rejected transactions again, as the nodes can for a revert or an expression.
	Redraft bool
	// Restore makes the fix a restore from a backup, which has only the first key. It always drafts again.
	// With Until it keeps what has been written since the damage ended.
	Restore, Until bool
	Mistake        Mistake
}

type op uint8

// What a transaction does with a key. One that it puts is read first.
const (
	reads op = iota + 1
	puts
	adds
)

type draft struct {
	ops [maxKeys]op
	// found is what it read, and numbers are its values and amounts.
	found, numbers [maxKeys]uint8
	// rank orders the live drafts, and is 0 for any other. saw has a bit for each draft whose writes it read.
	rank, snapshot, saw uint8
}

func (d *draft) writes(key uint8) bool { return d.ops[key] >= puts }
func (d *draft) reads(key uint8) bool  { return d.ops[key] == reads || d.ops[key] == puts }

func (d *draft) kind(key uint8) kind {
	switch {
	case d.ops[key] == adds:
		return added
	case d.numbers[key] == 0:
		return deleted
	}
	return put
}

type phase uint8

const (
	idle phase = iota
	following
	// decided means that the last round has been read.
	decided
	committed
)

// State is the whole world.
type State struct {
	history
	drafts [maxTxns]draft
	// carriers has, for each write of a committed draft, one more than the position of the link that holds it.
	carriers [maxTxns][maxKeys]uint8
	phase    phase
	// followed is the time up to which the coordinator has read. fenced has a bit for each range.
	began, followed, fenced, fixedAt uint8
	events, lastRewind, applied      uint8
	wrong                            verdict
}

const (
	// damageEnded is the time of the last write before the model starts.
	damageEnded = 2
	backedUp    = 1
	// firstOfFix numbers the fix's transactions apart from the others, which have their timestamps.
	firstOfFix = 100
)

// Initial returns a history of two writes.
func (Model) Initial() (s State) {
	s.tick()
	s.write(0, put, backedUp, s.now)
	s.tick()
	s.write(0, added, 1, s.now)
	return s
}

// inOrder returns the live drafts.
func (s *State) inOrder() []uint8 {
	order := make([]uint8, 0, maxTxns)
	for i := range uint8(maxTxns) {
		if s.drafts[i].rank == 0 {
			continue
		}
		order = append(order, i)
		for j := len(order) - 1; j > 0 && s.drafts[order[j-1]].rank > s.drafts[i].rank; j-- {
			order[j-1], order[j] = i, order[j-1]
		}
	}
	return order
}

// compute is the transaction's function: each value and amount depends on all that it read.
func (d *draft) compute(txn uint8) {
	result := txn
	for _, v := range d.found {
		result = 5*result + v
	}
	for key, o := range d.ops {
		d.numbers[key] = [...]uint8{puts: 16 + result%101, adds: 4 + result%7}[o]
	}
}

// draft runs a transaction on the present, beneath the writes of the live drafts, and ranks it after them.
func (m Model) draft(s *State, txn uint8) {
	earlier, d := s.inOrder(), &s.drafts[txn]
	*d = draft{ops: d.ops, rank: 1, snapshot: s.now}
	if m.Restore {
		m.draftRestore(s, txn)
		return
	}
	for key := range m.Keys {
		if d.reads(key) {
			d.found[key] = s.value(key, s.now)
		}
	}
	for _, i := range earlier {
		e := &s.drafts[i]
		d.rank = e.rank + 1
		for key := range m.Keys {
			if d.reads(key) && e.writes(key) && m.Mistake != BlindToEarlierDrafts {
				d.found[key], d.saw = e.kind(key).apply(d.found[key], e.numbers[key]), d.saw|1<<i
			}
		}
	}
	d.compute(txn)
}

func backup(key uint8) uint8 { return [maxKeys]uint8{backedUp}[key] }

// draftRestore drafts one key of a restore. A key that needs no write is still read.
func (m Model) draftRestore(s *State, key uint8) {
	d, kept := &s.drafts[key], false
	for at := uint8(damageEnded + 1); m.Until && at <= s.now; at++ {
		kept = kept || s.reported(key, at) != 0 || s.changes[key][at] != 0 && m.Mistake != UntilFromRangesAlone
	}
	d.ops[key], d.found[key], d.numbers[key] = puts, s.value(key, s.now), backup(key)
	if kept || d.found[key] == backup(key) {
		if d.ops[key] = reads; m.Mistake == EqualKeysUnguarded {
			d.ops[key] = 0
		}
	}
}

// reported is what a range can still tell of a change. A key whose deletion has been collected was never written.
func (h *history) reported(key, at uint8) kind {
	if at <= h.threshold && h.value(key, h.threshold) == 0 {
		return 0
	}
	return h.changes[key][at]
}

// disturbs reports whether somebody else's change to a key rejects a draft.
func (m Model) disturbs(s *State, d *draft, key uint8, change kind) bool {
	switch {
	case change == 0 || d.ops[key] == 0:
		return false
	case d.ops[key] == adds:
		return m.Mistake == AddsGuardedLikePuts ||
			change != added && m.Mistake != AddsUnguarded && (change != rewound || m.Mistake != AddsIgnoreRewinds)
	}
	switch m.Mistake {
	case ReadsUnguarded:
		return d.writes(key)
	case AbsentUnguarded:
		return d.writes(key) || d.found[key] != 0
	case GuardByValue:
		return s.value(key, s.now) != s.value(key, d.snapshot) || change == passed
	case AddsDisturbNothing:
		return change != added
	case RewindsDisturbNothing:
		return change != rewound
	case PassesDisturbNothing:
		return change != passed
	}
	return true
}

// unit returns the live drafts that are one transaction with the given one: those that write the same key, unless both add.
func (m Model) unit(s *State, txn uint8) (members uint8) {
	members = 1 << txn
	for range m.Txns {
		for i := range m.Txns {
			for j := range m.Txns {
				a, b := &s.drafts[i], &s.drafts[j]
				for key := range m.Keys {
					if members>>i&1 != 0 && b.rank != 0 && a.writes(key) && b.writes(key) && (a.ops[key] == puts || b.ops[key] == puts) {
						members |= 1 << j
					}
				}
			}
		}
	}
	return members
}

// follow is one round: it reads what has changed, rejects drafts, and perhaps drafts them again.
func (m Model) follow(s *State) {
	var rejected uint8
	live := s.inOrder()
	for _, i := range live {
		for at := s.followed + 1; at <= s.now; at++ {
			for key := range m.Keys {
				if m.disturbs(s, &s.drafts[i], key, s.reported(key, at)) {
					rejected |= 1 << i
				}
			}
		}
	}
	for before := uint8(0); before != rejected; {
		before = rejected
		for _, i := range live {
			if rejected>>i&1 != 0 || s.drafts[i].saw&rejected != 0 && m.Mistake != NoCascade {
				rejected |= m.unit(s, i)
			}
		}
	}
	s.followed = s.now
	for _, i := range live {
		if rejected>>i&1 != 0 {
			s.drafts[i].rank = 0
		}
	}
	for _, i := range live {
		if rejected>>i&1 != 0 && (m.Redraft || m.Restore) {
			m.draft(s, i)
		}
	}
}

// toFence returns the ranges that must hold writers off.
func (m Model) toFence(s *State) (ranges uint8) {
	for _, d := range s.drafts {
		for key := range m.Keys {
			if m.Restore || d.writes(key) || d.ops[key] == reads && m.Mistake != ReadRangesUnfenced {
				ranges |= 1 << key
			}
		}
	}
	return ranges
}

// commit gives each key one version, with a link for each unit that writes it.
func (m Model) commit(s *State) {
	s.tick()
	live := s.inOrder()
	for _, i := range live {
		d, txn := &s.drafts[i], firstOfFix+m.unit(s, i)
		switch m.Mistake {
		case OneTransaction:
			txn = firstOfFix
		case PutsUnmerged:
			txn = firstOfFix + 1<<i
		}
		for key := range m.Keys {
			if d.writes(key) {
				s.carriers[i][key] = 1 + m.store(s, key, d.kind(key), d.numbers[key], txn)
			}
		}
	}
	s.phase, s.fenced, s.fixedAt = committed, 0, s.now
	s.judgeCommit(m, live)
}

// store folds a write into its unit's link, or begins that link.
func (m Model) store(s *State, key uint8, k kind, number, txn uint8) (position uint8) {
	for i := range s.length {
		w := &s.writes[i]
		if w.at == s.now && w.key == key && (w.txn == txn || k != added || w.kind != added || m.Mistake == AddsSummed) {
			if w.number, w.txn = k.apply(w.number, number), txn; k != added {
				w.kind = k
			}
			return i
		}
	}
	return s.write(key, k, number, txn)
}
