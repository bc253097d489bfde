package text

import (
	"bytes"
	"encoding/json"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"
)

var hostile = rapid.Custom(func(t *rapid.T) string {
	piece := rapid.OneOf(rapid.String(), rapid.SampledFrom([]string{
		"\x1b[2J", "\u009b", "\u202e", "\x7f", "\xff", "\r", "\n", "\t", " ", `"`, "'", `\`, "$(id)", "`", "!", "~", "=", "1",
	}))
	return strings.Join(rapid.SliceOf(piece).Draw(t, "pieces"), "")
})

func printable(s string) bool {
	return utf8.ValidString(s) && !strings.ContainsFunc(s, func(r rune) bool { return !strconv.IsPrint(r) })
}

func TestValueIsPrintableAndReadsBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := hostile.Draw(t, "s")
		got, err := Unquote(Value(s))
		if err != nil || string(got) != s || !printable(Value(s)) {
			t.Fatalf("shown as %q, read as %q, %v", Value(s), got, err)
		}
		if short, message := Short([]byte(s), 5), Message(s); !printable(short + strings.ReplaceAll(message, "\n", "")) {
			t.Fatalf("shown as %q and %q", short, message)
		}
	})
}

func TestJSONFieldIsPrintableAndExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		s := hostile.Draw(t, "s")
		object := append(AppendJSONField([]byte("{"), "key", []byte(s)), '}')
		var got struct {
			Key    string `json:"key"`
			Binary []byte `json:"key_base64"`
		}
		err := json.Unmarshal(object, &got)
		if err != nil || got.Key+string(got.Binary) != s || !printable(string(object)) || utf8.ValidString(s) != (got.Binary == nil) {
			t.Fatalf("%q: %v", object, err)
		}
	})
}

func TestShellReadsCommandBack(t *testing.T) {
	if _, err := exec.LookPath("bash"); err != nil {
		t.Skip("needs bash")
	}
	words := []string{"", "plain"}
	for seed := range 200 {
		words = append(words, strings.ReplaceAll(hostile.Example(seed), "\x00", ""))
	}
	line := Command(words...)
	out, err := exec.CommandContext(t.Context(), "bash", "-c", `printf '%s\0' `+line).Output()
	if want := strings.Join(words, "\x00") + "\x00"; err != nil || !bytes.Equal(out, []byte(want)) || !printable(line) {
		t.Fatalf("%s printed %q, %v", line, out, err)
	}
}
