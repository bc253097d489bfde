package columnar

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"math"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/encoding"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

// values is a snapshot whose keys are k0, k1 and so on.
type values []string

func (values) At() client.Timestamp { return 1 }

func (v values) All() iter.Seq2[client.Row, error] {
	return func(yield func(client.Row, error) bool) {
		for i, value := range v {
			if !yield(client.Row{Key: fmt.Appendf(nil, "k%d", i), Value: []byte(value)}, nil) {
				return
			}
		}
	}
}

func export(v values, stated ...Column) (file []byte, types string, err error) {
	var out bytes.Buffer
	err = Export(&out, v, stated, func(note string) { _, types, _ = strings.Cut(note, ": ") }, new(atomic.Int64))
	return out.Bytes(), types, err
}

// decode returns the lines. Without keys, the first has no tab.
func decode(t *testing.T, file []byte, keyed bool) (string, error) {
	var out strings.Builder
	err := Decode(t.Context(), &out, bytes.NewReader(file), int64(len(file)), keyed, new(atomic.Int64))
	if !keyed {
		return strings.TrimPrefix(out.String(), "\t"), err
	}
	return out.String(), err
}

func TestDocumentsSurvive(t *testing.T) {
	v := values{
		`{"n":-9223372036854775808,"total":-0.10,"big":99999999999999999999999999999999999999,"s":"é\n","paid":true,"lines":[{"a":1.0}],"mixed":1,"none":null}`,
		`{"n":null,"total":12345678901234567890.01,"big":-1,"s":"","paid":false,"lines":null,"mixed":"1","none":null}`,
	}
	for range 3000 { // several batches and pages
		v = append(v, strings.Replace(v[1], `"s":""`, fmt.Sprintf(`"s":"%0300d"`, len(v)), 1))
	}
	defer func(n int) { groupBytes = n }(groupBytes)
	groupBytes = 600 << 10
	file, types, err := export(v)
	if want := "n=integer total=decimal:2 big=decimal:0 s=string paid=boolean lines=json mixed=json none=string"; err != nil || types != want {
		t.Fatalf("the types are %s, %v", types, err)
	}
	var want strings.Builder
	for i, value := range v {
		fmt.Fprintf(&want, "\"k%d\"\t%s\n", i, value)
	}
	if got, err := decode(t, file, true); err != nil || got != want.String() {
		t.Errorf("got %.500s, %v", got, err)
	}
}

func TestRowThatDoesNotFitIsNamed(t *testing.T) {
	defer func(n int) { groupBytes = n }(groupBytes)
	groupBytes = 1
	const first = `{"n":1,"total":1.50,"s":"x"}`
	for second, want := range map[string]string{
		`{"total":1.500,"n":2e3,"gone":null}`: "",
		`{"total":"2.25"}`:                    "total=json",
		`{"n":"10115"}`:                       "n=json",
		`{"total":1.505}`:                     "total=decimal:3",
		`{"total":1e36}`:                      "total=json",
		`{"total":1e999999999}`:               "total=json",
		`{"n":0.5}`:                           "n=decimal:1",
		`{"n":9223372036854775808}`:           "n=decimal:0",
		`{"s":1}`:                             "s=json",
		`{"s":"\ud800"}`:                      "s=json",
		`{"late":true}`:                       "late=boolean",
		`{"n":1,"n":2}`:                       "twice",
		`{"ebb_key":1}`:                       "no column can have",
		`12`:                                  "not a JSON object",
		`{"n":1`:                              "not a JSON object",
		"{\"s\":\"\xff\"}":                    "not a JSON object",
	} {
		file, _, err := export(values{first, second})
		misfit, _ := errors.AsType[*MisfitError](err)
		if want == "" && err != nil || want != "" && (misfit == nil || string(misfit.Key) != "k1" || !strings.Contains(err.Error(), want)) {
			t.Errorf("%s gives %v, want %q", second, err, want)
		}
		if _, err := decode(t, file, true); (err == nil) != (want == "") {
			t.Errorf("reading the export of %s gives %v", second, err)
		}
		if name, typed, advised := strings.Cut(want, "="); advised {
			stated, _ := ParseType(typed)
			if _, _, err := export(values{first, second}, Column{name, stated}); err != nil {
				t.Errorf("%s with the advice %s: %v", second, want, err)
			}
		}
	}
}

func TestStatedTypeReadsNumbersFromStrings(t *testing.T) {
	file, _, _ := export(values{`{"total":"2.25"}`}, Column{"total", Type{decimal, 2}})
	if got, err := decode(t, file, false); err != nil || got != `{"total":2.25}`+"\n" {
		t.Errorf("got %s%v", got, err)
	}
}

func TestTimesAtTheirLimits(t *testing.T) {
	const day = int64(24 * time.Hour / time.Microsecond)
	timeOfDay, timestamp := parquet.Time(parquet.Microsecond), parquet.Timestamp(parquet.Nanosecond)
	for _, c := range []struct {
		column parquet.Node
		cell   int64
		want   string // or nothing, if it is refused
	}{
		{timeOfDay, 0, `"00:00:00.000000000"`},
		{timeOfDay, day - 1, `"23:59:59.999999000"`},
		{timeOfDay, day, `"24:00:00.000000000"`},
		{timeOfDay, day + 1, ""},
		{timeOfDay, -1, ""},
		{timestamp, math.MaxInt64 - 1, `"2262-04-11T23:47:16.854775806Z"`},
		{timestamp, math.MaxInt64, ""},
		{timestamp, -math.MaxInt64, ""},
		{timestamp, math.MinInt64, ""},
	} {
		format, err := formatterOf(parquet.Group{"at": c.column}.Fields()[0])
		if err != nil {
			t.Fatal(err)
		}
		if got, err := format(nil, parquet.Int64Value(c.cell)); string(got) != c.want || (err == nil) != (c.want != "") {
			t.Errorf("%d as %s gives %s, %v", c.cell, c.column.Type(), got, err)
		}
	}
}

