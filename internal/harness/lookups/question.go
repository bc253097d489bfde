// Package lookups compares lookups in a secondary index with filtered scans, for the property test of storage, the simulator and the
// black-box test. It shares no code with the index: the filter is put together as text, and the order is worked out with encoding/json.
package lookups

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// On is what the index is on.
const On = "[value.status, value.due]"

var (
	columns = []string{"value.status", "value.due"}
	long    = strings.Repeat("x", keys.IndexedStringBytes)
	words   = []string{`"open"`, `"open"`, `"open"`, `"paid"`, `"paid"`}
	numbers = []string{"0", "1", "2", "2.0", "2.5", "-2.5", "-30", "10", "1e30"}
	// oddWords begin one another, spell other values, or differ only where the index has cut them short.
	oddWords = []string{`""`, `"op"`, `"open\u0000"`, `"2"`, `"2.50"`, `"1"`, `"true"`, `"` + long + `"`, `"` + long + `a"`, `"` + long + `b"`}
	others   = []string{"null", "true", "false"}
)

func pick[T any](r *rand.Rand, from ...T) T { return from[r.IntN(len(from))] }

// scalar draws a value that is usual for a column, or now and then any other.
func scalar(r *rand.Rand, column int) string {
	if r.IntN(6) == 0 {
		return pick(r, slices.Concat(words, numbers, oddWords, others)...)
	}
	return pick(r, [][]string{words, numbers}[column]...)
}

// Document draws a row's value.
func Document(r *rand.Rand) []byte {
	switch status, due := scalar(r, 0), scalar(r, 1); r.IntN(24) {
	case 0:
		return []byte(pick(r, "not JSON", "7", "[]"))
	case 1:
		return fmt.Appendf(nil, `{"status":%s}`, status)
	case 2:
		return fmt.Appendf(nil, `{"due":%s}`, due)
	case 3:
		return fmt.Appendf(nil, `{"status":%s,"due":[%s]}`, status, due)
	default:
		return fmt.Appendf(nil, `{"status":%s,"due":%s,"note":%d}`, status, due, r.IntN(3))
	}
}

// Draw returns a lookup without its index's id.
func Draw(r *rand.Rand) *pb.RowsQuery {
	l := &pb.IndexLookup{On: On}
	for column := range pick(r, 0, 1, 1, 1, 2) {
		l.Equal = append(l.Equal, scalar(r, column))
	}
	if len(l.Equal) < len(columns) && r.IntN(2) == 0 {
		bounds := pick(r, slices.Concat(words, oddWords), numbers, [][]string{words, numbers}[len(l.Equal)])
		l.Low, l.High = pick(r, "", pick(r, bounds...)), pick(r, "", pick(r, bounds...), pick(r, bounds...))
		l.LowExcluded, l.HighExcluded = r.IntN(2) == 0, r.IntN(2) == 0
	}
	return &pb.RowsQuery{Lookup: l, Reverse: r.IntN(3) == 0, Where: pick(r, "", "", "", "value.note > 0")}
}

// Filter returns what a scan must be given to find the same rows.
func Filter(q *pb.RowsQuery) string {
	l, tests := q.Lookup, []string{cmp.Or(q.Where, "true")}
	for i, v := range l.Equal {
		tests = append(tests, columns[i]+" == "+v)
	}
	if l.Low != "" {
		tests = append(tests, columns[len(l.Equal)]+map[bool]string{true: " > ", false: " >= "}[l.LowExcluded]+l.Low)
	}
	if l.High != "" {
		tests = append(tests, columns[len(l.Equal)]+map[bool]string{true: " < ", false: " <= "}[l.HighExcluded]+l.High)
	}
	return strings.Join(tests, " && ")
}

// Row is what a lookup or a scan has listed.
type Row struct {
	Key, Value, Tag string
	At              int64
}

// Sort puts a scan's rows in the order of the index.
func Sort(rows []Row, reverse bool) {
	slices.SortFunc(rows, func(a, b Row) int {
		x, y := fieldsOf(a.Value), fieldsOf(b.Value)
		return cmp.Or(compare(x["status"], y["status"]), compare(x["due"], y["due"]), cmp.Compare(a.Key, b.Key))
	})
	if reverse {
		slices.Reverse(rows)
	}
}

func fieldsOf(value string) (fields map[string]json.RawMessage) {
	_ = json.Unmarshal([]byte(value), &fields) // anything but an object has none
	return fields
}

func compare(a, b json.RawMessage) int {
	const number, text = 4, 5
	kind := func(v json.RawMessage) int {
		if len(v) == 0 {
			return 0
		}
		return cmp.Or(map[byte]int{'n': 1, 'f': 2, 't': 3, '"': text, '[': 6, '{': 6}[v[0]], number)
	}
	switch order := cmp.Compare(kind(a), kind(b)); {
	case order == 0 && kind(a) == number:
		x, _ := new(big.Rat).SetString(string(a))
		y, _ := new(big.Rat).SetString(string(b))
		return x.Cmp(y)
	case order == 0 && kind(a) == text:
		return bytes.Compare(sortedPart(a), sortedPart(b))
	default:
		return order
	}
}

func sortedPart(quoted json.RawMessage) []byte {
	var s string
	if _ = json.Unmarshal(quoted, &s); len(s) > len(long) { // it is valid
		s = s[:len(long)] + "\x00"
	}
	return []byte(s)
}
