package view_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func TestAlternatives(t *testing.T) {
	under := func(prefix string, n uint64) client.PrefixCount {
		return client.PrefixCount{Prefix: []byte(prefix), Count: n}
	}
	type counts = []client.PrefixCount
	all, invoices := []client.Span{client.All()}, []client.Span{client.Prefix([]byte("invoice/"))}
	for name, c := range map[string]struct {
		spans   []client.Span
		account client.Account
		want    []string
	}{
		"nothing stays":           {all, client.Account{Undone: 100}, nil},
		"a few invoices are paid": {all, client.Account{Undone: 94, Kept: 6, Holding: counts{under("invoice/", 6)}}, []string{"1 spans, leave [], undo"}},
		"two outboxes": {
			all, client.Account{Kept: 100, Holding: counts{under("mail/", 50), under("outbox/", 44), under("invoice/", 6)}},
			[]string{"1 spans, leave [prefix mail/, prefix outbox/], keep", "1 spans, leave [], undo"},
		},
		"the only span holds them":   {invoices, client.Account{Kept: 100, Holding: counts{under("invoice/", 100)}}, []string{"1 spans, leave [], undo"}},
		"a payment for each invoice": {all, client.Account{Undone: 6, Discarded: 6, Holding: counts{under("invoice/", 6)}}, nil},
		"writes outside": {
			invoices, client.Account{Undone: 94, Kept: 6, Outside: 94, OutsidePrefixes: counts{under("outbox/", 94)}},
			[]string{"2 spans, leave [], keep"},
		},
		"balances and an outbox": {
			all, client.Account{Kept: 100, Holding: counts{under("balance/", 55), under("outbox/", 45)}},
			[]string{"1 spans, leave [prefix outbox/], keep", "1 spans, leave [], undo"},
		},
	} {
		var got []string
		outcome := view.Outcome{Plan: client.RewindPlan{Spans: c.spans}, Account: c.account}
		for _, alt := range outcome.Alternatives(&client.Preview{Summary: client.Summary{Data: counts{under("balance/", 9)}}}) {
			got = append(got, fmt.Sprintf("%d spans, leave [%s], %s", len(alt.Plan.Spans), view.Spans(alt.Plan.Leave, len(alt.Plan.Leave)), alt.Plan.Dependents))
		}
		if !slices.Equal(got, c.want) {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}

func TestARefusalForScantHistoryOffersOnlyToCut(t *testing.T) {
	o := view.Outcome{Account: client.Account{Kept: 1}}
	if all := o.Alternatives(&client.Preview{Refusal: client.ErrRefused}); len(all) != 1 || all[0].Plan.Dependents != client.CutTransactions {
		t.Errorf("it offers %+v", all)
	}
}

func TestARefusalThatEndsWithTheUpgradeOffersNoCut(t *testing.T) {
	o := view.Outcome{Account: client.Account{Kept: 1}}
	if all := o.Alternatives(&client.Preview{Refusal: client.ErrRefused, AwaitsUpgrade: true}); len(all) != 0 {
		t.Errorf("it offers %+v", all)
	}
}
