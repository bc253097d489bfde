package revert

import (
	"fmt"
	"strconv"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/storage/chain"
)

// story reads values with | between them. The first is the base. "-" is absent, +N is an add, and a
// leading ! marks a chosen write and ^ a fix.
func story(text string) (base Write, writes []Write) {
	for i, step := range strings.Split(text, "|") {
		w := Write{Txn: uint64(i), Kind: chain.Text}
		step, w.Chosen = strings.CutPrefix(step, "!")
		step, w.Fix = strings.CutPrefix(step, "^")
		if step == "-" {
			w.Kind = chain.Absent
		} else if amount, adds := strings.CutPrefix(step, "+"); adds {
			w.Kind = chain.Add
			w.Amount, _ = strconv.ParseInt(amount, 10, 64)
		} else {
			w.Value = []byte(step)
		}
		writes = append(writes, w)
	}
	return writes[0], writes[1:]
}

func TestOneKey(t *testing.T) {
	none, owed, bare := Rule{}, Rule{Additive: []string{"owed"}}, Rule{Additive: []string{WholeValue}}
	onlyA := Rule{Fields: []string{"a"}}
	var k Key
	for _, c := range []struct {
		name          string
		rule          Rule
		history, want string
	}{
		{"a later edit stays", none, `{"a":1,"b":1}|!{"a":0,"b":1}|{ "b": 2, "a": 0, "n": 1.00000000000000000001 }`, `put { "b": 2, "a": 1, "n": 1.00000000000000000001 }`},
		{"the same field", none, `{"a":1}|!{"a":0}|{"a":2}`, `held by 1: same field a`},
		{"away and back", none, `{"a":1}|!{"a":0}|{"a":2}|{"a":0}`, `held by 1: same field a`},
		{"respelling is no change", none, `{"a":1}|!{"a":{"x":1.0,"y":"é"}}|{"\u0061":{"y":"\u00e9","x":1}}`, `put {"\u0061":1}`},
		{"a number that became a float", none, `{"a":1200}|!{"a":1200.0}`, `put {"a":1200}`},
		{"which holds nothing", none, `{"a":1.50,"b":1}|!{"a":1.5,"b":0}|{"a":2,"b":0}`, `put {"a":2,"b":1}`},
		{"a removed field", none, `{"a": 1, "b": 2, "c": 3}|!{"a": 1, "c": 3, "x": 0}|{"a": 5, "c": 3, "x": 0}`, `put {"a": 5, "b": 2, "c": 3}`},
		{"changes that cancel", none, `{"a":1}|!{"a":0}|!{"a":1}`, `put {"a":1}`},
		{"no change", none, `{"a":1}|!{ "a":1 }`, ``},
		{"a creation", none, `-|!{"a":1}|!{"a":2}`, `put -`},
		{"a creation that is built on", none, `-|!{"a":1}|{"a":1}`, `held by 1: built on`},
		{"a deletion", none, `{"a":1}|!{"a":2}|!-`, `put {"a":1}`},
		{"a later deletion", none, `{"a":1}|!{"a":2}|-`, `held by 1: replaced`},
		{"an empty value", none, `|!-`, `put `},
		{"bytes", none, `x|!y`, `put x`},
		{"bytes that are built on", none, `x|!y|z`, `held by 1: not JSON`},
		{"a name twice", none, `{"a":1}|!{"a":2}|{"a":2,"a":3}`, `held by 1: not JSON`},
		{"an earlier fix", none, `{"a":1,"b":1}|!{"a":0,"b":1}|^{"a":0,"b":2}`, `held by 1: fixed`},
		{"one that reverted it", none, `{"a":1}|!{"a":0}|^{"a":1}`, `held by 1: fixed`},
		{"adds", none, `5|!+7|+1`, `add 6`},
		{"adds over a put", none, `5|!100|+1|!+3`, `put 6`},
		{"adds over text", none, `x|!100|+1`, `held by 1: built on`},
		{"a put over an add", none, `5|!+7|13`, `held by 1: replaced`},
		{"an add that cannot be reversed", none, `5|!+-9223372036854775808`, ErrRange.Error()},
		{"an additive field", owed, `{"owed":0.10}|!{"owed":9007199254740993.30}|{"owed":9007199254740993.50}`, `assumed 1; put {"owed":0.30}`},
		{"one kept as a string", owed, `{"owed":"1.00"}|!{"owed":"9.00"}|{"owed":"8.50"}`, `assumed 1; put {"owed":"0.50"}`},
		{"one that stops being an amount", owed, `{"owed":1}|!{"owed":9}|{"owed":null}`, `held by 1: same field owed`},
		{"one that is not declared", none, `{"owed":1}|!{"owed":9}|{"owed":8}`, `held by 1: same field owed`},
		{"a bare number", bare, `-|!500|300`, `assumed 1; put -200`},
		{"a bare number that is deleted", bare, `5|!500|-|20`, `held by 1: replaced`},
		{"one field", onlyA, `{"a":1,"b":1}|!{"a":0,"b":0}|{"a":0,"b":2}`, `put {"a":1,"b":2}`},
		{"one field of a creation", onlyA, `-|!{"a":0}`, `skipped: no fields`},
		{"one field of bytes", onlyA, `x|!y`, `skipped: not JSON`},
		{"one field, and other keys", onlyA, `-|!1|!+1|!{"b":1}`, ``},
	} {
		base, writes := story(c.history)
		k.Judge(&c.rule, base.Value, base.Kind != chain.Absent, writes)
		for range 2 {
			if got := outcome(&k, writes); got != c.want {
				t.Errorf("%s: got %q, want %q", c.name, got, c.want)
			}
		}
	}
}

