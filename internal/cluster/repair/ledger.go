package repair

import (
	"bytes"
	"math"
	"slices"
	"sort"
	"unsafe"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// ledger is what the plan knows of one key: its value as far as that is certain, and the writes above that.
// Most keys give their edges and are forgotten. One is kept if its value matters: if an add may fail to replay,
// the account may have to name it, or it is too long for a reader to replay.
type ledger struct {
	key  []byte
	base chain.Value
	// fold, if set, lies between them.
	fold *folded
	// Of very many steps all but the last few are in earlier. An index counts those first.
	earlier *spill.List[step]
	steps   []step
	long    bool
	// put says that it has a write that is no add, or an add that is held or tied.
	put bool
	// gone says that one of its writes is surely switched off.
	gone bool
	// moved says that the writes so far are surely not those that a returning put above them was made on.
	moved bool
	// A put that is on builds on the steps from sinceOn, and one that may return rests on those from sinceReturning.
	// Earlier steps are linked through the put that stands there.
	sinceOn, sinceReturning int

	// numeric says that the key has an add or a negative number.
	numeric bool
	// An add can fail to replay only if the key has been text, or its numbers together are this large.
	text      bool
	magnitude uint64

	prefix uint32
	// marks has the adds that the last Solve could not replay.
	marks []uint64
	// result is as of the last Solve, and staged as the ranges have it.
	result, staged *pb.Replayed
}

// step is a write whose fate is open, or an add that stays above one.
type step struct {
	at     int64
	number int64
	node   uint32
	kind   chain.Kind
	role   chain.Role
	// recent says that it came after the rewind's To. moved is the ledger's, beneath it.
	recent, moved bool
}

// ledgers are the keys that a plan keeps.
type ledgers struct {
	byKey map[string]*ledger
	kept  []*ledger
	filed filed
	// A ledger has at most mostSteps in memory between two pages. It is 0 until the first has come.
	mostSteps int
	// long is sorted unless unsorted is set. Readings share it, so it is then replaced.
	long     []*ledger
	unsorted bool
	scratch  ledger
	folds
	bytes int64
}

const (
	stepBytes   = int(unsafe.Sizeof(step{}))
	ledgerBytes = int(unsafe.Sizeof(ledger{})) + 64
)

// open starts on a chain.
func (ls *ledgers) open(in *chain.Head) *ledger {
	if l := ls.byKey[string(in.Key)]; l != nil && in.Form&chain.Continued != 0 {
		ls.bytes -= int64(cap(l.steps) * stepBytes)
		return l
	}
	ls.scratch = ledger{key: in.Key, base: in.Base, steps: ls.scratch.steps[:0], long: in.Form&chain.Long != 0}
	if ls.scratch.note(in.Base.Kind, in.Base.Number); in.Fold != nil {
		ls.scratch.fold, ls.scratch.numeric, ls.scratch.magnitude = &folded{Fold: *in.Fold}, true, in.Fold.Magnitude
		ls.bytes += foldedBytes
	}
	return &ls.scratch
}

// close keeps a ledger if it is needed, in place of any that its key had.
func (ls *ledgers) close(l *ledger) {
	if l == &ls.scratch {
		kept := ls.byKey[string(l.key)]
		switch ls.filed.drop(l.key); {
		case kept != nil:
			kept.forgetEarlier()
			ls.bytes -= int64(cap(kept.steps) * stepBytes)
		case l.long || l.fold != nil || l.numeric && (l.gone || len(l.steps) > 0):
			if !l.long && l.fold == nil && !l.fragile() {
				ls.filed.add(l)
				return
			} else if ls.byKey == nil {
				ls.byKey = map[string]*ledger{}
			}
			kept = &ledger{key: bytes.Clone(l.key)}
			ls.byKey[string(l.key)], ls.kept = kept, append(ls.kept, kept)
			ls.bytes += int64(ledgerBytes + 2*len(l.key))
		default:
			return
		}
		if l.long && !kept.long {
			ls.long, ls.unsorted = append(ls.long, kept), true
		}
		l.key, l.staged, l.long = kept.key, kept.staged, l.long || kept.long
		*kept, l = *l, kept
		l.steps = slices.Clone(l.steps)
	}
	if n := len(l.steps) - 1; n >= ls.mostSteps {
		if l.earlier == nil {
			l.earlier = new(spill.Make[step](ls.filed.steps.Store(), 0))
		}
		l.earlier.Append(l.steps[:n])
		l.steps = slices.Clone(l.steps[n:])
	}
	if ls.bytes += int64(cap(l.steps) * stepBytes); l.fold != nil && !l.fold.spoiled && (l.put || l.fragile()) {
		l.fold.spoiled, ls.spoiled = true, append(ls.spoiled, l)
	}
}

func (l *ledger) forgetEarlier() {
	if l.earlier != nil {
		l.earlier.Free()
	}
}

// length counts the steps.
func (l *ledger) length() int {
	if l.earlier == nil {
		return len(l.steps)
	}
	return l.earlier.Len() + len(l.steps)
}

func (l *ledger) step(i int) step {
	if last := i - (l.length() - len(l.steps)); last >= 0 {
		return l.steps[last]
	}
	return l.earlier.Get(i)
}

func (ls *ledgers) sortedLong() []*ledger {
	if ls.unsorted {
		ls.long = slices.SortedFunc(slices.Values(ls.long), byKey)
		ls.unsorted = false
	}
	return ls.long
}

func byKey(a, b *ledger) int { return bytes.Compare(a.key, b.key) }

// within returns those of a sorted list that are in a span.
func within(sorted []*ledger, span *pb.Span) []*ledger {
	sorted = sorted[sort.Search(len(sorted), func(i int) bool { return bytes.Compare(sorted[i].key, span.Start) >= 0 }):]
	return sorted[:sort.Search(len(sorted), func(i int) bool { return !keys.Below(sorted[i].key, span.End) })]
}

func (l *ledger) note(kind chain.Kind, number int64) {
	l.numeric = l.numeric || kind == chain.Add || number < 0
	l.text = l.text || kind == chain.Text
	size := chain.Size(number)
	l.magnitude = min(l.magnitude, math.MaxUint64-size) + size
}

// follow takes a key's next write, whose fate node n decides. Unless it is new, the graph has its edges already.
func (p *Plan) follow(l *ledger, w *chain.Write, n uint32, isNew, recent bool) {
	s := step{at: w.At, number: w.Number, node: n, kind: w.Kind, role: w.Role, recent: recent, moved: l.moved}
	l.put = l.put || w.Kind != chain.Add || w.Overruled()
	if w.Overruled() {
		p.link(root, n, p.prefixOf(l))
		p.rulings.overruled = true
	}
	if w.Kind != chain.Add && w.Role != chain.StaysOff && w.Role != chain.Goes && isNew {
		from := l.sinceOn
		if w.Role == chain.Returns {
			from = l.sinceReturning
		}
		s.eachEdge(l, from, l.length(), func(from uint32, to step) { p.link(from, to.node, p.prefixOf(l)) })
	}
	if w.Kind == chain.Pass {
		if w.Role == chain.StaysOn {
			l.sinceOn = l.length()
		}
		return
	}
	l.moved, l.gone = l.moved || w.Moved, l.gone || w.Role == chain.Goes
	if w.Role == chain.StaysOff || w.Role == chain.Goes {
		return
	}
	switch l.note(w.Kind, w.Number); {
	case w.Role == chain.StaysOn && (w.Kind != chain.Add || len(l.steps) == 0 && l.fold == nil):
		// Nothing beneath a put that stays can be switched.
		l.base.Apply(w.Kind, w.At, w.Number, recent)
		l.forgetEarlier()
		l.moved, l.steps, l.sinceOn, l.sinceReturning = l.moved || len(l.steps) > 0, l.steps[:0], 0, 0
		return
	case w.Role == chain.StaysOn && l.magnitude <= math.MaxInt64 && len(l.steps) > 0 && l.steps[len(l.steps)-1].absorbs(s):
		return
	case w.Kind == chain.Add:
	case w.Role == chain.Returns:
		l.sinceReturning = l.length()
	default:
		l.sinceOn = l.length()
	}
	l.steps = append(l.steps, s)
}

// absorbs merges two adds that stay. They must be too small to overflow, so that if they cannot be replayed it is the first that fails.
func (s *step) absorbs(next step) bool {
	ok := s.role == chain.StaysOn && s.recent == next.recent && (s.number < 0) == (next.number < 0)
	if ok {
		s.number += next.number
	}
	return ok
}

// eachEdge gives the edges that come of s building on a ledger's steps in [first, end). If s is on, they stay as they
// are. If s is to return, it can do so only if all of them are switched back.
func (s step) eachEdge(l *ledger, first, end int, link func(from uint32, to step)) {
	if s.role == chain.Returns && s.moved {
		link(root, s)
		return
	}
	for i := first; i < end; i++ {
		switch b := l.step(i); {
		case !b.role.Open():
		case s.role == chain.Returns:
			link(b.node, s)
		default:
			link(s.node, b)
		}
	}
}

func (p *Plan) prefixOf(l *ledger) uint32 {
	if l.prefix == 0 && len(l.key) > 0 { // a span delete by itself has no key
		l.prefix = p.prefixes.of(l.key)
	}
	return l.prefix
}

// fragile reports whether an add could fail to replay.
func (l *ledger) fragile() bool { return l.numeric && (l.text || l.magnitude > math.MaxInt64) }

// replay returns a key's value given the exceptions, and whether any of its writes is switched. It stops at
// the first add that cannot be replayed, and returns its index, or else -1. Unless returns is set, nothing returns.
func (p *Plan) replay(l *ledger, exceptions bitset, returns bool) (v chain.Value, switched bool, stuck int) {
	if v = l.base; l.fold != nil {
		v, switched = p.replayFolded(l, exceptions)
	}
	switched = switched || l.gone
	// Where dependents are discarded, a write that returns was never off.
	returnsFromOff := p.Rule.GetUndoes() != 0
	for i := range l.length() {
		s := l.step(i)
		on := s.role.Ends(exceptions.has(s.node)) && (returns || s.role != chain.Returns)
		switched = switched || on == (s.role == chain.Returns && returnsFromOff)
		if on && !v.Apply(s.kind, s.at, s.number, s.recent) {
			return v, switched, i
		}
	}
	return v, switched, -1
}
