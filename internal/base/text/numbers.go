package text

import (
	"fmt"
	"math"

	"github.com/dustin/go-humanize"
)

// Number groups the digits of n in threes.
func Number[T ~int | ~int64 | ~uint32 | ~uint64](n T) string { return humanize.Comma(int64(n)) }

// Count is Number followed by a noun whose plural adds an s.
func Count[T ~int | ~int64 | ~uint32 | ~uint64](n T, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return Number(n) + " " + noun + "s"
}

// Bytes shows a size in binary units.
func Bytes(n uint64) string { return humanize.IBytes(n) }

// ParseBytes reads a size such as 512MiB or 2GB.
func ParseBytes(s string) (uint64, error) {
	n, err := humanize.ParseBytes(s)
	if err != nil || n == 0 || n > math.MaxInt64 {
		return 0, fmt.Errorf("%q is not a size such as 512MiB", s)
	}
	return n, nil
}
