package sim

import (
	"errors"
	"iter"
	"slices"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/eager/ask"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func init() {
	reading = append(reading, work{2, "list transactions", (*actor).listAndFilter})
	repairing = append(repairing, work{5, "rewind listed transactions", (*actor).repairListed}, work{2, "list what is taken back", func(a *actor) {
		if r := a.anyRewind(); r.undoes == nil && r.Given() {
			a.countTakenBack(r)
		}
	}})
}

// transactions lists some recent ones, for the record. It returns nil if that fails.
func (a *actor) transactions(spans []check.Span) (*check.Read, []client.Transaction) {
	at := pick(a.world, a.timestamp(), recent(a.world, a.commits))
	r := &check.Read{Query: check.Transactions, Spans: spans, Since: at - a.world.Between(time.Microsecond, time.Second).Microseconds(), AsOf: at, Filter: a.filter()}
	return r, a.listTransactions(r)
}

func (a *actor) listTransactions(r *check.Read) []client.Transaction {
	ctx, cancel := a.context()
	defer cancel()
	a.beginRead(r)
	listing := a.client.Transactions(ctx, spansOf(r.Spans), queryOf(r))
	all, err := listing.Collect()
	r.At = int64(listing.At())
	for _, t := range all {
		r.Report.Txns = append(r.Report.Txns, a.asker().Report(t))
	}
	a.finishRead(r, err)
	return all
}

func queryOf(r *check.Read) client.TransactionQuery {
	return client.TransactionQuery{From: client.Timestamp(r.Since), To: client.Timestamp(r.AsOf), Filter: ask.Filter(r.Filter)}
}

// listAndFilter demands that an expression picks from a listing just those transactions for which it holds.
func (a *actor) listAndFilter() {
	r, all := a.transactions(a.spans())
	if len(all) == 0 {
		return
	}
	var want []client.Transaction
	var unjudged uint64
	for _, t := range all {
		matches, doubtful := false, false
		for _, w := range t.Writes {
			n, err := strconv.ParseInt(string(w.Version.Value), 10, 64)
			matches, doubtful = matches || err == nil && n > 100, doubtful || err != nil && w.Span == nil
		}
		if matches {
			want = append(want, t)
		} else if doubtful {
			unjudged++
		}
	}
	ctx, cancel := a.context()
	defer cancel()
	q, call := queryOf(r), new(check.Call)
	q.Where = "after > 100"
	a.begin(call)
	listing := a.client.Transactions(ctx, spansOf(r.Spans), q)
	got, err := listing.Collect()
	same := func(a, b client.Transaction) bool { return a.ID == b.ID && len(a.Writes) == len(b.Writes) }
	if a.finish(call, err); err == nil && (!slices.EqualFunc(got, want, same) || listing.Unjudged().Count != unjudged) {
		a.fail("wrong answer", "%v: of %+v, the filter gave %+v and %d unjudged", call, all, got, listing.Unjudged().Count)
	}
}

// repairListed takes back some of the transactions in a listing.
func (a *actor) repairListed() {
	w := a.world
	_, all := a.transactions(everything)
	if len(all) == 0 {
		return
	}
	r := rewindOf(pick(w, everything, everything, a.spans()), 0, "")
	var ids []client.TransactionID
	for i, t := range all {
		if i < len(all)-1 && w.OneIn(2) {
			continue
		}
		key := t.Writes[0].Key
		if span := t.Writes[0].Span; span != nil {
			key = span.Start
		}
		ids, r.Only = append(ids, t.ID), append(r.Only, eager.Named{At: int64(t.At), Key: string(key)})
	}
	var err error
	if r.list, err = client.NewTransactionList(ids); err != nil {
		a.fail("unexpected error", "%v", err)
	}
	r.To, r.Until = r.Only[0].At-pick[int64](w, 1, 1, 100_000), r.Only[len(r.Only)-1].At
	if r.Dependents = pick(w, eager.Keep, eager.Keep, eager.Undo, eager.Cut); len(r.Spans) == 1 && r.Spans[0] == everything[0] {
		r.Leave = pick(w, nil, nil, []string{"c"}, []string{"d", "e", "m"})
	}
	if w.OneIn(4) {
		a.preview(r)
	} else if w.OneIn(4) {
		a.countTakenBack(r)
	}
	if a.rewind(r).Outcome != check.OK {
		return
	}
	if a.counts["rewind committed, of listed transactions"]++; w.OneIn(2) {
		a.account(r)
	}
}

// countTakenBack demands that the transactions which a preview would take back are as many as its account says.
func (a *actor) countTakenBack(r *rewind) {
	ctx, cancel := a.context()
	defer cancel()
	call := new(check.Call)
	a.begin(call)
	p, err := a.client.Preview(ctx, a.planOf(r))
	var fates map[client.Fate]uint64
	if err == nil {
		defer p.Close()
		fates, err = countFates(p.Transactions(ctx, client.TransactionOptions{TakenBack: true}))
	}
	if a.finishRewind(call, err); err != nil {
		return
	}
	if fates[client.Undone] != p.Account.Undone || fates[client.Discarded] != p.Account.Discarded || fates[client.Cut] != p.Account.Cut {
		a.fail("wrong answer", "%v: %+v would take back %v, and its account is %+v", call, r.Plan, fates, p.Account)
	}
	a.counts["list of what is taken back checked"]++
}

func countFates(all iter.Seq2[client.Transaction, error]) (fates map[client.Fate]uint64, err error) {
	fates = map[client.Fate]uint64{}
	for t, failure := range all {
		err = errors.Join(err, failure)
		fates[t.Fate]++
	}
	return fates, err
}
