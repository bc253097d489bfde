package document

import (
	"bytes"
	"slices"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/decimal"
)

// comparedDepth bounds the work of Equal, which goes over the text once for each level. Deeper values must be spelled alike.
const comparedDepth = 32

// Equal reports whether two valid values mean the same, whatever their spacing, escapes, order of fields and notation of numbers.
// A service that reads a document and saves it again may change all of those. Nil, for no value, equals only nil.
func Equal(a, b []byte) bool { return equal(a, b, comparedDepth) }

func equal(a, b []byte, depth int) bool {
	switch {
	case bytes.Equal(a, b):
		return true
	case IsNumber(a) && IsNumber(b):
		var x, y apd.Decimal
		return decimal.Parse(&x, a) == nil && decimal.Parse(&y, b) == nil && x.Cmp(&y) == 0
	case at(a, 0) != at(b, 0) || depth == 0:
		return false
	case a[0] == '"':
		x, exactX := Unquote(a)
		y, exactY := Unquote(b)
		return exactX && exactY && bytes.Equal(x, y)
	case equalButForSpace(a, b):
		return true
	case a[0] == '[':
		return slices.EqualFunc(items(a), items(b), func(x, y []byte) bool { return equal(x, y, depth-1) })
	}
	var x, y Object
	if x.Parse(a) != nil || y.Parse(b) != nil {
		return false
	}
	for d := range Differences(&x, &y) {
		if !equal(d.Before, d.After, depth-1) {
			return false
		}
	}
	return true
}

// equalButForSpace settles the usual case without allocating.
func equalButForSpace(a, b []byte) bool {
	for len(a) > 0 {
		n := 1
		if a[0] == '"' {
			n = skipString(a, 0)
		}
		if !bytes.HasPrefix(b, a[:n]) {
			return false
		}
		a, b = a[skipSpace(a, n):], b[skipSpace(b, n):]
	}
	return len(b) == 0
}

func items(list []byte) (all [][]byte) {
	Split(list, func(_, item []byte) { all = append(all, item) })
	return all
}
