package bulk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestBareNAIsTextInAStatedColumnWithoutQuotes(t *testing.T) {
	for file, want := range map[string]string{
		"\"id\",\"land\"\n1,NA\n":             `{"id":1,"land":"NA"}`,
		"\"id\",\"land\"\n1,NA\n2,\"DE\"\n":   `{"id":1,"land":null}`,
		"\"id\",\"a\",\"land\"\n1,\"x\",NA\n": `{"id":1,"a":"x","land":null}`,
	} {
		if got, err := read(file, ReadOptions{Documents: documents(t, "{id}", "land", "string")}); err != nil || got[1] != want {
			t.Errorf("%q gives %q, %v", file, got, err)
		}
	}
}

func TestLateBareTextAfterNAIsRefused(t *testing.T) {
	file := []byte("\"id\",\"land\"\n")
	for id := range 20_000 {
		file = fmt.Appendf(file, "%d,NA\n", id)
	}
	if _, err := read(string(file)+"20000,EU\n", ReadOptions{Documents: documents(t, "{id}")}); !strings.Contains(fmt.Sprint(err), "--type 'land=string'") {
		t.Errorf("got %v", err)
	}
}

func TestNAIsNeverTextInOnePlaceAndNullInAnother(t *testing.T) {
	const header = "\"id\",\"land\"\n"
	bare, quoted := header+"1,NA\n", header+"2,\"DE\"\n3,NA\n"
	for _, files := range [][]string{{bare, quoted}, {quoted, bare}, {header + strings.Repeat("1,NA\n", 40_000) + "2,\"DE\"\n"}} {
		var err error
		opts := ReadOptions{Documents: documents(t, "{id}", "land", "string")}
		for _, file := range files {
			_, err = read(file, opts)
		}
		if !strings.Contains(fmt.Sprint(err), `na=""`) {
			t.Errorf("%.40q gives %v", files, err)
		}
	}
	file := header + strings.Repeat("1,NA\n", 40_000) + "2,EU\n3,\"Korea, South\"\n"
	if _, err := read(file, ReadOptions{Documents: documents(t, "{id}", "land", "string")}); err != nil {
		t.Errorf("quotes that a cell needs give %v", err)
	}
}

func TestUnnamedColumnOfIDsIsRefused(t *testing.T) {
	for _, file := range []string{",city\n4711,Leeds\n4712,Porto\n", ",city\n1,Leeds\n5,Porto\n", ",city\n00,Leeds\n"} {
		if _, err := read(file, ReadOptions{Documents: documents(t, "{city}")}); !strings.Contains(fmt.Sprint(err), "name it in the header") {
			t.Errorf("%q gives %v", file, err)
		}
	}
}

func TestWorkingFolderGivesItsColumn(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "tenant=t7")
	if err := os.Mkdir(folder, 0o700); err != nil {
		t.Fatal(err)
	}
	t.Chdir(folder)
	for path, want := range map[string]string{"data_0": `{"id":1,"tenant":"t7"}`, "year=1/data_0": `{"id":1,"tenant":"t7","year":1}`, "-": `{"id":1}`} {
		if got, err := checked(t, ReadOptions{Documents: documents(t, "{id}")}, path, "id\n1\n"); err != nil || got[1] != want {
			t.Errorf("%s gives %q, %v", path, got, err)
		}
	}
}
