package bulk

import (
	"bytes"
	"testing"
)

// Whatever a file holds, reading it ends, and yields only rows that can be stored.
func FuzzRead(f *testing.F) {
	for _, seed := range []string{
		"key,value\na,\"x\"\"y\"\r\n", "Title\nKey;Value;value_base64\nb;;/w==\n", "\xff\xfek\x00e\x00y\x00,\x00\n\x00", "key\tvalue\n",
		`{"key":"a\u00e9","value":{"n":[1]}}` + "\n" + `{"key_base64":"/w==","value":"\ud83d\ude00"}`, `{"` + sealName + `":{}}`, "key,value," + sealName + "\n,,1\n",
		"", `[{"key":"a","value":1},"b"]`, " key | value\n-----+------\n a   | 1\n(1 row)\n", "key\tvalue\na\t\\N\n",
	} {
		f.Add([]byte(seed), uint8(0))
		f.Add([]byte(seed), uint8(1))
	}
	f.Fuzz(func(t *testing.T, data []byte, how uint8) {
		opts := ReadOptions{KeysOnly: how&1 != 0, NoVerify: how&2 != 0}
		if how&4 != 0 {
			opts.Encoding = "windows-1252"
		}
		if how&8 != 0 {
			opts.Columns = []string{"key", "value"}
		}
		if i := int(how >> 4); 0 < i && i <= len(ReadFormats) {
			opts.Format = ReadFormats[i-1]
		}
		for row, err := range Read(bytes.NewReader(data), opts) {
			if err == nil && (check(row) != nil || row.Line < 1) {
				t.Fatalf("it yields %+v", row)
			}
		}
	})
}
