// Package view holds the words and the figures that the commands and the console both show, so
// that the two always agree. Whatever it returns as text is printable.
package view

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

// SpanWords returns the shortest way to name a span: its kind, and its argument as Ebb prints it.
func SpanWords(s client.Span) (kind, arg string) {
	switch {
	case s.IsAll() || len(s.Start)+len(s.End) == 0:
		return "all", ""
	case len(s.Start) > 0 && bytes.Equal(s.End, client.Key(s.Start).End):
		return "key", text.Value(s.Start)
	case len(s.Start) > 0 && bytes.Equal(s.End, client.Prefix(s.Start).End):
		return "prefix", text.Value(s.Start)
	default:
		return "range", showBound(s.Start) + ".." + showBound(s.End)
	}
}

func showBound(key []byte) string {
	switch {
	case len(key) == 0:
		return ""
	case key[0] == '.' || key[len(key)-1] == '.' || bytes.Contains(key, []byte("..")):
		return strconv.Quote(string(key))
	default:
		return text.Value(key)
	}
}

// Span names a span.
func Span(s client.Span) string {
	kind, arg := SpanWords(s)
	if kind == "all" {
		return "all keys"
	}
	return kind + " " + arg
}

// Spans names the first few of total spans.
func Spans(spans []client.Span, total int) string {
	var shown []string
	for _, s := range spans[:min(len(spans), 3)] {
		shown = append(shown, Span(s))
	}
	if total > len(shown) {
		return fmt.Sprintf("%s and %s more", strings.Join(shown, ", "), text.Number(total-len(shown)))
	}
	return strings.Join(shown, ", ")
}
