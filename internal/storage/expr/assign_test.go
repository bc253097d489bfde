package expr

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAssignments(t *testing.T) {
	const row = `{"net": 1234, "tax": 2468, "rate": 12.50, "id": 123456789012345678901234567890, "to": {"city": "Par\u00eds"}}`
	const old = `{"tax":1.10,"lines":[ {"z":1.0,"a":2} ],"to":{"z":1, "a":2}}`
	with := func(pairs ...string) string { return strings.NewReplacer(pairs...).Replace(row) }
	for _, c := range []struct{ sets, value, want string }{
		{`tax=int(value.net / 5)`, row, with("2468", "246")},
		{` value.tax = round(value.net / 5, 0)`, row, with("2468", "247")},
		{`tax=round(value.net / 5, 2)`, row, with("2468", "246.80")},
		{`tax=round(-2.5, 0) + round(0.004, 2)`, row, with("2468", "-3")},
		{`tax=value.net / 2`, row, with("2468", "617")},
		{`tax=value.net / 5`, row, "! tax would be 246.8, which has more decimal places"},
		{`tax=value.net > 0 ? value.net * 0.2 : 0`, row, "! tax would be 246.8"},
		{`tax=value.net / 5 > 1 ? 0.5 : 0`, row, with("2468", "0.5")},
		{`fresh=value.net / 3`, row, "! fresh would be 411.333"},
		{`to={"a": [value.net / 5]}`, row, "! to would be 246.8"},
		{`rate=value.rate * 2`, row, with("12.50", "25.00")},
		{`rate=value.rate / 4`, row, "! rate would be 3.125"},
		{`rate=int(value.rate)`, row, with("12.50", "12")},
		{`id=value.id + 1`, row, with("567890,", "567891,")},
		{`tax=value.net;net=value.tax`, row, with(`"net": 1234`, `"net": 2468`, `"tax": 2468`, `"tax": 1234`)},
		{`tax=old.tax`, row, with("2468", "1.10")},
		{`lines=old.lines`, row, with("}}", `}, "lines": [ {"z":1.0,"a":2} ]}`)},
		{`to=old.?to`, row, with(`{"city": "Par\u00eds"}`, `{"z":1, "a":2}`)},
		{`rate=old.?rate`, row, with(`"rate": 12.50, `, "")},
		{`rate=old.rate`, row, `! there is no field "rate"`},
		{`to.city="París"`, row, row},
		{`to."post code"=key;to.city=null`, row, with(`"Par\u00eds"`, `null, "post code": "k"`)},
		{`to={"b": true, "a": ["<\n"]}`, row, with(`{"city": "Par\u00eds"}`, `{"a":["<\n"],"b":true}`)},
		{`tax.cents=1`, row, "! tax.cents cannot be set"},
		{`tax=b"x"`, row, "! which JSON cannot hold"},
		{`value=value + 1`, `41`, `42`},
		{`value=value.value + 1`, `{"value":41}`, `{"value":42}`},
		{`tax=1`, `41`, "! the value is not a JSON object"},
		{`tax=1`, `\x00`, "! the value is not JSON"},
		{`tax=1`, `{"tax":1,"tax":2}`, "! the value has a field twice"},
	} {
		sets, err := CompileAssignments(strings.Split(c.sets, ";"))
		if err != nil {
			t.Fatal(err)
		}
		var r Row
		r.SetChange([]byte("k"), []byte(old), true, []byte(c.value), true)
		out, changed, err := r.Assign([]byte("x"), sets)
		if reason, fails := strings.CutPrefix(c.want, "! "); fails {
			if err == nil || !strings.Contains(r.Explain(err), reason) || string(out) != "x" {
				t.Errorf("%s: got %s and %v, want %s", c.sets, out, err, c.want)
			}
		} else if err != nil || string(out) != "x"+c.want || changed != (c.want != c.value) {
			t.Errorf("%s: got %s, %t and %v, want %s", c.sets, out, changed, err, c.want)
		}
		if sets.UsesOld() != strings.Contains(c.sets, "old.") {
			t.Errorf("%s: UsesOld is %t", c.sets, sets.UsesOld())
		}
	}
}

func TestMalformedAssignmentsAreRefused(t *testing.T) {
	for sets, want := range map[string]string{
		`tax`: "FIELD=EXPRESSION", `tax=`: "FIELD=EXPRESSION", `=1`: "FIELD=EXPRESSION", `tax == 1`: "FIELD=EXPRESSION", `tax += 1`: "FIELD=EXPRESSION",
		`tax-=1`: "FIELD=EXPRESSION", `lines[0]=1`: "FIELD=EXPRESSION", `"\ud800"=1`: "FIELD=EXPRESSION", `tax=net`: "the variables are key, old, value",
		`a=1;"a"=2`: "set the same field", `a.b=1;a=2`: "set the same field", strings.Repeat("a=1;", maxAssignments) + "a=1": "up to",
	} {
		if _, err := CompileAssignments(strings.Split(sets, ";")); !pb.Is(err, pb.Code_INVALID) || !strings.Contains(err.Error(), want) {
			t.Errorf("%.30s: got %v, want %s", sets, err, want)
		}
	}
}

func BenchmarkAssign(b *testing.B) {
	sets, _ := CompileAssignments([]string{`tax=int(value.total / 5)`})
	var r Row
	var out []byte
	value := []byte(invoice)
	b.ReportAllocs()
	for b.Loop() {
		r.SetValue(nil, value)
		out, _, _ = r.Assign(out[:0], sets)
	}
}
