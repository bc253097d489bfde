package columnar

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// Parquet's footer has no checksum, so a flipped bit there could rename a column or move a decimal point.
// Every footer says most things twice, so the copies are compared. An export also lists its columns and their types among the metadata.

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

func isExport(f *parquet.File) bool { return strings.HasPrefix(f.Metadata().CreatedBy, writerName+" ") }

// checkCopies compares each column's name and type with those in every row group, and a decimal's places with those that are given for older readers.
func checkCopies(f *parquet.File) error {
	for _, c := range f.Root().Columns() {
		for _, g := range f.Metadata().RowGroups {
			if !c.Leaf() { // which is refused later
				continue
			}
			chunk, physical := g.Columns[c.Index()].MetaData, c.Type().PhysicalType()
			if len(chunk.PathInSchema) > 0 && !slices.Equal(chunk.PathInSchema, c.Path()) {
				return fmt.Errorf("it calls one column both %q and %q", c.Name(), strings.Join(chunk.PathInSchema, "."))
			}
			if physical != nil && *physical != chunk.Type {
				return fmt.Errorf("it gives the column %q the types %s and %s", c.Name(), physical, chunk.Type)
			}
		}
	}
	for _, e := range f.Metadata().Schema {
		if t, ok := e.LogicalType.Value.(*format.DecimalType); ok && e.Scale.Valid && e.Scale.V != t.Scale {
			return fmt.Errorf("it gives the column %q both %d and %d decimal places", e.Name, t.Scale, e.Scale.V)
		}
	}
	return nil
}

// checkColumns passes any file that is not an export.
func checkColumns(f *parquet.File) error {
	list, listed := f.Lookup(columnsName)
	if !listed || !isExport(f) {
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