func TestFileOfDuckDB(t *testing.T) {
	file, err := os.ReadFile("testdata/duckdb.parquet")
	if err != nil {
		t.Fatal(err)
	}
	const want = `{"id":1,"small":-0.05,"medium":1234567890.12,"large":-12345678901234567890.1234,"f":0.1,"unsigned":18446744073709551615,"s":"é\"","nothing":null,` +
		`"paid":true,"lines":{"a":[1.50]},"u":"2548a16f-0f3b-46cc-a26f-0618874fe0f4","due":"1969-12-31","t":"12:01:02.500000000",` +
		`"wall":"2027-01-10T14:02:00.250000000","instant":"2027-01-10T13:02:00.000000000Z"}` + "\n"
	if got, err := decode(t, file, false); err != nil || got != want {
		t.Errorf("got %s%v", got, err)
	}
	if _, err := decode(t, file, true); !strings.Contains(fmt.Sprint(err), "--key") {
		t.Errorf("without a key: %v", err)
	}
	for cut := range file {
		if _, err := decode(t, file[:cut], false); !errors.As(err, new(*bulk.InputError)) {
			t.Fatalf("cut at %d: %v", cut, err)
		}
	}
}

func TestDeltasOfDuckDBAreReadOrRefused(t *testing.T) {
	read := func(name string) (string, error) {
		file, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		return decode(t, file, false)
	}
	const want = `{"n":-1,"nothing":null}` + "\n\t" + `{"n":2147483646,"nothing":null}` + "\n\t" + `{"n":-1,"nothing":null}` + "\n"
	if got, err := read("testdata/narrow_deltas.parquet"); err != nil || got != want {
		t.Errorf("got %s%v", got, err)
	}
	if got, err := read("testdata/wide_deltas.parquet"); !errors.As(err, new(*bulk.InputError)) || !strings.Contains(err.Error(), "BIGINT") {
		t.Errorf("got %s%v", got, err)
	}
}

func TestExportOfNoRows(t *testing.T) {
	file, _, err := export(nil)
	if got, readErr := decode(t, file, true); err != nil || readErr != nil || got != bulk.NoRows || !IsParquet(bytes.NewReader(file)) {
		t.Errorf("got %q, %v, %v", got, err, readErr)
	}
}

func TestNoFlippedBitChangesARow(t *testing.T) {
	file, _, _ := export(values{`{"n":1,"total":1.50,"s":"x","paid":true,"lines":[1]}`, `{"n":null,"total":-2.25,"s":"é","paid":false}`})
	want, err := decode(t, file, true)
	if err != nil {
		t.Fatal(err)
	}
	for bit := range 8 * len(file) {
		flipped := bytes.Clone(file)
		flipped[bit/8] ^= 1 << (bit % 8)
		if got, err := decode(t, flipped, true); err == nil && got != want {
			t.Errorf("bit %d of byte %d in %d gives %s", bit%8, bit/8, len(file), got)
		}
	}
}

func TestNumbersAtTheEdgeOfTheShortForm(t *testing.T) {
	for places := range 21 {
		for _, digits := range []string{"0", "1", "50", "999999999999999999", "1000000000000000000", "9223372036854775807", "9223372036854775808", "18446744073709551616"} {
			for _, sign := range []string{"", "-"} {
				number, _, _ := apd.NewFromString(fmt.Sprintf("%s%se-%d", sign, digits, places))
				for more := range 3 {
					var want apd.Decimal
					if _, err := exactly.Quantize(&want, number, -int32(places+more)); err != nil {
						t.Fatal(err)
					}
					want.Negative = want.Negative && !want.IsZero()
					column := Type{decimal, places + more}
					v, fits := column.value([]byte(number.Text('f')))
					format, _ := formatterOf(parquet.Group{"n": column.node()}.Fields()[0])
					if got, err := format(nil, v); !fits || err != nil || string(got) != want.Text('f') {
						t.Errorf("%f as %s gives %s, %v", number, column, got, err)
					}
				}
			}
		}
	}
}

// roomiest records the largest buffer that is written to it.
type roomiest struct{ room, written int }

func (r *roomiest) Write(text []byte) (int, error) {
	r.room, r.written = max(r.room, cap(text)), r.written+len(text)
	return len(text), nil
}

func TestLongCellsAreDecodedFewAtATime(t *testing.T) {
	type row struct{ Terms string }
	const rows, cellBytes = 320, 100 << 10
	for _, encoding := range []encoding.Encoding{&parquet.RLEDictionary, &parquet.Plain} {
		var file bytes.Buffer
		err := parquet.Write(&file, slices.Repeat([]row{{strings.Repeat("x", cellBytes)}}, rows),
			parquet.DefaultEncodingFor(parquet.ByteArray, encoding), parquet.PageBufferSize(2*rows*cellBytes))
		if err != nil {
			t.Fatal(err)
		}
		var out roomiest
		err = Decode(t.Context(), &out, bytes.NewReader(file.Bytes()), int64(file.Len()), false, new(atomic.Int64))
		if want := rows * (cellBytes + len("\t{\"Terms\":\"\"}\n")); err != nil || out.written != want || out.room > 2*batchBytes {
			t.Errorf("%s gives %d bytes of %d, from buffers of up to %d: %v", encoding, out.written, want, out.room, err)
		}
	}
}
