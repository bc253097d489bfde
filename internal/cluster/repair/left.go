package repair

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The keys that a rewind leaves are read only to see that its transactions wrote nowhere else. Someone who pins the
// damage does not pin those, and must still be able to repair it. So if their history has gone, the plan looks in the keys
// that are pinned, and refuses a transaction that it finds there. The others are unchecked: they are taken back, and counted and listed as cut.

// left is what a plan knows of the keys that it leaves.
type left struct {
	// leftRead is how far they have been read, unless leftGone says that their history is too old.
	leftRead int64
	leftGone bool
	// pinnedRead is how far the pinned keys have been searched instead.
	pinnedRead int64
	// As of the last Solve, unchecked are among the account's Outside, and uncheckedCuts among its Cut.
	unchecked     uint64
	uncheckedCuts []transaction
}

func (p *Plan) readLeft(ctx context.Context, at int64) error {
	since := p.leftRead
	if len(p.Leave) == 0 || p.Rule.GetUndoes() != 0 || at <= since || p.leftGone {
		return nil
	}
	p.leftRead = at
	err := p.readChains(ctx, Reading{p.Leave, at}, &pb.ChainsQuery{Since: since, Tally: true}, p.take)
	if !pb.Is(err, pb.Code_TOO_OLD) || len(keys.Subtract(p.Spans, p.pinnedAt(p.To))) > 0 { // then the spans' history is going too
		return err
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.leftGone, p.leftParts = true, nil
	return nil
}

// countUnchecked adds to the account the transactions whose other writes may be in left keys that cannot be read.
func (p *Plan) countUnchecked(ctx context.Context) error {
	p.unchecked, p.uncheckedCuts = 0, nil
	if !p.leftGone || !p.Rule.Selective() || p.cuts {
		return nil
	}
	if when := p.whenOutside(); when.last > p.pinnedRead {
		when.first, p.pinnedRead = max(when.first, p.pinnedRead+1), when.last
		if err := p.searchIn(ctx, p.pinnedAt(when.first-1), when); err != nil {
			return err
		}
	}
	for t := range p.wroteOutside() {
		if p.census.entry(t).flags&wasFound != 0 {
			continue
		}
		p.unchecked++
		if n, _ := p.find(t); !p.exceptions.has(n) { // or it is listed as discarded
			p.uncheckedCuts = append(p.uncheckedCuts, t)
		}
	}
	p.account.Undone -= uint64(len(p.uncheckedCuts))
	p.account.Cut += uint64(len(p.uncheckedCuts))
	return nil
}

// pinnedAt returns the keys that pins keep readable at a timestamp.
func (p *Plan) pinnedAt(at int64) []*pb.Span {
	if p.env.Policy == nil {
		return nil
	}
	var spans []*pb.Span
	for _, pin := range p.env.Policy().GetPins() {
		if pin.At <= at {
			spans = append(spans, pin.Spans...)
		}
	}
	return keys.Normalize(spans)
}
