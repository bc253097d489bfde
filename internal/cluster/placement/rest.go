package placement

import (
	"math"
	"slices"
	"time"
)

// Every move costs callers a redirect or a short wait, and figures of load waver with every report. So a node's unevenness
// is mended in episodes, and between them nothing is moved for its sake. An episode begins when the node is well out of
// tolerance. It ends when the node is back within it or, for load, when no more can be done: a node with a hot range is over
// its share for good, and would otherwise trade ranges for ever. journal/leaders-at-rest.md has what each rule saves.

// trigger is the distance from its fair share at which an episode begins. Too little load harms nobody, so only too much does.
// The replicas' counts and sizes do not waver, and parting from a neighbour needs them well within their limit.
var trigger = amounts{replicas: tolerance[replicas], replicaBytes: tolerance[replicaBytes], replicaLoad: 0.15, leaders: 0.08, leaderLoad: 0.15}

const (
	// A node's load is accepted as it is once an episode has had no move for giveUpAfter, or once it has been out of tolerance
	// for acceptAfter without one. Among hundreds of nodes, some would otherwise always be wavering across the trigger.
	giveUpAfter, acceptAfter = 10 * time.Second, 2 * time.Minute
	// It must then grow by relapse, as a fraction of the share, to begin an episode. A node that is left
	// far over its share also tries again after retryAfter, by when its neighbours may have more room.
	relapse    = 0.10
	retryAfter = 15 * time.Minute
)

// leastShift is how many average ranges' worth of load a move must shift. A copy costs far more than a handover.
var leastShift = amounts{replicaLoad: 3, leaderLoad: 0.5}

// mending is where a node stands in one measure.
type mending struct {
	active bool // an episode is under way
	// since is when the node was last in tolerance, or had a move in an episode, or had its load accepted.
	since time.Duration
	// accepted is the least deviation since its load was accepted, or 0.
	accepted float64
}

// review begins and ends the node's episodes.
func (n *node) review(now time.Duration) {
	for m := range measures {
		e, deviation := &n.mending[m], n.deviation(m, 0)
		if !m.isLoad() {
			deviation = math.Abs(deviation)
		}
		switch waited := now - e.since; {
		case deviation <= tolerance[m]:
			*e = mending{since: now}
		case e.accepted > 0:
			e.accepted = min(e.accepted, deviation)
			if deviation > max(trigger[m], e.accepted+relapse) || deviation > trigger[m]+relapse && waited >= retryAfter {
				*e = mending{active: true, since: now}
			}
		case !e.active && deviation > trigger[m], e.active && m < leaders && n.traffic.copies > 0: // a long copy is a move too
			*e = mending{active: true, since: now}
		case m.isLoad() && (e.active && waited >= giveUpAfter || waited >= acceptAfter):
			*e = mending{since: now, accepted: deviation}
		case deviation <= trigger[m] && e.active && waited >= giveUpAfter:
			*e = mending{since: now}
		}
	}
}

// prolong notes that the node has had a move, or has had no chance of one.
func (n *node) prolong(now time.Duration, from, to measure) {
	for m := from; m < to; m++ {
		if n.mending[m].active {
			n.mending[m].since = now
		}
	}
}

// worthwhile reports whether a change that lowers the node's cost in a measure is a reason for a move.
func (n *node) worthwhile(m measure, change float64) bool {
	average := max(n.fair[m], leastShare[m]) / max(n.fair[m.count()], 1)
	return n.mending[m].active && math.Abs(change) >= leastShift[m]*average
}

// uneven reports whether the node has an episode in any of the measures [from, to).
func (n *node) uneven(from, to measure) bool {
	return slices.ContainsFunc(n.mending[from:to], func(e mending) bool { return e.active })
}
