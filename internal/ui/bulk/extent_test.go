package bulk

import (
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func TestExtentKeepsWithinTheRights(t *testing.T) {
	prefixes := func(list string) (spans []client.Span) {
		for p := range strings.FieldsSeq(list) {
			if p == "*" {
				return []client.Span{client.All()}
			}
			spans = append(spans, client.Prefix([]byte(p)))
		}
		return spans
	}
	for _, c := range []struct{ write, rewind, keys, want string }{
		{"", "", "a/1 c/1", "*"},
		{"*", "*", "a/1 a/2", "a/"},
		{"*", "*", "", "*"},
		{"a/ c/ e/", "*", "a/1 c/1", "a/ c/"},
		{"a/ c/", "a/ c/", "c/11 c/12", "c/1"},
		{"a/ c/", "a/ c/", "a/1 b/1 c/1", "a/ c/"},
		{"*", "a/ c/", "a/1 c/1", "a/ c/"},
		{"*", "a/ c/", "a/1 b/1 c/1", "*"}, // it is better denied than incomplete
		{"a/ c/", "a/", "a/1 c/1", "a/ c/"},
		{"a/ c/", "a/", "", "a/ c/"},
	} {
		e := NewExtent(client.Reach{Write: prefixes(c.write), Rewind: prefixes(c.rewind)})
		for key := range strings.FieldsSeq(c.keys) {
			e.Add([]byte(key))
		}
		if got := e.Spans(); !slices.EqualFunc(got, prefixes(c.want), func(a, b client.Span) bool { return a.String() == b.String() }) {
			t.Errorf("%+v: %v", c, got)
		}
	}
}
