package columnar

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// A formatter appends a cell that is not null, as JSON. Its errors follow the column's name.
type formatter func(dst []byte, v parquet.Value) ([]byte, error)

func formatterOf(f parquet.Field) (formatter, error) {
	if !f.Leaf() || f.Repeated() {
		return nil, errors.New("is nested; write it as JSON, as DuckDB's to_json does")
	}
	var logical format.LogicalTypeValue
	if t := f.Type().LogicalType(); t != nil {
		logical = t.Value
	}
	switch t := logical.(type) {
	case *format.DecimalType:
		return decimalFormatter(t.Scale)
	case *format.JsonType:
		return appendJSON, nil
	case *format.UUIDType:
		return appendUUID, nil
	case *format.DateType:
		return timeFormatter(time.DateOnly, func(days int64) time.Time { return time.Unix(days*24*3600, 0) }), nil
	case *format.TimeType:
		return timeOfDayFormatter(inUnit(t.Unit)), nil
	case *format.TimestampType:
		if t.IsAdjustedToUTC {
			return timeFormatter(timestampLayout+"Z", inUnit(t.Unit)), nil
		}
		return timeFormatter(timestampLayout, inUnit(t.Unit)), nil
	case *format.IntType:
		if !t.IsSigned {
			return appendUnsigned, nil
		}
	case nil, *format.StringType, *format.EnumType, *format.NullType:
	default:
		return nil, fmt.Errorf("has the type %s, which JSON lacks; cast it to text", f.Type())
	}
	switch f.Type().Kind() {
	case parquet.Int96:
		return appendInt96, nil
	case parquet.FixedLenByteArray:
		return nil, fmt.Errorf("has the type %s, which JSON lacks; cast it to text", f.Type())
	default:
		return appendPlain, nil
	}
}

func appendPlain(dst []byte, v parquet.Value) ([]byte, error) {
	switch v.Kind() {
	case parquet.Boolean:
		return strconv.AppendBool(dst, v.Boolean()), nil
	case parquet.Int32, parquet.Int64:
		return strconv.AppendInt(dst, signed(v), 10), nil
	case parquet.Float:
		return appendFloat(dst, float64(v.Float()), 32)
	case parquet.Double:
		return appendFloat(dst, v.Double(), 64)
	default:
		if dst, err := jsontext.AppendQuote(dst, v.ByteArray()); err == nil {
			return dst, nil
		}
		return nil, errors.New("is not UTF-8 text; cast it to base64")
	}
}

func signed(v parquet.Value) int64 {
	if v.Kind() == parquet.Int32 {
		return int64(v.Int32())
	}
	return v.Int64()
}

func appendUnsigned(dst []byte, v parquet.Value) ([]byte, error) {
	if v.Kind() == parquet.Int32 {
		return strconv.AppendUint(dst, uint64(v.Uint32()), 10), nil
	}
	return strconv.AppendUint(dst, v.Uint64(), 10), nil
}

func appendFloat(dst []byte, f float64, bits int) ([]byte, error) {
	if math.IsNaN(f) || math.IsInf(f, 0) {
		return nil, fmt.Errorf("is %v, which JSON lacks", f)
	}
	return jsontext.AppendFloat(dst, f, bits), nil
}

func appendJSON(dst []byte, v parquet.Value) ([]byte, error) {
	dst, err := jsontext.AppendFormat(dst, v.ByteArray(), jsontext.PreserveRawStrings(true))
	if err != nil {
		return nil, errors.New("is not valid JSON, or has a field twice")
	}
	return dst, nil
}

func appendUUID(dst []byte, v parquet.Value) ([]byte, error) {
	b := v.ByteArray()
	if len(b) != 16 {
		return nil, errors.New("is not a UUID")
	}
	return fmt.Appendf(dst, `"%x-%x-%x-%x-%x"`, b[:4], b[4:6], b[6:8], b[8:10], b[10:]), nil
}

func decimalFormatter(places int32) (formatter, error) {
	const mostPlaces = 1000
	if places < 0 || places > mostPlaces {
		return nil, fmt.Errorf("has %d decimal places", places)
	}
	return func(dst []byte, v parquet.Value) ([]byte, error) {
		if v.Kind() == parquet.Int32 || v.Kind() == parquet.Int64 {
			return appendScaled(dst, signed(v), int(places)), nil
		}
		b := v.ByteArray()
		if len(b) == decimalBytes {
			if low := int64(binary.BigEndian.Uint64(b[8:])); int64(binary.BigEndian.Uint64(b)) == low>>63 {
				return appendScaled(dst, low, int(places)), nil
			}
		}
		n := new(big.Int).SetBytes(b)
		if len(b) > 0 && b[0] >= 0x80 {
			n.Sub(n, new(big.Int).Lsh(big.NewInt(1), uint(8*len(b))))
		}
		return apd.NewWithBigInt(new(apd.BigInt).SetMathBigInt(n), -places).Append(dst, 'f'), nil
	}, nil
}

// appendScaled appends a number with its point moved to the left.
func appendScaled(dst []byte, n int64, places int) []byte {
	var room [20]byte
	digits, negative := bytes.CutPrefix(strconv.AppendInt(room[:0], n, 10), []byte("-"))
	if negative {
		dst = append(dst, '-')
	}
	for range places + 1 - len(digits) {
		dst = append(dst, '0')
	}
	if dst = append(dst, digits...); places > 0 {
		dst = slices.Insert(dst, len(dst)-places, '.')
	}
	return dst
}
