package console

import (
	"cmp"
	"fmt"
	"iter"
	"strconv"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// shownWrites bounds the writes of one transaction that a list shows.
const shownWrites = 20

type transactionRow struct {
	client.Transaction
	Committed  *moment
	Shown      []writeRow
	MoreWrites int
	// TakeBack, if set, is the preview of a rewind of this transaction alone, with whatever builds on it.
	TakeBack *link
	// Gone says that a later rewind has taken it back.
	Gone bool
	// Tickable says that it can be chosen for a rewind, and Ticked that it has been.
	Tickable, Ticked bool
}

type writeRow struct {
	Op, Key, Value string
	History        *link
	InForce        bool
	// Cause and CauseBy are the write to the same key that decided the transaction's fate, if there is one.
	Cause   *moment
	CauseBy string
}

// transactionRows converts transactions as they arrive. If again is not nil, it is the plan that has kept some of them.
func (v *visit) transactionRows(all iter.Seq2[client.Transaction, error], again *client.RewindPlan) (rows []transactionRow, _ error) {
	for t, err := range all {
		if err != nil {
			return nil, err
		}
		row := transactionRow{Transaction: t, Committed: v.moment(t.At)}
		for i, w := range t.Writes {
			if i < shownWrites || w.Cause.At != 0 && len(row.Shown) < 2*shownWrites {
				row.Shown = append(row.Shown, v.writeRow(w))
			}
		}
		row.MoreWrites, row.Writes = len(t.Writes)-len(row.Shown), nil
		open := again != nil && t.Fate == client.Kept
		if row.Gone = open && view.TakenBack(v.ctx, v.db, *again, t); open && !row.Gone {
			plan := again.Only(t.ID)
			plan.Dependents = client.UndoDependents
			row.TakeBack = new(planLink(plan))
		}
		rows = append(rows, row)
	}
	return rows, nil
}

func (v *visit) writeRow(w client.TransactionWrite) writeRow {
	row := writeRow{Op: view.Op(w), InForce: w.InForce, Cause: v.moment(w.Cause.At), CauseBy: view.Writer(w.Cause.Tag, w.Cause.User)}
	if w.Span != nil {
		row.Key = text.Short([]byte(view.Range(*w.Span)), previewBytes)
		return row
	}
	row.Key, row.History = text.Short(w.Key, previewBytes), new(v.keyLink(w.Key, 0))
	if value := w.Version.Value; w.Version.Added {
		row.Value = fmt.Sprintf("%+d", w.Version.Amount)
	} else if w.Version.Exists {
		row.Value = text.Short(value, room(value))
	}
	return row
}

// listTransactions adds a page of a rewind's transactions.
func (v *visit) listTransactions(again *client.RewindPlan, list func(client.TransactionOptions) iter.Seq2[client.Transaction, error]) error {
	skip, err := strconv.Atoi(cmp.Or(v.Param("skip"), "0"))
	if err != nil || skip < 0 {
		return mistakef("%q is not a number of transactions", v.Param("skip"))
	}
	return v.section("transactions", "Listing", func() (any, error) {
		rows, err := v.transactionRows(list(client.TransactionOptions{Skip: skip, Limit: pageRows + 1, TakenBack: v.Param("takenback") != ""}), again)
		next := ""
		if len(rows) > pageRows {
			rows, next = rows[:pageRows], strconv.Itoa(skip+pageRows)
		}
		return map[string]any{"Rows": rows, "Pager": v.pagerOf("skip", next)}, err
	})
}
