package repair

import (
	"context"
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A version records how many its transaction wrote, but not where. So a short count shows that a transaction also
// wrote outside the spans, and only a search of the other keys at its timestamp shows where. Disk format 1
// recorded no counts, so its transactions are always searched for.

// outside is what searches have found.
type outside struct {
	// found has the prefix of each write.
	found []edge
	// searched says that the transactions without a count have been looked for, and unsearched why that failed.
	searched   bool
	unsearched error
}

const (
	// locateWindow is how much time, from the first transaction that wrote outside, is searched to say where.
	locateWindow = int64(time.Second / time.Microsecond)
	// locateTimeout bounds that search, since it is only advice.
	locateTimeout = 5 * time.Second
	maxFound      = 1 << 20
)

// countOutside completes an account with the transactions that are taken back though they also wrote elsewhere.
func (p *Plan) countOutside(ctx context.Context) error {
	if p.Rule.GetUndoes() != 0 || p.Rule.UndoesFormat1() {
		return nil
	}
	if first, last := p.window(p.concerned.and(p.uncounted)); last != 0 && !p.searched {
		p.searched = true
		if err := p.search(ctx, first, last); pb.Is(err, pb.Code_TOO_OLD) {
			p.unsearched = err
		} else if err != nil {
			return err
		}
	}
	// The left keys are not fenced, and a read there may wait for a transaction that waits for the fence. So they are
	// read only if it matters.
	_, last := p.window(p.going().and(p.short))
	if err := p.readLeft(ctx, last); err != nil {
		return err
	}
	a, outside := p.account, p.going().and(p.short)
	if a.Outside = outside.count(); p.cuts {
		p.cut = p.cut.or(outside)
		a.Undone, a.Cut = a.Undone+a.Cut-p.cut.count(), p.cut.count()
	}
	p.nameOutside(outside)
	return nil
}

// window returns the first and last timestamps of some transactions. last is 0 if there are none.
func (p *Plan) window(nodes bitset) (first, last int64) {
	first = math.MaxInt64
	for n := range nodes.all() {
		first, last = min(first, p.nodes.at(n).at), max(last, p.nodes.at(n).at)
	}
	return first, last
}

// Locate tries to add to the account where its transactions wrote outside the spans.
func (p *Plan) Locate(ctx context.Context) {
	if p.account.Outside == 0 || len(p.account.OutsidePrefixes) > 0 {
		return
	}
	ctx, cancel := p.env.Runtime.WithTimeout(ctx, locateTimeout)
	defer cancel()
	outside := p.going().and(p.short)
	first, last := p.window(outside)
	_ = p.search(ctx, first, min(last, first+locateWindow)) // what it has found by then is still true
	p.nameOutside(outside)
}

func (p *Plan) nameOutside(outside bitset) {
	counts := make([]uint64, len(p.prefixes.names)+1)
	for _, write := range p.found {
		if outside.has(write.to) {
			counts[write.prefix]++
		}
	}
	p.account.OutsidePrefixes = p.prefixes.top(counts)
}

// search reads the other keys for the writes of the plan's transactions, from first to last.
func (p *Plan) search(ctx context.Context, first, last int64) error {
	others := keys.Subtract(keys.Subtract([]*pb.Span{keys.All()}, p.Spans), p.Leave)
	if len(others) == 0 {
		return nil
	}
	return p.readChains(ctx, Reading{others, last}, &pb.ChainsQuery{To: first - 1, Tally: true}, func(_ *part, _ *pb.ChainsQuery, page *chain.Page) error {
		start := 0
		for _, head := range page.Chains {
			for _, w := range page.Writes[start:head.End] {
				if n, _ := p.find(w.Txn, w.At); n != root {
					if p.short.set(n, true); len(p.found) < maxFound {
						p.found = append(p.found, edge{to: n, prefix: p.prefixes.of(head.Key)})
					}
				}
			}
			start = head.End
		}
		return nil
	})
}