func outcome(k *Key, writes []Write) string {
	result, err := k.Revert(nil)
	if err != nil {
		return err.Error()
	}
	var parts []string
	goes := false
	for i, w := range writes {
		switch goes = goes || w.Goes; {
		case w.Verdict == Held:
			parts = append(parts, strings.TrimSpace(fmt.Sprintf("held by %d: %s %s", w.By, w.Reason, w.Field)))
		case w.Verdict == Skipped:
			parts = append(parts, fmt.Sprint("skipped: ", w.Reason))
		case w.Assumed:
			parts = append(parts, fmt.Sprint("assumed ", i))
		}
	}
	switch {
	case result.Put && !result.Exists:
		parts = append(parts, "put -")
	case result.Put:
		parts = append(parts, "put "+string(result.Value))
	case goes:
		parts = append(parts, "add "+string(result.Value))
	}
	return strings.Join(parts, "; ")
}

// editedInvoice is an invoice whose address was blanked, and which was then paid.
func editedInvoice() (base Write, writes []Write) {
	const invoice = `{"tenant": "t17", "number": 2041, "customer": "c123", "address": "%s", "status": "%s", "due": "2027-02-01", "reminders": 0, ` +
		`"lines": [{"item": "pro", "quantity": 1, "price": 4900}, {"item": "seats", "quantity": 3, "price": 500}], "net": 6400, "tax": 1280, "total": 7680}`
	return story(fmt.Sprintf(invoice+"|!"+invoice+"|"+invoice, "c123 High Street", "open", "", "open", "", "paid"))
}

func TestRevertingAFieldAllocatesNothing(t *testing.T) {
	base, writes := editedInvoice()
	var k Key
	rule := &Rule{Additive: []string{"total"}}
	if n := testing.AllocsPerRun(10, func() {
		k.Judge(rule, base.Value, true, writes)
		if r, err := k.Revert(nil); err != nil || !r.Put {
			t.Fatal(r, err)
		}
	}); n > 0 {
		t.Errorf("it takes %v allocations", n)
	}
}

func BenchmarkRevertAField(b *testing.B) {
	base, writes := editedInvoice()
	var k Key
	rule := &Rule{}
	b.ReportAllocs()
	for b.Loop() {
		k.Judge(rule, base.Value, true, writes)
		_, _ = k.Revert(nil)
	}
}
