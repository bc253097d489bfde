// Package bulk moves many keys between files and a cluster. It writes JSON Lines or CSV. Read, which serves both
// imports and lists of keys, also takes what spreadsheets and SQL shells write.
//
// An export announces itself in its first line, and its last row carries a seal: the number of rows and a
// checksum. Reading checks the seal, so a file that was cut off, or whose values a spreadsheet has
// reformatted, does not pass for the original. A file that is not an export needs no seal.
package bulk

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Format is a kind of file.
type Format string

// The formats. When reading, the empty Format means whichever the start of the file shows.
const (
	JSONLines Format = "jsonl"
	// CSV has quoted cells, as a spreadsheet saves them with any delimiter.
	CSV Format = "csv"
	// JSONArray is one array of objects, or of keys.
	JSONArray Format = "json"
	// Plain has delimiters and no quoting, as from sqlite3 -tabs or psql -A.
	Plain Format = "plain"
	// Copy has backslash escapes, as from PostgreSQL's COPY or mysql -B.
	Copy Format = "copy"
	// Aligned is padded into columns, as SQL shells print for people.
	Aligned Format = "aligned"
	// List has a key at the start of each line, as Ebb prints them. It has no values.
	List Format = "list"
	// Parquet has typed columns. Package columnar writes it, and turns it into Decoded to be read.
	Parquet Format = "parquet"
	// Decoded has on each line a key as JSON, a tab, and an object that is known to be valid. With Documents the key is left out.
	Decoded Format = "decoded"
)

func (f Format) String() string { return string(f) }

// ReadFormats are those that Read takes.
var ReadFormats = []Format{JSONLines, JSONArray, CSV, Plain, Copy, Aligned, List}

// FormatOf returns the format to write to a file of the given name.
func FormatOf(name string) Format {
	if f := Format(strings.ToLower(strings.TrimPrefix(filepath.Ext(name), "."))); f == CSV || f == Parquet {
		return f
	}
	return JSONLines
}

// StartsAsParquet is given the first bytes of a file.
func StartsAsParquet(head []byte) bool { return bytes.HasPrefix(head, []byte("PAR1\x15")) }

const (
	// sealName is the CSV column that marks an export. Until 0.6.0 it was also a JSON member, on lines that were not rows.
	sealName = "ebb_export"
	// sealMember marks the first and last rows of JSON. It has another name, so that a script which drops those lines drops no row.
	sealMember = "ebb_seal"
	// An export of no rows has nothing to carry its seal. As CSV it renames that column.
	emptySealName = sealName + "_of_no_rows"
	// NoRows is such an export as JSON Lines. One that failed before its first row is an empty file.
	NoRows = "\t\n"
)

const sealLayout = "end: %d rows / checksum %016x / as of %d"

// seal sums rows in a way that ignores their order, so that sorting an export, or joining two, keeps it valid.
type seal struct{ rows, sum uint64 }

func (s *seal) add(key, value []byte) {
	var d xxhash.Digest
	d.ResetWithSeed(xxhash.Sum64(key))
	_, _ = d.Write(value)
	s.merge(seal{1, d.Sum64()})
}

func (s *seal) merge(t seal) {
	s.rows += t.rows
	s.sum += t.sum
}

// audit compares the rows read with what the file's seals claim.
type audit struct {
	begun, ended  int
	read, claimed seal
	empty         bool // the file begins as an export of no rows
	// footers counts the lines such as "(12 rows)" that psql ends a table with, and footed adds up their numbers.
	footers int
	footed  uint64
}

func (a *audit) merge(b audit) {
	a.begun += b.begun
	a.ended += b.ended
	a.footers += b.footers
	a.footed += b.footed
	a.read.merge(b.read)
	a.claimed.merge(b.claimed)
}

// mark takes in the text that begins an export, or that of a seal.
func (a *audit) mark(text string) error {
	if text == "begin" {
		a.begun++
		return nil
	}
	var s seal
	var at int64
	if _, err := fmt.Sscanf(text, sealLayout, &s.rows, &s.sum, &at); err != nil {
		return fmt.Errorf("the export's end mark %.80q is damaged", text)
	}
	a.ended++
	a.claimed.merge(s)
	return nil
}

func (a *audit) verdict() error {
	const anyway = "; export it again, or pass --no-verify to take what is there"
	switch {
	case a.footers > 0 && a.footed != a.read.rows:
		return fmt.Errorf("the table's last line counts %d rows and this file has %d%s", a.footed, a.read.rows, anyway)
	case a.begun == 0 && a.ended == 0:
		return nil
	case a.ended < a.begun:
		return errors.New("the export is cut off: its end mark is missing" + anyway)
	case a.read.rows != a.claimed.rows:
		return fmt.Errorf("the export had %d rows and this file has %d%s", a.claimed.rows, a.read.rows, anyway)
	case a.read.sum != a.claimed.sum:
		return errors.New("keys or values have changed since the export (spreadsheets reformat numbers and dates)" + anyway)
	default:
		return nil
	}
}
