package ledger

import (
	"cmp"
	"math"
	"slices"
)

// Rewind is a committed rewind, as the drill meant it. The drill's are a repair, then its undo, then the repair again.
type Rewind struct {
	At int64
	// Undo says that it undoes the one before. Otherwise it takes back the bad deploy.
	Undo bool
	// Dependents says that a repair also takes back what builds on the bad transactions, instead of keeping those.
	Dependents bool
	// Preview, if set, is the books as the rewind's preview showed them.
	Preview *Books
}

// Effect is what a rewind did, by the journal.
type Effect struct {
	// Undone counts the transactions that a repair took back or an undo brought back, but for the Discarded.
	Undone int
	// Kept and Discarded have commit timestamps, in order: of the transactions that the rewind was
	// asked to switch and could not, and of the good ones that it took back.
	Kept, Discarded []int64
}

// Verdict is what Replay found besides wrong answers.
type Verdict struct {
	Effects []Effect // one for each rewind
	// Bad counts the bad transactions. The first and the last committed at these timestamps.
	Bad               int
	FirstBad, LastBad int64
	// Reissued counts the invoice numbers that were issued a second time.
	Reissued int
}

// replay is the ledger as the journal gives it, at one time that only moves forward.
type replay struct {
	txns []txn  // in commit order
	off  []bool // for each
	done int    // how many have committed
	// cells has every key, and derived the checksums of listings.
	cells, derived map[uint64]int64
}

// Replay judges every observation and reading of the books against the journal. Traffic must have stopped.
func (s *Service) Replay(rewinds []Rewind, books []*Books) (v Verdict) {
	slices.SortFunc(s.txns, func(a, b txn) int { return cmp.Compare(a.at, b.at) })
	slices.SortFunc(s.observations, func(a, b observation) int { return cmp.Compare(a.at, b.at) })
	slices.SortFunc(books, func(a, b *Books) int { return cmp.Compare(a.At, b.At) })
	r := &replay{txns: s.txns, off: make([]bool, len(s.txns)), cells: map[uint64]int64{}, derived: map[uint64]int64{}}
	observations := s.observations
	judgeUpTo := func(at int64) {
		for ; len(observations) > 0 && observations[0].at <= at; observations = observations[1:] {
			r.advance(observations[0].at)
			s.judge(r, observations[0])
		}
		r.advance(at)
	}
	for len(rewinds)+len(books) > 0 {
		if len(books) == 0 || len(rewinds) > 0 && rewinds[0].At <= books[0].At {
			if shown := rewinds[0].Preview; shown != nil {
				s.judgeBooks(r.imagine(rewinds[0], shown.At), shown)
			}
			judgeUpTo(rewinds[0].At - 1)
			v.Effects, rewinds = append(v.Effects, r.rewind(rewinds[0])), rewinds[1:]
		} else {
			judgeUpTo(books[0].At)
			s.judgeBooks(r, books[0])
			books = books[1:]
		}
	}
	judgeUpTo(math.MaxInt64)

	issued := map[uint64]bool{}
	for _, t := range s.txns {
		if t.bad {
			v.Bad, v.FirstBad, v.LastBad = v.Bad+1, cmp.Or(v.FirstBad, t.at), t.at
		}
		if issued[t.invoice] {
			v.Reissued++
		}
		issued[t.invoice] = t.invoice != 0
	}
	s.Check(v.Reissued == 0, "%d invoice numbers were issued twice", v.Reissued)
	return v
}

func (s *Service) judge(r *replay, o observation) {
	value, exists := r.cells[o.key]
	var right bool
	switch o.claim {
	case holds:
		right = exists && value == o.value
	case absent:
		right = !exists
	case atLeast:
		right = value >= o.value
	case below:
		right = value < o.value
	case sumsTo:
		value, exists = r.derived[o.key]
		right = value == o.value
	}
	s.Check(right, "an answer said that at %d key %016x %v %d; the journal gives %d (exists: %t)", o.at, o.key, o.claim, o.value, value, exists)
}

