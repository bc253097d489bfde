package document

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"reflect"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/cockroachdb/apd/v3"
	"pgregory.net/rapid"
)

const invoice = `{"id": "inv-1", "big": 123456789012345678901234567890, "total": 1234.50, "lines": [{"sku": "seat", "n": 3}], "caf\u00e9": null}`

func parsed(t rapid.TB, text string) *Object {
	t.Helper()
	o := new(Object)
	if err := o.Parse([]byte(text)); err != nil {
		t.Fatalf("%q: %v", text, err)
	}
	return o
}

func TestParseSaysWhyThereAreNoFields(t *testing.T) {
	wide := `{"f":0` + func() (s string) {
		for i := range 3 * fewFields {
			s += fmt.Sprintf(`,"f%d":0`, i)
		}
		return s
	}()
	for text, want := range map[string]error{
		``: ErrNotJSON, `{`: ErrNotJSON, `{"a":1,}`: ErrNotJSON, `{}{}`: ErrNotJSON, "\ufeff{}": ErrNotJSON, `{"a":1,"a":`: ErrNotJSON,
		`12`: ErrNotObject, ` [1] `: ErrNotObject, `"{}"`: ErrNotObject, `null`: ErrNotObject,
		`{"a":1,"\u0061":2}`: ErrAmbiguous, `{"":1,"":1}`: ErrAmbiguous, `{"\ud800":1}`: ErrAmbiguous, wide + `,"f7":1}`: ErrAmbiguous,
		`{"a":{"b":1,"b":2}}`: nil, "\n{ }\n": nil, wide + `}`: nil,
	} {
		var o Object
		if err := o.Parse([]byte(text)); !errors.Is(err, want) || err != nil && o.Get([]byte("a")) != nil {
			t.Errorf("%.40q: got %v, want %v", text, err, want)
		}
	}
}

func TestEditsKeepAllOtherBytes(t *testing.T) {
	const pretty = "{\n  \"a\": 1,\n  \"b\": 2\n}\n"
	for _, c := range []struct{ text, name, value, want string }{
		{invoice, "total", "9.00", strings.Replace(invoice, "1234.50", "9.00", 1)},
		{invoice, "café", "1", strings.Replace(invoice, "null", "1", 1)},
		{invoice, "id", "", `{` + invoice[len(`{"id": "inv-1", `):]},
		{pretty, "a", "", "{\n  \"b\": 2\n}\n"},
		{pretty, "b", "", "{\n  \"a\": 1\n}\n"},
		{pretty, "c\"", "3", "{\n  \"a\": 1,\n  \"b\": 2,\n  \"c\\\"\": 3\n}\n"},
		{"{\n\t\"a\": 1\n}", "b", "2", "{\n\t\"a\": 1,\n\t\"b\": 2\n}"},
		{`{"a": 1}`, "b", "2", `{"a": 1, "b": 2}`},
		{`{"a:":1}`, "b", "2", `{"a:":1,"b":2}`},
		{`{}`, "b", "2", `{"b":2}`},
		{`{"b":2}`, "b", "", `{}`},
		{`{"b":2}`, "c", "", `{"b":2}`},
	} {
		o := parsed(t, c.text)
		var value []byte
		if c.value != "" {
			value = []byte(c.value)
		}
		if o.Set([]byte(c.name), value); string(o.Append(nil)) != c.want {
			t.Errorf("%q with %s=%s: got %q, want %q", c.text, c.name, c.value, o.Append(nil), c.want)
		}
	}
}

func TestRestoredFieldsTakeTheirOldPlaces(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.Permutation([]string{"id", "big", "total", "lines", "café"}).Draw(t, "names")[:rapid.IntRange(1, 4).Draw(t, "count")]
		o := parsed(t, invoice)
		for _, name := range names {
			o.Set([]byte(name), nil)
		}
		o = parsed(t, string(o.Append(nil)))
		for _, name := range names {
			o.Restore([]byte(name), parsed(t, invoice))
		}
		if got := string(o.Append(nil)); got != invoice {
			t.Fatalf("got %s", got)
		}
	})
}

// meaning is what encoding/json reads, with numbers as exact fractions.
func meaning(t rapid.TB, text []byte) any {
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var v any
	if err := decoder.Decode(&v); err != nil || !json.Valid(text) {
		t.Fatalf("%q is not JSON: %v", text, err)
	}
	return exactly(v)
}

func exactly(v any) any {
	switch v := v.(type) {
	case json.Number:
		if _, exponent, _ := strings.Cut(strings.ToLower(string(v)), "e"); len(exponent) < 5 {
			n, _ := new(big.Rat).SetString(string(v))
			return json.Number(n.String())
		}
	case []any:
		for i := range v {
			v[i] = exactly(v[i])
		}
	case map[string]any:
		for name := range v {
			v[name] = exactly(v[name])
		}
	}
	return v
}

