package keys

import (
	"bytes"
	"sort"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Sum returns a checksum of a set that adds up, with wrapping: however the set is cut into pieces, their sums come to its own.
// Each span counts for the hash of its end less that of its start, so a cut cancels out. If a piece is left out, the rest come to
// something else, but for one case in 2^32. Versions store the result, so it is part of the disk format.
func Sum(set []*pb.Span) (sum uint32) {
	for _, s := range set {
		sum += sumOf(s)
	}
	return sum
}

func sumOf(s *pb.Span) uint32 {
	var end uint32 // of the last key
	if len(s.End) > 0 {
		end = uint32(xxhash.Sum64(s.End))
	}
	return end - uint32(xxhash.Sum64(s.Start))
}

// Summed is a set whose parts are summed in a time that does not follow their size. It is for one goroutine.
type Summed struct {
	Set []*pb.Span
	// before has the sum of the spans before each, and lastly of all. It is made when first needed.
	before []uint32
}

// Sum returns that of the part of the set that is within bounds.
func (s *Summed) Sum(bounds *pb.Span) uint32 {
	part := Overlapping(s.Set, bounds)
	if len(part) <= 2 {
		return Sum(Clip(part, bounds))
	}
	if s.before == nil {
		s.before = make([]uint32, len(s.Set)+1)
		for i, span := range s.Set {
			s.before[i+1] = s.before[i] + sumOf(span)
		}
	}
	first := sort.Search(len(s.Set), func(i int) bool { return bytes.Compare(s.Set[i].Start, part[0].Start) >= 0 })
	last := first + len(part) - 1
	return sumOf(Intersect(s.Set[first], bounds)) + s.before[last] - s.before[first+1] + sumOf(Intersect(s.Set[last], bounds))
}
