package repair

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

const (
	// namedKeys is how many keys an account names in each list, and namedBytes bounds them, since a job's record holds it.
	namedKeys  = 100
	namedBytes = 8 << 10
	// maxMarkWork bounds the steps replayed in search of adds that fail. Each round finds one for a key, so a million
	// adds on top of text would take a million rounds.
	maxMarkWork = 200_000_000
)

// Solve works out the exceptions and the account, as of what has been read.
func (p *Plan) Solve(ctx context.Context) error {
	return inStep(ctx, p, func(ctx context.Context) error {
		err := solve(ctx, p)
		return cmp.Or(tablesFailed(p), err)
	})
}

func solve(ctx context.Context, p *Plan) error {
	defer Lap(ctx, "solve")
	defer func() { p.worth.took = Worth(p) }()
	if err := p.checkRuleSize(ctx); err != nil {
		return err
	}
	if err := p.unfold(ctx); err != nil {
		return err
	}
	p.scratch = ledger{} // a long chain may have made it large
	p.freeDescribed()
	p.account, p.described, p.unchecked = &pb.Account{Ruled: p.rulings.heeded}, described{}, 0
	holding, err := p.findExceptions()
	if err != nil {
		return err
	} else if len(p.outward.unsuspected(&p.graph, p.exceptions)) > 0 { // nothing that comes later should lead to an earlier one
		return ErrStale
	}
	if err := p.followExceptions(ctx); err != nil {
		return err
	}
	if p.cuts { // it names each transaction that it cuts
		if err := p.holdCut(ctx); err != nil {
			return err
		}
	}
	p.account.Holding = p.prefixes.top(holding)
	p.replayAll()
	p.countTransactions()
	p.account.Overruled = p.rulings.overruled && p.rulings.heeded && p.rulings.apply(p)
	if err := p.countOutside(ctx); err != nil {
		return err
	}
	p.account.Unchecked = p.unchecked
	if err := p.checkMislaid(ctx); err != nil {
		return err
	}
	return p.checkFormat1(ctx)
}

// Account returns the account as of the last Solve, or nil while a step is running. It is not changed afterwards, except by Locate.
func (p *Plan) Account() *pb.Account {
	if p.running != nil {
		return nil
	}
	return p.account
}

// findExceptions sets those, and counts them by the prefix through which each was first reached.
//
// It makes each add that cannot be replayed build on the writes beneath it, as a put does. It marks the
// first of each key, all keys at once, until none is left. An undo first does so for what it takes back, and then
// for what returns.
//
// Marks depend on the exceptions, and later writes can make one needless. So they are found afresh each time.
func (p *Plan) findExceptions() (holding []uint64, _ error) {
	holding, p.exceptions = slices.Clone(p.holding), slices.Clone(p.firm)
	fragile := slices.DeleteFunc(slices.Clone(p.kept), func(l *ledger) bool { return !l.fragile() })
	extra, work := map[uint32][]edge{}, 0
	for _, l := range fragile {
		l.marks = nil
	}
	for _, role := range []chain.Role{chain.Leaves, chain.Returns} {
		for again := true; again; {
			var reached []edge
			again = false
			for _, l := range fragile {
				_, _, stuck := p.replay(l, p.exceptions, role == chain.Returns)
				if work += l.length(); stuck < 0 {
					continue
				}
				if again = true; work > maxMarkWork {
					return nil, pb.Errorf(pb.Code_LIMIT, "too many adds to %s would have no number beneath them: leave that key, or keep the dependents", p.env.nameOf(l.key))
				}
				l.marks = append(l.marks, chain.Mark(l.key, l.step(stuck).at, role))
				l.step(stuck).eachEdge(l, 0, stuck, func(from uint32, to step) {
					switch e := (edge{to: to.node, next: from, prefix: p.prefixOf(l)}); {
					case to.role != role:
					case p.exceptions.has(from):
						reached = append(reached, e)
					default:
						extra[from] = append(extra[from], e)
					}
				})
			}
			before := p.exceptions.count()
			for _, e := range reached {
				p.spread(p.exceptions, &holding, extra, e)
			}
			if again && p.exceptions.count() == before {
				return nil, pb.Errorf(pb.Code_LIMIT, "an add would have no number beneath it, whatever is kept: use a rewind without a filter")
			}
		}
	}
	p.exceptions.set(root, false)
	return holding, nil
}

