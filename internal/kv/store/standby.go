package store

import "time"

// A rewind is a dozen steps in series, and traffic in its spans waits through several of them. Each step
// would wait a little for whatever settling and compaction are doing, and those grow with the damage.
// So from a rewind's first word to a node until just after its last, they stand by.

const (
	// standbyStep is how long to expect the rewind's next step.
	standbyStep = 50 * time.Millisecond
	// longestStandby bounds one standby. The work then gets as long again, however many rewinds there are.
	longestStandby = 250 * time.Millisecond
)

// standby is the present or the last such time.
type standby struct{ began, ends time.Duration }

// extend notes a step of a rewind, and returns how much longer the work is to stand by.
func (b *standby) extend(now time.Duration) time.Duration {
	if now >= b.ends+(b.ends-b.began) {
		b.began = now
	} else if now >= b.ends {
		return 0
	}
	b.ends = min(now+standbyStep, b.began+longestStandby)
	return b.left(now)
}

func (b *standby) left(now time.Duration) time.Duration { return max(0, b.ends-now) }
