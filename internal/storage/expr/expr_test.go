package expr

import (
	"errors"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/cockroachdb/apd/v3"
	"pgregory.net/rapid"

	"github.com/ebbkv/ebb/internal/base/pb"
)

const invoice = `{"id":"inv-00012345","tenant":"t17","customer":{"name":"Ada Lovelace","country":"DE"},"currency":"EUR","total":1234.50,"tax":0.1,` +
	`"status":"open","issued":"2026-03-01T14:01:00Z","lines":[{"sku":"seat","quantity":3,"price":400},{"sku":"support","quantity":1,"price":34.5}],"note":null,"fee":"0.20"}`

// group evaluates an expression over one value, and returns its JSON or else why it has none.
func group(t rapid.TB, source, value string) string {
	t.Helper()
	e, err := Compile(source, Values, Anything)
	if err != nil {
		t.Fatal(err)
	}
	var r Row
	r.SetValue([]byte("invoice/t17/12345"), []byte(value))
	got, err := r.AppendGroup(nil, e)
	if err != nil {
		return "! " + r.Explain(err)
	}
	return string(got)
}

func TestResults(t *testing.T) {
	for source, want := range map[string]string{
		`value.currency == "EUR" && value.total > 1000`:               `true`,
		`value.tax + 0.2 == 0.3`:                                      `true`,
		`value.total == 1234.5 && value.total * 2 == 2469`:            `true`,
		`value.tax < 0.10000000000000000001`:                          `true`,
		`value.tax == 0.10000000000000000001`:                         `false`,
		`"é€" != "" && -0.10000000000000000001 < -value.tax`:          `true`,
		"1 -0.5 +\n - 0.25 + .5 + 1e-2 - -1.5":                        `2.26`,
		`9007199254740993 > 9007199254740992.5`:                       `true`,
		`9223372036854775807 + 1`:                                     `9223372036854775808`,
		`18446744073709551615u - 1u`:                                  `18446744073709551614`,
		`[1999 / 100, 7 % 2, int(-19.99), 1.5 % 1]`:                   `[19.99,1,-19,0.5]`,
		`value.tax in [0.1, 2] && 2.0 in [2]`:                         `true`,
		`value.lines[1.0].price`:                                      `34.5`,
		`decimal(value.fee) + double(1)`:                              `1.2`,
		`string(value.total)`:                                         `"1234.5"`,
		`value.lines.exists(l, l.quantity * l.price > 1000)`:          `true`,
		`value.lines.filter(l, l.price < 100).map(l, l.sku + "!")`:    `["support!"]`,
		`value.customer`:                                              `{"country":"DE","name":"Ada Lovelace"}`,
		`value.customer == {"country": "DE", "name": "Ada Lovelace"}`: `true`,
		`{"country": "DE", "name": "Ada Lovelace"} == value.customer`: `true`,
		`value.customer.map(name, name)`:                              `["name","country"]`,
		`[has(value.note), has(value.paid), "tax" in value]`:          `[true,false,true]`,
		`value.?paid.orValue(0) + value.?tax.orValue(0)`:              `0.1`,
		`key.split("/")[1]`:                                           `"t17"`,
		`key.matches("^invoice/t[0-9]+/") && size(value.lines) == 2`:  `true`,
		`timestamp(value.issued) + duration("1h")`:                    `"2026-03-01T15:01:00Z"`,
		`[type(value.total), type(value), type(value.note)]`:          `["double","map","null_type"]`,

		`value.paid`:                   `! there is no field "paid"`,
		`value.total.cents`:            `! there is no field "cents"`,
		`value.fee > 0`:                `! a string cannot be compared with a number`,
		`value.note + 1`:               `! + does not apply to null and a number`,
		`value.total / 0`:              `! division by zero`,
		`1e300 * 1e300`:                `! a number has over 100 digits, or reaches over 400 places from the decimal point`,
		`[value, value, value, value]`: `! its group takes over 1024 bytes to name`,
	} {
		if got := group(t, source, invoice); got != want {
			t.Errorf("%s is %s, want %s", source, got, want)
		}
	}
}

