package bulk

import (
	"fmt"
	"strings"
	"testing"
)

func TestNoRowPassesForATitle(t *testing.T) {
	const refused = "line 1: this could be a row"
	for file, want := range map[string]string{
		"a,1\nkey,value\nz,2\n":                       refused,
		"Invoices;\n\nkey;value\nz;2":                 refused,
		"a,5\nkey,value,note\nz,2,new\n":              refused,
		"a,\nkey,value\nz,2\n":                        refused,
		"a,1,5\nkey,value\nz,2\n":                     refused,
		"a\t1\nkey\tvalue\nz\t2\n":                    refused,
		"a,\"two\nlines\",x\nkey,value,note\nz,2,y\n": refused,
		",,,,,end: 1 rows\nkey,value,key_base64,value_base64,at,ebb_export\nz,2,,,1,\n": refused,
		"Open invoices\n\"Paris, May\"\n,\nkey,value\nz,2\n":                            "z",
		"sep=;\r\nkey;value\r\nz;2\r\n":                                                 "z",
	} {
		for _, keysOnly := range []bool{false, true} {
			var got strings.Builder
			for row, err := range Read(strings.NewReader(file), ReadOptions{KeysOnly: keysOnly}) {
				if got.Write(row.Key); err != nil {
					fmt.Fprint(&got, err)
				}
			}
			if !strings.HasPrefix(got.String(), want) {
				t.Errorf("%q gives %s, want %s", file, &got, want)
			}
		}
	}
}

func TestNoKeyPassesForATitle(t *testing.T) {
	for _, file := range []string{"invoice/1\nkey,reason\nz,late\n", "a\nkey,value,key_base64,value_base64,at,ebb_export\n", "Damaged rows\n\nkey\nz\n"} {
		var err error
		for _, err = range Read(strings.NewReader(file), ReadOptions{KeysOnly: true}) {
		}
		if err == nil || !strings.Contains(err.Error(), "could be a row") {
			t.Errorf("%q ends with %v", file, err)
		}
	}
}
