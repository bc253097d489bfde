package console

import (
	"bytes"
	"errors"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

const (
	// A list shows shownFields of a value's differences, and holds the rest of heldFields folded away.
	shownFields = 12
	heldFields  = 200
	// binaryBytes replaces previewBytes for a value that is not text, whose bytes take four characters each.
	binaryBytes = 24
	// pathBudget bounds the sum of a document's paths, which grows as the square of its depth.
	pathBudget = 1 << 20
	// maxIndented is the largest document that is indented, for the same reason.
	maxIndented = 64 << 10
	maxDepth    = 32
)

// difference is what changed between two versions: the fields that did if both are JSON, and
// otherwise one nameless field. It has no fields if nothing did.
type difference struct {
	Fields []field
	// More counts the fields that are left out. Whole shows them too.
	More  int
	Whole link
}

// Shown returns the fields that show at first.
func (d difference) Shown() []field { return d.Fields[:min(len(d.Fields), shownFields)] }

// Unshown counts the others, with those that are left out.
func (d difference) Unshown() int { return len(d.Folded()) + d.More }

// Folded returns the others that the row holds.
func (d difference) Folded() []field { return d.Fields[len(d.Shown()):] }

// differ compares two versions for a row. list is the address of a list that starts with that row.
func (v *visit) differ(before, after client.Version, list link) difference {
	limit := heldFields
	if v.rows() == 1 {
		limit = math.MaxInt
	}
	d := differ(before, after, limit)
	d.Whole = list.With("whole", "1")
	return d
}

// field is a path and what it held. An absent side is empty, since an empty value shows as "".
type field struct{ Path, Before, After string }

func differ(before, after client.Version, most int) difference {
	if before.Exists == after.Exists && bytes.Equal(before.Value, after.Value) {
		return difference{}
	}
	if d := differByField(before.Value, after.Value, most); len(d.Fields) > 0 {
		return d
	}
	var f field
	limit := min(room(before.Value), room(after.Value))
	skip := commonStart(before.Value, after.Value, limit)
	if before.Exists {
		f.Before = excerpt(before.Value, skip, limit)
	}
	if after.Exists {
		f.After = excerpt(after.Value, skip, limit)
	}
	return difference{Fields: []field{f}}
}

// room returns how much of a value a list shows.
func room(value []byte) int {
	if utf8.Valid(value) {
		return previewBytes
	}
	return binaryBytes
}

// commonStart returns how much of two values to leave out, so that limit bytes reach where they differ.
func commonStart(a, b []byte, limit int) int {
	same := 0
	for same < min(len(a), len(b)) && a[same] == b[same] {
		same++
	}
	if same < limit*3/4 {
		return 0
	}
	skip := same - limit/4
	for i := 1; i < utf8.UTFMax && !utf8.RuneStart(a[skip]); i++ {
		skip--
	}
	return skip
}

func excerpt(value []byte, skip, limit int) string {
	if skip == 0 {
		return text.Short(value, limit)
	}
	return "…" + text.Short(value[skip:], limit)
}

// leaves is the scalars and empty containers of a document, as they are written, so that 1.10 and
// numbers past 2^53 keep their digits.
type leaves struct {
	paths  []string
	values map[string][]byte
}

// flatten reports false unless document is one JSON object or array, with no name twice.
func flatten(document []byte) (leaves, bool) {
	l := leaves{values: map[string][]byte{}}
	dec := jsontext.NewDecoder(bytes.NewReader(document))
	if kind := dec.PeekKind(); kind != '{' && kind != '[' {
		return l, false
	}
	for budget := pathBudget; budget > 0 && dec.StackDepth() <= maxDepth; {
		leaf, err := nextLeaf(dec)
		if err != nil {
			return l, false
		}
		if leaf != nil {
			path := pathOf(dec)
			l.paths, l.values[path] = append(l.paths, path), leaf
			budget -= len(path)
		}
		if dec.StackDepth() == 0 {
			_, err := dec.ReadToken()
			return l, errors.Is(err, io.EOF)
		}
	}
	return l, false
}

// pathOf names the value that has just been read, as in lines[0].total. A name that could be taken
// for more than a name is quoted, so no two places have one path, and a list differs from an object.
func pathOf(dec *jsontext.Decoder) string {
	var path strings.Builder
	depth := 0
	for name := range dec.StackPointer().Tokens() {
		depth++
		if parent, _ := dec.StackIndex(depth); parent == '[' {
			path.WriteString("[" + name + "]")
			continue
		}
		if depth > 1 {
			path.WriteByte('.')
		}
		if strings.ContainsAny(name, `.["`) {
			path.WriteString(strconv.Quote(name))
		} else {
			path.WriteString(text.Value(name))
		}
	}
	return path.String()
}

func shorten(path string) string {
	if len(path) <= previewBytes {
		return path
	}
	return "…" + strings.ToValidUTF8(path[len(path)-previewBytes:], "")
}

// nextLeaf reads one token, and returns the leaf that it ends, if any.
func nextLeaf(dec *jsontext.Decoder) ([]byte, error) {
	parent, read := dec.StackIndex(dec.StackDepth())
	switch kind := dec.PeekKind(); {
	case (kind == '}' || kind == ']') && read == 0 && dec.StackDepth() > 1:
		_, err := dec.ReadToken()
		return []byte{byte(parent), byte(kind)}, err
	case kind == '{', kind == '[', kind == '}', kind == ']', parent == '{' && read%2 == 0:
		_, err := dec.ReadToken()
		return nil, err
	}
	value, err := dec.ReadValue()
	return slices.Clone(value), err
}

func differByField(before, after []byte, most int) (d difference) {
	old, ok := flatten(before)
	if !ok {
		return d
	}
	fresh, ok := flatten(after)
	if !ok {
		return d
	}
	added := slices.DeleteFunc(fresh.paths, func(path string) bool { return old.values[path] != nil })
	for _, path := range slices.Concat(old.paths, added) {
		was, is := old.values[path], fresh.values[path]
		switch {
		case bytes.Equal(was, is):
		case len(d.Fields) == most:
			d.More++
		default:
			skip := commonStart(was, is, previewBytes)
			d.Fields = append(d.Fields, field{shorten(path), showLeaf(was, skip), showLeaf(is, skip)})
		}
	}
	return d
}

// showLeaf keeps JSON's own quotes and escapes.
func showLeaf(leaf []byte, skip int) string {
	shown := strings.ToValidUTF8(string(leaf[skip:min(len(leaf), skip+previewBytes)]), "")
	if skip > 0 {
		shown = "…" + shown
	}
	if len(leaf) > skip+previewBytes {
		shown += "…"
	}
	return string(text.EscapeJSON([]byte(shown), 0))
}

// whole shows all of a value, indented if it is a JSON document of modest size.
func whole(value []byte) string {
	if len(value) <= maxIndented {
		if _, ok := flatten(value); ok {
			if indented := jsontext.Value(slices.Clone(value)); indented.Indent(jsontext.WithIndent("  ")) == nil {
				return string(text.EscapeJSON(indented, 0))
			}
		}
	}
	return text.Value(value)
}
