package httpapi

import (
	"cmp"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() {
	register(operation{pattern: "GET /v1/transactions", id: "transactions", summary: "List the transactions that wrote in some spans, in commit order"}, (*call).findTransactions)
}

type transactionParams struct {
	SpanParams
	From Time `json:"from,omitzero" doc:"They committed after this time. The default is the earliest that can be read."`
	To   Time `json:"to,omitzero" doc:"They committed at or before this time. The default is now."`
	Writers
	WhereParams
	Paging
}

func (c *call) findTransactions(in *transactionParams) (*Page[result.Transaction], error) {
	p, err := c.pager(in)
	if err != nil {
		return nil, err
	}
	spans, err := in.spans()
	if err = cmp.Or(err, p.fixInterval(in.From, in.To)); err != nil {
		return nil, err
	}
	// A search reads its whole interval before it yields anything. So a later page searches only the
	// length of time in the cursor, which follows how long the last page's transactions took.
	from, to := p.From, p.At
	if p.Next != 0 && p.Next < uint64(to-from) {
		to = from + client.Timestamp(p.Next)
	}
	query := client.TransactionQuery{From: from, To: p.At, Filter: in.filter(), Where: in.Where}
	query.Filter.Until = max(to, 0) // an earlier To would hide the rewinds that came after it
	listing := c.DB.Transactions(p.ctx, spans, query)
	// A later page starts with all the transactions of its first one's timestamp. Those with lower ids have been listed.
	firstID, began := string(p.Key), client.Timestamp(0)
	rest := func(yield func(client.Transaction, error) bool) {
		for t, err := range listing.All() {
			if began = cmp.Or(began, t.At); (err != nil || t.ID.String() >= firstID) && !yield(t, err) {
				break
			}
		}
		p.At = max(p.At, listing.At())
	}
	p.preferLong()
	page, err := fill[result.Transaction](p, rest, result.AppendTransaction, func(next client.Transaction) {
		p.From, p.Key, p.Next = next.At-1, []byte(next.ID.String()), uint64(next.At-began)*5/4+1
	})
	if err == nil && page.Complete && p.resumed && to < p.At {
		page.Complete, p.From, p.Next = false, to, 4*p.Next
		err = page.seal(p)
	}
	return page, cmp.Or(err, in.check(listing.Unjudged()))
}

// ChosenTransactions narrows a rewind to some transactions.
type ChosenTransactions struct {
	Transactions    []client.TransactionID  `json:"transactions,omitzero" doc:"Only the transactions with these ids. The plan then needs no to."`
	TransactionList *client.TransactionList `json:"transaction_list,omitzero" doc:"What a preview puts in its plan in place of transactions or where. It lasts for an hour."`
	Where           *string                 `json:"where,omitzero" doc:"For a preview: only the transactions with a write for which this is true. It is in CEL, over key, before and after."`
	SkipUnjudged    bool                    `json:"skip_unjudged,omitzero" doc:"Let the transactions stay for which the expression has no result. Without this, one is an error."`
}

func (in *ChosenTransactions) list() (*client.TransactionList, error) {
	switch {
	case in.Where != nil:
		return nil, invalid("where is judged once, by POST /v1/previews; use the plan in its answer")
	case in.Transactions == nil:
		return in.TransactionList, nil
	case in.TransactionList != nil || len(in.Transactions) == 0:
		return nil, invalid("transactions is empty, or is given together with transaction_list")
	}
	return client.NewTransactionList(in.Transactions)
}

// narrow applies a preview's where, if it has one.
func (c *call) narrow(plan client.RewindPlan, in ChosenTransactions) (client.RewindPlan, error) {
	if in.Where == nil {
		return plan, nil
	} else if *in.Where == "" {
		return plan, invalid("where is empty")
	}
	plan, unjudged, err := c.DB.Narrow(c.ctx, plan, client.NarrowOptions{Where: *in.Where})
	return plan, cmp.Or((&WhereParams{SkipUnjudged: in.SkipUnjudged}).check(unjudged), err)
}
