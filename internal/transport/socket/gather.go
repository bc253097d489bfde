package socket

import "github.com/ebbkv/ebb/internal/base/sched"

// Waking a thread, a packet and a sync each cost far more than a request. So while requests keep coming, a node
// reads its clients only on a beat. All that has gathered then shares one wake-up, one round of echoes and one
// sync. Beats fall on multiples of cluster time, so that a follower gets its leaders' entries together.
//
// That is a loss for callers who send nothing until they are answered: the wait gathers nothing more, and slows
// them down. So now and then a beat is skipped, as a sample. Independent callers send as much in the second period
// as in the first, and waiting ones next to nothing. All nodes skip the same beats, or the callers that one had
// answered would look independent to the next.
//
//	beat    -1     0     1     2     3
//	        ──┬────┼─────┼─────┼─────┼──
//	        hold  read  skip  read, and hold on only if the samples have been good

const (
	beatEvery = sched.BeatEvery

	// A sample begins at every sampleEvery-th beat. While none is good they grow rarer, up to rarestSamples.
	sampleEvery, rarestSamples = 30, 480
	// A node that is not gathering takes a sample only if, in the period before, so many requests came while
	// another was unanswered. A lone caller therefore never waits.
	overlapsToSample = 2

	// A sample adds the second period's share of its bytes to the credit, less neededShare. Gathering begins
	// when the credit reaches enoughCredit, and ends when none is left.
	neededShare              = 0.33
	enoughCredit, mostCredit = 0.4, 1.2
)

// gatherer decides when clients are read. It has no clock of its own, and knows beats by their numbers.
type gatherer struct {
	// holding says that clients are read only on the beat, and on that this lasts beyond the next sample.
	holding, on bool
	credit      float64
	// failures counts the samples in a row that left no credit.
	failures uint
	// overlaps were counted in the period after the beat counted.
	overlaps int
	counted  int64
	// early is the bytes that waited at the beat skipped.
	early   int
	skipped int64
}

// overlap notes requests that came after a beat while others were unanswered, and reports whether holding begins.
func (g *gatherer) overlap(beat int64, n int) (begins bool) {
	if g.holding || (beat+1)%min(int64(sampleEvery)<<min(g.failures, 8), rarestSamples) != 0 {
		return false
	}
	if g.counted != beat {
		g.counted, g.overlaps = beat, 0
	}
	g.overlaps += n
	g.holding = g.overlaps >= overlapsToSample
	return g.holding
}

// measures reports whether pass needs to know the bytes that wait at a beat.
func (*gatherer) measures(beat int64) bool { return beat%sampleEvery == 1 || beat%sampleEvery == 2 }

// pass takes a beat, and reports whether the clients are to be read. onTime says that the last was not missed.
func (g *gatherer) pass(beat int64, onTime bool, bytes int) (read bool) {
	switch phase := beat % sampleEvery; {
	case phase == 0:
	case phase == 1 && onTime:
		g.skipped, g.early = beat, bytes
		return false
	case phase == 2 && onTime && g.skipped == beat-1:
		g.judge(bytes)
		fallthrough
	default:
		g.holding = g.on
	}
	return true
}

func (g *gatherer) judge(bytes int) {
	share := 0.0
	if g.early > 0 { // or else requests are too few to share anything
		share = float64(max(0, bytes-g.early)) / float64(max(bytes, g.early))
	}
	g.credit = min(max(g.credit+share-neededShare, 0), mostCredit)
	g.on = g.credit >= enoughCredit || g.on && g.credit > 0
	if g.failures++; g.credit > 0 {
		g.failures = 0
	}
}
