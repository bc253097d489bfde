package expr

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"cel.dev/cel-go/cel"
	"cel.dev/cel-go/common/ast"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/common/types/traits"

	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/keys"
)

// A secondary index gives a row one cell for each column. A tuple is those cells as bytes that sort as the values do, and then tagEnd.
// No tuple begins another, so a key can follow it.
//
// A row is posted under its own tuple. It is posted again for each string that spells a number or a truth value, since a
// filter that compares the two cannot judge the row (equal.go), and a lookup must count it.

// The first byte of a cell, in the order of the index.
const (
	tagEnd = iota
	// These two begin no row's own tuple. The first is followed by the cells before a string, and then by what that spells.
	tagSpelled
	tagNumeric
	tagError
	tagNull
	tagFalse
	tagTrue
	tagNumber
	tagString
	tagComposite // any list or object
)

// NumericTuple is that of the rows that are bare numbers, in an index that can tell one number from another.
// A rewind may give such a row a sum that no version has held.
var NumericTuple = []byte{tagNumeric, tagEnd}

// sortedBytes is how much of a string is in its cell.
const sortedBytes = keys.IndexedStringBytes

func compileColumns(environment *cel.Env, source string, scope Scope) (*Expr, error) {
	if err := check(environment, source, scope, Anything); err != nil {
		return nil, err
	}
	sources := splitList(environment, source)
	if len(sources) == 0 || len(sources) > keys.MaxIndexColumns {
		return nil, fmt.Errorf("an index has from 1 to %d columns", keys.MaxIndexColumns)
	}
	e := &Expr{source: source, scope: scope}
	for i, text := range sources {
		compiled, err := compile(text, scope, column)
		if err != nil {
			return nil, fmt.Errorf("in column %d, %w", i+1, err)
		}
		e.columns, e.doubt = append(e.columns, compiled), cmp.Or(e.doubt, compiled.doubt)
	}
	return e, nil
}

// splitList returns the text of each item of a list, or else the whole source. The parser's tree has rounded the numbers, so it is not printed again.
func splitList(environment *cel.Env, source string) (items []string) {
	parsed, _ := environment.Parse(source)
	inner, opens := strings.CutPrefix(strings.TrimSpace(source), "[")
	inner, closes := strings.CutSuffix(inner, "]")
	if !opens || !closes || parsed.NativeRep().Expr().Kind() != ast.ListKind {
		return []string{source}
	}
	inner, start := inner+",", 0
	for i := range len(inner) {
		if inner[i] != ',' {
			continue
		}
		if _, issues := environment.Parse("(" + inner[start:i] + ")"); issues.Err() == nil {
			items, start = append(items, strings.TrimSpace(inner[start:i])), i+1
		}
	}
	if len(items) != parsed.NativeRep().Expr().AsList().Size() {
		return []string{source} // which is then refused as a column
	}
	return items
}

// fillCells evaluates the columns. One that has no result holds its error.
func (r *Row) fillCells(e *Expr) (tooCostly error) {
	r.cells = r.cells[:0]
	for _, c := range e.columns {
		v, err := r.eval(c)
		if errors.Is(err, ErrTooCostly) {
			tooCostly = err
		}
		if err == nil && tagOf(v) == tagError {
			err = fmt.Errorf("%.60s is %s, which cannot be indexed", c.source, describe(v))
		}
		if err != nil {
			v = types.WrapErr(err)
		}
		r.cells = append(r.cells, v)
	}
	return tooCostly
}

// EachTuple passes visit the tuples under which an index posts the present row, its own first. Each is valid only during its call.
func (r *Row) EachTuple(e *Expr, visit func(tuple []byte)) {
	_ = r.fillCells(e) // a lookup meets the error again
	visit(r.ownTuple())
	for i, cell := range r.cells {
		for _, spelled := range spellings(cell) {
			visit(r.spelledTuple(i, spelled))
		}
	}
	if text := document.Trim(r.after.raw); len(text) > 0 && (text[0] == '-' || text[0]-'0' <= 9) && slices.ContainsFunc(e.columns, (*Expr).readsNumbers) {
		visit(NumericTuple)
	}
}