func TestValuesAreReadAsJSON(t *testing.T) {
	const notJSON = "! the value is not JSON"
	for value, want := range map[string]string{
		` 12 `: `12`, `-0`: `0`, `1.50e2`: `150`, `"a\u00e9"`: `"aé"`, "{ \"a\" : [ 1 , {} ] }\r\n": `{"a":[1,{}]}`, `{"a":1,"\u0061":2,"":3}`: `{"":3,"a":2}`,
		`123456789012345678901234567890.10`: `123456789012345678901234567890.1`,
		``:                                  notJSON, `paid`: notJSON, `{"a":1`: notJSON, `{"a":1}x`: notJSON, `{"a":1,}`: notJSON, `{"a"}`: notJSON, `{"a":[}`: notJSON,
		`1 2`: notJSON, `007`: notJSON, `NaN`: notJSON, `{"a":1]`: notJSON,
	} {
		if got := group(t, "value", value); got != want {
			t.Errorf("%q is %s, want %s", value, got, want)
		}
	}
}

func TestAwkwardAmounts(t *testing.T) {
	const (
		value = `{"text":"0.00","none":"n/a","whole":5.00,"least":-9223372036854775808,"huge":[1e999],` +
			`"long":123456789012345678901234567890123456789012345678901234567891}`
		spelled = "! a string cannot be compared with a number; decimal(x) reads a number from a string"
		tooLong = "! a number has over 100 digits, or reaches over 400 places from the decimal point"
	)
	for source, want := range map[string]string{
		`value.text == 0`:      spelled,
		`0 != value.text`:      spelled,
		`value.whole == "5"`:   spelled,
		`value.text in [1, 0]`: spelled,
		`[value.text == 1, value.whole != value.none, value.text in [0, "0.00"], decimal(value.text) == 0]`: `[false,true,true,true]`,
		`[value.whole, 0.5, value.text].map(x, type(x) == double)`:                                          `[true,true,false]`,
		`-value.least`:                         `9223372036854775808`,
		`value.long / 100 * 100 == value.long`: `true`,
		`2 / 3`:                                "0." + strings.Repeat("6", 49) + "7",
		`value.huge == [1]`:                    tooLong,
		`value != value`:                       tooLong,
		`{"n/a": 0.5, 5: 2}[value.none] * {5: 2}[?value.whole].orValue(0)`: `1`,
	} {
		if got := group(t, source, value); got != want {
			t.Errorf("%s is %s, want %s", source, got, want)
		}
	}
}

// Checked as they stand, these take hours.
func TestDeepTypesAreCompiled(t *testing.T) {
	for before, after := range map[string]string{"[": "]", `{"":`: "}", "type(": ")", "optional.of(": ")"} {
		nest := ".map(x," + strings.Repeat(before, 50) + "x" + strings.Repeat(after, 50) + ")"
		if _, err := Compile("[1]"+strings.Repeat(nest, 16_000/len(nest)), Values, Anything); err != nil {
			t.Error(err)
		}
	}
}

func TestArithmeticIsExact(t *testing.T) {
	number := rapid.StringMatching(`-?(0|[1-9][0-9]{0,22})\.[0-9]{1,22}(e-?[0-9])?`)
	rapid.Check(t, func(t *rapid.T) {
		a, b := number.Draw(t, "a"), number.Draw(t, "b")
		x, _ := new(big.Rat).SetString(a)
		y, _ := new(big.Rat).SetString(b)
		for operator, want := range map[string]*big.Rat{"+": new(big.Rat).Add(x, y), "-": new(big.Rat).Sub(x, y), "*": new(big.Rat).Mul(x, y)} {
			text := group(t, "value "+operator+" "+b, a)
			if got, ok := new(big.Rat).SetString(text); !ok || got.Cmp(want) != 0 {
				t.Fatalf("%s %s %s is %s", a, operator, b, text)
			}
		}
		want := fmt.Sprintf("[%t,%t,%t,true]", x.Cmp(y) < 0, x.Cmp(y) == 0, x.Cmp(y) >= 0)
		if got := group(t, fmt.Sprintf("[value < %s, value == %[1]s, value >= %[1]s, value == %s]", b, a), a); got != want {
			t.Fatalf("%s and %s compare as %s", a, b, got)
		}
	})
}

