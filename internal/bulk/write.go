package bulk

import (
	"bufio"
	"bytes"
	"encoding/base64"
	"encoding/csv"
	"fmt"
	"io"
	"strconv"
	"unicode"
	"unicode/utf8"

	"github.com/ebbkv/ebb/internal/text"
)

// AppendJSON appends a row as an object without its closing brace, so that the caller can add members.
func AppendJSON(dst, key, value []byte, at int64) []byte {
	dst = text.AppendJSONField(append(dst, '{'), "key", key)
	dst = text.AppendJSONField(append(dst, ','), "value", value)
	return append(strconv.AppendInt(append(dst, `,"at":"`...), at, 10), '"')
}

// Writer writes an export. Until Finish has returned nil, the output does not pass for a whole one.
type Writer struct {
	out  *bufio.Writer // keeps its first error, so only the last write of a step is checked
	csv  *csv.Writer   // nil for JSON Lines
	at   int64
	seal seal
	line []byte
}

// NewWriter starts the export of a snapshot as of at.
func NewWriter(w io.Writer, format Format, at int64) *Writer {
	e := &Writer{out: bufio.NewWriterSize(w, 256<<10), at: at}
	if format == CSV {
		_, _ = e.out.WriteString("\ufeff") // without it, Excel does not read UTF-8
		e.csv = csv.NewWriter(e.out)
		_ = e.csv.Write([]string{"key", "value", "key_base64", "value_base64", "at", sealName})
	} else {
		_, _ = fmt.Fprintf(e.out, `{"%s":"begin","as_of":"%d"}`+"\n", sealName, at)
	}
	return e
}

// Write adds a row, whose version was written at the given timestamp.
func (e *Writer) Write(key, value []byte, at int64) error {
	e.seal.add(key, value)
	if e.csv != nil {
		keyText, keyBinary := cells(key)
		valueText, valueBinary := cells(value)
		return e.csv.Write([]string{keyText, valueText, keyBinary, valueBinary, strconv.FormatInt(at, 10), ""})
	}
	e.line = append(AppendJSON(e.line[:0], key, value, at), "}\n"...)
	_, err := e.out.Write(e.line)
	return err
}

// Finish seals the export and flushes it.
func (e *Writer) Finish() error {
	mark := fmt.Sprintf(sealLayout, e.seal.rows, e.seal.sum, e.at)
	if e.csv != nil {
		_ = e.csv.Write([]string{"", "", "", "", "", mark})
		e.csv.Flush()
	} else {
		_, _ = fmt.Fprintf(e.out, `{"%s":"%s"}`+"\n", sealName, mark)
	}
	return e.out.Flush()
}

// textMark makes a spreadsheet show a cell as text. Reading an export removes one from the start of a cell.
const textMark = '\''

// cells puts b in its text column or in its base64 column.
//
// Text that a spreadsheet would run gets a textMark. That cannot protect what follows a semicolon,
// where spreadsheets in much of Europe start a new cell, so such text goes in base64. So do line
// breaks, which no CSV reader returns exactly and which would make a row longer than a line.
func cells(b []byte) (plain, binary string) {
	safe := text.Printable(b)
	for rest := b; safe && len(rest) > 0; {
		_, rest, _ = bytes.Cut(rest, []byte(";"))
		safe = !startsFormula(rest)
	}
	if !safe {
		return "", marked(base64.StdEncoding.AppendEncode(nil, b)) // base64 can start with a plus
	}
	return marked(b), ""
}

func marked(b []byte) string {
	if startsFormula(b) || len(b) > 0 && b[0] == textMark {
		return string(textMark) + string(b)
	}
	return string(b)
}

func startsFormula(b []byte) bool {
	r, _ := utf8.DecodeRune(bytes.TrimLeftFunc(b, func(r rune) bool { return r == '"' || unicode.IsSpace(r) }))
	switch r {
	case '=', '+', '-', '@', '＝', '＋', '－', '＠':
		return true
	default:
		return false
	}
}
