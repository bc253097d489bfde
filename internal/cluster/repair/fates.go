package repair

import (
	"iter"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/spill"
)

// standing is the fate of a transaction, and how many of its writes stay. It is zero for one that is switched whole.
type standing struct {
	fate    pb.Transaction_Fate
	staying uint32
}

func (s standing) listed() bool { return s != standing{} }

// fates has the standings of the transactions of a rewind that cuts. Each lies in the two numbers of an entry.
type fates struct{ slots }

func standingIn(e entry) standing { return standing{pb.Transaction_Fate(e.missing), e.flags} }

func (f *fates) of(t transaction) standing      { return standingIn(f.get(t)) }
func (f *fates) note(t transaction, s standing) { f.set(entry{t, int32(s.fate), s.staying}) }

// all yields those that are listed.
func (f *fates) all() iter.Seq2[transaction, standing] {
	return func(yield func(transaction, standing) bool) {
		for e := range f.entries.All() {
			if s := standingIn(e); s.listed() && !yield(e.transaction, s) {
				return
			}
		}
	}
}

// cutting is what findCuts has worked out, for the exceptions in counted.
type cutting struct {
	counted bitset
	// totals counts the transactions of each fate.
	totals map[pb.Transaction_Fate]uint64
	// torn are the transactions that countTorn has since added to the fates.
	torn spill.List[transaction]
}

// findCuts goes from the writes that stay to their transactions. An undo switches no write that was made after its first reading,
// so it takes only the exceptions that have changed. It may have millions, and is solved inside its fence too.
func (p *Plan) findCuts() {
	c := &p.cutting
	if c.totals == nil || p.Rule.Undoes == 0 {
		p.fates.entries.Free()
		*c = cutting{totals: make(map[pb.Transaction_Fate]uint64), torn: spill.Make[transaction](p.tables, 0)}
		p.fates = fates{slots{entries: spill.Make[entry](p.tables, 0)}}
	}
	for c.torn.Len() > 0 {
		p.fates.note(c.torn.Pop(), standing{})
	}
	for n := range p.exceptions.xor(c.counted).all() {
		t := p.transactionOf(n)
		s := p.fates.of(t)
		if s.staying > 0 {
			c.totals[s.fate]--
		}
		if p.exceptions.has(n) {
			s.staying++
		} else if s.staying--; s.staying == 0 {
			p.fates.note(t, standing{})
			continue
		}
		if s.fate = pb.Transaction_CUT; s.staying == p.census.switches(t) {
			s.fate = pb.Transaction_KEPT
		}
		p.fates.note(t, s)
		c.totals[s.fate]++
	}
	c.counted = p.exceptions
	p.account.Kept, p.account.Cut = c.totals[pb.Transaction_KEPT], c.totals[pb.Transaction_CUT]
}
