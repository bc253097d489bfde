package repair

import (
	"context"
	"maps"
	"slices"
	"strconv"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// nameOf returns what a message may call a key.
func (e *Env) nameOf(key []byte) string {
	if erased := keys.Overlapping(e.Erased(), keys.Point(key)); len(erased) > 0 {
		return "an erased key in " + keys.Format(erased[0])
	}
	return strconv.Quote(string(key))
}

// markErasedWrites marks the listed transactions that may lack writes because those are erased.
// A reader would otherwise take the missing writes to be outside the spans.
func (p *Plan) markErasedWrites(page []*pb.Transaction) {
	var last *pb.ErasedKeys_Entry
	for _, e := range slices.Backward(p.env.erasures().GetEntries()) {
		if keys.Meet(e.Spans, p.Spans) || keys.Meet(e.Spans, p.Leave) {
			last = e
			break
		}
	}
	for _, t := range page {
		t.LeftGone = t.LeftGone || last != nil && (last.HiddenAt == 0 || keys.MayHaveWritesAfter(last, t.At))
	}
}

// confirmCuts corrects a page of what a plain rewind takes back. A transaction there is cut if it lacks some of its writes,
// unless those are erased ones. So the other keys are searched for each that may lack such.
func (p *Plan) confirmCuts(ctx context.Context, page []*pb.Transaction) error {
	doubted := map[transaction]*pb.Transaction{}
	for _, t := range page {
		if t.Fate == pb.Transaction_CUT && t.LeftGone {
			doubted[transaction{t.Writes[0].Transaction, t.At}] = t
		}
	}
	others := keys.Subtract(keys.Subtract([]*pb.Span{keys.All()}, p.Spans), p.Leave)
	if len(doubted) > 0 && len(others) > 0 {
		when := periodOf(maps.Keys(doubted), period{})
		err := p.searchChains(ctx, Reading{others, when.last}, &pb.ChainsQuery{To: when.first - 1, Tally: true, Locate: true}, func(found *chain.Page) error {
			for _, w := range found.Writes {
				delete(doubted, transaction{w.Txn &^ chain.Returning, w.At})
			}
			return nil
		})
		if pb.Is(err, pb.Code_TOO_OLD) || err == nil && len(doubted) > 0 && p.mayHavePurged(others, when.first) {
			return pb.Errorf(pb.Code_TOO_OLD, "the history that would show whether the rewind's transactions wrote outside its spans, or only in erased keys, "+
				"is gone, so they cannot be listed: list its changes instead")
		} else if err != nil {
			return err
		}
	}
	for _, t := range doubted {
		t.Fate = pb.Transaction_UNDONE
	}
	return nil
}

// mayHavePurged reports whether a purge may have taken writes that were made in some spans from a timestamp on.
func (p *Plan) mayHavePurged(spans []*pb.Span, from int64) bool {
	all := p.env.erasures()
	return slices.ContainsFunc(all.GetEntries()[:all.GetDue()], func(e *pb.ErasedKeys_Entry) bool {
		return keys.MayHaveWritesAfter(e, from) && keys.Meet(e.Spans, spans)
	})
}
