package budget

import "time"

// Lateness is the share of the time in which a request that came would have waited more than it should. Every node has
// some of its own, from its load and its disk, which less work would not cure. The level settles where lateness is a
// little above that.

const (
	// Lateness may be leeway times the node's own, plus tolerance.
	leeway, tolerance = 1.35, 0.005
	// The node's own is what it has had over ownMemory of being calm: using under quietShare of its cores for other work,
	// or as little as the floors allow. While the work goes on without such a break, it fades over staleAfter, until the level falls and it is measured again.
	ownMemory, staleAfter = time.Second, 30 * time.Second
	quietShare            = 0.02
	// No more than mostOwn is excused. A node that is later than that is overloaded, and has nothing to spare.
	mostOwn = 0.5
	// Of one stall, no more than longestOwn is excused.
	longestOwn = 25 * time.Millisecond
	// riseTime is how long the level takes to grow e-fold while nothing is late.
	riseTime = 300 * time.Millisecond
	// lowestLevel is in cores.
	lowestLevel = 0.02
	// Lateness begins to count at leastTraffic requests a second, which is more than the cluster's own small entries, and counts in
	// full from fullTraffic. They are averaged over trafficMemory, since callers that are kept waiting send nothing meanwhile.
	leastTraffic, fullTraffic, trafficMemory = 20, 40, time.Second
	// memory is how far back the use of the budget is averaged.
	memory = 100 * time.Millisecond
)

// level is the rate of the spare time.
type level struct {
	// cores is the level, and use what has lately been spent. Under quiet, that is too little to be felt.
	cores, highest, use, quiet float64
	// traffic is in requests a second, up to a bound from which it soon fades.
	traffic float64
	// own is the node's own lateness.
	own float64
}

// newLevel starts with no limit. That is twice the cores, since a step's time includes its waits for the disk.
func newLevel(cores float64) level {
	return level{cores: 2 * cores, highest: 2 * cores, quiet: quietShare * cores}
}

func (l *level) calm() bool { return l.use < l.quiet || l.cores < 4*lowestLevel }

// weight is how much the present counts, from 0 with no requests to 1.
func (l *level) weight() float64 {
	return min(max(l.traffic-leastTraffic, 0)/(fullTraffic-leastTraffic), 1)
}

// pass moves on by some time, in which so many requests came.
func (l *level) pass(elapsed time.Duration, requests int64) {
	l.use /= 1 + ratio(elapsed, memory)
	l.traffic = min((l.traffic+float64(requests)/trafficMemory.Seconds())/(1+ratio(elapsed, trafficMemory)), 2*fullTraffic)
	if l.calm() {
		l.own /= 1 + l.weight()*ratio(elapsed, ownMemory)
	} else {
		l.own /= 1 + ratio(elapsed, staleAfter)
	}
	l.cores = min(l.cores*(1+ratio(elapsed, riseTime)), l.highest)
}

func (l *level) spent(cost time.Duration) { l.use += ratio(cost, memory) }

func (l *level) late(by time.Duration) {
	by = scale(by, l.weight())
	if l.calm() {
		l.own = min(l.own+ratio(min(by, longestOwn), ownMemory), mostOwn)
	}
	// One stall does no more than take back the rise during it, and halve the level.
	rise := 1 + ratio(by, riseTime)
	fall := min(1+ratio(by, riseTime)/(leeway*l.own+tolerance), 2*rise*rise)
	l.cores = max(l.cores/fall, min(lowestLevel, l.highest))
}

func ratio(a, b time.Duration) float64 { return float64(a) / float64(b) }
