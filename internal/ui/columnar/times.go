package columnar

import (
	"errors"
	"math"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// Every time has nine decimal places. It then sorts as text does, and has one spelling whichever unit its file counts in.
const (
	timeOfDayLayout = "15:04:05.000000000"
	timestampLayout = time.DateOnly + "T" + timeOfDayLayout
)

const day = 24 * time.Hour

var errNoSuchTime = errors.New("is infinite, or outside the years 0 to 9999; cast it to text")

func inUnit(unit format.TimeUnit) func(int64) time.Time {
	switch unit.Value.(type) {
	case *format.MilliSeconds:
		return time.UnixMilli
	case *format.MicroSeconds:
		return time.UnixMicro
	default:
		return func(n int64) time.Time { return time.Unix(0, n) }
	}
}

// timeOfDayFormatter keeps 24:00:00, which SQL has for the end of a day.
func timeOfDayFormatter(timeOf func(int64) time.Time) formatter {
	withinDay := timeFormatter(timeOfDayLayout, timeOf)
	return func(dst []byte, v parquet.Value) ([]byte, error) {
		switch elapsed := timeOf(signed(v)).Sub(timeOf(0)); {
		case elapsed < 0 || elapsed > day:
			return nil, errors.New("is not a time of day")
		case elapsed == day:
			return append(dst, `"24:00:00.000000000"`...), nil
		}
		return withinDay(dst, v)
	}
}

func timeFormatter(layout string, timeOf func(int64) time.Time) formatter {
	return func(dst []byte, v parquet.Value) ([]byte, error) {
		n := signed(v)
		// In nanoseconds, the numbers that stand for infinity would fall in the years 1677 and 2262.
		if n == math.MaxInt64 || n <= -math.MaxInt64 {
			return nil, errNoSuchTime
		}
		return appendTime(dst, timeOf(n), layout)
	}
}

// appendInt96 reads the timestamps of Spark, Hive and Impala: nanoseconds, and then a Julian day. The file does not say in which zone.
func appendInt96(dst []byte, v parquet.Value) ([]byte, error) {
	const firstUnixDay = 2440588
	words := v.Int96()
	days := int64(int32(words[2])) - firstUnixDay
	return appendTime(dst, time.Unix(days*int64(day/time.Second), words.Int64()), timestampLayout)
}

func appendTime(dst []byte, t time.Time, layout string) ([]byte, error) {
	if t = t.UTC(); t.Year() < 0 || t.Year() > 9999 {
		return nil, errNoSuchTime
	}
	return append(t.AppendFormat(append(dst, '"'), layout), '"'), nil
}
