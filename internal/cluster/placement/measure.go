package placement

import "math"

// measure is one thing that should be even across nodes. Those of replicas come before those of leaders.
type measure int

const (
	replicas measure = iota
	replicaBytes
	replicaLoad
	leaders
	leaderLoad
	measures
)

type amounts [measures]float64

func (a *amounts) add(b *amounts, times float64) {
	for m := range a {
		a[m] += times * b[m]
	}
}

var (
	// tolerance is how far from its fair share a node may be, as a fraction, at no cost.
	tolerance = amounts{replicas: 0.04, replicaBytes: 0.05, replicaLoad: 0.10, leaders: 0.04, leaderLoad: 0.08}
	// leastShare stands in for a fair share below it: a few bytes or requests are not worth evening out.
	leastShare = amounts{replicas: 1, replicaBytes: 16 << 20, replicaLoad: 3000, leaders: 1, leaderLoad: 1000}
)

const (
	// Past countLimit a count outweighs all bytes and load, so one hot range cannot empty its node of others.
	countLimit  = 0.10
	countWeight = 1e4
	// noiseMargin is how much of a gain in bytes or load is put down to noise, and added to a loss.
	noiseMargin = 0.2
	// leastGain is above rounding error and below any real gain.
	leastGain = 1e-9
)

func (m measure) isCount() bool { return m == replicas || m == leaders }

func (m measure) isLoad() bool { return m == replicaLoad || m == leaderLoad }

// count returns the count that goes with a measure.
func (m measure) count() measure {
	if m < leaders {
		return replicas
	}
	return leaders
}

// deviation is the fraction by which the node would be over its fair share, given extra.
func (n *node) deviation(m measure, extra float64) float64 {
	return (n.has[m] + extra - n.fair[m]) / max(n.fair[m], leastShare[m])
}

// cost is convex in the deviation. Balancing only ever lowers its sum over nodes and measures.
func (n *node) cost(m measure, extra float64) float64 {
	deviation := math.Abs(n.deviation(m, extra))
	if deviation <= tolerance[m] {
		return 0
	}
	cost := (deviation - tolerance[m]) * (deviation - tolerance[m])
	if m.isCount() && deviation > countLimit {
		cost += countWeight * (deviation - countLimit) * (deviation - countLimit)
	}
	return cost
}

// gain is by how much the node's cost in the measures [from, to) falls if it takes on size (sign 1) or sheds it (-1).
// Every loss counts, but only the gains that are worthwhile.
func (n *node) gain(size *amounts, sign float64, from, to measure) (sum float64) {
	for m := from; m < to; m++ {
		gain := n.cost(m, 0) - n.cost(m, sign*size[m])
		if gain > 0 && !n.worthwhile(m, size[m]) {
			continue
		}
		if !m.isCount() {
			gain -= noiseMargin * math.Abs(gain)
		}
		sum += gain
	}
	return sum
}

func (n *node) replicaGain(s *shard, sign float64) float64 {
	return n.gain(&s.size, sign, replicas, leaders)
}
func (n *node) leaderGain(s *shard, sign float64) float64 {
	return n.gain(&s.size, sign, leaders, measures)
}
