package bulk

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
)

var formats = []Format{JSONLines, CSV}

var awkward = rapid.Custom(func(t *rapid.T) string {
	piece := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{
		"=", "+", "-", "@", "'", `"`, ",", ";", " ", "\t", "\r\n", "\n", "\x00", "\xff", "\xf8", "\ufeff", "\ufffd", "key", "value", `\.`, sealName,
	}))
	return strings.Join(rapid.SliceOfN(piece, 0, 5).Draw(t, "pieces"), "")
})

// pairList is a snapshot of strings, which alternate between key and value.
type pairList []string

func (pairList) At() client.Timestamp { return 1799154060000000 }

func (p pairList) All() iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		for pair := range slices.Chunk(p, 2) {
			yield(client.Row{Key: []byte(pair[0]), Value: []byte(pair[1]), At: 1799154000000000}, nil)
		}
	}
}

func export(format Format, pairs ...string) string {
	var out bytes.Buffer
	_ = Export(&out, format, pairList(pairs), new(atomic.Int64))
	return out.String()
}

func read(file string, opts ReadOptions) (pairs []string, err error) {
	for row, err := range Read(strings.NewReader(file), opts) {
		if err != nil {
			return pairs, err
		}
		pairs = append(pairs, string(row.Key), string(row.Value))
	}
	return pairs, nil
}

func TestAnyBytesSurvive(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var pairs []string
		for range rapid.IntRange(0, 5).Draw(t, "rows") {
			pairs = append(pairs, awkward.Filter(func(s string) bool { return s != "" }).Draw(t, "key"), awkward.Draw(t, "value"))
		}
		file := export(rapid.SampledFrom(formats).Draw(t, "format"), pairs...)
		if got, err := read(file, ReadOptions{}); err != nil || !slices.Equal(got, pairs) {
			t.Fatalf("read %q, %v from\n%s", got, err, file)
		}
	})
}

func TestLargestRowSurvives(t *testing.T) {
	pairs := []string{strings.Repeat("\x01", keys.MaxKey), strings.Repeat("\x01", keys.MaxValue)}
	for _, format := range formats {
		if got, err := read(export(format, pairs...), ReadOptions{}); err != nil || !slices.Equal(got, pairs) {
			t.Errorf("%s: %d fields, %v", format, len(got), err)
		}
	}
}

func TestNoCellIsAFormula(t *testing.T) {
	formula := regexp.MustCompile(`^[\s"]*[-=+@]`)
	defer func(n int) { chunkBytes = n }(chunkBytes)
	chunkBytes = 100
	pieces := []string{"", "a", "=", "+", "-", "@", "'", `"`, ",", ";", " ", "\t", "\r", "\n", "\xf8"}
	for i, n := 0, len(pieces); i < n*n*n; i++ {
		file := export(CSV, "k", pieces[i%n]+pieces[i/n%n]+pieces[i/n/n])
		for _, delimiter := range ",;\t" {
			r := csv.NewReader(strings.NewReader(file))
			r.Comma, r.LazyQuotes, r.FieldsPerRecord = delimiter, true, -1
			records, _ := r.ReadAll()
			if cells := slices.Concat(records...); slices.ContainsFunc(cells, formula.MatchString) {
				t.Fatalf("divided at %q, the cells are %q", delimiter, cells)
			}
		}
	}
}

func TestEveryCutIsNoticed(t *testing.T) {
	pairs := []string{"a", "1", "b", "\xff\xfe\xfd\xfc", "c", "some, text"}
	for _, format := range formats {
		file := export(format, pairs...)
		// Only the very end of the seal's line may go: it says when the export was taken.
		whole := strings.LastIndex(file, "as of")
		if format == JSONLines {
			whole = len(file) - 1
		}
		for cut := range whole {
			got, err := read(file[:cut], ReadOptions{})
			if _, ok := errors.AsType[*InputError](err); !ok || !slices.Equal(got, pairs[:len(got)]) {
				t.Errorf("%q gave %q, %v", file[:cut], got, err)
			}
		}
	}
}

