package bulk

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

func documents(t *testing.T, template string, types ...string) *Documents {
	key, err := ParseKeyTemplate(template)
	if err != nil {
		t.Fatal(err)
	}
	d := &Documents{Key: key}
	for pair := range slices.Chunk(types, 2) {
		d.State(pair[0], CellType(pair[1]))
	}
	return d
}

func TestRowsBecomeDocuments(t *testing.T) {
	want := []string{
		"i/a/007", `{"Tenant":"a","n":7,"total":12345678901234567890.10,"zip":"01234","paid":true,"note":null,"lines":[1]}`,
		"i/b/010", `{"Tenant":"b","n":10,"total":null,"zip":"99999","paid":false,"note":"","lines":{"x":"\\"}}`,
	}
	for file, opts := range map[string]ReadOptions{
		"Tenant,n,total,zip,paid,note,lines\na,7,12345678901234567890.10,01234,t,,[1]\nb,10,,99999,f,\"\",\"{\"\"x\"\":\"\"\\\\\"\"}\"\n":                                  {},
		"\ufeffTenant;n;total;zip;paid;note;lines;\r\na;7;12345678901234567890.10;01234;TRUE;;[1];\r\n;;;;;;;\r\nb;10;;99999;FALSE;\"\";\"{\"\"x\"\":\"\"\\\\\"\"}\";\r\n": {},
		"a\t7\t12345678901234567890.10\t01234\tt\t\\N\t[1]\nb\t10\t\\N\t99999\tf\t\t{\"x\":\"\\\\\\\\\"}\n":                                                                {Format: Copy, Columns: strings.Fields("Tenant n total zip paid note lines")},
		want[1] + "\n" + want[3] + "\n":                                         {Format: JSONLines},
		"[\n" + strings.ReplaceAll(want[1]+","+want[3], `,"`, ",\n \"") + "\n]": {},
	} {
		opts.Documents = documents(t, "i/{tenant}/{n:03}")
		if got, err := read(file, opts); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gives %q, %v", file, got, err)
		}
	}
}

func TestNullsAreFoundAfterCellsOfSeveralLines(t *testing.T) {
	got, err := read("id,a,b,c\n1,\"x\ny\",,\"\"\n\n2,\"\",\"\n\",\n", ReadOptions{Documents: documents(t, "{id}")})
	if want := []string{"1", `{"id":1,"a":"x\ny","b":null,"c":""}`, "2", `{"id":2,"a":"","b":"\n","c":null}`}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestDocumentsThatAreRefused(t *testing.T) {
	var long strings.Builder
	long.WriteString("id,zip,refund\n")
	for i := range 10000 {
		fmt.Fprintf(&long, "%d,12345,\n", i+1)
	}
	for _, c := range []struct {
		file, template, want string
		types                []string
	}{
		{file: long.String() + "0,01234,\n", template: "{id}", want: `line 10002: "zip" has the type number, and "01234" does not`},
		{file: long.String() + "0,01234,\n", template: "{id}", types: []string{"ZIP", "string"}},
		{file: long.String() + "0,1,2.50\n", template: "{id}", want: `"refund" is null in the first rows`},
		{file: long.String() + "0,1,late\n", template: "{id}"},
		{file: "id,a\n1,x\n", template: "{id}", types: []string{"a", "number"}, want: `line 2: "a" has the type number`},
		{file: "id,a\n1,x\n", template: "{id}", types: []string{"b", "number"}, want: "no such column"},
		{file: "id,total\n1,2.50\n2,n/a\n3,4\n", template: "{id}", want: `line 3: "total" has the type number`},
		{file: "id;total\n1;1.120,50\n", template: "{id}", want: `"total" has the type number, and "1.120,50" does not`},
		{file: "id,a\n1,x\n", template: "{number}", want: `the key's "number"`},
		{file: "id,a\n,x\n", template: "i/{id}", want: "missing, empty or null"},
		{file: "id,a\n1000,x\n", template: "{id:03}", want: "3 digits"},
		{file: "id,a\n-1,x\n", template: "{id:03}", want: "3 digits"},
		{file: "id,a\n1,x/y\n", template: "{a}/{id}", want: "what ends it"},
		{file: "id,a\n1,x \n", template: "{a}/{id}", want: "ends with a space"},
		{file: "id,a,A\n1,x,y\n", template: "{id}", want: "two columns"},
		{file: "id,a\n1,\xe9\n", template: "{id}", want: "not UTF-8"},
		{file: "id,a\n1,x", template: "{id}", want: "cut off"},
		{file: `{"id":1,"a":1,"a":2}`, template: "{id}", want: "duplicate"},
		{file: `{"id":null}`, template: "i/{id}", want: "missing, empty or null"},
		{file: `{"id":1} {"id":2}`, template: "{id}", want: "bad JSON"},
		{file: export(CSV, "a", "1"), template: "{key}", want: "it is an export"},
		{file: export(JSONLines, "a", "1"), template: "{key}", want: "it is an export"},
	} {
		_, err := read(c.file, ReadOptions{Documents: documents(t, c.template, c.types...)})
		if (err == nil) != (c.want == "") || !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%.40q with %s gives %v, want %q", c.file, c.template, err, c.want)
		}
	}
	for _, template := range []string{"invoice/", "{a", "{}", "{a}{b}", "{a:8}", "{a:0}"} {
		if _, err := ParseKeyTemplate(template); err == nil {
			t.Errorf("%s is taken for a template", template)
		}
	}
}

func TestFilesOfOneImportShareTheirTypes(t *testing.T) {
	var files []File
	for _, text := range []string{"id,zip\n1,12345\n", "zip,id\n01234,2\n"} {
		files = append(files, File{Name: text, Open: func() (io.ReaderAt, func(), error) { return strings.NewReader(text), func() {}, nil }})
	}
	_, err := Check(t.Context(), files, ReadOptions{Documents: documents(t, "{id}")}, Extent{}, new(atomic.Int64))
	if !strings.Contains(fmt.Sprint(err), `"zip" has the type number`) {
		t.Error(err)
	}
}

func TestDecodedRows(t *testing.T) {
	const object = `{"id":7,"note":"a\tb"}`
	if got, err := read(`"k\t1"`+"\t"+object+"\n", ReadOptions{Format: Decoded}); err != nil || !slices.Equal(got, []string{"k\t1", object}) {
		t.Errorf("with its key: %q, %v", got, err)
	}
	if got, err := read("\t"+object+"\n", ReadOptions{Format: Decoded, Documents: documents(t, "i/{id:03}")}); err != nil || !slices.Equal(got, []string{"i/007", object}) {
		t.Errorf("with a template: %q, %v", got, err)
	}
	if _, err := read("1\t{}\nnull\t{}\n", ReadOptions{Format: Decoded}); !strings.HasPrefix(fmt.Sprint(err), `line 2: "key" is null`) {
		t.Errorf("with a null key: %v", err)
	}
}
