// Package slow judges whether a node's disk, network or machine is much slower than its neighbours'. It has no clock,
// task or I/O of its own, and no answer's rightness depends on it.
//
// A node takes five measures of itself each second, and its heartbeats carry a figure for each. It is slow
// once it has for some seconds been several times worse than most neighbours. So a cluster that is
// evenly slow or overloaded has no slow node, and one long stall makes none.
package slow

import (
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

// measure is one way of being slow.
type measure int

const (
	// syncs is the time of the sync that a write meets, on average. A throttled disk has many quick ones between the slow.
	syncs measure = iota
	// roundTrip is a link's quickest. Waiting for a busy node's loop makes only some of them slower.
	roundTrip
	// stalls is for how much of a second a link's heartbeats were overdue, as they are after a loss.
	stalls
	// withheld is for how much of a second the hypervisor kept the machine's cores from it. The others come and go with the node's load.
	withheld
	// swamped is for how much of a second the node's engine alone was so far behind that every leader refused writes for its sake.
	swamped
	measures
)

func (m measure) ofLinks() bool { return m == roundTrip || m == stalls }

// measured describes each measure.
var measured = [measures]struct {
	// own is the figure by which a node judges itself, and told the one by which its neighbours judge themselves.
	own, told func(*series) time.Duration
	// Less than margin above the neighbours is never slow.
	margin time.Duration
	// patience is for how many seconds a figure may be over its limit, if it is under twice that. A shared machine has
	// such spells, and most end before its leaders have moved and its clients have found them. See journal/slow-nodes.md.
	patience int
	words    string
}{
	syncs: {
		(*series).recentMedian, (*series).recentWorst, 20 * time.Millisecond, 8,
		"its disk takes %v to sync, against %v on its neighbours",
	},
	roundTrip: {
		(*series).recentMedian, (*series).recentWorst, 10 * time.Millisecond, 8,
		"a round trip to its neighbours takes %v, against %v for them",
	},
	// Ten heartbeats a second are too few for a median. Chance alone would single a node out. The mean is patient by itself.
	stalls: {
		(*series).cappedMean, (*series).cappedMean, 80 * time.Millisecond, 0,
		"its network stalls for at least %v a second, against %v for its neighbours, as if it lost packets",
	},
	// Most such spells end within twenty seconds, and answering them all would move leaders five times as often. See journal/stragglers.md.
	withheld: {
		(*series).cappedMean, (*series).cappedMean, 250 * time.Millisecond, 20,
		"its hypervisor withholds its CPU for %v a second, against %v for its neighbours",
	},
	// Six seconds of ten are too many, since writes that wait time out. One spell that is shorter, as after a restart, is not.
	swamped: {
		(*series).cappedMean, (*series).cappedMean, 250 * time.Millisecond, 10,
		"writes wait for its storage for %v a second, against %v for its neighbours",
	},
}

const (
	// ratio is how many times its neighbours' figure makes a node slow. It has recovered at half of that.
	ratio = 4
	// bytesPerMicrosecond is a speed that any sound disk has. A node that has more to write than the others is not slow.
	bytesPerMicrosecond = 64
	// late is the gap between two heartbeats that shows one to be lost or held up.
	late = lease.Interval * 3 / 2
	// forgetAfter is the silence after which a neighbour has no say.
	forgetAfter = 3 * time.Second
	// A node stays slow until it has been well for firstProof. That doubles, up to longestProof, if it
	// relapses within longestProof: its leaderships may be what makes it slow.
	firstProof, longestProof = 10 * time.Second, 10 * time.Minute
	// A large cluster does not miss a few leaders, and always has a machine that is slow now and then. So a node that has passed its proof
	// rests until it has been well for restPerNode for each node past smallCluster, or for longestRest.
	// It does not while one neighbour in crowdedOneIn leads nothing.
	restPerNode, longestRest   = 5 * time.Second, 5 * time.Minute
	smallCluster, crowdedOneIn = 12, 5
	// notablyWithheld is how much of a second must be withheld to explain other figures.
	notablyWithheld = 150 * time.Millisecond
)

// Judge is one node's opinion of itself.
type Judge struct {
	disk, cpu, engine series
	// swamped is set by NoteSwamped until the next Tick.
	swamped bool
	// syncTime and syncSquares sum the microseconds of the syncs since the last Tick, and their squares.
	syncTime, syncSquares int64
	links                 map[uint32]*link
	// figures is what heartbeats say of this node. It is replaced, and never modified.
	figures []int64
	// nearest is the least that the node's round trips have been. One that has always been far away is not slow.
	nearest time.Duration
	// over counts the seconds in a row in which each figure has been over its limit.
	over [measures]int
	// Until excused, the figures of its links may be the doing of a backlog.
	excused time.Duration

	why string
	// network says that it is slow by a measure of its links.
	network bool
	// unwell is when it was last not well, and proof how long after that it stays slow.
	unwell, proof time.Duration
	// rest is as long as that may last in a cluster of this size. resting says that only it keeps the node slow.
	rest    time.Duration
	resting bool
}

// NoteClusterSize takes the number of nodes.
func (j *Judge) NoteClusterSize(nodes int) {
	j.rest = min(time.Duration(nodes-smallCluster)*restPerNode, longestRest)
}

// Synced takes the time and the size of a sync of the log.
func (j *Judge) Synced(took time.Duration, bytes int64) {
	micros := max(1, min(took, time.Minute).Microseconds()-bytes/bytesPerMicrosecond)
	j.syncTime += micros
	j.syncSquares += micros * micros
}

// NoteSwamped says that the node's engine holds up the writes of all its ranges in this second. That does not count while
// a neighbour that may lead is overloaded too, since the load may then be more than a range's replicas can take.
func (j *Judge) NoteSwamped() {
	j.swamped = true
	for _, l := range j.links {
		j.swamped = j.swamped && (l.reluctant || !l.overloaded)
	}
}

// NoteStalledTests says that large messages stall on most of the node's links. A node that has shed its ranges for a slow network
// sends few of those, so its heartbeats alone would show it to be well.
func (j *Judge) NoteStalledTests(now time.Duration) {
	if j.why != "" && j.network {
		j.unwell = now
	}
}

// NoteBacklog says that the node and its neighbours have work for thousands of replicas. Their heartbeats
// are then late on a sound network, and handing thousands of leaderships over would only add to the work.
func (j *Judge) NoteBacklog(now time.Duration) {
	j.excused = now + time.Duration(len(series{}))*time.Second
}

// Tick must be called once a second, with the time for which the CPU was withheld in the last.
func (j *Judge) Tick(now, steal time.Duration) {
	j.cpu.add(steal)
	if j.engine.add(0); j.swamped {
		j.engine[0], j.swamped = time.Second, false
	}
	if j.syncTime > 0 {
		j.disk.add(time.Duration(j.syncSquares/j.syncTime) * time.Microsecond)
	}
	j.syncTime, j.syncSquares = 0, 0
	for node, l := range j.links {
		if now-l.heard >= forgetAfter {
			delete(j.links, node)
		}
	}
	why, well := "", j.engine[0] == 0 // a node that stands aside has no neighbours to go by
	j.figures = make([]int64, measures)
	for m := range measures {
		usual := j.own(m, measured[m].own)
		j.figures[m] = int64(j.own(m, measured[m].told))
		others, known := j.neighbours(m)
		if m == roundTrip {
			if usual > 0 && (j.nearest == 0 || usual < j.nearest) {
				j.nearest = usual
			}
			others = max(others, j.nearest)
		}
		limit := measured[m].margin + ratio*others
		if j.over[m]++; !known || usual <= limit {
			j.over[m] = 0
		}
		slow := j.over[m] > measured[m].patience || known && usual > 2*limit
		if j.mayBeWithheld(m, usual-limit) {
			slow = j.over[m] > measured[withheld].patience
		}
		if slow && why == "" && !j.mayBeInherited(m, now) {
			why, j.network = fmt.Sprintf(measured[m].words, rounded(usual), rounded(others)), m.ofLinks()
		}
		well = well && (!known || usual <= limit/2)
	}
	j.decide(now, why, well)
}

// mayBeWithheld reports whether the excess of a figure could come from withheld CPU, which delays syncs and heartbeats too.
// In a large cluster some node always has such a spell, and it ends before the leaders have moved.
func (j *Judge) mayBeWithheld(m measure, excess time.Duration) bool {
	worst := slices.Max(j.cpu[:])
	return j.rest > 0 && m < withheld && worst > max(excess, notablyWithheld)
}

// mayBeInherited reports whether a bad figure could come from a backlog, or the load that a neighbour has just shed. Heartbeats
// wait for a busy node, so one load could otherwise make each node slow in turn, until the last led everything.
func (j *Judge) mayBeInherited(m measure, now time.Duration) bool {
	if !m.ofLinks() || j.why != "" {
		return false
	}
	for _, l := range j.links {
		if l.shed {
			return true
		}
	}
	return now < j.excused
}

func (j *Judge) decide(now time.Duration, why string, well bool) {
	switch {
	case why != "" && j.why == "" && j.proof != 0 && now-j.unwell < j.proof+longestProof:
		j.why, j.unwell, j.proof = why, now, min(2*j.proof, longestProof)
	case why != "" && j.why == "":
		j.why, j.unwell, j.proof = why, now, firstProof
	case why != "":
		j.why, j.unwell = why, now
	case j.why != "" && !well:
		j.unwell = now
	case now-j.unwell >= j.proof && (now-j.unwell >= j.rest || j.crowded()):
		j.why = ""
	}
	j.resting = j.why != "" && now-j.unwell >= j.proof
}

// crowded reports whether so many neighbours lead nothing that the others could be short of cores.
func (j *Judge) crowded() bool {
	reluctant := 0
	for _, l := range j.links {
		if l.reluctant {
			reluctant++
		}
	}
	return reluctant*crowdedOneIn >= len(j.links)
}

// Why says how the node is slow, or returns "".
func (j *Judge) Why() string { return j.why }

// RoundTrip returns the time of one to the nearer neighbours, or 0.
func (j *Judge) RoundTrip() time.Duration { return j.own(roundTrip, (*series).recentMedian) }

// SlowestSync returns the longest that a sync has lately taken, here or on a neighbour.
func (j *Judge) SlowestSync() time.Duration {
	slowest := j.disk.recentWorst()
	for _, l := range j.links {
		if len(l.figures) > int(syncs) {
			slowest = max(slowest, time.Duration(l.figures[syncs]))
		}
	}
	return slowest
}

// own returns a statistic of one of this node's measures. A slow link has two ends, so the node answers only
// for what three quarters of its links have in common.
func (j *Judge) own(m measure, statistic func(*series) time.Duration) time.Duration {
	if local := [measures]*series{syncs: &j.disk, withheld: &j.cpu, swamped: &j.engine}[m]; local != nil {
		return statistic(local)
	}
	var all []time.Duration
	for _, l := range j.links {
		if m == roundTrip {
			all = append(all, statistic(&l.roundTrips))
		} else {
			all = append(all, max(statistic(&l.inward), statistic(&l.outward)))
		}
	}
	if len(all) == 0 {
		return 0
	}
	slices.Sort(all)
	return all[(len(all)-1)/4]
}

// neighbours returns a figure that most of the neighbours are at or below. One alone is no standard.
// Nor is one that has yet to measure its links, as after an outage: its figures are 0 however full the network is.
func (j *Judge) neighbours(m measure) (figure time.Duration, known bool) {
	var all []time.Duration
	for _, l := range j.links {
		if len(l.figures) > int(m) && (!m.ofLinks() || l.figures[roundTrip] > 0) {
			all = append(all, time.Duration(l.figures[m]))
		}
	}
	if len(all) < 2 {
		return 0, false
	}
	slices.Sort(all)
	return all[len(all)/2], true
}

func rounded(d time.Duration) time.Duration {
	if d < 10*time.Millisecond {
		return d.Round(100 * time.Microsecond)
	}
	return d.Round(time.Millisecond)
}

// Tell returns what a heartbeat to a neighbour carries.
func (j *Judge) Tell(node uint32, now time.Duration) *pb.Pace {
	pace := &pb.Pace{Figures: j.figures, Resting: j.resting}
	if l := j.links[node]; l != nil {
		pace.Returned, pace.Stalled = int64(l.sent+now-l.heard), int64(l.stalled)
	}
	return pace
}

// Hear takes a heartbeat that an incarnation of a neighbour has sent to the present incarnation of this node.
func (j *Judge) Hear(node uint32, incarnation uint64, h *pb.Heartbeat, now time.Duration) {
	l := j.links[node]
	if l == nil || l.incarnation != incarnation {
		if j.links == nil {
			j.links = map[uint32]*link{}
		}
		l = newLink(incarnation, h, now)
		j.links[node] = l
	}
	l.hear(h, now)
}
