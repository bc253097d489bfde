package console

import (
	"reflect"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

func holding(value string) client.Version { return client.Version{Exists: true, Value: []byte(value)} }

func TestDiffer(t *testing.T) {
	long := strings.Repeat("é", 500)
	deep := strings.Repeat("[", 40)
	for _, test := range []struct {
		name, before, after string
		want                []field
	}{
		{"nested", `{"a":{"b":[1,2]},"c":"x"}`, `{"c":"x","a":{"b":[1,3]}}`, []field{{"a.b[1]", "2", "3"}}},
		{"added and removed", `{"a":1,"b":null}`, `{"a":1,"c":""}`, []field{{"b", "null", ""}, {"c", "", `""`}}},
		{"digits are kept", `[9007199254740992,1.10]`, `[9007199254740993,1.1]`, []field{{"[0]", "9007199254740992", "9007199254740993"}, {"[1]", "1.10", "1.1"}}},
		{"a change of type", `{"a":"1","b":{},"c":[]}`, `{"a":1,"b":[],"c":[0]}`, []field{{"a", `"1"`, "1"}, {"b", "{}", "[]"}, {"c", "[]", ""}, {"c[0]", "", "0"}}},
		{"a slash in a name", `{"a/b":1}`, `{"a":{"b":1}}`, []field{{"a/b", "1", ""}, {"a.b", "", "1"}}},
		{"a dot in a name", `{"a.b":1}`, `{"a":{"b":1}}`, []field{{`"a.b"`, "1", ""}, {"a.b", "", "1"}}},
		{"a list that became an object", `{"a":[1],"b":1}`, `{"a":{"0":1},"b":2}`, []field{{"a[0]", "1", ""}, {"b", "1", "2"}, {"a.0", "", "1"}}},
		{"bidi controls", "{\"\u202e\":\"\u2066\"}", "{\"\u202e\":1}", []field{{`"\u202e"`, `"\u2066"`, "1"}}},
		{"only spacing", `{"a":1}`, `{"a": 1}`, []field{{"", `{"a":1}`, `{"a": 1}`}}},
		{"a name twice", `{"a":1,"a":2}`, `{"a":3}`, []field{{"", `{"a":1,"a":2}`, `{"a":3}`}}},
		{"two documents", `{"a":1}{}`, `{"a":2}`, []field{{"", `{"a":1}{}`, `{"a":2}`}}},
		{"too deep", deep + "1", deep + "2", []field{{"", deep + "1", deep + "2"}}},
		{"binary and empty", "\xff\x00", "", []field{{"", `"\xff\x00"`, `""`}}},
		{"a long common start", long + "1", long + "2", []field{{"", "…" + long[:previewBytes/4] + "1", "…" + long[:previewBytes/4] + "2"}}},
		{"the same", "x", "x", nil},
	} {
		if got := differ(holding(test.before), holding(test.after), heldFields).Fields; !reflect.DeepEqual(got, test.want) {
			t.Errorf("%s: got %q, want %q", test.name, got, test.want)
		}
	}
	if got := differ(client.Version{}, holding(""), heldFields).Fields; !reflect.DeepEqual(got, []field{{After: `""`}}) {
		t.Errorf("creating an empty value: got %q", got)
	}
	if d := differ(holding("[0"+strings.Repeat(",0", 99)+"]"), holding("[]"), 30); len(d.Shown()) != shownFields || len(d.Folded()) != 30-shownFields || d.More != 70 {
		t.Errorf("100 changes: got %d and %d more", len(d.Fields), d.More)
	}
}

func FuzzDifferencesAreSeenAndPrintable(f *testing.F) {
	f.Add(`{"a":[1,{"b":"\u202e"}],"":{}}`, "{\"a\":[\"\u0085\"],\n\"\":[]}")
	f.Add(strings.Repeat("\x80", 200), strings.Repeat("\x80", 200)+"x")
	f.Fuzz(func(t *testing.T, before, after string) {
		d := differ(holding(before), holding(after), heldFields)
		if (len(d.Fields) == 0) != (before == after) {
			t.Fatalf("got %q", d.Fields)
		}
		shown := whole([]byte(before))
		for _, f := range d.Fields {
			if f.Before == f.After {
				t.Errorf("both sides of %q show as %q", f.Path, f.After)
			}
			shown += f.Path + f.Before + f.After
		}
		if text.Message(shown) != shown && !strings.ContainsRune(shown, '\ufffd') {
			t.Errorf("%q is not printable", shown)
		}
	})
}
