package columnar

import (
	"errors"
	"fmt"
	"strings"

	"github.com/parquet-go/parquet-go"
)

// Parquet's pages have checksums and its footer has none, so a flipped bit there could rename a column or move a decimal point.
// An export therefore lists its columns again, among the footer's metadata.

const (
	writerName  = "ebb"
	columnsName = "ebb_columns"
)

// footerOptions name the writer too, since a program that rewrites the file may change the columns and keep the metadata.
func footerOptions(columns []Column) []parquet.WriterOption {
	var list strings.Builder
	for _, c := range columns {
		fmt.Fprintf(&list, "%q %s\n", c.Name, c.Type)
	}
	return []parquet.WriterOption{parquet.CreatedBy(writerName, "1", ""), parquet.KeyValueMetadata(columnsName, list.String())}
}

// checkColumns passes any file that is not an export.
func checkColumns(f *parquet.File) error {
	list, listed := f.Lookup(columnsName)
	if !listed || !strings.HasPrefix(f.Metadata().CreatedBy, writerName+" ") {
		return nil
	}
	var columns []Column
	for line := range strings.Lines(list) {
		var name, typed string
		_, _ = fmt.Sscanf(line, "%q %s", &name, &typed) // there is then no type
		t, err := ParseType(typed)
		if err != nil {
			return errColumns
		}
		columns = append(columns, Column{name, t})
	}
	if schemaOf(columns).String() != f.Schema().String() {
		return errColumns
	}
	return nil
}

var errColumns = errors.New("its columns are not those that were exported")