func TestSeal(t *testing.T) {
	for _, format := range formats {
		file := export(format, "a", "007", "b", "2", "c", "3")
		lines := slices.Collect(strings.Lines(file))
		header, lines := strings.Join(lines[:len(lines)-3], ""), lines[len(lines)-3:]
		if (header == "") != (format == JSONLines) {
			t.Errorf("%s has lines that are not rows:\n%s", format, file)
		}
		another := func(pairs ...string) string { return strings.TrimPrefix(export(format, pairs...), "\ufeff") }
		for name, c := range map[string]struct{ file, want string }{
			"sorted":        {header + lines[2] + lines[1] + lines[0], ""},
			"joined":        {file + another("d", "4"), ""},
			"joined, empty": {export(format) + another("d", "4") + another(), ""},
			"joined, cut":   {another("d", "4") + strings.TrimPrefix(header, "\ufeff") + lines[0], "export it again"},
			"row lost":      {header + lines[0] + lines[2], "had 3 rows and this file has 2"},
			"reformatted":   {strings.Replace(file, "007", "7", 1), "have changed"},
			"end lost":      {header + lines[0] + lines[1], "cut off"},
		} {
			if _, err := read(c.file, ReadOptions{}); (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
				t.Errorf("%s, %s: got %v, want %q", format, name, err, c.want)
			}
			if _, err := read(c.file, ReadOptions{NoVerify: true}); err != nil {
				t.Errorf("%s, %s, unverified: %v", format, name, err)
			}
		}
	}
}

func TestExportsOfEarlierReleasesAreChecked(t *testing.T) {
	mark := regexp.MustCompile(`end: [^"\n]*`).FindString(export(CSV, "a", "=1"))
	for _, file := range []string{
		`{"ebb_export":"begin","as_of":"1"}` + "\n" + `{"key":"a","value":"=1","at":"1"}` + "\n" + `{"ebb_export":"` + mark + `"}` + "\n",
		"\ufeffkey,value,key_base64,value_base64,at,ebb_export\na,'=1,,,1,\n,,,,," + mark + "\n",
	} {
		if got, err := read(file, ReadOptions{}); err != nil || !slices.Equal(got, []string{"a", "=1"}) {
			t.Errorf("%q gives %q, %v", file, got, err)
		}
		if _, err := read(strings.Replace(file, "=1", "=2", 1), ReadOptions{}); err == nil {
			t.Errorf("a change to %q is not noticed", file)
		}
	}
}

func TestFilesAsPeopleSaveThem(t *testing.T) {
	for _, c := range []struct {
		file string
		opts ReadOptions
		want []string
	}{
		{file: "\ufeffKey,Value\r\na,1\r\n,\r\n\r\nb,\r\n", want: []string{"a", "1", "b", ""}},
		{file: "sep=;\nInvoices\n;\nkey;value\na;1,5\n", want: []string{"a", "1,5"}},
		{file: "\xff\xfek\x00e\x00y\x00\t\x00v\x00a\x00l\x00u\x00e\x00\n\x00a\x00\t\x00\xe9\x00\n\x00", want: []string{"a", "é"}},
		{file: "key,value\na,caf\xe9\n", opts: ReadOptions{Encoding: "windows-1252"}, want: []string{"a", "café"}},
		{file: "key,value,,\n'a,\"x\ny\",,\n", want: []string{"'a", "x\ny"}},
		{file: "key,value\na,\"\n\"\"\nb,2\n\"\nc,\"\"\n", want: []string{"a", "\n\"\nb,2\n", "c", ""}},
		{file: "name,ID,email\nAda,7,a@b\n", opts: ReadOptions{KeyColumn: "id", ValueColumn: "email"}, want: []string{"7", "a@b"}},
		{file: "\ufeff{\"value\": {\"n\": 1.50}, \"key\": 12345678901234567890}\r\n\r\n", want: []string{"12345678901234567890", `{"n": 1.50}`}},
		{file: `{"key_base64":"/w==","value_base64":""}`, want: []string{"\xff", ""}},
	} {
		if got, err := read(c.file, c.opts); err != nil || !slices.Equal(got, c.want) {
			t.Errorf("%q: got %q, %v; want %q", c.file, got, err, c.want)
		}
	}
}

