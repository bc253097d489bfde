package chain

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"
)

// Sieve is a Bloom filter of timestamps, by which a planner tells ranges which transactions are its own.
// Every one that was added passes, and about one other in 5,000, or more once it is full. All pass an empty one.
type Sieve []byte

const (
	sieveBytesEach, sieveProbes = 4, 4
	// maxSieveBytes bounds what goes with each request for a page.
	maxSieveBytes = 256 << 10
)

// NewSieve returns one with room for so many timestamps.
func NewSieve(n int) Sieve { return make(Sieve, min(64+sieveBytesEach*n, maxSieveBytes)) }

// Add lets a timestamp pass.
func (s Sieve) Add(at int64) {
	for _, bit := range s.bits(at) {
		s[bit/8] |= 1 << (bit % 8)
	}
}

// Passes reports whether a timestamp may have been added.
func (s Sieve) Passes(at int64) bool {
	if len(s) == 0 {
		return true
	}
	for _, bit := range s.bits(at) {
		if s[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}

func (s Sieve) bits(at int64) (bits [sieveProbes]uint64) {
	var probe [9]byte
	binary.LittleEndian.PutUint64(probe[1:], uint64(at))
	for i := range bits {
		probe[0] = byte(i)
		bits[i] = xxhash.Sum64(probe[:]) % uint64(8*len(s))
	}
	return bits
}
