package console

import (
	"cmp"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/view"
)

// This file lists transactions, and lets a rewind choose them: by ticks, by an expression, or from a file.
// Each way ends in a list that the cluster stores, so that addresses and the form to confirm need only refer to it.

// A file of transactions may be larger than any other form.
const (
	uploadRoute = "POST /console/rewind/file"
	maxUpload   = 64 << 20
)

func (v *visit) findTransactions() error {
	spans, err := v.spans()
	if err != nil {
		return err
	}
	at, ok, err := v.times("at", "upto", "until")
	if !ok {
		return err
	}
	q := client.TransactionQuery{From: at[0], To: at[2], Where: v.expression("where")}
	if q.Filter, err = v.writers(); err != nil {
		return err
	}
	if q.Filter.Until = at[1]; q.From == 0 && q.Where == "" && q.Filter.Empty() {
		return v.add("hint", "Say since when, or which writers, or pick a moment on the timeline.")
	}
	var start client.TransactionID
	if typed := v.Param("start"); typed != "" {
		if err := start.UnmarshalText([]byte(typed)); err != nil {
			return err
		}
		q.From = start.At() - 1
	}
	return v.section("found", "Listing", func() (any, error) { return v.found(spans, q, start) })
}

// found returns the page of a listing that begins with some transaction, if that is given.
func (v *visit) found(spans []client.Span, q client.TransactionQuery, start client.TransactionID) (any, error) {
	listing := v.db.Transactions(v.ctx, spans, q)
	rows, err := v.transactionRows(func(yield func(client.Transaction, error) bool) {
		n := 0
		for t, err := range listing.All() {
			// Transactions with one timestamp come in the order of their ids.
			if err == nil && t.At == start.At() && t.ID.String() < start.String() {
				continue
			}
			if n++; !yield(t, err) || n > pageRows {
				return
			}
		}
	}, nil)
	next := ""
	if len(rows) > pageRows {
		rows, next = rows[:pageRows], rows[pageRows].ID.String()
	}
	elsewhere := v.Params("id")
	for i := range rows {
		row, id := &rows[i], rows[i].ID.String()
		row.Tickable, row.Ticked = true, slices.Contains(elsewhere, id)
		elsewhere = slices.DeleteFunc(elsewhere, func(ticked string) bool { return ticked == id })
	}
	here := v.Here().Without("start", "id").With("until", listing.At().String())
	rewind := v.Carry("rewind").With("where", q.Where).With("upto", cmp.Or(q.Filter.Until, listing.At()).String())
	if err == nil && v.Param("at") == "" && q.Where == "" && !q.Filter.NamesTags() { // the rewind cannot find its own time
		q.From = 0
		for first, failure := range v.db.Transactions(v.ctx, spans, q).All() {
			rewind, err = rewind.With("at", (first.At-1).String()), failure
			break
		}
	}
	if v.unscoped {
		here, rewind = here.With("all", "1"), rewind.With("all", "1")
	}
	return map[string]any{
		"Scope": view.Spans(spans, len(spans)), "At": v.moment(listing.At()), "Rows": rows, "Unjudged": unjudgedNotice(listing.Unjudged(), "transaction"),
		"Form": here.With("id", elsewhere...), "Elsewhere": len(elsewhere), "Next": next, "Continued": start.Given(), "RewindAll": rewind,
	}, err
}

// chooseTicked leads from the listing to the preview of a rewind of just the ticked transactions.
func (v *visit) chooseTicked() error {
	ids := make([]client.TransactionID, len(v.Params("id")))
	if len(ids) == 0 {
		return mistakef("tick the transactions to take back")
	}
	for i, typed := range v.Params("id") {
		if err := ids[i].UnmarshalText([]byte(typed)); err != nil {
			return err
		}
	}
	return v.previewList(ids)
}

// chooseUploaded does the same for a file.
func (v *visit) chooseUploaded() error {
	if v.uploads == nil {
		return &client.Error{Kind: client.ErrDenied, Message: "a file of transactions needs the history right or the rewind right"}
	}
	end, err := v.uploads.begin(v.User)
	if err != nil {
		return err
	}
	defer end()
	v.r.Body = &steadyBody{ReadCloser: v.r.Body, control: http.NewResponseController(v.w)}
	var file io.Reader
	parts, err := v.r.MultipartReader()
	if err == nil {
		file, err = parts.NextPart()
	}
	if err != nil {
		return mistakef("choose a file of transactions")
	}
	ids, err := bulk.AppendTransactionIDs(nil, file, bulk.ReadOptions{})
	if _, tooLarge := errors.AsType[*http.MaxBytesError](err); tooLarge {
		return mistakef("the file is over %d MiB: keep only the ids, or give it to ebb rewind --transactions-from", maxUpload>>20)
	} else if err != nil {
		return mistakef("the file cannot be used: %v", err)
	}
	return v.previewList(ids)
}

func (v *visit) previewList(ids []client.TransactionID) error {
	spans, err := v.spans()
	if err != nil {
		return err
	}
	list, err := client.NewTransactionList(ids)
	if err == nil {
		err = v.db.StoreTransactionList(v.ctx, list, spans)
	}
	if err != nil {
		return err
	}
	preview := v.Carry("rewind", "at", "tag", "tagprefix", "untagged", "user").With("list", list.String())
	if v.unscoped {
		preview = preview.With("all", "1")
	}
	v.redirect(preview)
	return nil
}

// list returns the stored list that a plan refers to, or nil.
func (v *visit) list() (*client.TransactionList, error) {
	reference := strings.TrimSpace(v.Param("list"))
	if reference == "" {
		return nil, nil
	}
	list := new(client.TransactionList)
	return list, list.UnmarshalText([]byte(reference))
}

// Listed returns how many transactions that has.
func (v *visit) Listed() uint64 {
	list, _ := v.list() // the plan reports it
	return uint64(list.Len())
}

// narrowPlan applies the page's expression, if it has one, to a plan.
func (v *visit) narrowPlan(plan *client.RewindPlan) error {
	if v.expression("where") == "" {
		return nil
	}
	var failure error
	err := v.section("unjudged", "Finding the transactions", func() (any, error) {
		var unjudged client.Unjudged
		*plan, unjudged, failure = v.db.Narrow(v.ctx, *plan, client.NarrowOptions{Where: v.expression("where")})
		return unjudgedNotice(unjudged, "transaction"), nil // it may be why none was found
	})
	return cmp.Or(err, failure)
}
