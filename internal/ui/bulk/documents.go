package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/text"
)

// Documents has each row of a table stored whole, as a JSON object. One serves all the files of an import, so that they agree on types.
//
// A column's type is stated, or taken from the first rows. A later cell that does not have it is refused,
// so no column ever mixes numbers with strings.
type Documents struct {
	Key *KeyTemplate

	mu     sync.Mutex
	stated map[string]CellType // by headerName
	found  map[string]CellType

	// keptNA says that some bare NA has been stored as text, and quotesRows that some row has text in quotes which needs none.
	// Both are only of tables that may be R's.
	keptNA, quotesRows atomic.Bool
}

// State gives a column's type, before anything is read.
func (d *Documents) State(column string, t CellType) {
	if d.stated == nil {
		d.stated = map[string]CellType{}
	}
	d.stated[headerName(column)] = t
}

// statedType may be called on nil.
func (d *Documents) statedType(column string) CellType {
	if d == nil {
		return ""
	}
	return d.stated[headerName(column)]
}

// null stands for a NULL among a record's cells. No text is equal to it, since it is not UTF-8.
const null = "\xffNULL"

var errExportHasKeys = errors.New("it is an export, which has its keys already; leave out --key")

// documentColumns are the members that one table's rows become.
type documentColumns struct {
	all *Documents
	key *KeyTemplate
	// keyCells has the column of each field of the key, or -1 for one of the partition. firstKeyCell is the first that is not.
	keyCells     []int
	firstKeyCell int
	partition    Partition
	names        []string
	prefixes     [][]byte // each name as JSON, and a colon
	types        []CellType
	stated       []bool
	// quoted says that the first rows have a cell in quotes, and all their text so.
	quoted bool
	// samples, while it is not nil, gathers each column's cells in place of making rows.
	samples [][]string
}

// columnsOf returns nil unless a header has all the columns of the key.
func (d *Documents) columnsOf(names, header []string, partition Partition) *documentColumns {
	c := &documentColumns{all: d, key: d.Key, firstKeyCell: -1, partition: partition.without(header)}
	for _, f := range d.Key.fields {
		i := slices.Index(header, f.column)
		if i < 0 && c.partition.index(f.column) < 0 {
			return nil
		}
		if c.keyCells = append(c.keyCells, i); c.firstKeyCell < 0 {
			c.firstKeyCell = i
		}
	}
	if c.firstKeyCell < 0 {
		return nil
	}
	for _, name := range names {
		name = strings.TrimSpace(strings.TrimPrefix(name, "\ufeff"))
		quoted, _ := jsontext.AppendQuote(nil, name) // chooseTypes refuses what is not UTF-8
		c.names, c.prefixes = append(c.names, name), append(c.prefixes, append(quoted, ':'))
	}
	return c
}

