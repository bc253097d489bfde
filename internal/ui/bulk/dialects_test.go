package bulk

import (
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// The files in testdata/sql are what psql and sqlite3 printed for one table.
func TestTablesOfSQLShells(t *testing.T) {
	want := []string{"inv/1", "plain", "inv/2", `{"total":120}`, "inv/3", `"paid"`, "inv/4", "café, x", "inv/5", "", "inv/6", `C:\new`}
	columns := []string{"key", "value"}
	for name, opts := range map[string]ReadOptions{
		"psql": {Format: Aligned}, "psql-A": {Format: Plain}, "psql-At": {Format: Plain, Columns: columns}, "psql-t": {Format: Aligned, Columns: columns},
		"psql-csv": {}, "psql-json_agg": {}, "psql-copy": {Format: Copy, Columns: columns}, "psql-copy-header": {Format: Copy},
		"sqlite3-csv": {}, "sqlite3-json": {}, "sqlite3-tabs": {Format: Plain}, "sqlite3-list": {Format: Plain},
		"sqlite3-box": {Format: Aligned}, "sqlite3-table": {Format: Aligned}, "sqlite3-markdown": {Format: Aligned}, "sqlite3-column": {Format: Aligned},
	} {
		file, err := os.ReadFile(filepath.Join("testdata", "sql", name))
		if err != nil {
			t.Fatal(err)
		}
		if got, err := read(string(file), opts); err != nil || !slices.Equal(got, want) {
			t.Errorf("%s: got %q, %v", name, got, err)
		}
		if got, err := read(string(file), ReadOptions{}); err == nil && !slices.Equal(got, want) {
			t.Errorf("%s is misread without its options: %q", name, got)
		}
		if opts.KeysOnly = true; opts.Columns == nil {
			opts.Format = ""
		}
		got, err := read(string(file), opts)
		if got = keysOf(got); err != nil || !slices.Equal(got, keysOf(want)) {
			t.Errorf("%s as a list of keys: got %q, %v", name, got, err)
		}
	}
}

func keysOf(pairs []string) (keys []string) {
	for pair := range slices.Chunk(pairs, 2) {
		keys = append(keys, pair[0])
	}
	return keys
}

func TestKeyLists(t *testing.T) {
	for file, opts := range map[string]ReadOptions{
		"a\né\n":                              {},
		"a\t1\n\tdiscarded\t2\n\"\\u00e9\"\n": {},
		"key\na\né\n":                         {},
		"\ufeff\"Key\"\r\n\"a\"\r\n\"é\"\r\n": {},
		"key\na\né\n(2 rows)\n":               {},
		" key \n-----\n a\n é\n(2 rows)\n\n":  {},
		"Damaged rows\n\nkey,why\na,\né,\n":   {},
		"why\tkey\n\"x, y\"\ta\nz\té\n":       {},
		"sep=,\nkey,why\na,x\né,y\n":          {},
		"Damage\nwhy;key\nx;a\ny;é\n":         {},
		`["a","\u00e9"]`:                      {},
		"[\n  {\"Key\": \"a\", \"value\": null},\n  {\"key\": \"é\"}\n]\n": {},
		"id,why\na,x\né,y\n":     {KeyColumn: "id"},
		"x|a\ny|é\n":             {Columns: []string{"why", "key"}},
		"key,why\na,x\n\xe9,y\n": {Encoding: "windows-1252"},
	} {
		opts.KeysOnly = true
		if got, err := read(file, opts); err != nil || !slices.Equal(keysOf(got), []string{"a", "é"}) {
			t.Errorf("%q: got %q, %v", file, got, err)
		}
	}
}

func TestWhatCouldBeReadTwoWaysIsRefused(t *testing.T) {
	list := ReadOptions{KeysOnly: true}
	for _, c := range []struct {
		file string
		opts ReadOptions
		want string
	}{
		{file: "key\tvalue\na\t\"Cut\nb\tx\nc\t27\"\n", want: "line 2: the quotes"},
		{file: "key\tvalue\tnote\na\t1\t\"Cut\nb\t2\t27\"\n", want: "line 2: the quotes"},
		{file: "key|value\na|\"paid\"\n", want: "line 2: the quotes"},
		{file: "key\tvalue\na\t\\N\n", want: "line 2: the backslashes"},
		{file: "key\tvalue\na\tx\\ny\n", want: "line 2: the backslashes"},
		{file: "key\tvalue\na\t\\N\n", opts: ReadOptions{Format: Copy}, want: `line 2: "value" is NULL`},
		{file: "key|value\na|x|\n", want: "line 2: field 3 has no name"},
		{file: "key,value,currency\na,1200.50,EUR\nb,12", want: "line 3: the row has 2 of the header's 3"},
		{file: "key,value\na,1\nValue,Key\n2,b\n", want: "line 3: this repeats the header"},
		{file: "key|value\na|1\n(2 rows)\n", want: "counts 2 rows and this file has 1"},
		{file: " key | value\n-----+------\n a   | 1\n", want: "line 1: the table is padded"},
		{file: "| key | value |\n|-----|-------|\n| a   | 12", opts: ReadOptions{Format: Aligned}, want: "line 3: the row has 1"},
		{file: "[{\"key\":\"a\",\"value\":1},\n{\"key\":\"b\"}]", want: `line 2: there is no "value"`},
		{file: "[{\"key\":\"a\",\"value\":1},\n", want: "it is cut off"},
		{file: `[{"key":"a","value":1}] []`, want: "more after the array"},
		{file: "\x1f\x8b\x08\x00", want: "gzip"},
		{file: "key,why\na ,x\n", opts: list, want: "line 2: the key \"a \" starts or ends with a space"},
		{file: "\u200ba\n", opts: list, want: "line 1: the key \"\\u200ba\" has an invisible"},
		{file: "```json\n{\"key\":\"a\"}\n```\n", opts: list, want: "line 2: this is JSON"},
		{file: "id\na\n(1 row)\n", opts: list, want: "line 3: this looks like part of a table"},
		{file: "a\nkey\nb\n", opts: list, want: "line 2: this may be a table's header"},
		{file: "[\"\xe9\"]", opts: list, want: "not UTF-8"},
	} {
		got, err := read(c.file, c.opts)
		if _, ok := errors.AsType[*InputError](err); !ok || !strings.Contains(err.Error(), c.want) {
			t.Errorf("%q: got %q, %v; want %q", c.file, got, err, c.want)
		}
	}
}

func TestASecondReadingGivesOnlyWhatWasChecked(t *testing.T) {
	for _, size := range []int{10, 2 * rereadBlock, 2*rereadBlock + 10} {
		checked := bytes.Repeat([]byte("a"), size)
		for name, now := range map[string][]byte{
			"same": checked, "cut": checked[:size-1], "halved": checked[:size/2], "emptied": nil,
			"grown": append(slices.Clone(checked), 'a'), "edited": append(slices.Clone(checked[:size-1]), 'b'),
		} {
			file := bytes.NewReader(checked)
			r, _ := NewRereader(file)
			_, _ = io.ReadAll(r)
			file.Reset(now)
			_ = r.Restart()
			got, err := io.ReadAll(r)
			if !bytes.HasPrefix(checked, got) || (err == nil) != (name == "same") || err == nil && len(got) != size {
				t.Errorf("%d bytes, %s: read %d, %v", size, name, len(got), err)
			}
		}
	}
}