// replayAll works out the value of every key that is kept.
func (p *Plan) replayAll() {
	a, erased := p.account, p.env.Erased()
	for l := range p.eachLedger() {
		v, switched, _ := p.replay(l, p.exceptions, true)
		if switched && v.Negative() && !keys.Has(erased, l.key) {
			a.Negative, a.NegativeKeys = a.Negative+1, nameKey(a.NegativeKeys, l.key)
		}
		if switched && v.AddsOnly && !keys.Has(erased, l.key) {
			a.AddsOnly, a.AddsOnlyKeys = a.AddsOnly+1, nameKey(a.AddsOnlyKeys, l.key)
		}
		if !l.long {
			continue
		}
		if l.result = (&pb.Replayed{Key: l.key, Switched: switched, From: v.From}); !switched {
			l.result.From = 0
		} else if v.From == 0 {
			l.result.Number = v.Number
		}
	}
	for _, named := range []*[][]byte{&a.NegativeKeys, &a.AddsOnlyKeys} {
		size := 0
		*named = slices.DeleteFunc(*named, func(key []byte) bool { size += len(key); return size > namedBytes })
	}
}

// nameKey adds a key to a sorted list of the lowest few.
func nameKey(named [][]byte, key []byte) [][]byte {
	if i, _ := slices.BinarySearchFunc(named, key, bytes.Compare); i < namedKeys {
		named = slices.Insert(named, i, bytes.Clone(key))
	}
	return named[:min(len(named), namedKeys)]
}

func (p *Plan) discards() bool { return p.Rule.GetDependents() == pb.Rule_UNDO }

// countTransactions totals the transactions by fate.
func (p *Plan) countTransactions() {
	a, all := p.account, p.census.totals()
	a.LastChosen = p.census.lastChosen
	switch {
	case !p.Rule.Selective():
	case p.discards():
		a.Undone, a.Discarded = all.concerned-all.returning, p.exceptions.count()
	case p.cuts:
		if p.findCuts(); p.Rule.Undoes != 0 {
			p.countTorn()
		}
		a.Undone = all.concerned - a.Kept - a.Cut
	default:
		a.Kept = p.exceptions.count()
		a.Undone = all.concerned - a.Kept
	}
}

// holdCut gives entries to the short transactions that a rewind may cut.
func (p *Plan) holdCut(ctx context.Context) error {
	switch {
	case p.switchedGone:
		return p.holdAll(ctx)
	case p.Rule.Undoes != 0: // it cuts only those that a search has found
		return nil
	}
	return p.hold(ctx, func(s *slice) bool { return s.others.short > 0 })
}

// goes reports whether a rewind that is no undo takes back any of a transaction that it concerns.
func (p *Plan) goes(t transaction) bool {
	if p.cuts {
		s := p.fates.of(t)
		return !s.listed() || s.fate == pb.Transaction_CUT
	}
	n, _ := p.find(t)
	if p.discards() {
		return t.txn&chain.Returning == 0 || p.exceptions.has(n)
	}
	return !p.exceptions.has(n)
}

// Refusal says why the rewind must not commit as last solved, or returns nil. maxDiscards may be nil.
func (p *Plan) Refusal(maxDiscards *uint64) *pb.Error {
	switch a := p.account; {
	case p.exposed:
		return errUnmended
	case p.Rule.GetDependents() == pb.Rule_CUT || !p.Rule.Selective():
	case p.namesByTime() && a.Undone+a.Kept+a.Cut > 1:
		return pb.Errorf(pb.Code_REFUSED, "%s share the timestamp %d: to take back one, name it by the id that the list of transactions gives it; "+
			"to take back all, go back a microsecond further", text.Count(a.Undone+a.Kept+a.Cut, "chosen transaction"), p.To+1)
	case a.Cut > 0:
		return pb.Errorf(pb.Code_REFUSED, "some of the rewind's keys have been written since, and it was made before Ebb recorded what is needed "+
			"to keep transactions whole: let the undo cut them, to put back the other keys")
	case p.unsearched != nil:
		return pb.Errorf(pb.Code_REFUSED, "some transactions did not record how many keys they wrote, and the history outside the spans cannot be "+
			"searched (%v): let the rewind cut them, or use one without a filter", p.unsearched)
	case a.Outside > p.unchecked:
		return pb.Errorf(pb.Code_REFUSED, "%s to be taken back also wrote outside the spans: widen the spans, leave those keys, or let the rewind cut them",
			text.Count(a.Outside-p.unchecked, "transaction"))
	case a.Outside > 0:
		return pb.Errorf(pb.Code_REFUSED, "%s to be taken back also wrote outside the spans, and the history that would show whether only in the keys to leave is gone: "+
			"leave every key that is not pinned, or let the rewind cut them", text.Count(a.Outside, "transaction"))
	case p.unmendable:
		return errUnmendable
	case p.doubt != nil:
		return p.doubt
	case maxDiscards != nil && a.Discarded > *maxDiscards:
		return pb.Errorf(pb.Code_REFUSED, "%s would be discarded, and the limit is %d", text.Count(a.Discarded, "good transaction"), *maxDiscards)
	}
	return nil
}

// namesByTime reports whether the rewind asks for "the transaction at" a timestamp, with all that builds on it.
func (p *Plan) namesByTime() bool {
	f := p.Rule.GetFilter()
	return p.discards() && f.GetUntil() == p.To+1 && !f.ByID()
}
