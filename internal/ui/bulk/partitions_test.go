package bulk

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
)

// checked returns the keys and values that an import of some files would write. Each has a path, and then its text.
func checked(t *testing.T, opts ReadOptions, pathsAndTexts ...string) (rows []string, _ error) {
	var files []File
	for f := range slices.Chunk(pathsAndTexts, 2) {
		files = append(files, File{Name: f[0], Partition: PartitionOf(f[0]), Open: func() (io.ReaderAt, func(), error) { return strings.NewReader(f[1]), func() {}, nil }})
	}
	contents, err := Check(t.Context(), files, opts, Extent{}, new(atomic.Int64))
	if err != nil {
		return nil, err
	}
	for _, p := range contents.parts {
		if err := p.eachWave(waveBytes, func(w wave) error {
			for _, row := range w.rows {
				rows = append(rows, string(row.Key), string(row.Value))
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return rows, nil
}

func TestFoldersGiveTheirColumns(t *testing.T) {
	want := []string{
		"i/a b/1", `{"id":1,"tenant":"a b","year":2027,"month":"09"}`,
		"i/t8/1", `{"id":1,"tenant":"t8","year":null,"month":"10"}`,
	}
	for file, format := range map[string]Format{"id\n1\n": "", `{"id":1}`: "", `[{"id":1}]`: "", "\t{\"id\":1}\n": Decoded} {
		got, err := checked(t, ReadOptions{Format: format, Documents: documents(t, "i/{tenant}/{id}")},
			"/run=3/invoices/tenant=a%20b/year=2027/month=09/data_0", file, "tenant=t8/year=__HIVE_DEFAULT_PARTITION__/month=10/data_0", file)
		if err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gives %q, %v", file, got, err)
		}
	}
}

func TestFolderYieldsToTheFileAndToAStatedType(t *testing.T) {
	for _, file := range []string{"id,Tenant\n1,own\n", `{"id":1,"Tenant":"own"}`} {
		got, err := checked(t, ReadOptions{Documents: documents(t, "{id}", "zip", "string")}, "tenant=t7/zip=10115/data_0", file)
		if want := []string{"1", `{"id":1,"Tenant":"own","zip":"10115"}`}; err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gives %q, %v", file, got, err)
		}
		if _, err := checked(t, ReadOptions{Documents: documents(t, "{id}", "zip", "number")}, "zip=SW1/data_0", file); !strings.Contains(fmt.Sprint(err), "not a number") {
			t.Errorf("%q gives %v", file, err)
		}
	}
}

func TestFolderNamedNULLIsNotGuessed(t *testing.T) {
	if _, err := checked(t, ReadOptions{Documents: documents(t, "{id}")}, "name=NULL/data_0", "id\n1\n"); !strings.Contains(fmt.Sprint(err), "may or may not be text") {
		t.Errorf("without a type: %v", err)
	}
	got, err := checked(t, ReadOptions{Documents: documents(t, "{id}", "name", "string")}, "name=NULL/data_0", "id\n1\n")
	if want := []string{"1", `{"id":1,"name":"NULL"}`}; err != nil || !slices.Equal(got, want) {
		t.Errorf("as text: %q, %v", got, err)
	}
}
