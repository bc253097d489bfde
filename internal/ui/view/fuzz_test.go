package view

import (
	"bytes"
	"testing"
)

// A span that is accepted reads back the same from how it is shown.
func FuzzParseSpan(f *testing.F) {
	f.Add(`"a..b".."\xff"`, uint8(1), true)
	f.Add("a/..", uint8(1), false)
	f.Add(`"k\x65y"`, uint8(2), true)
	f.Fuzz(func(t *testing.T, arg string, kind uint8, quoted bool) {
		span, err := ParseSpan([]string{"prefix", "range", "key"}[kind%3], arg, quoted)
		if err != nil || span.IsAll() {
			return
		}
		shownKind, shown := SpanWords(span)
		if again, err := ParseSpan(shownKind, shown, true); err != nil || !bytes.Equal(again.Start, span.Start) || !bytes.Equal(again.End, span.End) {
			t.Fatalf("%q is %q, which is shown as %s %s, and that is %q, %v", arg, span, shownKind, shown, again, err)
		}
	})
}
