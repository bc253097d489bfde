package bulk

import (
	"errors"
	"regexp"
	"slices"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/internal/base/document"
)

// CellType says what a column's text becomes in a document.
type CellType string

// The types. The empty one is that of a column which is null in all the first rows.
const (
	NumberCells  CellType = "number"
	BooleanCells CellType = "boolean"
	JSONCells    CellType = "json"
	StringCells  CellType = "string"
)

// CellTypes has them in the order in which they are tried on a column.
var CellTypes = []CellType{NumberCells, BooleanCells, JSONCells, StringCells}

var errMisfit = errors.New("the cell does not have its column's type")

// appendValue appends a cell as JSON. A number keeps its digits.
func (t CellType) appendValue(dst []byte, cell string) ([]byte, error) {
	switch t {
	case NumberCells, JSONCells:
		dst = append(dst, cell...)
		if value := dst[len(dst)-len(cell):]; t == NumberCells && document.IsNumber(value) && document.Split(value, nil) || t == JSONCells && jsontext.Value(value).IsValid() {
			return dst, nil
		}
		return nil, errMisfit
	case BooleanCells:
		switch cell {
		case "t", "true", "TRUE", "True":
			return append(dst, "true"...), nil
		case "f", "false", "FALSE", "False":
			return append(dst, "false"...), nil
		}
		return nil, errMisfit
	case "":
		if typeOf([]string{cell}) != StringCells {
			return nil, errMisfit
		}
	}
	if dst, err := jsontext.AppendQuote(dst, cell); err == nil {
		return dst, nil
	}
	return nil, errNotUTF8
}

var (
	amount = regexp.MustCompile(`^-?(\d+|\d{1,3}(\pZ\d{3}|[,.']\d{3})+)([.,]\d+)?$`)
	code   = regexp.MustCompile(`^0\d+$`)
)

// typeOfColumn is typeOf, but a column that has mostly amounts is one of numbers.
// A cell such as n/a or 1.120,50 is then refused, and does not turn all the money into text.
func typeOfColumn(cells []string) CellType {
	t := typeOf(cells)
	if t != StringCells || slices.ContainsFunc(cells, code.MatchString) {
		return t
	}
	if others := slices.DeleteFunc(slices.Clone(cells), amount.MatchString); 2*len(others) < len(cells) {
		return NumberCells
	}
	return t
}

// typeOf returns the first type that all the cells have. Only objects and arrays are taken for JSON.
func typeOf(cells []string) CellType {
types:
	for _, t := range CellTypes {
		for _, cell := range cells {
			if _, err := t.appendValue(nil, cell); errors.Is(err, errMisfit) || t == JSONCells && cell[0] != '{' && cell[0] != '[' {
				continue types
			}
		}
		if len(cells) > 0 {
			return t
		}
	}
	return ""
}
