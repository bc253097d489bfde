package mvcc

import "math/bits"

// timeSieve tells most timestamps, with one load, that they are not among some. A search of thousands takes ten times as long.
type timeSieve struct {
	words []uint64
	shift uint8
}

// newTimeSieve returns one for so many searches. All pass it if it would save less time than it takes to make.
func newTimeSieve(times []int64, searches int) timeSieve {
	const few, madeInASearch = 2, 8
	if len(times) <= few || len(times) > madeInASearch*searches {
		return timeSieve{}
	}
	return sieveOf(times)
}

// sieveOf returns one that few others pass.
func sieveOf(times []int64) timeSieve {
	const bitsForEach, fewestBits = 32, 1024
	width := bits.Len(uint(max(len(times)*bitsForEach, fewestBits)))
	s := timeSieve{make([]uint64, 1<<width/64), uint8(64 - width)}
	for _, at := range times {
		bit := s.bit(at)
		s.words[bit/64] |= 1 << (bit % 64)
	}
	return s
}

// bit is Fibonacci hashing.
func (s timeSieve) bit(at int64) uint64 { return uint64(at) * 0x9e3779b97f4a7c15 >> (s.shift & 63) }

func (s timeSieve) passes(at int64) bool {
	bit := s.bit(at)
	return s.words == nil || s.words[bit/64]>>(bit%64)&1 != 0
}
