package bulk

import (
	"bytes"
	"cmp"
	"fmt"
	"net/url"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/text"
)

// DuckDB, Spark and pyarrow divide a table into folders with names such as tenant=t7, and leave that column out of the files.

// Partition is the columns that a file's folders give all its rows, outermost first.
type Partition []folderColumn

type folderColumn struct {
	name string
	cell string // or null
	// member is the name and the cell as JSON.
	member []byte
}

const nullFolder = "__HIVE_DEFAULT_PARTITION__"

var folderName = regexp.MustCompile(`^([^=]+)=(.*)$`)

// PartitionOf reads the folders that directly hold a file, however its path is written. The path "-" is no file's.
func PartitionOf(path string) (p Partition) {
	if whole, err := filepath.Abs(path); err == nil && path != "-" {
		path = whole
	}
	for _, folder := range slices.Backward(strings.Split(filepath.Dir(path), string(filepath.Separator))) {
		match := folderName.FindStringSubmatch(folder)
		if match == nil {
			break
		}
		c := folderColumn{name: unescaped(match[1]), cell: unescaped(match[2])}
		if match[2] == nullFolder {
			c.cell = null
		}
		if !slices.ContainsFunc(p, c.hasNameOf) {
			p = slices.Insert(p, 0, c)
		}
	}
	return p
}

func unescaped(s string) string {
	if plain, err := url.PathUnescape(s); err == nil {
		return plain
	}
	return s
}

func (c folderColumn) hasNameOf(other folderColumn) bool { return c.isNamed(other.name) }

func (c folderColumn) isNamed(name string) bool { return headerName(c.name) == headerName(name) }

// typePartitions gives each folder's column the type that is stated, or else the first that it has in all the files.
func typePartitions(files []File, opts ReadOptions) error {
	cells := map[string][]string{}
	for _, f := range files {
		for _, c := range f.Partition {
			if c.cell != null {
				cells[headerName(c.name)] = append(cells[headerName(c.name)], c.cell)
			}
		}
	}
	types := map[string]CellType{}
	for name, all := range cells {
		types[name] = cmp.Or(opts.Documents.statedType(name), typeOf(all))
	}
	for _, f := range files {
		for i := range f.Partition {
			c := &f.Partition[i]
			if !utf8.ValidString(c.name) {
				return f.blame(&InputError{Err: fmt.Errorf("the name of its folder %q is not UTF-8", c.name)})
			}
			c.member, _ = jsontext.AppendQuote(nil, c.name)
			if c.member = append(c.member, ':'); c.cell == null {
				c.member = append(c.member, "null"...)
				continue
			}
			// DuckDB used to write a null so, and now writes only the word so.
			if c.cell == "NULL" && opts.Documents.statedType(c.name) != StringCells {
				return f.blame(&InputError{Err: fmt.Errorf("its folder's NULL may or may not be text; pass %s if it is, or else rename the folder %s=%s",
					text.Command("--type", c.name+"=string"), text.Value(c.name), nullFolder)})
			}
			var err error
			t := types[headerName(c.name)]
			if c.member, err = t.appendValue(c.member, c.cell); err != nil {
				return f.blame(&InputError{Err: fmt.Errorf("its folder gives %q the value %.40q, which is not a %s", c.name, c.cell, t)})
			}
			if opts.Note != nil {
				opts.Note(fmt.Sprintf("the folders' names give rows that lack it the column %s=%s", text.Value(c.name), t))
			}
		}
	}
	return nil
}

// without leaves out the columns that a table has itself.
func (p Partition) without(header []string) Partition {
	return slices.DeleteFunc(slices.Clone(p), func(c folderColumn) bool { return slices.ContainsFunc(header, c.isNamed) })
}

func (p Partition) index(name string) int {
	return slices.IndexFunc(p, func(c folderColumn) bool { return c.isNamed(name) })
}

// addTo returns a valid object with the members that it lacks. It leaves the object's own bytes as they are.
func (p Partition) addTo(object []byte) []byte {
	if len(p) == 0 {
		return object
	}
	has, empty, room := make([]bool, len(p)), true, 0
	document.Split(object, func(quoted, _ []byte) {
		name, _ := document.Unquote(quoted)
		for i, c := range p {
			has[i] = has[i] || bytes.EqualFold(name, []byte(c.name))
		}
		empty = false
	})
	for _, c := range p {
		room += len(c.member) + 1
	}
	whole := append(make([]byte, 0, len(object)+room), object[:bytes.LastIndexByte(object, '}')]...)
	for i, c := range p {
		if has[i] {
			continue
		}
		if !empty {
			whole = append(whole, ',')
		}
		whole, empty = append(whole, c.member...), false
	}
	return append(whole, '}')
}
