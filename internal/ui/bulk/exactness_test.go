package bulk

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// The files are as psql 15 writes them, or cut short.
func TestRowIsReadAsExportedOrItsLineIsNamed(t *testing.T) {
	both := []string{"key", "value"}
	const copied = `{"key":"a","value":"1"}` + "\n" + `{"key":"b","value":"C:\\\\dir\\n"}` + "\n"
	for _, c := range []struct {
		file         string
		opts         ReadOptions
		last, refuse string
	}{
		{file: "a\t7500\nb\t120", opts: ReadOptions{Format: Copy, Columns: both}, refuse: "line 2: the last row has no line end"},
		{file: "a\t7500\nb\t", opts: ReadOptions{Format: Copy, Columns: both}, refuse: "line 2: the last row has no line end"},
		{file: "a\nb", opts: ReadOptions{Format: Copy, Columns: both[:1], KeysOnly: true}, refuse: "line 2: the last row has no line end"},
		{file: "key\tvalue\nb\t120", refuse: "line 2: the last row has no line end"},
		{file: "key|value\nb|120", opts: ReadOptions{Format: Plain}, refuse: "line 2: the last row has no line end"},
		{file: "key\tvalue\nb\t120", opts: ReadOptions{NoVerify: true}, last: "120"},
		{file: "key,value\na,7500\nb,120", refuse: "line 3: the last row has no line end"},
		{file: "key,value\r\nb,\"{\"\"total\"", refuse: "line 2: the last row has no line end"},
		{file: "key,value\r\nb,120", opts: ReadOptions{NoVerify: true}, last: "120"},
		{file: "key,value\r\nb,120\r\n,", last: "120"},
		{file: "key|value\nb|120\n(1 row)", last: "120"},
		{file: "b\t120\n\\.", opts: ReadOptions{Format: Copy, Columns: both}, last: "120"},

		{file: "key|value\na|1\nb|2\r\n(2 rows)\n", refuse: "line 3: the line ends in a carriage return"},
		{file: "key|value\r\nb|2\r\r\n", refuse: "line 2: the line ends in a carriage return"},
		{file: "b|2\r\n", opts: ReadOptions{Columns: both}, refuse: "line 1: the line ends in a carriage return"},
		{file: "key|value\r\nb|2\r\n", last: "2"},
		{file: "value|key|note\n2|b|x\r\n", last: "2"},
		{file: "b\t2\\r\r\n", opts: ReadOptions{Format: Copy, Columns: both}, last: "2\r"},
		{file: "key,note,value\n\na,\"x\r\ny\",1\nb,\"x\ny\",\"2\r\n\n3\r\"\n", last: "2\r\n\n3\r"},
		{file: "b,\"2\r\n3\"\n", opts: ReadOptions{Columns: both}, last: "2\r\n3"},
		{file: "key,value\r\nb,\"2\r\n3\"\r\n", refuse: "line 2: the carriage return before a line feed"},
		{file: "key,value\r\nb,\"2\r\n3\"\r\n", opts: ReadOptions{Format: CSV}, last: "2\r\n3"},
		{file: "key,value,note\r\nb,\"2\n3\",\"x\r\ny\"\r\n", last: "2\n3"},
		{file: "a\t1\r\nb\t2\n", opts: ReadOptions{Format: Copy, Columns: both}, refuse: "line 2: the first row ends in a carriage return"},

		{file: "key\tvalue\na\tnote\n\nb\t2\n", refuse: "line 3: the blank line may or may not be"},
		{file: "key|value\na|note\n\n(1 row)\n", opts: ReadOptions{Format: Plain}, refuse: "line 3: the blank line may or may not be"},
		{file: "value|key\n\nnote|b\n", refuse: "line 2: the blank line may or may not be"},
		{file: "key\tvalue\r\nb\t2\r\n\t\r\n", last: "2"},
		{file: "key|value|note\nb|2|x\n\n", last: "2"},
		{file: "key\tvalue\nb\t2\n\n", opts: ReadOptions{Format: CSV}, last: "2"},

		{file: copied, refuse: "line 2: the backslashes may or may not have been doubled"},
		{file: `{"key":"b","value":"say \\"hi\\""}`, refuse: "line 1: the backslashes may or may not have been doubled"},
		{file: `[{"key":"b","value":"x\\ny"}]` + "\n", refuse: "line 1: the backslashes may or may not have been doubled"},
		{file: copied, opts: ReadOptions{Format: Copy}, last: "C:\\dir\n"},
		{file: copied, opts: ReadOptions{Format: JSONLines}, last: `C:\\dir\n`},
		{file: `{"key":"b","value":"say \"hi\""}`, opts: ReadOptions{Format: Copy}, refuse: "line 1: this is not JSON as COPY writes it"},
		{file: `{"key":"b","value":"C:\\dir"}`, last: `C:\dir`},
		{file: `{"key":"b","value":"2","note":"x\\ny"}`, last: "2"},
		{file: export(JSONLines, "b", `C:\new`), last: `C:\new`},
	} {
		got, err := read(c.file, c.opts)
		if c.refuse != "" && (err == nil || !strings.HasPrefix(err.Error(), c.refuse) || slices.Contains(got, "b")) ||
			c.refuse == "" && (err != nil || got[len(got)-1] != c.last) {
			t.Errorf("%q as %q: got %q, %v", c.file, c.opts.Format, got, err)
		}
	}
}

func TestRepeatedKeyIsFoundHoweverFarApart(t *testing.T) {
	defer func(keys, bytes int) { recentKeys, bucketBytes = keys, bytes }(recentKeys, bucketBytes)
	rows := func(from, to int) (text string) {
		for i := from; i < to; i++ {
			text += fmt.Sprintf("k%d,%d\n", i, i)
		}
		return "key,value\n" + text
	}
	for _, sizes := range [][2]int{{7, 1}, {7, 2 * spilledBytes}, {7, 1000}, {1000, 1000}} {
		recentKeys, bucketBytes = sizes[0], sizes[1]
		first, second, unique := rows(0, 50), rows(50, 100), ReadOptions{Unique: true}
		check := func() error {
			_, err := Check(t.Context(), []File{inMemory(&first), inMemory(&second)}, unique, Extent{}, new(atomic.Int64))
			return err
		}
		if got, err := read(rows(0, 100), unique); err != nil || len(got) != 200 || check() != nil {
			t.Errorf("with the sizes %v, unique keys gave %d strings, %v and %v", sizes, len(got), err, check())
		}
		if _, err := read(rows(0, 100)+"k3,x\n", unique); !strings.HasPrefix(fmt.Sprint(err), "line 102: ") || !strings.Contains(err.Error(), "also on line 5,") {
			t.Errorf("with the sizes %v, a pipe gave %v", sizes, err)
		}
		second += "k3,x\n"
		if err := fmt.Sprint(check()); !strings.Contains(err, "line 52") || !strings.Contains(err, "line 5 of rows") && !strings.Contains(err, "rows: line 5:") {
			t.Errorf("with the sizes %v, two files gave %v", sizes, err)
		}
	}
}
