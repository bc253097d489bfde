package document

import (
	"bytes"

	"github.com/go-json-experiment/json/jsontext"
)

// This file checks JSON and finds its outermost parts in one pass, which is most of what a filter costs. It accepts what
// encoding/json does, and a fuzz test holds it to that. journal/filters-and-sums.md compares it with the libraries.

// maxDepth is encoding/json's bound on nesting.
const maxDepth = 10_000

// invalid is the position that each function here returns for malformed text. It is past the end of any value, so the
// others pass it on without a test.
const invalid = 1 << 30

// Split reports whether text is one JSON value, with no space around it. If that is a list, it passes each item to take.
// If it is an object, it passes each member, with its name in quotes. take may be nil.
func Split(text []byte, take func(name, value []byte)) bool {
	return skipValue(text, 0, 0, take) == len(text)
}

// First returns the value that valid JSON starts with.
func First(text []byte) []byte { return text[:skipValue(text, 0, 0, nil)] }

// Trim removes the space around a value.
func Trim(text []byte) []byte {
	text = text[skipSpace(text, 0):]
	for len(text) > 0 && isSpace(text[len(text)-1]) {
		text = text[:len(text)-1]
	}
	return text
}

// Unquote returns the text of a valid string. It fails if that would not be exact, as for half of a surrogate pair.
func Unquote(quoted []byte) (text []byte, exact bool) {
	if bytes.IndexByte(quoted, '\\') < 0 {
		return quoted[1 : len(quoted)-1], true
	}
	text, err := jsontext.AppendUnquote(nil, quoted)
	return text, err == nil
}

// skipValue returns where the value that starts at i ends.
func skipValue(text []byte, i, depth int, take func(name, value []byte)) int {
	switch at(text, i) {
	case '"':
		return skipString(text, i)
	case '{':
		return skipParts(text, i, '}', depth, take)
	case '[':
		return skipParts(text, i, ']', depth, take)
	case 't':
		return skipWord(text, i, "true")
	case 'f':
		return skipWord(text, i, "false")
	case 'n':
		return skipWord(text, i, "null")
	}
	return skipNumber(text, i)
}

// at returns a byte of text, or 0 past its end.
func at(text []byte, i int) byte {
	if uint(i) < uint(len(text)) {
		return text[i]
	}
	return 0
}

func isSpace(c byte) bool { return c <= ' ' && (c == ' ' || c == '\n' || c == '\t' || c == '\r') }

func skipSpace(text []byte, i int) int {
	for isSpace(at(text, i)) {
		i++
	}
	return i
}

func skipWord(text []byte, i int, word string) int {
	if !bytes.HasPrefix(text[i:], []byte(word)) {
		return invalid
	}
	return i + len(word)
}

func skipParts(text []byte, i int, closer byte, depth int, take func(name, value []byte)) int {
	if depth == maxDepth {
		return invalid
	}
	if i = skipSpace(text, i+1); at(text, i) == closer {
		return i + 1
	}
	for {
		var name []byte
		if closer == '}' {
			end := skipString(text, i)
			colon := skipSpace(text, end)
			if at(text, colon) != ':' {
				return invalid
			}
			name, i = text[i:end], skipSpace(text, colon+1)
		}
		end := skipValue(text, i, depth+1, nil)
		next := skipSpace(text, end)
		if c := at(text, next); c != ',' && c != closer {
			return invalid
		}
		if take != nil {
			take(name, text[i:end])
		}
		if text[next] == closer {
			return next + 1
		}
		i = skipSpace(text, next+1)
	}
}

// special marks the bytes that do not stand for themselves in a string.
var special = func() (marks [256]bool) {
	for c := range marks {
		marks[c] = c < ' ' || c == '"' || c == '\\'
	}
	return marks
}()

func skipString(text []byte, i int) int {
	if at(text, i) != '"' {
		return invalid
	}
	for i++; i < len(text); i++ {
		switch c := text[i]; {
		case !special[c]:
		case c == '"':
			return i + 1
		case c == '\\':
			i = skipEscape(text, i+1) - 1
		default:
			return invalid
		}
	}
	return invalid
}

// skipEscape is given the position after a backslash.
func skipEscape(text []byte, i int) int {
	switch at(text, i) {
	case '"', '\\', '/', 'b', 'f', 'n', 'r', 't':
		return i + 1
	case 'u':
		for digit := i + 1; digit <= i+4; digit++ {
			if c := at(text, digit); c-'0' > 9 && (c|0x20)-'a' > 5 {
				return invalid
			}
		}
		return i + 5
	}
	return invalid
}

func skipNumber(text []byte, i int) int {
	if at(text, i) == '-' {
		i++
	}
	if at(text, i) == '0' {
		i++
	} else {
		i = skipDigits(text, i)
	}
	if at(text, i) == '.' {
		i = skipDigits(text, i+1)
	}
	if at(text, i)|0x20 != 'e' {
		return i
	}
	if i++; at(text, i) == '+' || at(text, i) == '-' {
		i++
	}
	return skipDigits(text, i)
}

// skipDigits wants at least one.
func skipDigits(text []byte, start int) int {
	i := start
	for at(text, i)-'0' <= 9 {
		i++
	}
	if i == start {
		return invalid
	}
	return i
}
