package rows

import (
	"cmp"
	"maps"
	"math/big"
	"math/bits"
	"slices"
	"strings"

	"github.com/cockroachdb/apd/v3"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Fingerprints are sums modulo a prime, in which tenth is the inverse of 10. So decimals map to residues, and their sums to sums.
const (
	prime = 1<<64 - 59
	tenth = 0xb33333333333330a
)

func addModulo(a, b uint64) uint64 {
	sum, carry := bits.Add64(a, b, 0)
	if carry != 0 || sum >= prime {
		sum -= prime
	}
	return sum
}

func multiplyModulo(a, b uint64) uint64 {
	high, low := bits.Mul64(a, b)
	return bits.Rem64(high, low, prime)
}

func residue(d *apd.Decimal) (r uint64) {
	if d.Coeff.IsUint64() {
		r = d.Coeff.Uint64() % prime
	} else {
		r = new(big.Int).Mod(d.Coeff.MathBigInt(), new(big.Int).SetUint64(prime)).Uint64()
	}
	factor, times := uint64(10), d.Exponent
	if times < 0 {
		factor, times = tenth, -times
	}
	for ; times > 0; times >>= 1 {
		if times&1 != 0 {
			r = multiplyModulo(r, factor)
		}
		factor = multiplyModulo(factor, factor)
	}
	if d.Negative && r != 0 {
		r = prime - r
	}
	return r
}

// Findings adds up the tallies and fingerprints of a check. Ranges add changes to one, and nodes add the ranges' findings.
type Findings struct {
	tallies      map[[2]string]*pb.CheckTally
	fingerprints map[uint32]uint64
	// Broken is as in pb.CheckFindings.
	Broken uint64
}

// AddTally adds to a writer's tally. It does not keep t.
func (f *Findings) AddTally(t *pb.CheckTally) {
	sum := f.tallies[[2]string{t.Tag, t.User}]
	if sum == nil {
		if f.tallies == nil {
			f.tallies = map[[2]string]*pb.CheckTally{}
		}
		sum = &pb.CheckTally{Tag: strings.Clone(t.Tag), User: strings.Clone(t.User)}
		f.tallies[[2]string{sum.Tag, sum.User}] = sum
	}
	sum.Add(t)
}

// AddStep adds an amount to a bucket's fingerprint, given a hash of its commit and group.
func (f *Findings) AddStep(bucket uint32, hash uint64, amount *apd.Decimal) {
	f.addFingerprint(bucket, multiplyModulo(residue(amount), hash))
}

func (f *Findings) addFingerprint(bucket uint32, fingerprint uint64) {
	if f.fingerprints == nil {
		f.fingerprints = map[uint32]uint64{}
	}
	f.fingerprints[bucket] = addModulo(f.fingerprints[bucket], fingerprint)
}

// Add adds all of a page's findings but its lists. They may be nil.
func (f *Findings) Add(found *pb.CheckFindings) {
	for _, t := range found.GetTallies() {
		f.AddTally(t)
	}
	for i := range min(len(found.GetBuckets()), len(found.GetFingerprints())) {
		f.addFingerprint(found.Buckets[i], found.Fingerprints[i])
	}
	f.Broken += found.GetBroken()
}

// Bytes returns about how much memory they take.
func (f *Findings) Bytes() int { return 200*len(f.tallies) + 16*len(f.fingerprints) }

// Message returns the sum, with the tallies in the order of their first breaks. It is nil if that has nothing.
func (f *Findings) Message() *pb.CheckFindings {
	if len(f.tallies)+len(f.fingerprints) == 0 && f.Broken == 0 {
		return nil
	}
	found := &pb.CheckFindings{Broken: f.Broken, Tallies: slices.SortedFunc(maps.Values(f.tallies), func(a, b *pb.CheckTally) int {
		return cmp.Or(cmp.Compare(a.First, b.First), strings.Compare(a.Tag, b.Tag), strings.Compare(a.User, b.User))
	})}
	for _, bucket := range slices.Sorted(maps.Keys(f.fingerprints)) {
		if fingerprint := f.fingerprints[bucket]; fingerprint != 0 {
			found.Buckets, found.Fingerprints = append(found.Buckets, bucket), append(found.Fingerprints, fingerprint)
		}
	}
	return found
}
