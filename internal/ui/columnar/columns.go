// Package columnar writes JSON documents as the typed columns of a Parquet file, and turns such a file back into documents.
package columnar

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/apd/v3"
	"github.com/parquet-go/parquet-go"

	"github.com/ebbkv/ebb/internal/base/document"
)

// KeyColumn holds each row's key.
const KeyColumn = "ebb_key"

const (
	mostColumns = 1000
	// A decimal has the most digits that DuckDB and Spark read, in so many bytes.
	decimalDigits, decimalBytes = 38, 16
)

type kind string

const (
	integer kind = "integer"
	decimal kind = "decimal"
	str     kind = "string"
	boolean kind = "boolean"
	json    kind = "json"
)

// Type is that of a column. No type is a float, which would round money. The zero Type has only seen nulls.
type Type struct {
	kind   kind
	places int // of a decimal
}

// ParseType reads what String writes.
func ParseType(typed string) (Type, error) {
	if k := kind(typed); k == integer || k == str || k == boolean || k == json {
		return Type{kind: k}, nil
	}
	digits, found := strings.CutPrefix(typed, string(decimal)+":")
	if places, err := strconv.Atoi(digits); found && err == nil && places >= 0 && places <= decimalDigits {
		return Type{decimal, places}, nil
	}
	return Type{}, errors.New("the type is string, integer, boolean, json, or a decimal with its places, as in decimal:2")
}

func (t Type) String() string {
	if t.kind == decimal {
		return fmt.Sprintf("%s:%d", decimal, t.places)
	}
	return string(t.kind)
}

func (t Type) isNumber() bool { return t.kind == integer || t.kind == decimal }

// widened returns the narrowest type for a JSON value and for all that t holds.
func (t Type) widened(value []byte) Type {
	own := Type{kind: json}
	switch {
	case value[0] == 'n':
		return t
	case value[0] == '"':
		own.kind = str
	case value[0] == 't' || value[0] == 'f':
		own.kind = boolean
	case document.IsNumber(value):
		if _, short := shortUnscaled(value, t.places); short && t.isNumber() {
			return t
		} else if _, err := strconv.ParseInt(string(value), 10, 64); err == nil {
			own.kind = integer
		} else if d, _, err := apd.NewFromString(string(value)); err == nil && d.Exponent >= -decimalDigits {
			own = Type{decimal, max(0, -int(d.Exponent))}
		}
	}
	if _, fits := own.value(value); !fits {
		return Type{kind: json}
	}
	switch {
	case t.kind == "" || t == own:
		return own
	case t.isNumber() && own.isNumber():
		return Type{decimal, max(t.places, own.places)}
	}
	return Type{kind: json}
}

func (t Type) node() parquet.Node {
	switch t.kind {
	case integer:
		return parquet.Int(64)
	case decimal:
		return parquet.Decimal(t.places, decimalDigits, parquet.FixedLenByteArrayType(decimalBytes))
	case boolean:
		return parquet.Leaf(parquet.BooleanType)
	case json:
		return parquet.JSON()
	default:
		return parquet.String()
	}
}

// value converts a JSON value that is not null, if that changes nothing but its spelling. A string may spell a number.
func (t Type) value(text []byte) (_ parquet.Value, fits bool) {
	switch {
	case t.kind == json:
		return parquet.ByteArrayValue(text), true
	case t.kind == str && text[0] == '"':
		plain, exact := document.Unquote(text)
		return parquet.ByteArrayValue(plain), exact
	case t.kind == boolean:
		return parquet.BooleanValue(text[0] == 't'), text[0] == 't' || text[0] == 'f'
	case t.kind == str:
		return parquet.Value{}, false
	}
	if n, short := shortUnscaled(text, t.places); short && t.kind == integer {
		return parquet.Int64Value(n), true
	} else if short {
		return parquet.FixedLenByteArrayValue(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(make([]byte, 0, decimalBytes), uint64(n>>63)), uint64(n))), true
	}
	var d apd.Decimal
	if !unscaled(&d, text, t.places) {
		return parquet.Value{}, false
	}
	n := &d.Coeff
	if d.Negative && n.Sign() != 0 {
		n.Neg(n)
	}
	if t.kind == integer {
		return parquet.Int64Value(n.Int64()), n.IsInt64()
	}
	if n.Sign() < 0 {
		n.Add(n, decimalModulus)
	}
	return parquet.FixedLenByteArrayValue(n.FillBytes(make([]byte, decimalBytes))), true
}

// decimalModulus gives a negative decimal's two's complement.
var decimalModulus = new(apd.BigInt).Lsh(apd.NewBigInt(1), 8*decimalBytes)

var exactly = apd.Context{Precision: decimalDigits, MaxExponent: apd.MaxExponent, MinExponent: apd.MinExponent, Traps: apd.DefaultTraps | apd.Inexact}

// unscaled sets d to a number with its point moved to the right, and reports whether that is whole and short enough.
func unscaled(d *apd.Decimal, number []byte, places int) bool {
	if !document.Amount(d, number) {
		return false
	}
	if d.Exponent += int32(places); d.Exponent == 0 {
		return d.NumDigits() <= decimalDigits
	}
	_, err := exactly.Quantize(d, d, 0)
	return err == nil
}

// shortUnscaled is unscaled for the usual valid JSON: a number with no exponent and no more places, whose result has up to 18 digits.
func shortUnscaled(number []byte, places int) (n int64, short bool) {
	digits, negative := bytes.CutPrefix(number, []byte("-"))
	whole := len(digits)
	for i, c := range digits {
		if c == '.' {
			whole = i
		} else if n = 10*n + int64(c-'0'); c-'0' > 9 {
			return 0, false
		}
	}
	missing := places - max(len(digits)-whole-1, 0)
	for range missing {
		n *= 10
	}
	if negative {
		n = -n
	}
	return n, missing >= 0 && whole+places <= 18
}

// Column is a top-level field of the documents.
type Column struct {
	Name string
	Type Type
}

// orderedGroup keeps the documents' order of fields, which a parquet.Group would sort.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

func schemaOf(columns []Column) *parquet.Schema {
	group, place := parquet.Group{KeyColumn: parquet.String()}, map[string]int{}
	for i, c := range columns {
		group[c.Name], place[c.Name] = parquet.Optional(c.Type.node()), i+1
	}
	fields := group.Fields()
	slices.SortFunc(fields, func(a, b parquet.Field) int { return place[a.Name()] - place[b.Name()] })
	return parquet.NewSchema("ebb", orderedGroup{group, fields})
}
