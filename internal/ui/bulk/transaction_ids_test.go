package bulk

import (
	"fmt"
	"strings"
	"testing"
)

func TestFilesOfTransactionIDs(t *testing.T) {
	const both = "[$A $B]"
	expand := strings.NewReplacer("$A", "17-00000000000000aa", "$B", "18-00000000000000bb", "$C", "19-00000000000000cc").Replace
	for file, want := range map[string]string{
		"17\tcommitted\t$C\tput k a,$C\t\t$A\n18\tundone\tv2\tdel k\t\t$B":     both,
		"17,committed,v2,\"put k a,$C\",,$A\r\n\"18\";\"undone\";\"$B\";;\r\n": both,
		"$A,,\r\n,,\r\n$B,wrong tax,\r\n":                                      both,
		"acme,$A\ncustomer,id\nzenith,$B\n":                                    "is a header, move it to the top",
		"# wrong\n$A\nid,reason\n$B,twice\n":                                   "line 2: this could be a row",
		"2027-01-05 wrong invoices,\nid,reason\n$A,twice\n$B,\n":               both,
		"invoice/1,$A\nv2/issue\t$B\n":                                         both,
		"$A|charged twice\n| $B |\n":                                           both,
		"1\t$A\n2\t$B\n":                                                       both,
		"id,cause\n$A,$C\n$B,\n":                                               both,
		"17\tcommitted\t$A\r18\tcommitted\t$B\r":                               "lone carriage return",
		"17\tcommitted\t$A18\tcommitted\t$B\n":                                 "several ids",
		"$C\n$A\t$B\n":                                                         "line 2: there are several ids",
		"17\tcommitted\t$C\tput k\n":                                           "not the id",
		`{"transaction":"$A"}` + "\n":                                          "jq -r .transaction",
	} {
		ids, err := AppendTransactionIDs(nil, strings.NewReader(expand(file)), ReadOptions{})
		if got := fmt.Sprint(ids, err); !strings.Contains(got, expand(want)) {
			t.Errorf("%q gives %s, want %s", file, got, want)
		}
	}
}

func TestFlagsDescribeAFileOfTransactionIDs(t *testing.T) {
	const id = "17-00000000000000aa"
	for file, opts := range map[string]ReadOptions{
		"transaction_id,reason\n" + id + ",twice\n":    {KeyColumn: "transaction_id"},
		"id\treason\n" + id + "\t\"charged\ntwice\"\n": {Format: CSV},
		"caf\xe9," + id + ",twice\n":                   {Columns: []string{"customer", "id", "reason"}, Encoding: "windows-1252"},
		`{"transaction":"` + id + "\"}\n":              {KeyColumn: "transaction"},
	} {
		if ids, err := AppendTransactionIDs(nil, strings.NewReader(file), opts); fmt.Sprint(ids) != "["+id+"]" {
			t.Errorf("%q gives %v and %v", file, ids, err)
		}
	}
}
