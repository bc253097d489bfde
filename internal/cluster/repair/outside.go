package repair

import (
	"context"
	"iter"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A version records how many its transaction wrote, but not where. So a short count shows that a transaction also
// wrote outside the spans, and only a search of the other keys at its timestamp shows where. Disk format 1
// recorded no counts, so its transactions are always searched for.
//
// A span delete may leave no version. So each version also records the sum of its transaction's spans (keys.Sum), and
// the pieces that the ranges have of them must add up to that.

// outside is what searches have found.
type outside struct {
	found []foundWrite
	// wide has the hulls of each transaction's span deletes that reach beyond the prefix in which they start.
	wide map[transaction][]*pb.Span
	// searched says that the transactions without a count have been looked for, and unsearched why that failed.
	searched   bool
	unsearched error
}

type foundWrite struct {
	transaction
	prefix uint32
	// piece marks one of a span delete.
	piece bool
}

const (
	// locateWindow is how much time, from the first transaction that wrote outside, is searched to say where.
	locateWindow = int64(time.Second / time.Microsecond)
	// locateWrites shortens that time, since the search holds its slices.
	locateWrites = 1 << 18
	// locateTimeout bounds that search, since it is only advice.
	locateTimeout = 5 * time.Second
	maxFound      = 1 << 20
	maxWide       = 1 << 12
)

// countOutside completes an account with the transactions that are taken back though they also wrote elsewhere.
func (p *Plan) countOutside(ctx context.Context) error {
	if p.Rule.GetUndoes() != 0 || p.Rule.UndoesFormat1() {
		return nil
	}
	if uncounted := p.census.totals().uncounted; uncounted.last != 0 && !p.searched {
		p.searched = true
		if err := p.search(ctx, uncounted); pb.Is(err, pb.Code_TOO_OLD) {
			p.unsearched = err
		} else if err != nil {
			return err
		}
	}
	// The left keys are not fenced, and a read there may wait for a transaction that waits for the fence. So they are
	// read only if it matters.
	if err := p.readLeft(ctx, p.whenOutside().last); err != nil {
		return err
	}
	var err error
	if p.unchecked, err = p.checkOthers(ctx); err != nil {
		return err
	}
	a := p.account
	a.Outside = p.census.others().leaving // none is an exception, so all are taken back
	for t := range p.wroteOutside() {
		if p.cuts && !p.fates.of(t).listed() {
			a.Undone, a.Cut = a.Undone-1, a.Cut+1
		}
		a.Outside++
	}
	p.nameOutside()
	return nil
}

// wroteOutside yields the transactions that are taken back, and of which the plan has not seen every write, if they have entries.
func (p *Plan) wroteOutside() iter.Seq[transaction] {
	return func(yield func(transaction) bool) {
		for t := range p.census.short() {
			if p.goes(t) && !yield(t) {
				return
			}
		}
	}
}

func (p *Plan) whenOutside() period { return periodOf(p.wroteOutside(), p.census.others().whenLeaving) }

// Locate tries to add to the account where its transactions wrote outside the spans.
func (p *Plan) Locate(ctx context.Context) {
	if p.Account().GetOutside() == 0 || len(p.account.OutsidePrefixes) > 0 {
		return
	}
	ctx, cancel := p.env.Runtime.WithTimeout(ctx, locateTimeout)
	defer cancel()
	when := p.whenOutside()
	when.last = min(when.last, when.first+locateWindow, p.census.endOfWrites(when.first, locateWrites))
	_ = p.search(ctx, when) // what it has found by then is still true
	p.nameOutside()
}

func (p *Plan) nameOutside() {
	counts := make([]uint64, len(p.prefixes.names)+1)
	pieces := map[foundWrite]bool{}
	for _, write := range p.found {
		switch {
		case !p.census.entry(write.transaction).short() || !p.goes(write.transaction):
		case write.piece:
			pieces[write] = true
		default:
			counts[write.prefix]++
		}
	}
	// A span delete counts only where no key stands for its transaction.
	for _, write := range p.found {
		if !write.piece {
			delete(pieces, foundWrite{write.transaction, write.prefix, true})
		}
	}
	for write := range pieces {
		counts[write.prefix]++
	}
	var wide []*pb.Span
	for t, spans := range p.wide {
		if p.census.entry(t).short() && p.goes(t) {
			wide = append(wide, spans...)
		}
	}
	wide = keys.Normalize(wide)
	p.account.OutsidePrefixes, p.account.OutsideSpans = p.prefixes.top(counts), wide[:min(len(wide), namedPrefixes)]
}

// noteIfWide adds to wide, if a chain is a piece of such a span delete.
func (o *outside) noteIfWide(t transaction, head chain.Head) {
	if head.Piece == nil || len(o.wide) >= maxWide {
		return
	}
	hull := &pb.Span{Start: head.Key, End: head.Piece.End}
	if len(head.Key) > 0 && keys.Encloses(keys.Prefix(chain.Prefix(head.Key)), hull) {
		return
	}
	if o.wide == nil {
		o.wide = map[transaction][]*pb.Span{}
	}
	o.wide[t] = append(o.wide[t], hull.CloneVT())
}

// search reads the other keys for the writes of the plan's transactions in a period.
func (p *Plan) search(ctx context.Context, when period) error {
	return p.searchIn(ctx, []*pb.Span{keys.All()}, when)
}

// searchIn is search among some spans.
func (p *Plan) searchIn(ctx context.Context, spans []*pb.Span, when period) error {
	others := keys.Subtract(keys.Subtract(spans, p.Spans), p.Leave)
	if len(others) == 0 {
		return nil
	}
	q := p.withSpanDeletes(&pb.ChainsQuery{To: when.first - 1, Tally: true, Locate: true})
	return p.searchChains(ctx, Reading{others, when.last}, q, func(page *chain.Page) error {
		start := 0
		for _, head := range page.Chains {
			for _, w := range page.Writes[start:head.End] {
				if t := (transaction{w.Txn, w.At}); p.census.found(t) && len(p.found) < maxFound {
					p.found = append(p.found, foundWrite{t, p.prefixes.of(head.Key), head.Piece != nil})
					p.noteIfWide(t, head)
				}
			}
			start = head.End
		}
		return nil
	})
}