// chooseTypes is given the first rows of a table.
func (d *Documents) chooseTypes(t *table, rows []byte, note func(string)) error {
	c := t.documents
	if t.seal >= 0 {
		return errExportHasKeys
	}
	if !utf8.ValidString(strings.Join(c.names, "")) {
		return errNotUTF8
	}
	for _, name := range slices.Sorted(maps.Keys(d.stated)) {
		if !slices.Contains(t.header, name) && c.partition.index(name) < 0 {
			return fmt.Errorf("--type names %q, and there is no such column", name)
		}
	}
	t.quotesText = t.format == CSV && t.text != nil && !hasBareText(t.text) && !hasBareText(rows)
	c.samples = make([][]string, len(c.names))
	_ = t.parse(new(chunk), rows, 1) // any fault is met again, and reported then
	if t.header[0] == "" {
		if err := checkRowNumbers(c.samples[0]); err != nil {
			return err
		}
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.found == nil {
		d.found = map[string]CellType{}
	}
	var chosen []string
	for i, name := range t.header {
		_, isStated := d.stated[name]
		if _, known := d.found[name]; isStated {
			d.found[name] = d.stated[name]
		} else if !known && name != "" {
			if d.found[name] = typeOfColumn(c.samples[i]); d.found[name] != "" {
				chosen = append(chosen, fmt.Sprintf("%s=%s", text.Value(c.names[i]), d.found[name]))
			}
		}
		c.types, c.stated = append(c.types, d.found[name]), append(c.stated, isStated)
		if t.quotesText && c.keepsNA(i) && bytes.Contains(rows, []byte("NA")) {
			note(fmt.Sprintf("NA is text in the column %.80q, since --type says that it is text and the first rows have no quotes", c.names[i]))
		}
	}
	if c.samples = nil; len(chosen) > 0 {
		note("the first rows give these types, which --type changes: " + strings.Join(chosen, " "))
	}
	return nil
}

// checkRowNumbers refuses the first cells of an unnamed column unless they count the rows, from 0 or from 1.
func checkRowNumbers(cells []string) error {
	first := 0
	if len(cells) > 0 && cells[0] == "1" {
		first = 1
	}
	for i, cell := range cells {
		if cell != strconv.Itoa(first+i) {
			return errNotRowNumber(cell)
		}
	}
	return nil
}

func errNotRowNumber(cell string) error {
	return fmt.Errorf("the first column has no name, and %.40q is not its row's number; name it in the header, "+
		"or leave it out with index=False in pandas or row.names=FALSE in R", cell)
}

// add makes a row of a record.
func (c *documentColumns) add(to *chunk, record []string, line int) error {
	size := 2
	for i, cell := range record[:min(len(record), len(c.names))] {
		if size += len(c.prefixes[i]) + len(cell) + 3; c.samples != nil && cell != null && cell != "" {
			c.samples[i] = append(c.samples[i], cell)
		}
	}
	if c.samples != nil {
		return nil
	}
	key, err := c.key.key(func(field int) string {
		if i := c.keyCells[field]; i >= 0 {
			return strings.TrimPrefix(record[i], null)
		}
		return strings.TrimPrefix(c.partition[c.partition.index(c.key.fields[field].column)].cell, null)
	})
	if err != nil {
		return err
	}
	value := append(make([]byte, 0, size), '{')
	for i, name := range c.names {
		if name == "" {
			continue
		}
		cell := record[i]
		// A program that quotes every cell writes a null as empty text. Only the user can say that the column holds no text.
		if value = append(value, c.prefixes[i]...); cell == null || cell == "" && c.stated[i] && c.types[i] != StringCells {
			value = append(value, "null"...)
		} else if value, err = c.types[i].appendValue(value, cell); err != nil {
			return c.explain(i, cell, err)
		}
		value = append(value, ',')
	}
	for _, folder := range c.partition {
		value = append(append(value, folder.member...), ',')
	}
	value[len(value)-1] = '}'
	return to.add(Row{Key: key, Value: value, Line: line})
}

func (c *documentColumns) explain(i int, cell string, err error) error {
	flag := func(t CellType) string { return text.Command("--type", fmt.Sprintf("%s=%s", c.names[i], t)) }
	switch {
	case !errors.Is(err, errMisfit):
		return err
	case cell == "":
		return fmt.Errorf("%q has the type %s in the first rows, and here it is empty text; pass %s if that stands for null, or %s to store the column as text",
			c.names[i], c.types[i], flag(c.types[i]), flag(StringCells))
	case c.types[i] == "":
		return fmt.Errorf("%q is null in the first rows, so %.40q may or may not be text; pass %s or %s", c.names[i], cell, flag(typeOf([]string{cell})), flag(StringCells))
	}
	return fmt.Errorf("%q has the type %s, and %.40q does not; correct it, or pass %s to store the column as text", c.names[i], c.types[i], cell, flag(StringCells))
}

// notText matches quoted cells, and the words and exponents that R writes without quotes.
var notText = regexp.MustCompile(`"[^"]*"|\b(?:NA|NaN|Inf|TRUE|FALSE)\b|\de[-+]\d`)

func hasBareText(lines []byte) bool {
	return bytes.ContainsFunc(notText.ReplaceAll(lines, nil), unicode.IsLetter)
}

// markNulls puts null for each empty cell that was written without quotes. Among quoted text, so it does for R's bare NA.
func (t *table) markNulls(record []string, quoted func(cell int) bool) error {
	c := t.documents
	for i, cell := range record {
		switch {
		case cell == "":
			if !quoted(i) {
				record[i] = null
			}
		case !t.quotesText || i >= len(c.names):
		case cell == "NA" && !quoted(i):
			if c.samples != nil || !c.keepsNA(i) {
				record[i] = null
			} else if err := noteEither(&c.all.keptNA, &c.all.quotesRows); err != nil {
				return err
			}
		case c.samples != nil:
			c.quoted = c.quoted || quoted(i)
		case !c.all.quotesRows.Load() && quoted(i) && !strings.ContainsAny(cell, "\",;\t\r\n") && cell == strings.TrimSpace(cell):
			if err := noteEither(&c.all.quotesRows, &c.all.keptNA); err != nil {
				return err
			}
		case c.types[i] == "" && c.names[i] != "" && !quoted(i) && typeOf([]string{cell}) == StringCells:
			return fmt.Errorf("%q has the text %.40q without quotes, so an NA there may or may not be null; pass %s to store both as text",
				c.names[i], cell, text.Command("--type", fmt.Sprintf("%s=%s", c.names[i], StringCells)))
		}
	}
	return nil
}

// keepsNA reports whether a bare NA is text in a column. It is if the user says so, and the first rows quote no text.
func (c *documentColumns) keepsNA(i int) bool {
	return c.stated[i] && c.types[i] == StringCells && !c.quoted
}

// noteEither sets one of keptNA and quotesRows, and fails if the other is set. Their rows may be read in any order.
func noteEither(one, other *atomic.Bool) error {
	if one.Store(true); other.Load() {
		return errors.New(`some rows have an NA without quotes that may or may not be null, since others put their text in quotes; ` +
			`write null as an empty cell, with na="" in R, or put the text NA in quotes`)
	}
	return nil
}

// fromObject makes a row of a JSON object, which keeps its bytes unless it has several lines.
func (d *Documents) fromObject(object []byte, partition Partition) (row Row, err error) {
	value := jsontext.Value(bytes.Clone(object))
	if bytes.ContainsRune(value, '\n') || !value.IsValid() {
		if err := value.Compact(jsontext.AllowDuplicateNames(false), jsontext.AllowInvalidUTF8(false)); err != nil {
			return row, err
		}
	}
	row.Value = partition.addTo(value)
	row.Key, err = d.keyOf(row.Value, partition)
	return row, err
}

// keyOf is given a valid object.
func (d *Documents) keyOf(object []byte, partition Partition) (_ []byte, err error) {
	for name := range d.stated {
		if partition.index(name) < 0 {
			return nil, errors.New("JSON and Parquet have their own types; leave out --type")
		}
	}
	cells := make([]string, len(d.Key.fields))
	document.Split(object, func(quoted, member []byte) {
		name, _ := document.Unquote(quoted)
		if string(name) == sealName || string(name) == sealMember {
			err = errExportHasKeys
		}
		for i, f := range d.Key.fields {
			switch {
			case !strings.EqualFold(string(name), f.column):
			case cells[i] != "":
				err = fmt.Errorf("two members give %q", f.column)
			case member[0] == '"':
				plain, _ := document.Unquote(member)
				cells[i] = string(plain)
			case member[0] == '{' || member[0] == '[':
				err = fmt.Errorf("the key needs %q, which is an object or an array", f.column)
			case member[0] != 'n':
				cells[i] = string(member)
			}
		}
	})
	if err != nil {
		return nil, err
	}
	return d.Key.key(func(field int) string { return cells[field] })
}