// spelling draws JSON from so few meanings that two draws often mean the same.
func spelling(depth int) *rapid.Generator[string] {
	return rapid.Custom(func(t *rapid.T) string {
		space := rapid.SampledFrom([]string{"", " ", "\n "}).Draw(t, "space")
		var parts []string
		switch kind := rapid.IntRange(0, 3*min(depth, 1)).Draw(t, "kind"); kind {
		case 0:
			return rapid.SampledFrom([]string{`1`, `1.0`, `10e-1`, `-0`, `0`, `"1"`, `"\u0031"`, `" 1"`, `null`, `true`, `9007199254740993`, `9007199254740992`}).Draw(t, "scalar")
		case 1:
			return "[" + space + strings.Join(rapid.SliceOfN(spelling(depth-1), 0, 2).Draw(t, "items"), ","+space) + "]"
		default:
			for _, name := range rapid.Permutation([][]string{{`"a"`, `"\u0061"`}, {`"b"`}}).Draw(t, "names")[:rapid.IntRange(0, 2).Draw(t, "count")] {
				parts = append(parts, rapid.SampledFrom(name).Draw(t, "name")+":"+space+spelling(depth-1).Draw(t, "value"))
			}
			return "{" + strings.Join(parts, ","+space) + space + "}"
		}
	})
}

func TestEqualAgreesWithTheStandardLibrary(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		texts := rapid.SliceOfN(spelling(2), 20, 20).Draw(t, "texts")
		for _, a := range texts {
			for _, b := range texts {
				if want := reflect.DeepEqual(meaning(t, []byte(a)), meaning(t, []byte(b))); Equal([]byte(a), []byte(b)) != want {
					t.Fatalf("%s and %s: want %t", a, b, want)
				}
			}
			checkEdits(t, []byte(a), []byte(texts[0]), "a")
		}
	})
}

// checkEdits turns one object into another through their differences, and then sets a field.
func checkEdits(t rapid.TB, a, b []byte, name string) {
	var x, y, edited Object
	errX, errY := x.Parse(a), y.Parse(b)
	if errors.Is(errX, ErrNotJSON) == json.Valid(a) {
		t.Fatalf("%q: %v", a, errX)
	}
	if errX == nil {
		if err := edited.ParseLike(b, &x); !errors.Is(err, errY) || err == nil && len(y.fields) > 0 && !reflect.DeepEqual(edited, y) {
			t.Fatalf("%q, parsed like %q, is %+v and %v, and not %+v and %v", b, a, edited, err, y, errY)
		}
	}
	if errX != nil || errY != nil || edited.Parse(a) != nil || !utf8.Valid(a) || !utf8.Valid(b) || !utf8.ValidString(name) {
		return
	}
	if got := x.Append(nil); !bytes.Equal(got, a) {
		t.Fatalf("%q became %q", a, got)
	}
	want := meaning(t, b).(map[string]any)
	if Equal(Trim(a), Trim(b)) && !reflect.DeepEqual(meaning(t, a), any(want)) {
		t.Fatalf("%q and %q are called equal", a, b)
	}
	for d := range Differences(&x, &y) {
		edited.Restore(d.Name, &y)
	}
	edited.Set([]byte(name), []byte("true"))
	if want[name] = true; !reflect.DeepEqual(meaning(t, edited.Append(nil)), any(want)) {
		t.Fatalf("%q edited into %q is %q", a, b, edited.Append(nil))
	}
}

func FuzzEdits(f *testing.F) {
	f.Add([]byte(invoice), []byte(` {"total":1234.5, "new":{}} `), "id")
	f.Add([]byte(`{"a":1, "b":[2],"c":3}`), []byte(`{"a":12, "b":[2],"c":"3"}`), "b")
	f.Add([]byte(`{}`), []byte(`{"a":1,"b":2}`), "\"")
	f.Fuzz(func(t *testing.T, a, b []byte, name string) { checkEdits(t, a, b, name) })
}

func TestAmountsKeepTheirStyle(t *testing.T) {
	for _, c := range [][3]string{
		{`99.0`, `100`, `99`}, {`10`, `12.50`, `10.00`}, {`-0.125`, `1.5`, `-0.125`}, {`7`, `"0.10"`, `"7.00"`}, {`1e3`, `1e2`, `1000`},
		{`-0`, `5`, `0`}, {`123456789012345678901234567890`, `1`, `123456789012345678901234567890`}, {`-9223372036854775808`, `1`, `-9223372036854775808`},
	} {
		var d apd.Decimal
		if !Amount(&d, []byte(c[0])) || string(AppendLike(nil, &d, []byte(c[1]))) != c[2] {
			t.Errorf("%s like %s: got %s, want %s", c[0], c[1], AppendLike(nil, &d, []byte(c[1])), c[2])
		}
	}
	for _, text := range []string{``, `"`, `""`, `"007"`, `"1 "`, `1.`, `null`, `"NaN"`, `1e999`} {
		if Amount(new(apd.Decimal), []byte(text)) {
			t.Errorf("%s is taken for an amount", text)
		}
	}
}
