package traffic

import (
	"math"
	"math/rand/v2"
	"slices"
)

const (
	skew = 0.99
	// headRanks is how many of its hottest items a worker weighs one by one, at least. Past them all workers' weights are alike.
	headRanks = 64
)

// zipf is one worker's part of the scrambled Zipfian distribution of YCSB, by the method of Gray and others ("Quickly
// generating billion-record synthetic databases", 1994). The ranks are dealt to the workers in turn, and each draws only its
// own, as often as the whole distribution would. So the store sees one hottest key, and each key still has one judge.
type zipf struct {
	// The worker has own items, and all workers n.
	own, workers uint64
	n, zeta, eta float64
	// head has the running total of the shares of the worker's hottest items. tail is the share of its others, and spread
	// its part of what a cap has taken from the hottest of all.
	head         []float64
	tail, spread float64
	// tailFrom is the whole distribution's share below the tail.
	tailFrom float64
	stride   uint64 // coprime with own, so that scrambling is a permutation
	offset   uint64
}

// newZipf returns a distribution in which no item gets much more than the share `most` of all workers' draws.
// What the hottest would get beyond that is spread evenly over all.
func newZipf(own, worker, workers int, most float64, seed uint64) *zipf {
	n := own * workers
	z := &zipf{own: uint64(own), workers: uint64(workers), n: float64(n), zeta: zeta(n), stride: uint64(float64(own)/math.Phi) + 1, offset: seed % uint64(own)}
	z.eta = (1 - math.Pow(2/z.n, 1-skew)) / (1 - zeta(2)/z.zeta)
	for gcd(z.stride, z.own) != 1 {
		z.stride++
	}
	mine := 0.0
	for rank := 0; rank < n && (rank < headRanks*workers || rank%workers != 0 || z.share(rank) > most); rank++ {
		share := z.share(rank)
		z.tailFrom, z.spread = z.tailFrom+share, z.spread+max(0, share-most)/float64(workers)
		if rank%workers == worker {
			mine += min(share, most)
			z.head = append(z.head, mine)
		}
	}
	if len(z.head) < own {
		z.tail = (1 - z.tailFrom) / float64(workers)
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

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// share returns how often the whole distribution picks a rank. The method is exact for the first two, and gives the next few a little more than their due.
func (z *zipf) share(rank int) float64 {
	if rank < 2 {
		return math.Pow(float64(rank+1), -skew) / z.zeta
	}
	return (math.Pow(float64(rank+1)/z.n, 1-skew) - math.Pow(float64(rank)/z.n, 1-skew)) / z.eta
}

// weight returns this worker's share of all workers' draws.
func (z *zipf) weight() float64 { return z.head[len(z.head)-1] + z.tail + z.spread }

// draw returns one of the worker's items.
func (z *zipf) draw(random *rand.Rand) int {
	var place uint64
	switch u, head := random.Float64()*z.weight(), z.head[len(z.head)-1]; {
	case u < head:
		i, _ := slices.BinarySearch(z.head, u)
		place = uint64(i)
	case u < head+z.tail:
		u = z.tailFrom + (u-head)*float64(z.workers)
		place = min(z.own-1, uint64(z.n*math.Pow(z.eta*u-z.eta+1, 1/(1-skew)))/z.workers)
	default:
		place = random.Uint64N(z.own)
	}
	return int((place*z.stride + z.offset) % z.own)
}
