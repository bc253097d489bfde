package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"unicode/utf8"

	"github.com/ebbkv/ebb/internal/base/text"
)

// This file reads a List, and helps Ebb print its listings so that they read back as one.

// DiscardedPrefix starts the lines of a listing that are about the key above them.
const DiscardedPrefix = "\tdiscarded\t"

// listSyntax takes each line up to its first tab for a key. If guessed, nothing but the lack of a header said that the file
// is a list, so it refuses a line that belongs to another format.
type listSyntax struct{ guessed bool }

var (
	errMayBeHeader = errors.New("this may be a table's header or a key: remove the lines above a header, or pass --input-format list")
	errMayBeJSON   = errors.New("this is JSON and the first line is not: remove any comment or fence around it, or put a key that starts so in double quotes")
	errMayBeTable  = errors.New("this looks like part of a table: name its column of keys with --key-column, or pass --input-format list")
)

func (listSyntax) cut(text []byte) int { return wholeLines(text) }

func (s listSyntax) parse(c *chunk, text []byte, first int) error {
	return eachLine(text, first, func(line []byte, number int) error { return s.parseLine(c, line, number) })
}

func (s listSyntax) parseLine(c *chunk, line []byte, number int) error {
	key, _, hasTab := bytes.Cut(line, []byte("\t"))
	switch {
	case bytes.HasPrefix(line, []byte(DiscardedPrefix)):
		return nil
	case !utf8.Valid(line) || bytes.IndexByte(line, 0) >= 0:
		return errNotUTF8
	case bytes.IndexByte(line, '\r') >= 0:
		return errLoneReturn
	case bytes.HasPrefix(line, []byte("\ufeff")):
		return errors.New("it starts with a byte order mark, as where two files were joined; give each file by itself, or remove the mark")
	case !s.guessed:
	case startsJSON(key):
		return errMayBeJSON
	case mayBeHeader(line):
		return errMayBeHeader
	case !hasTab && endsTable(line):
		return errMayBeTable
	}
	if bytes.HasPrefix(key, []byte(`"`)) {
		unquoted, err := text.Unquote(string(key))
		if err != nil {
			return fmt.Errorf("%w; if the file is a table, pass --key-column or --columns", err)
		}
		return c.add(Row{Key: unquoted, Line: number})
	}
	if err := checkVisible(key); err != nil {
		return fmt.Errorf("%w; remove it, or put the key in double quotes; for a padded table, pass --key-column, or --input-format aligned and --columns", err)
	}
	return c.add(Row{Key: bytes.Clone(key), Line: number, MayBeCells: s.guessed && !hasTab && bytes.ContainsAny(key, ",;|")})
}

func startsJSON(key []byte) bool { return bytes.HasPrefix(key, []byte("{")) || startsArray(key) }

// endsTable reports whether a line is a rule, or psql's count of rows.
func endsTable(line []byte) bool {
	mayBe := len(line) > 0 && (line[0] < '0' || line[0] > 'z') // it spares nearly every key the patterns
	return mayBe && (isRule(line) || footer.Match(line))
}

// NeedsQuotes reports whether a key must be quoted in a listing, lest it be taken for a line of another format.
func NeedsQuotes(key []byte) bool { return startsJSON(key) || looksLikeHeader(key) || endsTable(key) }

// namesKeys reports whether a cell, quoted or not, could be the name of a table's column of keys.
func namesKeys(cell []byte) bool {
	cell = bytes.Trim(cell, "\" \r\n")
	return bytes.EqualFold(cell, []byte("key")) || bytes.EqualFold(cell, []byte("key_base64"))
}

// Unmistakable rewrites the line of a listing that begins at dst[start], if Read could take it for a header.
// It escapes a letter of each word that could name the column of keys. Quotes would not do, since tables have them too.
func Unmistakable(dst []byte, start int) []byte {
	line := dst[start:]
	if !mayBeHeader(line) {
		return dst
	}
	cells := bytes.Split(line, []byte("\t"))
	for i, cell := range cells {
		if len(cells) == 1 || namesKeys(cell) {
			cells[i] = escapeNames(cell)
		}
	}
	return append(dst[:start], bytes.Join(cells, []byte("\t"))...)
}

// mayBeHeader reports whether a line of a listing could be a table's header. The reader and the writer must agree on that.
func mayBeHeader(line []byte) bool {
	for cell := range bytes.SplitSeq(line, []byte("\t")) {
		if namesKeys(cell) {
			return true
		}
	}
	return bytes.IndexByte(line, '\t') < 0 && looksLikeHeader(line)
}

var keyWord = regexp.MustCompile(`(?i)key`)

func escapeNames(cell []byte) []byte {
	if cell[0] != '"' {
		cell = strconv.AppendQuote(nil, string(cell))
	}
	return keyWord.ReplaceAllFunc(cell, func(word []byte) []byte {
		at := len(word) - len("ey")
		return fmt.Appendf(nil, `%s\x%x%s`, word[:at], word[at], word[at+1:])
	})
}

// looksLikeHeader reports whether a key could be divided into a header's cells.
func looksLikeHeader(key []byte) bool {
	return bytes.ContainsAny(key, ",;|") && bytes.Contains(bytes.ToLower(key), []byte("key")) &&
		tableUnder(key, nil, ReadOptions{KeyColumn: "key", ValueColumn: "value", KeysOnly: true}) != nil
}