// readsNumbers reports whether the result may differ between two values of a key that are both bare numbers.
func (e *Expr) readsNumbers() bool { return len(e.path) < 2 && !slices.Equal(e.path, []string{"key"}) }

func (r *Row) ownTuple() []byte {
	r.tuple = append(appendCells(r.tuple[:0], r.cells...), tagEnd)
	return r.tuple
}

func (r *Row) spelledTuple(column int, spelled ref.Val) []byte {
	r.tuple = append(appendCells(appendCells(append(r.tuple[:0], tagSpelled), r.cells[:column]...), spelled), tagEnd)
	return r.tuple
}

// spellings returns the values that v spells, if it is a string.
func spellings(v ref.Val) (spelled []ref.Val) {
	s, isText := v.(types.String)
	if !isText || s == "" {
		return nil
	}
	if mayBeNumber(string(s)) {
		spelled = append(spelled, parseNumber(string(s)))
	}
	if len(s) == 1 || strings.EqualFold(string(s), "true") || strings.EqualFold(string(s), "false") {
		spelled = append(spelled, s.ConvertToType(types.BoolType))
	}
	return slices.DeleteFunc(spelled, types.IsError)
}

// mayBeNumber spares words and dates the cost of wording an error.
func mayBeNumber(s string) bool {
	for i := range len(s) {
		switch c := s[i]; {
		case c-'0' <= 9 || c == '.' || c == 'e' || c == 'E':
		case c != '-' && c != '+' || i > 0 && s[i-1]-'0' <= 9:
			return false
		}
	}
	return true
}

func tagOf(v ref.Val) byte {
	switch v := v.(type) {
	case types.String:
		return tagString
	case types.Int, *exact:
		return tagNumber
	case types.Null:
		return tagNull
	case types.Bool:
		if v {
			return tagTrue
		}
		return tagFalse
	case traits.Lister, traits.Mapper:
		return tagComposite
	}
	return tagError
}

func appendCells(dst []byte, cells ...ref.Val) []byte {
	for _, v := range cells {
		dst = append(dst, tagOf(v))
		var usual [24]byte
		switch v := v.(type) {
		case types.String:
			dst = appendText(dst, string(v))
		case types.Int:
			digits, negative := bytes.CutPrefix(strconv.AppendInt(usual[:0], int64(v), 10), []byte("-"))
			dst = appendNumber(dst, negative, digits, 0)
		case *exact:
			dst = appendNumber(dst, v.Negative, v.Coeff.Append(usual[:0], 10), int(v.Exponent))
		}
	}
	return dst
}

// appendText escapes each zero byte, and ends with one that says whether the string was cut short.
func appendText(dst []byte, s string) []byte {
	for i := range min(len(s), sortedBytes) {
		if dst = append(dst, s[i]); s[i] == 0 {
			dst = append(dst, 0xff)
		}
	}
	if len(s) > sortedBytes {
		return append(dst, 0, 2)
	}
	return append(dst, 0, 1)
}

// appendNumber writes the sign, the place of the first digit, and the digits. A negative number has all but its sign inverted.
func appendNumber(dst []byte, negative bool, digits []byte, exponent int) []byte {
	const below, zero, above, bias = 0, 1, 2, 1 << 15
	place := len(digits) + exponent + bias
	if digits = bytes.TrimRight(digits, "0"); len(digits) == 0 {
		return append(dst, zero)
	}
	start := len(dst)
	if dst = append(append(append(dst, above, byte(place>>8), byte(place)), digits...), 0); negative {
		for i := start; i < len(dst); i++ {
			dst[i] = ^dst[i]
		}
		dst[start] = below
	}
	return dst
}
