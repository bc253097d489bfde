package columnar

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"
	"github.com/parquet-go/parquet-go/deprecated"
	"github.com/parquet-go/parquet-go/format"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func written[Row any](t *testing.T, rows []Row, options ...parquet.WriterOption) []byte {
	var file bytes.Buffer
	if err := parquet.Write(&file, rows, options...); err != nil {
		t.Fatal(err)
	}
	return file.Bytes()
}

func sample(t *testing.T, name string) []byte {
	file, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return file
}

func TestTimesSortAsTheirTextDoes(t *testing.T) {
	start := time.Date(2027, 3, 1, 9, 30, 0, 0, time.UTC)
	var keys []string
	for _, after := range []int{0, 100, 150, 153, 1000} {
		at := start.Add(time.Duration(after) * time.Millisecond)
		for unit, cell := range map[parquet.TimeUnit]int64{parquet.Millisecond: at.UnixMilli(), parquet.Microsecond: at.UnixMicro(), parquet.Nanosecond: at.UnixNano()} {
			format, _ := formatterOf(parquet.Group{"at": parquet.Timestamp(unit)}.Fields()[0])
			text, _ := format(nil, parquet.Int64Value(cell))
			keys = append(keys, string(text))
		}
	}
	if keys = slices.Compact(keys); len(keys) != 5 || !slices.IsSorted(keys) {
		t.Errorf("five moments in order, in each unit, are %s", keys)
	}
}

func TestTimestampsOfSparkAreRead(t *testing.T) {
	type row struct{ At deprecated.Int96 }
	at := func(julianDay uint32, since time.Duration) row {
		return row{deprecated.Int96{uint32(since), uint32(since >> 32), julianDay}}
	}
	got, err := decode(t, written(t, []row{at(2461466, 570*time.Minute+1), at(1721426, 0)}), false)
	if want := `{"At":"2027-03-01T09:30:00.000000001"}` + "\n\t" + `{"At":"0001-01-01T00:00:00.000000000"}` + "\n"; err != nil || got != want {
		t.Errorf("got %s%v", got, err)
	}
	if got, err := decode(t, written(t, []row{at(1<<31-1, 0)}), false); !strings.Contains(fmt.Sprint(err), "outside the years") {
		t.Errorf("got %s%v", got, err)
	}
}

// sparing leaves a page without values as no bytes.
type sparing struct{ compress.Codec }

func (c sparing) Encode(dst, src []byte) ([]byte, error) {
	if len(src) == 0 {
		return dst[:0], nil
	}
	return c.Codec.Encode(dst, src)
}

func TestPageOfNullsNeedsNoBytes(t *testing.T) {
	type row struct{ Rate *float64 }
	for _, codec := range []compress.Codec{&parquet.Snappy, &parquet.Gzip, &parquet.Zstd, &parquet.Lz4Raw, &parquet.Brotli} {
		got, err := decode(t, written(t, []row{{}}, parquet.DataPageVersion(2), parquet.Compression(sparing{codec})), false)
		if err != nil || got != `{"Rate":null}`+"\n" {
			t.Errorf("%s gives %s%v", codec, got, err)
		}
	}
}

type lzo struct{ compress.Codec }

func (lzo) CompressionCodec() format.CompressionCodec { return format.LZO }

func TestSoundFileIsRefusedWithItsCause(t *testing.T) {
	rows := []struct{ N int64 }{{1}}
	indexed := func(name string) []byte {
		return written(t, rows, parquet.KeyValueMetadata("pandas", `{"index_columns": [{"kind": "range", "name": `+name+`, "start": 7, "stop": 8, "step": 1}]}`))
	}
	for want, file := range map[string][]byte{
		"BIGINT":     sample(t, "high_deltas.parquet"),
		"LZO":        written(t, rows, parquet.Compression(lzo{&parquet.Snappy})),
		"encrypted":  append([]byte("PARE"), written(t, rows)[4:]...),
		"index=True": indexed(`"id"`),
	} {
		if _, err := decode(t, file, false); !strings.Contains(fmt.Sprint(err), want) || strings.Contains(fmt.Sprint(err), "damaged") {
			t.Errorf("got %v, want %s", err, want)
		}
	}
	if _, err := decode(t, indexed("null"), false); err != nil {
		t.Errorf("an index that only numbers the rows: %v", err)
	}
}

func TestNoFlippedBitInAnothersFooterRenamesAColumn(t *testing.T) {
	file := sample(t, "total.parquet")
	footer := len(file) - 8 - int(binary.LittleEndian.Uint32(file[len(file)-8:]))
	for bit := 8 * footer; bit < 8*len(file); bit++ {
		flipped := bytes.Clone(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		// A flip that renumbers a column's later fields hides both copies of its places.
		if got, err := decode(t, flipped, false); err == nil && got != `{"id":7,"total":12.50}`+"\n" && got != `{"id":7,"total":1250}`+"\n" {
			t.Errorf("bit %d of byte %d in %d gives %s", bit%8, bit/8, len(file), got)
		}
	}
}

// DuckDB writes no checksums, so the damaged file is a sound one that holds another number.
func TestFlippedBitInParquetWithoutChecksumsIsNotNoticed(t *testing.T) {
	got, err := decode(t, bytes.Replace(sample(t, "total.parquet"), []byte{0xe2, 4, 0, 0}, []byte{0xe3, 4, 0, 0}, 1), false)
	var verdict error
	if err == nil {
		verdict = fmt.Errorf("12.50 was read as %s", got)
	}
	knownbug.Shows(t, `"total":12\.51`, verdict)
}

func TestChosenTypeHoldsTheFirstRows(t *testing.T) {
	for _, v := range []values{{`{"n":1250000.5}`, `{"n":5.551115123125783e-17}`}, {`{"n":1e-32}`, `{"n":null}`, `{"n":1250000}`}} {
		if _, types, err := export(v); err != nil || types != "n=json" {
			t.Errorf("%s gives the types %s, %v", v, types, err)
		}
	}
}
