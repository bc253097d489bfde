// Package sim runs whole Ebb clusters, and clients of them, on a simulated network, disks and clocks.
//
// A run has four parts, all decided by one seed:
//
//  1. Start a cluster (cluster.go).
//  2. Storm: clients work (workload.go, actor*.go) while things break (faults.go).
//  3. Heal everything and demand progress (settle.go).
//  4. Judge what the clients were told (package check).
//
// Run draws the storm from the seed. Tests may script it instead.
package sim

import (
	"cmp"
	"io"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// maxEvents is far more than the longest run needs.
const maxEvents = 20_000_000

// Options choose a run and what it shows. Showing does not change the run.
type Options struct {
	Seed uint64
	// Nodes, if set, is how many the cluster starts with, in the runs that do not need a certain number.
	Nodes int
	// Log, if set, gets the faults, the clients' calls and the nodes' logs, in true time.
	Log io.Writer
	// Messages adds every request, response and packet to Log.
	Messages bool
}

// Result is what became of a run.
type Result struct {
	// Err is nil if every promise held.
	Err error
	// Trace is a hash of every event and message. The same seed gives the same one.
	Trace uint64
	// Counts tallies the faults and the checked operations, by name.
	Counts map[string]int
}

// shape is the cluster that a run starts with.
type shape struct {
	nodes     int
	zones     int // which the machines take in turn, or 0 for none
	splitKeys []string
	settings  client.Settings
	weather   simnet.Weather
	syncTime  time.Duration // a sync of the Raft log takes from half to twice this
	maxDrift  int64         // of monotonic clocks, in parts per million either way
}

// keySpace is every key that a run writes: few, so that clients collide, with some that are prefixes of others.
var keySpace = []string{"a", "b", "c", "c\x00", "cc", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m", "\xff"}

// Run runs the random storm of a seed. One seed in 64 has several storms, each longer and harsher.
// One in 8 loses a disk in the middle of a change of members, in a cluster that may start with two nodes.
// One in 16 brings back a disk from before its ranges moved, and one in 16 piles rewinds on each other. One in 32 begins with a lone bad disk.
// One in 8 has waves of small transactions beside the usual traffic.
// One in 32 begins with a lone cut link, one in 64 with a wrong MTU, and one in 64 with requests that are minutes late.
// One in 16 takes backups through its storm, and goes on in a cluster that is restored from them.
// One in 32 erases some keys through a storm, and purges others through the next. One in 16 sends its traffic through gateways.
func Run(opts Options) Result {
	w := world.New(opts.Seed)
	rounds, length, gap := 1, 5*time.Second, 700*time.Millisecond
	if opts.Seed%64 == 63 {
		rounds, length, gap = 3, 12*time.Second, 400*time.Millisecond
	}
	w.HiccupOdds = pick(w, 0, 0, 5000, 500)
	s := randomShape(w)
	s.nodes = cmp.Or(opts.Nodes, s.nodes)
	if opts.Seed%8 == 4 {
		s.nodes = pick(w, 2, 2, 3, 3, 4, 5)
		return run(w, opts, s, func(c *cluster) { c.reshuffle(length, pick(w, gap, length)) })
	}
	beforeStorm := func(lone func(*cluster)) func(*cluster) {
		return func(c *cluster) {
			lone(c)
			c.settle()
			c.storm(length, gap)
		}
	}
	if opts.Seed%32 == 22 {
		return run(w, opts, s, beforeStorm((*cluster).loneBadDisk))
	}
	if opts.Seed%32 == 6 {
		return run(w, opts, s, beforeStorm((*cluster).loneCutLink))
	}
	if opts.Seed%64 == 46 {
		return run(w, opts, s, beforeStorm((*cluster).loneWrongMTU))
	}
	if opts.Seed%64 == 14 {
		return run(w, opts, s, beforeStorm((*cluster).lateRequests))
	}
	if opts.Seed%8 == 3 {
		return run(w, opts, s, func(c *cluster) {
			defer c.stampede(pick(w, 50*time.Millisecond, 200*time.Millisecond))()
			c.storm(length, gap)
		})
	}
	if opts.Seed%16 == 13 {
		return run(w, opts, s, func(c *cluster) { c.disaster(length, gap) })
	}
	if opts.Seed%32 == 25 {
		return run(w, opts, s, func(c *cluster) { c.erasures(length, gap) })
	}
	if opts.Seed%16 == 7 {
		return run(w, opts, s, func(c *cluster) { stormThroughGateways(c, length, gap) })
	}
	if opts.Seed%16 == 1 {
		return run(w, opts, s, (*cluster).repairAfterRepair)
	}
	if opts.Seed%16 == 10 {
		s.nodes = pick(w, 6, 6, 7)
		return run(w, opts, s, func(c *cluster) { c.restoreBackup(length, pick(w, gap, length)) })
	}
	return run(w, opts, s, func(c *cluster) {
		for round := range rounds {
			if round > 0 {
				c.settle()
			}
			c.storm(length, gap)
		}
	})
}

func randomShape(w *world.World) shape {
	s := shape{
		nodes: pick(w, 3, 3, 3, 4, 4, 5, 5, 6),
		settings: client.Settings{
			Retention:   w.Between(time.Second, 3*time.Second),
			RangeBytes:  pick[uint64](w, 4<<10, 16<<10, 1<<20),
			RepairAfter: w.Between(time.Second, 4*time.Second),
		},
		weather:  simnet.Weather{Latency: w.Spread(100*time.Microsecond, 5*time.Millisecond)},
		syncTime: w.Spread(100*time.Microsecond, 10*time.Millisecond),
		maxDrift: pick[int64](w, 100, 5000, 24_000),
	}
	s.splitKeys = some(w, keySpace[1:], 1+w.Rand.IntN(3))
	return s
}

// run starts a cluster, plays a script on it, settles it and judges the record.
func run(w *world.World, opts Options, s shape, script func(*cluster)) Result {
	c := newCluster(w, opts, s)
	err := w.Run(c.driver, maxEvents, func() {
		c.found()
		script(c)
		c.settle()
		c.conclude()
		c.shutDown()
	})
	if err == nil {
		c.witness.testify(c.txns)
		err = cmp.Or(c.record.Check(), c.checkTimestamps(), c.checkStampOrder(), c.checkExpiry())
	}
	c.tally()
	return Result{Err: err, Trace: w.Trace(), Counts: c.counts}
}

// tally counts the operations in the record that had an answer to check.
func (c *cluster) tally() {
	c.counts["virtual ms"], c.counts["events"] = int(c.world.Now().Milliseconds()), c.world.Events()
	for _, t := range c.record.Txns {
		switch {
		case t.Outcome == check.OK:
			c.counts["txn answered"]++
		case t.Outcome == check.Frozen:
			c.counts["txn frozen"]++
		case t.Outcome == check.Invalid:
			c.counts["txn with no number"]++
		case t.Outcome != check.Unknown:
			c.counts["txn failed"]++
		case len(t.Logged) > 0:
			c.counts["txn unknown, committed"]++
		default:
			c.counts["txn unknown, not committed"]++
		}
	}
	for _, r := range c.record.Reads {
		switch {
		case r.Outcome == check.TooOld:
			c.counts["read refused as too old"]++
		case r.Outcome != check.OK:
		case r.AsOf == 0:
			c.counts["read current "+r.Query.String()]++
		default:
			c.counts["read as-of "+r.Query.String()]++
		}
	}
	for _, r := range c.record.Rewinds {
		switch {
		case r.Refused:
			c.counts["rewind refused"]++
		case r.Outcome == check.NotFound:
			c.counts["rewind found nothing"]++
		case r.At == 0:
			c.counts["rewind not committed"]++
		case r.Undoes != nil:
			c.counts["rewind committed, undo"]++
		case r.Given():
			c.counts["rewind committed, filtered"]++
		default:
			c.counts["rewind committed, plain"]++
		}
		if r.Audit != nil && r.At != 0 {
			c.counts["preview applied"]++
			c.counts["previews' transactions that changed sides"] += r.Drift.Stay + r.Drift.Go + r.Drift.Later
		}
		if n := r.Counts; n != nil && r.At != 0 {
			c.counts["rewinds' transactions undone"] += n.Undone
			c.counts["rewinds' transactions kept"] += n.Kept
			c.counts["rewinds' transactions discarded"] += n.Discarded
			c.counts["rewinds' transactions cut"] += n.Cut
		}
	}
}

// pick draws one of choices.
func pick[T any](w *world.World, choices ...T) T { return choices[w.Rand.IntN(len(choices))] }

// some draws n of from, and keeps their order.
func some[T any](w *world.World, from []T, n int) []T {
	var chosen []T
	for i, x := range from {
		if w.Rand.IntN(len(from)-i) < n-len(chosen) {
			chosen = append(chosen, x)
		}
	}
	return chosen
}
