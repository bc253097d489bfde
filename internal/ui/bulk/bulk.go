// Package bulk moves many keys between files and a cluster, as JSON Lines or CSV.
//
// An export announces itself in its first line and ends with a seal: the number of rows and a
// checksum. Reading checks the seal, so a file that was cut off, or whose values a spreadsheet has
// reformatted, does not pass for the original. A file that is not an export needs no seal.
package bulk

import (
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"
)

// Format is a kind of file.
type Format string

// The formats. When reading, the empty Format means whichever the first character suggests.
const (
	JSONLines Format = "jsonl"
	CSV       Format = "csv"
)

// FormatOf returns the format to write to a file of the given name.
func FormatOf(name string) Format {
	if strings.EqualFold(filepath.Ext(name), ".csv") {
		return CSV
	}
	return JSONLines
}

// sealName is the JSON member, and the CSV column, that marks an export.
const sealName = "ebb_export"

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
}

func (a *audit) merge(b audit) {
	a.begun += b.begun
	a.ended += b.ended
	a.read.merge(b.read)
	a.claimed.merge(b.claimed)
}

// end takes in the text of a seal.
func (a *audit) end(text string) error {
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
