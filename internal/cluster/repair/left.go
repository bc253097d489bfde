package repair

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The keys that a rewind leaves are read only to see that its transactions wrote nowhere else. Someone who pins the
// damage does not pin those, and must still be able to repair it. So if their history has gone, the plan looks in the keys
// that are pinned, and refuses a transaction that it finds there. The others are unchecked: they are taken back, and counted and listed as cut.

// left is what a plan knows of the keys that it leaves.
type left struct {
	// leftRead is how far they have been read. leftGone says that some have lost their history, and have been taken out of Leave.
	leftRead int64
	leftGone bool
	// leftLost are those. A search for a later time may still read them, and must not take them for outside.
	leftLost []*pb.Span
	// pinnedRead is how far the pinned keys have been searched instead.
	pinnedRead int64
	// As of the last Solve, unchecked are among the account's Outside, and uncheckedCuts among its Cut.
	unchecked     uint64
	uncheckedCuts []transaction
}

func (p *Plan) readLeft(ctx context.Context, at int64) error {
	since := p.leftRead
	if len(p.Leave) == 0 || p.Rule.GetUndoes() != 0 || at <= since {
		return nil
	}
	p.leftRead = at
	read := func(spans []*pb.Span) error {
		if len(spans) == 0 {
			return nil
		}
		return p.readChains(ctx, Reading{spans, at}, &pb.ChainsQuery{Since: since, Tally: true}, p.take)
	}
	pinned := p.pinnedAt(p.To)
	if len(keys.Subtract(p.Spans, pinned)) > 0 { // if the left keys' history is going, so is that of the spans
		return read(p.Leave)
	}
	kept := keys.Common(p.Leave, pinned)
	if err := read(keys.Subtract(p.Leave, pinned)); pb.Is(err, pb.Code_TOO_OLD) {
		p.Leave, p.leftLost, p.leftGone = kept, keys.Normalize(slices.Concat(p.leftLost, keys.Subtract(p.Leave, pinned))), true
	} else if err != nil {
		return err
	}
	return read(kept)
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

func (p *Plan) pinnedAt(at int64) []*pb.Span {
	if p.env.Policy == nil {
		return nil
	}
	return keys.PinnedByName(p.env.Policy().GetPins(), at)
}
