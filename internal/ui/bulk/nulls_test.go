package bulk

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

func TestEmptyTextIsNullOnlyUnderAStatedType(t *testing.T) {
	for file, format := range map[string]Format{"id,po\n1,4711\n2,\"\"\n": CSV, "id\tpo\n1\t4711\n2\t\n": Copy} {
		_, err := read(file, ReadOptions{Format: format, Documents: documents(t, "{id}")})
		if !strings.Contains(fmt.Sprint(err), `line 3: "po" has the type number in the first rows, and here it is empty text`) {
			t.Errorf("%q gives %v", file, err)
		}
		for stated, want := range map[string]string{"number": `{"id":2,"po":null}`, "string": `{"id":2,"po":""}`} {
			if got, err := read(file, ReadOptions{Format: format, Documents: documents(t, "{id}", "po", stated)}); err != nil || got[3] != want {
				t.Errorf("%q as %s gives %q, %v", file, stated, got, err)
			}
		}
	}
}

func TestDefaultsOfPandasAndR(t *testing.T) {
	want := []string{"7", `{"id":7,"land":"NA","total":1e+05}`, "8", `{"id":8,"land":null,"total":null}`}
	for _, file := range []string{
		",id,land,total\n0,7,NA,1e+05\n1,8,,\n",
		"\"\",\"id\",\"land\",\"total\"\n\"1\",7,\"NA\",1e+05\n\"2\",8,NA,NA\n",
		"\"id\",\"land\",\"total\"\n7,\"NA\",1e+05\n8,NA,NA\n",
	} {
		if got, err := read(file, ReadOptions{Documents: documents(t, "{id}")}); err != nil || !slices.Equal(got, want) {
			t.Errorf("%q gives %q, %v", file, got, err)
		}
	}
	if got, err := read("\"id\",\"land\"\n7,NA\n8,DE\n", ReadOptions{Documents: documents(t, "{id}")}); err != nil || got[1] != `{"id":7,"land":"NA"}` {
		t.Errorf("among text without quotes: %q, %v", got, err)
	}
	if _, err := read(",id\nLeeds,7\n", ReadOptions{Documents: documents(t, "{id}")}); !strings.Contains(fmt.Sprint(err), "name it in the header") {
		t.Errorf("labels that are data: %v", err)
	}
}
