package bulk

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"strconv"
	"sync/atomic"
	"unicode"
	"unicode/utf8"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/inorder"
	"github.com/ebbkv/ebb/internal/base/text"
)

// AppendJSON appends a row as an object without its closing brace, so that the caller can add members.
func AppendJSON(dst []byte, row client.Row) []byte {
	dst = text.AppendJSONField(append(dst, '{'), "key", row.Key)
	dst = text.AppendJSONField(append(dst, ','), "value", row.Value)
	return append(strconv.AppendInt(append(dst, `,"at":"`...), int64(row.At), 10), '"')
}

// Snapshot is rows as of one timestamp, which is known once they have begun or ended.
type Snapshot interface {
	All() iter.Seq2[client.Row, error]
	At() client.Timestamp
}

// RowSize is about how much memory a row takes.
func RowSize(row client.Row) int { return len(row.Key) + len(row.Value) + rowOverhead }

// Export writes a snapshot, adding to count as it goes. If it fails, the output has no seal.
func Export(w io.Writer, format Format, snapshot Snapshot, count *atomic.Int64) error {
	out := exportWriter{w: w, format: format, snapshot: snapshot}
	var total seal
	var held []byte // the latest row, which carries the seal if it turns out to be the last
	batches := inorder.Batches(snapshot.All(), chunkBytes, RowSize)
	for part, err := range inorder.Map(batches, func(rows []client.Row) encoded { return encode(format, rows) }) {
		if err != nil {
			return err
		}
		last := wholeLines(part.text[:len(part.text)-1])
		if err := cmp.Or(out.write(held, ""), out.write(part.text[:last], "")); err != nil {
			return err
		}
		held = part.text[last:]
		total.merge(part.seal)
		count.Add(int64(part.seal.rows))
	}
	if total.rows == 0 {
		empty := map[Format]string{CSV: csvHeader + emptySealName + "\n", JSONLines: NoRows}
		_, err := io.WriteString(w, empty[format])
		return err
	}
	return out.write(held, fmt.Sprintf(sealLayout, total.rows, total.sum, int64(snapshot.At())))
}

// csvHeader lacks the name of the last column. Without the byte order mark, Excel does not read UTF-8.
const csvHeader = "\ufeffkey,value,key_base64,value_base64,at,"

// exportWriter adds an export's marks to its rows.
type exportWriter struct {
	w        io.Writer
	format   Format
	snapshot Snapshot
	begun    bool
}

// write takes whole rows, or just one if there is a seal.
func (e *exportWriter) write(rows []byte, seal string) error {
	switch {
	case len(rows) == 0:
		return nil
	case e.format == CSV:
		if seal != "" {
			rows = fmt.Appendf(nil, "%s%s\n", rows[:len(rows)-1], seal)
		}
		if !e.begun {
			rows = append([]byte(csvHeader+sealName+"\n"), rows...)
		}
	case seal != "" || !e.begun:
		rows = fmt.Appendf(nil, `{"%s":"%s","as_of":"%s",%s`, sealMember, cmp.Or(seal, "begin"), e.snapshot.At(), rows[1:])
	}
	e.begun = true
	_, err := e.w.Write(rows)
	return err
}

type encoded struct {
	text []byte
	seal seal
}

func encode(format Format, rows []client.Row) (e encoded) {
	e.text = make([]byte, 0, chunkBytes*3/2)
	for _, row := range rows {
		e.seal.add(row.Key, row.Value)
		if format != CSV {
			e.text = append(AppendJSON(e.text, row), "}\n"...)
		}
	}
	if format == CSV {
		buf := bytes.NewBuffer(e.text)
		w := csv.NewWriter(buf) // it cannot fail on a buffer
		for _, row := range rows {
			keyText, keyBinary := cells(row.Key)
			valueText, valueBinary := cells(row.Value)
			_ = w.Write([]string{keyText, valueText, keyBinary, valueBinary, row.At.String(), ""})
		}
		w.Flush()
		e.text = buf.Bytes()
	}
	return e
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