func (s *Service) judgeBooks(r *replay, b *Books) {
	var checksum int64
	for key, value := range r.cells {
		checksum += rowID(key, value)
	}
	s.Check(b.Rows == int64(len(r.cells)) && b.Checksum == checksum,
		"as of %d the ledger has %d rows with checksum %016x; the journal gives %d with %016x", b.At, b.Rows, uint64(b.Checksum), len(r.cells), uint64(checksum))
}

// advance applies the transactions that committed up to a timestamp.
func (r *replay) advance(at int64) {
	for ; r.done < len(r.txns) && r.txns[r.done].at <= at; r.done++ {
		for _, w := range r.txns[r.done].writes {
			switch {
			case r.off[r.done] && w.kind != left:
			case w.kind == add:
				r.cells[w.key] += w.value
			case w.kind == derived:
				r.derived[w.key] += w.value
			default:
				r.cells[w.key] = w.value
			}
		}
	}
}

// rewind switches transactions, and works every key out again.
func (r *replay) rewind(w Rewind) (e Effect) {
	switch {
	case w.Undo:
		e = r.bringBack()
	case w.Dependents:
		e = r.takeBackWithDependents()
	default:
		e = r.takeBack()
	}
	clear(r.cells)
	clear(r.derived)
	r.done = 0
	r.advance(w.At - 1)
	return e
}

// imagine returns the ledger as it would be if a rewind had committed just after an earlier timestamp.
func (r *replay) imagine(w Rewind, at int64) *replay {
	other := &replay{txns: r.txns, off: slices.Clone(r.off), cells: map[uint64]int64{}, derived: map[uint64]int64{}}
	other.advance(at)
	w.At = at + 1
	other.rewind(w)
	return other
}

// keySet is some of the keys that a repair may switch.
type keySet map[uint64]struct{}

// include adds the keys that t writes, or only those that it puts.
func (s keySet) include(t txn, putsOnly bool) {
	for _, w := range t.writes {
		if w.kind == put || w.kind == add && !putsOnly {
			s[w.key] = struct{}{}
		}
	}
}

// meets reports whether t writes any of the keys, or puts any.
func (s keySet) meets(t txn, putsOnly bool) bool {
	return slices.ContainsFunc(t.writes, func(w write) bool {
		_, in := s[w.key]
		return in && (w.kind == put || !putsOnly)
	})
}

// takeBack switches off each bad transaction, unless one that stays has since put a key that it wrote.
func (r *replay) takeBack() (e Effect) {
	putSince := keySet{}
	for i, t := range slices.Backward(r.txns[:r.done]) {
		switch {
		case r.off[i]:
		case t.bad && !putSince.meets(t, false):
			r.off[i], e.Undone = true, e.Undone+1
		default:
			if putSince.include(t, true); t.bad {
				e.Kept = append(e.Kept, t.at)
			}
		}
	}
	slices.Reverse(e.Kept)
	return e
}

// takeBackWithDependents switches off every bad transaction, and each that puts a key which one of those, or of these, wrote.
func (r *replay) takeBackWithDependents() (e Effect) {
	tainted := keySet{}
	for i, t := range r.txns[:r.done] {
		if r.off[i] || !t.bad && !tainted.meets(t, true) {
			continue
		}
		if r.off[i] = true; t.bad {
			e.Undone++
		} else {
			e.Discarded = append(e.Discarded, t.at)
		}
		tainted.include(t, false)
	}
	return e
}

// bringBack undoes the first repair. In commit order each transaction returns, unless a key that it wrote has
// been put since, or it puts a key over a write that is still off.
func (r *replay) bringBack() (e Effect) {
	lastPut := map[uint64]int64{}
	for i := max(0, slices.Index(r.off, true)); i < r.done; i++ {
		for _, w := range r.txns[i].writes {
			if w.kind == put && !r.off[i] {
				lastPut[w.key] = r.txns[i].at
			}
		}
	}
	stillOff := keySet{}
	for i, t := range r.txns[:r.done] {
		switch {
		case !r.off[i]:
		case stillOff.meets(t, true) || slices.ContainsFunc(t.writes, func(w write) bool { return lastPut[w.key] > t.at }):
			stillOff.include(t, false)
			e.Kept = append(e.Kept, t.at)
		default:
			r.off[i], e.Undone = false, e.Undone+1
		}
	}
	return e
}
