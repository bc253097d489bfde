package cli

import (
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// printedAs returns the output of one of a command's steps, as text or as JSON.
func printedAs(t *testing.T, json bool, step func(*app) error) string {
	return printed(func(a *app) {
		a.json = json
		if err := step(a); err != nil {
			t.Fatal(err)
		}
	})
}

func TestPreviewOfARecoveryNamesOnlyTheKeysWithUnconfirmedWrites(t *testing.T) {
	r := client.Recovery{
		Meta:   &client.RecoveredRange{Exact: 1e6, UnconfirmedFrom: 2e6},
		Ranges: []client.RecoveredRange{{Span: client.Prefix([]byte("sure/")), Exact: 1e6}, {Span: client.Prefix([]byte("unsure/")), Exact: 1e6, UnconfirmedFrom: 3e6}},
	}
	lines := slices.Collect(strings.Lines(printed(func(a *app) { printUnconfirmed(a, r) })))
	if len(lines) != 2 || !strings.Contains(lines[0], `"unsure/"`) || !strings.Contains(lines[0], "00:00:03") ||
		!strings.Contains(lines[1], "meta range") || !strings.Contains(lines[1], "00:00:02") {
		t.Errorf("it says %q", lines)
	}
	for _, want := range []string{`"unconfirmed_from":"2000000"`, `"unconfirmed_from":"3000000"`} {
		if got := printedAs(t, true, func(a *app) error { return a.printJSON(recoveryJSON(r)) }); !strings.Contains(got, want) {
			t.Errorf("%s lacks %s", got, want)
		}
	}
}

func TestTransactionIsListedAsUnconfirmedOrCutOrBoth(t *testing.T) {
	const unconfirmed, cut = `Unconfirmed: transaction ID (tag "v2") was kept, though its caller may have been told that it failed. It wrote a, b` + "\n",
		`Cut: transaction ID (tag "v2") has 2 of its 3 writes, to a, b` + "\n"
	var id client.TransactionID
	if err := id.UnmarshalText([]byte("5000000-000000000000002a")); err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		unconfirmed bool
		total       uint64
		text        string
		json        []string
	}{
		{true, 2, unconfirmed, []string{`"transaction":"ID"`, `"unconfirmed":true`}},
		{true, 3, unconfirmed + cut, []string{`"cut":"ID"`, `"unconfirmed":true`}},
		{false, 3, cut, []string{`"cut":"ID"`, `"unconfirmed":false`}},
	} {
		txn := client.CutTransaction{ID: id, Tag: "v2", Keys: [][]byte{[]byte("a"), []byte("b")}, Kept: 2, Total: c.total, Unconfirmed: c.unconfirmed}
		list := func(json bool) string {
			return strings.ReplaceAll(printedAs(t, json, func(a *app) error { return a.admin().printCut(txn) }), txn.ID.String(), "ID")
		}
		if got := list(false); got != c.text {
			t.Errorf("it prints %q, not %q", got, c.text)
		}
		for _, want := range c.json {
			if got := list(true); !strings.Contains(got, want) || strings.Count(got, "\n") != 1 {
				t.Errorf("%q is not one line with %s", got, want)
			}
		}
	}
}
