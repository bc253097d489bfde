package repair

import (
	"bytes"
	"cmp"
	"iter"
	"math/bits"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// bitset is a set of nodes.
type bitset []uint64

func (b bitset) has(n uint32) bool { return int(n/64) < len(b) && b[n/64]>>(n%64)&1 != 0 }

func (b bitset) set(n uint32, to bool) {
	if b[n/64] &^= 1 << (n % 64); to {
		b[n/64] |= 1 << (n % 64)
	}
}

func (b bitset) count() (n uint64) {
	for _, word := range b {
		n += uint64(bits.OnesCount64(word))
	}
	return n
}

func (b bitset) all() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for i, word := range b {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(64*i + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// xor returns a new set, as long as b, of the nodes that are in b or in another but not in both.
func (b bitset) xor(other bitset) bitset {
	result := slices.Clone(b)
	for i := range min(len(b), len(other)) {
		result[i] ^= other[i]
	}
	return result
}

// without returns a new set of the nodes that are in b and not in another.
func (b bitset) without(other bitset) bitset {
	result := slices.Clone(b)
	for i := range min(len(b), len(other)) {
		result[i] &^= other[i]
	}
	return result
}

// prefixes numbers the prefixes that advice may name, from 1. Those past the limit get 0.
type prefixes struct {
	names   [][]byte
	numbers map[string]uint32
}

const (
	maxPrefixes = 1 << 14
	// namedPrefixes is how many an account names in each list.
	namedPrefixes = 5
)

func (p *prefixes) of(key []byte) uint32 {
	prefix := chain.Prefix(key)
	n, known := p.numbers[string(prefix)]
	if !known && len(p.names) < maxPrefixes {
		if p.numbers == nil {
			p.numbers = map[string]uint32{}
		}
		p.names = append(p.names, bytes.Clone(prefix))
		n = uint32(len(p.names))
		p.numbers[string(prefix)] = n
	}
	return n
}

// top returns the prefixes with the highest counts, given a count for each number.
func (p *prefixes) top(counts []uint64) (top []*pb.PrefixCount) {
	for n, count := range counts {
		if n > 0 && count > 0 {
			top = append(top, &pb.PrefixCount{Prefix: p.names[n-1], Count: count})
		}
	}
	slices.SortFunc(top, func(a, b *pb.PrefixCount) int {
		return cmp.Or(cmp.Compare(b.Count, a.Count), bytes.Compare(a.Prefix, b.Prefix))
	})
	return top[:min(len(top), namedPrefixes)]
}
