package columnar

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/parquet-go/parquet-go/format"
)

// checkDeltas refuses a file that the library may misread in silence. DuckDB takes the differences of 32-bit numbers in 64 bits,
// where the format wants them to wrap. They then need 33 bits, which can happen only if the numbers lie 2^31 or more apart.
func checkDeltas(file *format.FileMetaData) error {
	if !strings.HasPrefix(file.CreatedBy, "DuckDB") {
		return nil
	}
	for _, g := range file.RowGroups {
		for _, chunk := range g.Columns {
			c := chunk.MetaData
			if c.Type == format.Int32 && slices.Contains(c.Encoding, format.DeltaBinaryPacked) && !isNarrow(c.Statistics, c.NumValues) {
				return fmt.Errorf("the column %q has 32-bit numbers that lie far apart, which DuckDB's parquet_version v2 may encode against the format; "+
					"write the file with v1, or cast the column to BIGINT", strings.Join(c.PathInSchema, "."))
			}
		}
	}
	return nil
}

// isNarrow holds for signed and unsigned numbers alike, since the subtraction wraps.
func isNarrow(s format.Statistics, cells int64) bool {
	if len(s.MinValue) != 4 || len(s.MaxValue) != 4 {
		return s.NullCount == cells
	}
	return binary.LittleEndian.Uint32(s.MaxValue)-binary.LittleEndian.Uint32(s.MinValue) < 1<<31
}
