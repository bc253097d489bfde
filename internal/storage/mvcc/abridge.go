package mvcc

import (
	"math"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A busy account has millions of good writes above a few bad ones. No rewind can tell those apart, so an abridged chain does not:
//
//	stored      bad +7   +1   +1   +1   bad +7   put 5   +1   put 9   put 2   +1   +1
//	abridged    bad +7   +3             bad +7   put 5                put 2   +2
//
// A stretch is consecutive writes that the caller has no Need of, that no selective rewind has concerned, and that have no rewind
// and no rewind's To between them. So they are on or off together. Its runs of adds become one link each, which has the time and
// the writer of the oldest. Of its puts, the oldest builds on what lies beneath and the newest gives the value, so all between goes.
//
// Each add stores its result, so a run's sum follows from its two ends. The index says how far back those may be: see change_index_adds.go.

// Need is some writes that an abridged chain must have one by one. No link stands for writes on both sides of After, or of UpTo.
type Need struct {
	// It has the writes in (After, UpTo] that Filter chooses, or all if that is nil, and that Only accepts, if it is set.
	After, UpTo int64
	Filter      *pb.Filter
	Only        func(*chain.Write) bool
	// Whatever their time, it also has those that Suspects has, if that is set, and that the rewind with the timestamp Undone switched.
	Suspects *pb.Suspects
	Undone   int64
	// Switched adds those that any rewind has switched, Puts every put, and Guarded every write that has premises.
	Switched, Puts, Guarded bool
}

// ConcernOf returns the writes to which Chain.Assign gives a say in a rewind.
func ConcernOf(to int64, r *pb.Rule) Need {
	switch {
	case r.GetUndoes() != 0:
		return Need{Undone: r.Undoes}
	case r.Selective() && r.Dependents != pb.Rule_UNDO:
		return Need{After: to, UpTo: math.MaxInt64, Filter: r.Filter}
	case r.GetSuspects() != nil: // any put may turn out to be discarded
		return Need{After: to, UpTo: math.MaxInt64, Filter: r.Filter, Suspects: r.Suspects, Puts: true}
	}
	return Need{After: to, UpTo: math.MaxInt64, Switched: !r.Selective()}
}

// covers reports whether the need's time has a timestamp.
func (n *Need) covers(at int64) bool { return n.After < at && at <= n.UpTo }

func (n *Need) has(w *chain.Write, s *Stored) bool {
	return n.covers(w.At) && (n.Filter == nil || w.Chosen(n.Filter)) && (n.Only == nil || n.Only(w)) ||
		n.Suspects != nil && n.Suspects.Has(w.At) || n.Puts && w.Kind != chain.Add || n.Guarded && len(s.Premises) > 0
}

// smallNumber bounds the results of the adds in a run. So whatever lies beneath it, no part of a run adds as much as twice this.
const smallNumber = 1 << 61

// IsSmallAdd reports whether an add with a result may be part of a run.
func IsSmallAdd(amount, result int64) bool {
	return chain.Size(result) < smallNumber && chain.Size(amount) < smallNumber/2
}

// resultOf returns that of a version that may be part of a run.
func resultOf(s *Stored) (result int64, small bool) {
	if !s.Added || s.severalLinks() {
		return 0, false
	}
	_, result = chain.KindOf(s.Exists, s.Value)
	return result, IsSmallAdd(s.Amount, result)
}

// abridger shortens what replay finds, as it goes down one key.
type abridger struct {
	// needs are the caller's, and then those of the switches that it has seen. named has the timestamps that those switched, in order.
	needs []Need
	seen  int
	named []int64
	// The present stretch has only writes above bound. put is the index of its newest put among the links, or 0.
	// merged is how many adds its runs have taken since the last leap.
	bound       int64
	put, merged int
	// shortened says that some link stands for several writes, and summed that one is a run.
	shortened, summed bool
	leaper
}

func (a *abridger) reset(after int64, needs []Need) {
	*a = abridger{needs: append(append(a.needs[:0], needs...), Need{After: after}), named: a.named[:0], bound: math.MaxInt64}
}

// Abridged is Chain, but beneath the newest few writes it has only what the needs and the key's rewinds can tell apart.
func (h *History) Abridged(after, upTo int64, needs ...Need) *chain.Chain {
	if p := h.replayer; p == nil || p.serial != h.serial || p.upTo != upTo || p.Base.From > after {
		if !h.replayAbridged(after, upTo, h.longestChain, needs) {
			h.tooLong()
		}
	}
	return h.trimmed(after)
}

// Abridged is History.Abridged.
func (c *Cursor) Abridged(after, upTo int64, needs ...Need) *chain.Chain {
	if indexed := c.indexedChain(after, upTo); indexed != nil {
		return indexed
	}
	return c.noteBase(c.History.Abridged(after, upTo, needs...))
}

// replayAbridged is replay for Abridged.
func (h *History) replayAbridged(after, upTo int64, longest int, needs []Need) bool {
	p := h.scratch()
	p.abridger.reset(after, needs)
	if !h.descend(after, upTo, longest, true) {
		return false
	} else if p.abridger.summed && mayOverflow(p.Base, p.versions) { // a run would hide at which add
		return h.replay(after, upTo, longest)
	}
	if h.forward(upTo); p.abridger.shortened {
		p.serial = 0 // it serves no other caller
	}
	return true
}

// mayOverflow reports whether any sum could, however the links are switched, and even within a run.
func mayOverflow(base chain.Value, links []chain.Write) bool {
	const room = math.MaxInt64 - 5*smallNumber/2
	largest, added := chain.Size(base.Number), uint64(0)
	for i := range links {
		if size := chain.Size(links[i].Number); links[i].Kind != chain.Add {
			largest = max(largest, size)
		} else if added += size; added > room {
			return true
		}
	}
	return largest+added > room
}

// abridge follows the appending of the stored version that the iterator is on to the links found.
// It returns the timestamp of the version that the iterator is on then.
func (h *History) abridge() int64 {
	p := h.replayer
	a, last := &p.abridger, len(p.versions)-1
	for ; a.seen < len(p.switches); a.seen++ {
		h.abridgeAround(&p.switches[a.seen])
	}
	w := &p.versions[last]
	result, small := resultOf(&h.decoded)
	switch _, named := slices.BinarySearch(a.named, w.At); {
	case named || w.Kind == chain.Absent || w.Kind == chain.Add && !small || slices.ContainsFunc(a.needs, func(n Need) bool { return n.has(w, &h.decoded) }):
		a.bound = math.MaxInt64
	case w.At <= a.bound:
		a.begin(last, w)
	case w.Kind != chain.Add && a.put != 0:
		p.versions, a.shortened = append(p.versions[:a.put+1], *w), true
	case w.Kind != chain.Add:
		a.put = last
	case p.versions[last-1].Kind == chain.Add:
		w.Number += p.versions[last-1].Number
		p.versions, a.shortened, a.summed = append(p.versions[:last-1], *w), true, true
		if a.merged++; a.merged > min(h.reader.abridgeAfter, leapAfter) {
			a.merged = 0
			return h.extendRun(&p.versions[last-1], result-h.decoded.Amount)
		}
	}
	return h.at
}

// begin starts a stretch at a link.
func (a *abridger) begin(index int, w *chain.Write) {
	if a.bound, a.put, a.merged = boundBelow(w.At, a.needs), 0, 0; w.Kind != chain.Add {
		a.put = index
	}
	if i, _ := slices.BinarySearch(a.named, w.At); i > 0 {
		a.bound = max(a.bound, a.named[i-1])
	}
}

// boundBelow returns the latest suspect or end of a need's time that is below a timestamp.
func boundBelow(at int64, needs []Need) (bound int64) {
	for i := range needs {
		if s := needs[i].Suspects; s != nil {
			bound = max(bound, s.Before(at))
		}
		for _, end := range [...]int64{needs[i].After, needs[i].UpTo} {
			if end < at {
				bound = max(bound, end)
			}
		}
	}
	return bound
}

// extendRun gives a run the adds that the index lets it leap over, given the number beneath it. It returns where the iterator is then.
func (h *History) extendRun(run *chain.Write, beneath int64) int64 {
	a := &h.replayer.abridger
	if result, leapt := a.leap(h, a.bound, a.needs); leapt {
		sum := run.Number + beneath - (result - h.decoded.Amount)
		*run = h.writeOf(h.at, &h.decoded)
		run.Number = sum
	}
	return h.at
}

// abridgeAround ends the stretch at a switch, and adds the need that replaying it has.
func (h *History) abridgeAround(s *foundSwitch) {
	a, need := &h.replayer.abridger, Need{After: s.to}
	plain := s.marker == 0 && len(s.switched) == 0 || s.marker != 0 && !h.view.Markers[s.marker-1].Rule.Selective()
	switch {
	case plain && slices.ContainsFunc(a.needs, func(n Need) bool { return n.Switched || n.Undone == s.at }):
		need.UpTo, need.Switched = s.at, true // it may have brought back what an earlier one took
	case plain:
	case s.marker == 0:
		a.named = chain.AppendFlippedTimes(a.named, s.switched)
		slices.Sort(a.named)
	default:
		exceptions := h.exceptions(s.marker - 1)
		rule := h.memos[s.marker-1].rule
		if need = ConcernOf(s.to, rule); rule.Undoes != 0 {
			need.After = s.to
			break
		}
		need = Need{After: s.to, UpTo: s.at, Filter: rule.Filter}
		if narrowed := exceptions.Narrow(rule, s.to, s.at).Suspects; narrowed != nil {
			need.Suspects = &pb.Suspects{Until: math.MaxInt64, Times: narrowed.Times}
		} else if rule.Dependents == pb.Rule_UNDO {
			discarded := func(w *chain.Write) bool {
				return exceptions.Has(chain.Exception{Txn: w.Txn | chain.Returning, At: w.At})
			}
			a.needs = append(a.needs, Need{After: s.to, UpTo: s.at, Only: discarded})
		}
	}
	a.needs, a.bound = append(a.needs, need), math.MaxInt64
}