func TestBadExpressionsAreRefused(t *testing.T) {
	for source, want := range map[string]string{
		`value.total = 0`:          "column 13",
		`total == 0`:               "undeclared reference to 'total'; the variables are key, value",
		`after.total == 0`:         "undeclared reference to 'after'",
		`key > 1.5`:                "no matching overload",
		`size(key)`:                "must be true or false",
		`key.matches("(")`:         "missing closing )",
		`key.matches(value.regex)`: "must be literals",
		`type(value) == int`:       "x == int(x)",
		`value in {0.19: 1}`:       "literal strings or integers",
		`[1].map(l, {l: l}) == []`: "literal strings or integers",
		`[1, total] == []`:         "column 5",
		`key.matches("` + strings.Repeat("(.?){1000}", 700) + `")`:            "too large",
		`key.matches("(?i)` + strings.Repeat("[a-\U0010ffff]", 100) + `")`:    "wide classes",
		`matches(key, r"(?si:[` + strings.Repeat(`b-\x{1e900}`, 100) + `])")`: "wide classes",
		`key.matches(r"` + strings.Repeat(`\pL`, 5000) + `")`:                 "wide classes",
		`value == 1e-999`: "400 places",
		` `:               "Syntax error",
	} {
		if _, err := Compile(source, Values, Condition); !pb.Is(err, pb.Code_INVALID) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", source, err, want)
		}
	}
}

func TestCostlyExpressionsAreRefused(t *testing.T) {
	ten := "[0,1,2,3,4,5,6,7,8,9]"
	for _, source := range []string{
		strings.Repeat(ten+".all(x, ", 12) + "true" + strings.Repeat(")", 12) + " || true",
		strings.Repeat(ten+".filter(x, ", 12) + "false" + strings.Repeat(") != []", 12),
		"[key]" + strings.Repeat(".map(s, s + s)", 50) + " == []",
		"[[1]]" + strings.Repeat(".map(l, [l, l])", 50) + ".all(l, l == l)",
		"key" + strings.Repeat(`.replace("", "0123456789")`, 20) + ` == ""`,
		strings.Repeat(ten+".all(x, ", 4) + `timestamp(value.issued).getHours("America/New_York") > 0))))`,
		"(value.id" + strings.Repeat(" + value.issued", 8) + `).matches("(.?){1000}(.?){1000}(.?){1000}x")`,
	} {
		e, err := Compile(source, Values, Condition)
		if err != nil {
			t.Fatal(err)
		}
		var r Row
		r.SetValue([]byte("k"), []byte(invoice))
		if _, err := r.Test(e); !errors.Is(err, ErrTooCostly) {
			t.Errorf("%.60s: got %v", source, err)
		}
	}
}

func TestALoopOverALargeValueIsAffordedAndYields(t *testing.T) {
	e, err := Compile(`value.map(l, l.price * 2).all(p, p == 3)`, Values, Condition)
	if err != nil {
		t.Fatal(err)
	}
	yields := 0
	r := Row{Yield: func() { yields++ }}
	r.SetValue([]byte("k"), []byte("["+strings.Repeat(`{"price":1.5},`, 50_000)+`{"price":1.5}]`))
	if holds, err := r.Test(e); !holds || err != nil || yields < 20 {
		t.Errorf("got %t and %v, after %d yields", holds, err, yields)
	}
}

func FuzzEvaluation(f *testing.F) {
	f.Add(`value.lines.map(l, l.price / 3)[0] + 1.5`, invoice)
	f.Add(`{"a": -value}`, `1e-7`)
	f.Fuzz(func(t *testing.T, source, value string) {
		if _, err := Compile(source, Values, Anything); err != nil {
			return
		}
		if got := group(t, source, value); strings.Contains(got, "! internal error") {
			t.Error(got)
		}
	})
}

func BenchmarkInvoice(b *testing.B) {
	where, _ := Compile(`value.currency == "EUR"`, Values, Condition)
	sum, _ := Compile(`value.total`, Values, Number)
	by, _ := Compile(`value.tenant`, Values, Anything)
	var r Row
	var d apd.Decimal
	var name []byte
	key, value := []byte("invoice/1"), []byte(invoice)
	b.SetBytes(int64(len(value)))
	b.ReportAllocs()
	for b.Loop() {
		r.SetValue(key, value)
		_, _ = r.Test(where)
		_, _ = r.Number(sum, &d)
		name, _ = r.AppendGroup(name[:0], by)
	}
}
