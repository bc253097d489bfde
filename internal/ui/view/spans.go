// Package view holds the words and the figures that the commands and the console both show, so
// that the two always agree. Whatever it returns as text is printable.
package view

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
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
		return "range", Range(s)
	}
}

// Range shows a span as START..END.
func Range(s client.Span) string {
	start, end := showBound(s.Start), showBound(s.End)
	if EndsInCells(start + ".." + end) {
		end = strconv.Quote(string(s.End))
	}
	return start + ".." + end
}

func showBound(key []byte) string {
	switch {
	case len(key) == 0:
		return ""
	case key[0] == '.' || key[len(key)-1] == '.' || bytes.Contains(key, []byte("..")) || strayMark(string(key)) != "":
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
	for _, s := range spans[:min(len(spans), shownSpans)] {
		shown = append(shown, Span(s))
	}
	return some(shown, total)
}

// AllSpans names every span, for someone who is to confirm them. Of a very long list it names the first few.
func AllSpans(spans []client.Span) string {
	if len(spans) > confirmedSpans {
		return Spans(spans, len(spans))
	}
	names := make([]string, len(spans))
	for i, s := range spans {
		names[i] = Span(s)
	}
	return strings.Join(names, ", ")
}

// FreezeScope names the keys of a freeze.
func FreezeScope(f client.Freeze) string { return scope(f.Spans, f.Partial) }

// PinScope names the keys of a pin.
func PinScope(p client.Pin) string { return scope(p.Spans, p.Partial) }

// LeftScope names the keys that a rewind leaves, or returns "".
func LeftScope(r client.Rewind) string { return scope(r.Leave, r.PartialLeave) }

func scope(spans []client.Span, partial bool) string {
	if partial && len(spans) == 0 {
		return "keys that you may not see"
	}
	if partial {
		return Spans(spans, len(spans)) + ", and keys that you may not see"
	}
	return Spans(spans, len(spans))
}

// How many things a sentence names. A repair often has four or five prefixes.
const (
	shownNames     = 3
	shownSpans     = 6
	confirmedSpans = 500
)

// some joins the first few names of total.
func some(names []string, total int) string {
	if total > len(names) {
		return fmt.Sprintf("%s and %s more", strings.Join(names, ", "), text.Number(total-len(names)))
	}
	return strings.Join(names, ", ")
}

// Meet reports whether two lists of spans have a key in common.
func Meet(these, those []client.Span) bool { return keys.Meet(wireSpans(these), wireSpans(those)) }

// Covers reports whether every key of those is in these.
func Covers(these, those []client.Span) bool {
	return len(keys.Subtract(wireSpans(those), wireSpans(these))) == 0
}

// SameKeys reports whether two lists of spans have the same keys.
func SameKeys(these, those []client.Span) bool { return Covers(these, those) && Covers(those, these) }

// Without returns the keys of these that are not in those.
func Without(these, those []client.Span) (rest []client.Span) {
	for _, s := range keys.Subtract(wireSpans(these), wireSpans(those)) {
		span := client.Span{Start: s.Start, End: s.End}
		if len(s.Start)+len(s.End) == 0 {
			span = client.All()
		}
		rest = append(rest, span)
	}
	return rest
}

// NotLeft drops the spans that are wholly left, so that a sentence does not name one and then take it back. It keeps them if that is all.
func NotLeft(spans, leave []client.Span) []client.Span {
	if len(spans) > confirmedSpans || Covers(leave, spans) {
		return spans
	}
	return slices.DeleteFunc(slices.Clone(spans), func(s client.Span) bool { return Covers(leave, []client.Span{s}) })
}

// PinnedByName returns the spans that people's pins keep readable at a timestamp. They may overlap.
func PinnedByName(pins []client.Pin, at client.Timestamp) (spans []client.Span) {
	for _, pin := range pins {
		if pin.At <= at && keys.PinKind(pin.Name) == keys.NamedPin {
			spans = append(spans, pin.Spans...)
		}
	}
	return spans
}

func wireSpans(spans []client.Span) []*pb.Span {
	set := make([]*pb.Span, len(spans))
	for i, s := range spans {
		if set[i] = (&pb.Span{Start: s.Start, End: s.End}); s.IsAll() {
			set[i] = keys.All()
		}
	}
	return keys.Normalize(set)
}
