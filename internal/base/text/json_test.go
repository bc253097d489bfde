package text

import (
	"bytes"
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"strings"
	"testing"

	"github.com/go-json-experiment/json/jsontext"
)

func quotedByLibrary(b []byte) []byte {
	dst, _ := jsontext.AppendQuote(nil, b)
	return EscapeJSON(dst, 0)
}

func FuzzEscapingIsTheLibrarys(f *testing.F) {
	for c := range rune(0x100) {
		f.Add(strings.Repeat("a", int(c%9)) + strings.Repeat(string(c), 1+int(c%3)) + "!#[]~ 0123\"\\é\u2028\U000e0001")
	}
	f.Add(strings.Repeat(`"`, 100))
	f.Fuzz(func(t *testing.T, s string) {
		if got, want := appendBase64([]byte("x"), []byte(s)), "x"+base64.StdEncoding.EncodeToString([]byte(s)); string(got) != want {
			t.Fatalf("got %s, want %s", got, want)
		}
		b := []byte(strings.ToValidUTF8(s, "?"))
		if got, want := append(appendEscaped([]byte(`"`), b), '"'), quotedByLibrary(b); !bytes.Equal(got, want) {
			t.Fatalf("got %s, want %s", got, want)
		}
	})
}

func BenchmarkJSONField(b *testing.B) {
	const size = 100 << 10
	var document []byte
	for i := 0; len(document) < size; i++ {
		document = fmt.Appendf(document, `{"item":%q,"note":"delivered to the loading bay, and signed for","cents":%d},`, rand.Text(), i*i)
	}
	binary := make([]byte, size)
	_, _ = rand.Read(binary)
	for name, value := range map[string][]byte{"document": document, "binary": binary, "greek": bytes.Repeat([]byte("καλή μέρα "), size/18), "key": []byte("invoice/0001234")} {
		var dst []byte
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				dst = AppendJSONField(dst[:0], "value", value)
			}
		})
	}
}