func TestBadRowsAreNamedByLine(t *testing.T) {
	const good = `{"key":"a","value":"1"}` + "\n"
	for file, want := range map[string]string{
		"":                                          "no rows",
		"a,1\nb,2":                                  "line 1: expected a header",
		"key, value\na, 1":                          "line 1: the header has a space",
		"key,value,note\ra,1,x\r":                   "line 1: lines end in a lone carriage return",
		"key,value,Value\na,1,2":                    "line 1: two columns",
		"title\nkey,value\na,\"1\n2\"\nb,1,5":       "line 5: field 3 has no name",
		"key,value\na":                              "line 2: the row has 1",
		"key,value\n,1":                             "line 2: the key is empty",
		"key,value\na,\"1\nb,2\n":                   "line 2: extraneous or missing",
		"key,value\na,caf\xe9":                      "line 2: the text is not UTF-8",
		"key,value\na,1\nkey,value":                 "line 3: this repeats the header",
		"key,value,value_base64\na,1,MQ==":          "line 2: both value and",
		good + "[" + good + "]":                     "line 2: this is an array",
		good + "\n" + `{"key":"b"}`:                 `line 3: there is no "value"`,
		good + `{"key":"b","value":null}`:           "line 2: \"value\" is null",
		good + `{"key":"b","key":"c","value":""}`:   "line 2: bad JSON at byte 12: duplicate",
		good + `{"key":"\ud800","value":""}`:        "line 2: bad JSON",
		good + "{\"key\":\"\xe9\",\"value\":\"\"}":  "line 2: the text is not UTF-8",
		good + `{"key":"b","value_base64":"!"}`:     "line 2: value_base64 is not base64",
		good + `{"key":"b","value":"2"}{"key":"c"}`: "line 2: there is more",
		good + `{"key":"b","val`:                    "line 2: the line ends inside",
	} {
		_, err := read(file, ReadOptions{})
		if _, ok := errors.AsType[*InputError](err); !ok || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q: got %v, want %q", file, err, want)
		}
	}
}

func TestChunkBoundariesChangeNothing(t *testing.T) {
	defer func(n int) { chunkBytes = n }(chunkBytes)
	chunkBytes = 1
	for _, test := range []func(*testing.T){TestAnyBytesSurvive, TestSeal, TestFilesAsPeopleSaveThem, TestBadRowsAreNamedByLine, TestTablesOfSQLShells, TestKeyLists, TestWhatCouldBeReadTwoWaysIsRefused} {
		test(t)
	}
}

func TestHugeRowsAreRefused(t *testing.T) {
	huge := strings.Repeat("v", 2*maxLine)
	for file, want := range map[string]string{
		"key,value\na," + huge[:keys.MaxValue+1]: "line 2: the value has",
		"key,value\na,1\nb,\"\n" + huge:          "line 3: the row is over",
		`{"key":"a","value":"1"}` + "\n" + huge:  "line 2: the row is over",
	} {
		if _, err := read(file, ReadOptions{}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.60q: got %v, want %q", file, err, want)
		}
	}
}

func TestReadErrorIsNotTheEnd(t *testing.T) {
	for _, start := range []string{"key,value\n" + strings.Repeat("a,1\n", 50_000), strings.Repeat(`{"key":"a","value":"1"}`+"\n", 10_000)} {
		var last error
		for _, last = range Read(io.MultiReader(strings.NewReader(start), iotest.ErrReader(io.ErrClosedPipe)), ReadOptions{}) {
			continue
		}
		if !errors.Is(last, io.ErrClosedPipe) {
			t.Errorf("%.20q ended with %v", start, last)
		}
	}
}

func BenchmarkFormats(b *testing.B) {
	const rows = 100_000
	var pairs []string
	for i := range rows {
		pairs = append(pairs, fmt.Sprintf("invoice/%024d", i), strings.Repeat(`{"total":120.50}`, 16))
	}
	for _, format := range formats {
		file := export(format, pairs...)
		for name, step := range map[string]func(){
			"write": func() { export(format, pairs...) },
			"read":  func() { _, _ = read(file, ReadOptions{}) },
		} {
			b.Run(string(format)+"/"+name, func(b *testing.B) {
				for b.Loop() {
					step()
				}
				b.ReportMetric(float64(b.N*rows)/b.Elapsed().Seconds(), "rows/s")
			})
		}
	}
}
