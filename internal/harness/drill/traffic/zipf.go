package traffic

import (
	"math"
	"math/rand/v2"
)

const skew = 0.99

// zipf draws from n items with the scrambled Zipfian distribution of YCSB, by the method of Gray
// and others ("Quickly generating billion-record synthetic databases", 1994).
type zipf struct {
	n         uint64
	zeta, eta float64
	stride    uint64 // coprime with n, so that scrambling is a permutation
	offset    uint64
}

func newZipf(n int, seed uint64) *zipf {
	z := &zipf{n: uint64(n), zeta: zeta(n), stride: uint64(float64(n)/math.Phi) + 1, offset: seed % uint64(n)}
	z.eta = (1 - math.Pow(2/float64(n), 1-skew)) / (1 - zeta(2)/z.zeta)
	for gcd(z.stride, z.n) != 1 {
		z.stride++
	}
	return z
}

// zeta sums 1/i^skew for i up to n. Past the first terms an integral is exact to many digits.
func zeta(n int) (sum float64) {
	exact := min(n, 10_000)
	for i := 1; i <= exact; i++ {
		sum += math.Pow(float64(i), -skew)
	}
	return sum + (math.Pow(float64(n)+0.5, 1-skew)-math.Pow(float64(exact)+0.5, 1-skew))/(1-skew)
}

var zetaOfTwo = zeta(2)

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// draw returns an item. No item gets much more than the share `most` of the draws: what the
// hottest would get beyond that is spread evenly over all.
func (z *zipf) draw(random *rand.Rand, most float64) int {
	var rank uint64
	switch u := random.Float64(); {
	case u*z.zeta < 1:
	case u*z.zeta < zetaOfTwo:
		rank = 1
	default:
		rank = min(z.n-1, uint64(float64(z.n)*math.Pow(z.eta*u-z.eta+1, 1/(1-skew))))
	}
	if most*z.zeta < 1 && random.Float64()*z.share(rank) > most {
		rank = random.Uint64N(z.n)
	}
	return int((rank*z.stride + z.offset) % z.n)
}

// share returns how often draw picks a rank. The method is exact for the first two, and gives the next few a little more than their due.
func (z *zipf) share(rank uint64) float64 {
	if rank < 2 {
		return math.Pow(float64(rank+1), -skew) / z.zeta
	}
	return (math.Pow(float64(rank+1)/float64(z.n), 1-skew) - math.Pow(float64(rank)/float64(z.n), 1-skew)) / z.eta
}
