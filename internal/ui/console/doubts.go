package console

import (
	"cmp"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// listDoubts shows the good transactions whose conditions would now fail, and leads to a rewind of them all.
// That leaves the keys that the first rewind, whose plan is given, leaves.
func (v *visit) listDoubts(first client.RewindPlan, find func() (client.Doubts, error)) error {
	skip, err := strconv.Atoi(cmp.Or(v.Param("skip"), "0"))
	if err != nil || skip < 0 {
		return mistakef("%q is not a number of transactions", v.Param("skip"))
	}
	return v.section("doubts", "Checking the conditions of good transactions", func() (any, error) {
		doubts, err := find()
		if err != nil {
			return nil, err
		}
		page, next := doubts, ""
		if len(page.Transactions)-skip > pageRows {
			page.Transactions, next = page.Transactions[:skip+pageRows], strconv.Itoa(skip+pageRows)
		}
		shown := map[string]any{"Unseen": doubts.Unseen(), "Pager": v.pagerOf("skip", next)}
		if shown["Rows"], err = v.transactionRows(view.Doubted(page, skip), nil); err != nil || len(doubts.Transactions) == 0 {
			return shown, err
		}
		plan := client.RewindPlan{Spans: doubts.Searched, Leave: first.Leave, IgnoreAlwaysLeave: first.IgnoreAlwaysLeave, NotCounters: first.NotCounters}
		if len(plan.Spans) == 0 {
			plan.Spans = []client.Span{client.All()}
		}
		ids := make([]client.TransactionID, len(doubts.Transactions))
		for i, t := range doubts.Transactions {
			ids[i] = t.ID
		}
		if plan.Filter.List, err = client.NewTransactionList(ids); err == nil {
			err = v.db.StoreTransactionList(v.ctx, plan.Filter.List, plan.Spans)
		}
		plan.To = doubts.Transactions[0].At - 1
		shown["TakeBack"] = planLink(plan)
		return shown, err
	})
}
