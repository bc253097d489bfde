package columnar

import (
	"cmp"
	stdjson "encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/encoding"
	"github.com/parquet-go/parquet-go/format"

	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// open reads a file's footer. It refuses a file that is damaged, and says so of no file that only cannot be read exactly.
func open(file io.ReaderAt, size int64) (_ *parquet.File, err error) {
	defer catchDamage(&err)
	f, err := parquet.OpenFile(file, size, parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true), parquet.ReadBufferSize(64<<10),
		parquet.FileCompressionCodecs(mayBeEmpty{&parquet.Snappy}, mayBeEmpty{&parquet.Gzip}, mayBeEmpty{&parquet.Brotli}))
	if err != nil && strings.Contains(err.Error(), "DecryptionConfig") { // the library has no error to compare with
		return nil, &bulk.InputError{Err: errEncrypted}
	} else if err != nil {
		return nil, damaged(err)
	}
	if err := cmp.Or(checkColumns(f), checkCopies(f)); err != nil {
		return nil, damaged(err)
	}
	if err := cmp.Or(checkMethods(f.Metadata()), checkDeltas(f), checkIndex(f)); err != nil {
		return nil, &bulk.InputError{Err: err}
	}
	return f, nil
}

var errEncrypted = errors.New("the Parquet file is encrypted; write it again without encryption")

// mayBeEmpty takes no bytes for no values, which is how Spark leaves a page of nulls. Too few values are noticed when they are decoded.
type mayBeEmpty struct{ compress.Codec }

func (c mayBeEmpty) Decode(dst, src []byte) ([]byte, error) {
	if len(src) == 0 {
		return dst[:0], nil
	}
	return c.Codec.Decode(dst, src)
}

// checkMethods refuses the codecs and the encodings that the library lacks.
func checkMethods(file *format.FileMetaData) error {
	for _, g := range file.RowGroups {
		for _, chunk := range g.Columns {
			c := chunk.MetaData
			name := strings.Join(c.PathInSchema, ".")
			if chunk.FilePath != "" {
				return fmt.Errorf("it only lists other files, such as %.80q; import those", chunk.FilePath)
			}
			if c.Codec == format.LZO {
				return fmt.Errorf("the column %q is compressed with LZO, which Ebb does not read; write the file with Snappy or Zstandard", name)
			}
			for _, e := range c.Encoding {
				if parquet.LookupEncoding(e) == (encoding.NotSupported{}) {
					return fmt.Errorf("the column %q has encoding number %d, which Ebb does not read; write the file with its program's defaults", name, e)
				}
			}
		}
	}
	return nil
}

// checkIndex refuses a file of pandas whose named index is no column. Evenly spaced numbers are saved as only their bounds.
func checkIndex(f *parquet.File) error {
	var described struct {
		Indexes []any `json:"index_columns"`
	}
	text, _ := f.Lookup("pandas")
	_ = stdjson.Unmarshal([]byte(text), &described) // there is then no index
	for _, index := range described.Indexes {
		bounds, _ := index.(map[string]any)
		if name, named := bounds["name"].(string); named && f.Root().Column(name) == nil {
			return fmt.Errorf("pandas has left its index %.80q out of the columns; write the file with to_parquet(index=True)", name)
		}
	}
	return nil
}
