package client

import (
	"context"
	"iter"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// TransactionQuery chooses among the transactions that wrote in some spans.
type TransactionQuery struct {
	// They committed after From and no later than To. A From of 0 means the earliest readable time, and a To of 0 AsOfNow.
	From, To Timestamp
	Filter   Filter
	// Where, if set, leaves only those with a write in the spans for which it is true. It is an expression in CEL over
	// key, before and after, as in DiffOptions. Listing.Unjudged then counts the transactions that have no such
	// write, and have one that cannot be judged.
	Where string
}

// Transactions lists transactions in commit order, each with all its writes in spans. Each row of a batch is one by itself.
// Those that rewinds had taken back by To are listed too, with the fate Undone, or Cut if some of their writes stay.
func (c *Client) Transactions(ctx context.Context, spans []Span, q TransactionQuery) *Listing[Transaction] {
	return c.plans().findTransactions(ctx, spans, q, &pb.TransactionSearch{Where: q.Where})
}

// NarrowOptions say how to narrow a plan.
type NarrowOptions struct {
	// Where is as in TransactionQuery. It is not applied to the keys that the plan leaves.
	Where string
	// Progress, if set, is told how many transactions have been found so far.
	Progress func(found int)
}

// Narrow returns a plan that chooses, of the transactions that the given one does, those for which an expression holds.
// It judges them once, now, and puts their ids in Filter.List. So the rewind takes back none that commits later. Its preview
// and its record warn of those, as LateMatches, and the preview warns of matches before the plan's To.
// Those that it cannot judge stay too, and both warn of them, as UnjudgedTransactions. If none is left, the error is ErrNotFound.
func (c *Client) Narrow(ctx context.Context, plan RewindPlan, opts NarrowOptions) (_ RewindPlan, _ Unjudged, err error) {
	if opts.Where == "" || plan.Undo != 0 {
		return RewindPlan{}, Unjudged{}, errorf(ErrInvalid, "narrowing needs an expression, and a plan that is no undo")
	}
	spans, err := c.plans().switchedBy(ctx, plan)
	if err != nil {
		return RewindPlan{}, Unjudged{}, err
	}
	var ids []TransactionID
	listing := c.plans().findTransactions(ctx, spans, TransactionQuery{From: plan.To, Filter: plan.filter()}, &pb.TransactionSearch{Where: opts.Where, IdsOnly: true})
	for t, err := range listing.All() {
		if err != nil {
			return RewindPlan{}, Unjudged{}, err
		}
		if ids = append(ids, t.ID); len(ids) > MaxListedTransactions {
			break
		} else if opts.Progress != nil {
			opts.Progress(len(ids))
		}
	}
	if len(ids) == 0 {
		err = errorf(ErrNotFound, "no transaction that the plan chooses has a write for which the expression is true")
	} else {
		narrowing := &pb.Narrowing{Where: opts.Where, From: int64(plan.To), At: int64(listing.At()), Until: int64(plan.Filter.Until)}
		if plan.Filter.ByID() { // no other transaction could have been chosen, so no time is left in which to look for missed ones
			narrowing = &pb.Narrowing{WhereAmongNamed: opts.Where, At: narrowing.At, Until: narrowing.At}
		}
		narrowing.Unjudged = listing.Unjudged().Count
		if plan.Filter.List, err = NewTransactionList(ids); err == nil {
			plan.Filter.List.narrowing = narrowing
		}
	}
	if err != nil { // the given plan would take back too much
		plan = RewindPlan{}
	}
	return plan, listing.Unjudged(), err
}

func (c planner) findTransactions(ctx context.Context, spans []Span, q TransactionQuery, first *pb.TransactionSearch) *Listing[Transaction] {
	var found *pb.PreviewResult // of the page that is being unpacked
	unpack := unpackList(func(*pb.PageResult) []*pb.Transaction { return found.Transactions }, transactionOf)
	return &Listing[Transaction]{unpack: unpack, pages: func(yield func(*pb.PageResult, error) bool) {
		question, pin, err := c.openSearch(ctx, spans, q)
		defer pin.Release()
		if err != nil {
			yield(nil, err)
			return
		}
		erased := new(route.Erased)
		for found, err = range c.search(route.WithErased(ctx, erased), question, first) {
			if !yield(&pb.PageResult{At: question.At, Unjudged: found.GetUnjudged(), Erased: erased.Spans()}, err) {
				return
			}
		}
	}}
}

// openSearch fixes the times of a query, and pins its history. The caller releases the pin, which may be nil.
func (c planner) openSearch(ctx context.Context, spans []Span, q TransactionQuery) (_ *pb.PreviewRewind, pin *route.Pin, _ error) {
	set, err := wireSpans(spans)
	if err == nil {
		err = failure(ctx, keys.CheckSpans(set))
	}
	if err == nil {
		err = q.Filter.check()
	}
	if err == nil {
		err = c.sendList(ctx, q.Filter.List, set)
	}
	if err != nil {
		return nil, nil, err
	}
	if q.From != 0 {
		pin, _ = c.router.Hold(ctx, "scan", set, int64(q.From)) // without a pin, the ranges decide
	} else if err := c.fromEarliest(ctx, set, false, func(from Timestamp, _ bool) (err error) {
		q.From = from
		if pin, err = c.router.Hold(ctx, "scan", set, int64(from)); pb.Is(err, pb.Code_TOO_OLD) {
			return failure(ctx, err)
		}
		return nil
	}); err != nil {
		return nil, pin, err
	} else if q.To > 0 && q.To < q.From {
		q.From = q.To // which the ranges refuse as too old
	}
	at, err := c.instant(ctx, spans, q.To, q.From)
	return &pb.PreviewRewind{Spans: set, To: int64(q.From), At: int64(at), Rule: &pb.Rule{Filter: q.Filter.message()}}, pin, err
}

// search yields each stretch of a search's answer.
func (c planner) search(ctx context.Context, question *pb.PreviewRewind, first *pb.TransactionSearch) iter.Seq2[*pb.PreviewResult, error] {
	return func(yield func(*pb.PreviewResult, error) bool) {
		for next := first; next != nil; {
			question := question.CloneVT()
			question.Listing = &pb.PreviewRewind_Search{Search: next}
			found, err := c.askPreview(ctx, question)
			if next = found.GetNext(); !yield(found, err) {
				return
			}
		}
	}
}

// takenBack is transactions for TransactionOptions.TakenBack.
func (c planner) takenBack(ctx context.Context, question *pb.PreviewRewind, recorded *pb.Account, opts TransactionOptions, yield func(Transaction, error) bool) {
	n := 0
	for found, err := range c.search(ctx, question, &pb.TransactionSearch{TakenBack: true}) {
		if err = checkReplanned(recorded, found.GetAccount(), err); err != nil {
			yield(Transaction{}, err)
			return
		}
		for _, t := range found.GetTransactions() {
			if n++; n > opts.Skip && (!yield(transactionOf(t), nil) || n == opts.Skip+opts.Limit) {
				return
			}
		}
	}
}
