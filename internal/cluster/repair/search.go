package repair

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// Ranges hold writes by key, and a listing wants whole transactions by time. So it goes through time in stretches. It
// asks every range for its writes in one, which the index of changes finds, and sorts them together. Nobody knows
// beforehand how long a stretch will fit in an answer. It is cut short while the writes come in, and its length is
// the guess for the next. The node keeps nothing between stretches, so any node can serve the next.

// Search lists the next stretch of the transactions in a spec's spans that its filter chooses, as of a timestamp.
func (e *Env) Search(ctx context.Context, spec Spec, at int64, s *pb.TransactionSearch) (*pb.PreviewResult, error) {
	p := &Plan{env: e, Spec: spec}
	result, err := p.readStretch(ctx, at, s, spec.Spans)
	if err != nil {
		return nil, err
	}
	p.markErasedWrites(result.Transactions)
	var unjudged uint64
	result.Transactions = slices.DeleteFunc(result.Transactions, func(t *pb.Transaction) bool {
		matches := hasVerdict(t, pb.ListedWrite_MATCHED)
		if !matches && hasVerdict(t, pb.ListedWrite_UNJUDGED) {
			unjudged++
		}
		return !matches
	})
	for _, t := range result.Transactions {
		if s.IdsOnly {
			t.Writes = []*pb.ListedWrite{{Transaction: t.Writes[0].Transaction}}
		} else {
			t.Fate, t.Writes = presentFate(t), inKeyOrder(t.Writes)
		}
	}
	result.Unjudged = &pb.Unjudged{Count: unjudged, Key: result.Unjudged.GetKey(), Reason: result.Unjudged.GetReason()}
	if unjudged == 0 {
		result.Unjudged = nil
	}
	return result, nil
}

func hasVerdict(t *pb.Transaction, verdict pb.ListedWrite_Verdict) bool {
	return slices.ContainsFunc(t.Writes, func(w *pb.ListedWrite) bool { return w.Verdict == verdict })
}

// presentFate says what rewinds have made of a transaction's listed writes.
func presentFate(t *pb.Transaction) pb.Transaction_Fate {
	switch on := t.Writes[0].On; {
	case slices.ContainsFunc(t.Writes, func(w *pb.ListedWrite) bool { return w.On != on }):
		return pb.Transaction_CUT
	case on:
		return pb.Transaction_COMMITTED
	}
	return pb.Transaction_UNDONE
}

// TakenBack lists the next stretch of the transactions after To of which the rewind takes anything back.
// The plan of a rewind without a filter need not have read anything.
func (p *Plan) TakenBack(ctx context.Context, at int64, s *pb.TransactionSearch) (*pb.PreviewResult, error) {
	result, err := p.readStretch(ctx, at, s, p.Spans, p.listedLeft())
	if err != nil {
		return nil, err
	}
	result.Transactions = slices.DeleteFunc(result.Transactions, func(t *pb.Transaction) bool { return !p.takeBack(t) })
	p.markErasedWrites(result.Transactions)
	if !p.Rule.Selective() {
		err = p.confirmCuts(ctx, result.Transactions)
	}
	return result, cmp.Or(err, tablesFailed(p))
}

// takeBack changes a listed transaction to what the rewind makes of it, and reports whether that is any change.
func (p *Plan) takeBack(t *pb.Transaction) (changed bool) {
	txn, role := t.Writes[0].Transaction, chain.Leaves
	switch t.Fate = pb.Transaction_UNDONE; {
	case !hasVerdict(t, pb.ListedWrite_MATCHED):
		txn, role, t.Fate = txn|chain.Returning, chain.Returns, pb.Transaction_DISCARDED
	case p.discards() || !p.Rule.Selective():
		role = chain.Goes
	}
	var versions uint64
	for _, w := range t.Writes {
		write := chain.Write{Txn: txn, Kind: chain.Pass}
		if !w.Span {
			write.Kind, versions = chain.Text, versions+1
		}
		if w.On && keys.Has(p.Spans, w.Key) {
			n, _ := p.find(transaction{write.Unit(w.Key, p.Rule), t.At})
			w.On = role.Ends(n != root && p.exceptions.has(n))
			changed = changed || !w.On
		}
	}
	cut := versions < t.Writes[0].Count
	if whole := (transaction{txn, t.At}); p.Rule.Selective() { // the plan has also seen the writes that no listing may show
		cut = p.cuts && (p.fates.of(whole).fate == pb.Transaction_CUT || p.census.entry(whole).short())
	}
	if cut {
		t.Fate = pb.Transaction_CUT
	}
	t.LeftGone, t.Writes = p.leftGone.Load(), inKeyOrder(t.Writes)
	return changed
}

// readStretch returns the transactions of a search's next stretch, with their writes in some disjoint sets of spans, in no order.
func (p *Plan) readStretch(ctx context.Context, at int64, s *pb.TransactionSearch, sets ...[]*pb.Span) (*pb.PreviewResult, error) {
	after, end, unchosen := max(s.After, p.To), at, s.TakenBack && p.discards()
	if !unchosen {
		end = rows.Earlier(end, p.Rule.GetFilter().GetUntil())
	}
	result, found := new(pb.PreviewResult), rows.OldestWrites{Bytes: p.env.ListingBytes / 2, UpTo: end}
	if s.Width > 0 && s.Width < end-after {
		found.UpTo = after + s.Width
	}
	var mu sync.Mutex
	read := pass{
		Plan: p, at: at,
		query: func([]*pb.Span, *pb.PageResult) *pb.Page {
			mu.Lock()
			defer mu.Unlock()
			return &pb.Page{Query: &pb.Page_WritesIn{WritesIn: &pb.WritesInQuery{
				After: after, UpTo: found.UpTo, Filter: p.Rule.GetFilter(), Unchosen: unchosen, Where: s.Where, IdsOnly: s.IdsOnly,
			}}}
		},
		take: func(_ *pb.Span, page *pb.PageResult) error {
			mu.Lock()
			defer mu.Unlock()
			if page.FirstWrite != 0 {
				found.UpTo = min(found.UpTo, page.FirstWrite-1)
			}
			for _, w := range page.Writes {
				found.Add(w)
			}
			result.Unjudged = rows.AddUnjudged(result.Unjudged, page.Unjudged)
			return nil
		},
	}
	for _, spans := range sets {
		if len(spans) == 0 {
			continue
		}
		if err := read.all(route.Evenly(ctx), spans); err != nil {
			return nil, err
		}
	}
	writes, size := found.Sorted()
	for first, i := 0, 1; i <= len(writes); i++ {
		if i == len(writes) || rows.InCommitOrder(writes[first], writes[i]) != 0 {
			result.Transactions, first = append(result.Transactions, &pb.Transaction{At: writes[first].Version.At, Writes: writes[first:i:i]}), i
		}
	}
	if found.UpTo < end {
		// Aim between what a cut keeps and what causes one. After a quiet stretch, grow only so fast.
		const mostGrowth = 8
		growth := min(1.5*float64(found.Bytes)/float64(size+1), mostGrowth)
		result.Next = s.CloneVT()
		result.Next.After, result.Next.Width = found.UpTo, 1+int64(growth*float64(found.UpTo-after))
	}
	return result, nil
}
