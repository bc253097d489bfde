package repair

import (
	"context"
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The keys that a rewind leaves are read only to see that its transactions wrote nowhere else. Someone who pins the
// damage does not pin those. Once their history has gone, a transaction can still be shown whole in two ways:
//
//   - its writes to them remain, since nothing had replaced them at the window's edge;
//   - every key that is neither in the spans nor left has its history, and it wrote none of those.
//
// Any other is unchecked, and counts as having written outside. Leaving all the keys that are not pinned always gives the second way.
// A transaction that has lost some writes to an erasure is shown whole in that way too.

// left is what a plan knows of the keys that it leaves.
type left struct {
	// leftRead is how far they have been read. leftGone says that unpinned ones have lost their history.
	leftRead int64
	leftGone atomic.Bool
	// leftUnpinned are those that might have, although the spans keep theirs.
	leftUnpinned []*pb.Span
	// othersGone says that a search of the other keys has found their history gone too.
	othersGone bool
}

func (p *Plan) readsLeft() bool { return len(p.Leave) > 0 && p.Rule.GetUndoes() == 0 }

func (p *Plan) readLeft(ctx context.Context, at int64) error {
	since := p.leftRead
	if !p.readsLeft() || at <= since {
		return nil
	}
	p.leftRead = at
	read := func(spans []*pb.Span, remains bool) error {
		if len(spans) == 0 {
			return nil
		}
		return p.readChains(ctx, Reading{spans, at}, &pb.ChainsQuery{Since: since, Tally: true, Remains: remains})
	}
	pinned := p.pinned()
	if len(keys.Subtract(p.Spans, pinned)) > 0 { // if the left keys' history is going, so is that of the spans
		return read(p.Leave, false)
	}
	p.leftUnpinned = keys.Subtract(p.Leave, pinned)
	// A range goes by the highest threshold of the spans that it is asked about. A pin may have been released just now.
	for _, spans := range [][]*pb.Span{p.leftUnpinned, keys.Common(p.Leave, pinned)} {
		if err := read(spans, true); pb.Is(err, pb.Code_TOO_OLD) {
			p.leftGone.Store(true)
		} else if err != nil {
			return err
		}
	}
	return nil
}

// listedLeft returns the left keys whose writes a listing can show.
func (p *Plan) listedLeft() []*pb.Span {
	if p.leftGone.Load() {
		return keys.Subtract(p.Leave, p.leftUnpinned)
	}
	return p.Leave
}

// checkOthers looks in all other keys for the transactions whose missing writes may have been in left ones.
// It returns how many stay unchecked.
func (p *Plan) checkOthers(ctx context.Context) (unchecked uint64, _ error) {
	if !p.leftGone.Load() && !p.mayLackErasedWrites() {
		return 0, nil
	}
	if err := p.holdShort(ctx); err != nil {
		return 0, err
	}
	doubted := func(yield func(transaction) bool) {
		for t := range p.wroteOutside() {
			if p.census.entry(t).flags&wasFound == 0 && !yield(t) {
				return
			}
		}
	}
	if when := periodOf(doubted, period{}); when.last != 0 && !p.othersGone {
		err := p.search(ctx, when)
		if p.othersGone = pb.Is(err, pb.Code_TOO_OLD); p.othersGone { // the pinned keys can still tell where some wrote
			err = p.searchIn(ctx, p.pinned(), when)
		}
		if err != nil && !pb.Is(err, pb.Code_TOO_OLD) {
			return 0, err
		}
	}
	for t := range doubted {
		if p.othersGone {
			unchecked++
		} else {
			p.census.complete(t)
		}
	}
	return unchecked, nil
}

// mayLackErasedWrites reports whether an erasure may have deleted some writes of the plan's transactions. As a rule
// only a pin lets a plan reach back that far. But a span delete goes on deleting hidden keys until they are purged.
func (p *Plan) mayLackErasedWrites() bool {
	e := p.env.erasures()
	return e.GetDue() > 0 && (keys.MayHaveWritesAfter(e.Entries[e.Due-1], p.To) || p.census.totals().sums > 0 && (e.Purged < e.Due || p.To < e.PurgedAt))
}

// pinned returns the keys whose history pins hold back to the rewind's To.
func (p *Plan) pinned() []*pb.Span {
	if p.env.Policy == nil {
		return nil
	}
	return keys.PinnedFor(p.env.Policy().GetPins(), p.Spans, p.Leave, p.To)
}

// searchable is pinned for an undo's search, which believes only what it finds. So it may also try the pins that can let go at any moment.
func (p *Plan) searchable() []*pb.Span {
	if p.env.Policy == nil {
		return nil
	}
	return keys.Pinned(p.env.Policy().GetPins(), p.To, keys.NamedPin, keys.PreviewPin, keys.RewindPin)
}
