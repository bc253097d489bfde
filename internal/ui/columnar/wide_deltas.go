package columnar

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// checkDeltas refuses a file that the library may misread in silence. DuckDB takes the differences of 32-bit numbers in 64 bits,
// where the format wants them to wrap. They then need 33 bits, which can happen only if the numbers lie 2^31 or more apart.
// It also writes the first unsigned number of a page without wrapping it, which the library refuses from 2^31 on.
func checkDeltas(f *parquet.File) error {
	file := f.Metadata()
	if !strings.HasPrefix(file.CreatedBy, "DuckDB") {
		return nil
	}
	for g, group := range f.RowGroups() {
		for i, chunk := range group.ColumnChunks() {
			c := file.RowGroups[g].Columns[i].MetaData
			if c.Type == format.Int32 && slices.Contains(c.Encoding, format.DeltaBinaryPacked) && !isNarrow(c, chunk.Type()) {
				return fmt.Errorf("the column %q has 32-bit numbers that are large or lie far apart, which DuckDB's parquet_version v2 may encode against the format; "+
					"write the file with v1, or cast the column to BIGINT", strings.Join(c.PathInSchema, "."))
			}
		}
	}
	return nil
}

func isNarrow(c format.ColumnMetaData, column parquet.Type) bool {
	s := c.Statistics
	if len(s.MinValue) != 4 || len(s.MaxValue) != 4 {
		return s.NullCount == c.NumValues
	}
	least, most := binary.LittleEndian.Uint32(s.MinValue), binary.LittleEndian.Uint32(s.MaxValue)
	if logical := column.LogicalType(); logical != nil {
		if t, ok := logical.Value.(*format.IntType); ok && !t.IsSigned {
			least = 0
		}
	}
	return most-least < 1<<31
}
