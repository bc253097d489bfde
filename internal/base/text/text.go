// Package text shows users' bytes to people, so that they stay text: in a terminal they move no
// cursor, and in a shell they run no command.
package text

import (
	"fmt"
	"strconv"
	"strings"
	"unicode/utf8"
)

// AppendValue appends b as it is if that reads one way only, and otherwise in double quotes with
// Go's backslash escapes. Unquote reverses it.
func AppendValue(dst, b []byte) []byte {
	if plain(b) {
		return append(dst, b...)
	}
	return strconv.AppendQuote(dst, string(b))
}

// Value is AppendValue for a single string.
func Value[T ~string | ~[]byte](b T) string { return string(AppendValue(nil, []byte(b))) }

// Short is Value of at most about limit bytes, ending in an ellipsis if it was cut.
func Short(b []byte, limit int) string {
	if len(b) <= limit {
		return Value(b)
	}
	cut := limit
	for cut > limit-utf8.UTFMax && cut > 0 && !utf8.RuneStart(b[cut]) {
		cut--
	}
	return Value(string(b[:cut]) + "…")
}

func plain(b []byte) bool {
	return len(b) > 0 && b[0] != '"' && b[0] != ' ' && b[len(b)-1] != ' ' && Printable(b)
}

// Printable reports whether b is UTF-8 with only visible characters and plain spaces.
func Printable(b []byte) bool {
	for i := 0; i < len(b); {
		if c := b[i]; c >= ' ' && c <= '~' {
			i++
			continue
		}
		r, size := utf8.DecodeRune(b[i:])
		if r == utf8.RuneError || !strconv.IsPrint(r) {
			return false
		}
		i += size
	}
	return true
}

// Unquote returns the bytes that Value showed as s.
func Unquote(s string) ([]byte, error) {
	if !strings.HasPrefix(s, `"`) {
		return []byte(s), nil
	}
	u, err := strconv.Unquote(s)
	if err != nil || !utf8.ValidString(s) {
		return nil, fmt.Errorf(`%s starts with a double quote but is not a quoted string such as "a\x00b"`, Message(s))
	}
	return []byte(u), nil
}

// Message escapes everything unprintable in s but line feeds. It is for sentences that may quote users' bytes.
func Message(s string) string {
	var out strings.Builder
	for len(s) > 0 {
		r, size := utf8.DecodeRuneInString(s)
		if r == '\n' || r != utf8.RuneError && strconv.IsPrint(r) {
			out.WriteString(s[:size])
		} else {
			q := strconv.QuoteToASCII(s[:size])
			out.WriteString(q[1 : len(q)-1])
		}
		s = s[size:]
	}
	return out.String()
}

// Command joins words into a line that a shell splits into the same words.
// A word with unprintable bytes uses $'...', which bash, zsh and POSIX.1-2024 shells read.
func Command(words ...string) string {
	quoted := make([]string, len(words))
	for i, w := range words {
		quoted[i] = shellWord(w)
	}
	return strings.Join(quoted, " ")
}

func shellWord(w string) string {
	const bare = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-+./:,@"
	if w != "" && strings.Trim(w, bare) == "" {
		return w
	}
	if Message(w) == w && !strings.Contains(w, "\n") {
		return "'" + strings.ReplaceAll(w, "'", `'\''`) + "'"
	}
	out := []byte("$'")
	for _, c := range []byte(w) {
		if strings.IndexByte(bare, c) >= 0 {
			out = append(out, c)
		} else {
			out = fmt.Appendf(out, `\%03o`, c) // octal, since \x may swallow a following digit
		}
	}
	return string(out) + "'"
}
