package document

import (
	"bytes"
	"encoding/json"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

func checkSplit(t rapid.TB, text []byte) {
	text = bytes.Trim(text, " \t\r\n")
	var parts [][]byte
	valid := Split(text, func(name, value []byte) {
		if name != nil {
			value = bytes.Join([][]byte{name, value}, []byte(":"))
		}
		parts = append(parts, value)
	})
	if valid != json.Valid(text) {
		t.Fatalf("%q: valid is %t", text, valid)
	}
	if !valid || text[0] != '{' && text[0] != '[' {
		return
	}
	var got, want bytes.Buffer
	_ = json.Compact(&want, text)
	_ = json.Compact(&got, bytes.Join([][]byte{text[:1], bytes.Join(parts, []byte(",")), text[len(text)-1:]}, nil))
	if got.String() != want.String() {
		t.Fatalf("%q has the parts %q", text, parts)
	}
}

func TestSplitAgreesWithTheStandardLibrary(t *testing.T) {
	for _, depth := range []int{maxDepth, maxDepth + 1} {
		checkSplit(t, []byte(strings.Repeat("[", depth)+strings.Repeat("]", depth)))
	}
	sample := []byte(`{"a\"\u00eF" : [ -0.5E+1 , 10e2, true,false ,null,{ }, [], "\\\n" ], "b":{"c":0}}`)
	for i := range sample {
		checkSplit(t, sample[:i])
		checkSplit(t, append(sample[:i:i], sample[i+1:]...))
		for c := range 256 {
			changed := bytes.Clone(sample)
			changed[i] = byte(c)
			checkSplit(t, changed)
		}
	}
}

func FuzzSplit(f *testing.F) {
	f.Add([]byte(invoice))
	f.Fuzz(func(t *testing.T, text []byte) { checkSplit(t, text) })
}
