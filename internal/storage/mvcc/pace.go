package mvcc

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Yielding is not enough. A compaction that takes every idle moment is in the way of each of a write's
// many steps, on the cores and on the disk, and doubles its latency. So while there are requests to serve,
// a table's writer also rests, and spreads its work over the time that it has. The rests shrink as
// level 0 grows, and are gone well before writes are refused.

const (
	// stepBytes of a table take a flush or a compaction about a quarter of a millisecond.
	stepBytes = 64 << 10
	// A flush gives way only while it has written leadFactor times what was committed meanwhile, since the
	// next memtable must not have to wait for it.
	leadFactor = 4
	// A writer rests for restPerWork times as long as it has worked, while level 0 has up to easySublevels.
	// A compaction rests less after that, and not at all from hardSublevels: each costs every read that reaches Pebble.
	restPerWork   = 5
	easySublevels = 5
	hardSublevels = 12
	// hurryAt is the pressure from which no writer rests or yields.
	hurryAt = 0.75
	// A shorter sleep would be rounded up. A longer one would follow a stall, not work.
	shortestRest = time.Millisecond
	longestRest  = 20 * time.Millisecond
)

// pace makes the flush or compaction that writes one table give way to requests, for as long as it
// can afford to. Pebble has no hook for this, but holds none of its locks while it writes a table.
type pace struct {
	upkeep *upkeep
	// A writer that is neither is receiving a snapshot.
	flush, compaction bool
	// committed is what the engine had taken when the table was begun.
	committed uint64
	written   uint64
	// resumed is when the present step began, and owed is the rest that earlier ones have left to take.
	resumed time.Time
	owed    time.Duration
}

func (u *upkeep) newPace(category vfs.DiskWriteCategory) pace {
	return pace{upkeep: u, flush: category == flushCategory, compaction: category == compactionCategory, committed: u.written.Load(), resumed: time.Now()}
}

func (p *pace) wrote(bytes int) {
	u, step := p.upkeep, p.written/stepBytes
	if p.written += uint64(bytes); p.written/stepBytes == step {
		return
	}
	work := time.Since(p.resumed)
	if p.compaction {
		u.sitOutOverload()
	}
	u.standBy()
	if behind := p.flush && p.written < leadFactor*(u.written.Load()-p.committed); !behind && u.pressure() < hurryAt {
		if p.owed += u.restAfter(work, p.flush); p.owed >= shortestRest {
			time.Sleep(p.owed)
			p.owed = 0
		}
		u.options.Yield()
	}
	p.resumed = time.Now()
}

// Serving says whether the node has requests that flushes and compactions should rest for.
func (e *Engine) Serving(serving bool) { e.upkeep.serving.Store(serving) }

// mayRest is false for work that a caller waits for.
func (u *upkeep) mayRest(flush bool) bool {
	return u.serving.Load() && !u.impatient.Load() && !u.awaitingRoom.Load() && (!flush || !u.awaitingFlush.Load())
}

// restAfter returns how long to rest after some work.
func (u *upkeep) restAfter(work time.Duration, flush bool) time.Duration {
	if !u.mayRest(flush) {
		return 0
	}
	rest := restPerWork * work
	if !flush {
		const slack = hardSublevels - easySublevels
		rest = rest * time.Duration(min(max(hardSublevels-u.sublevels.Load(), 0), slack)) / slack
	}
	return min(rest, longestRest)
}

// StandBy stops flushes, compactions and the deletion of their files for a moment, unless they are
// far behind. It replaces the time that an earlier call gave.
func (e *Engine) StandBy(d time.Duration) {
	if !e.options.ManualFlush {
		e.upkeep.resumeAt.Store(int64(time.Since(e.upkeep.began) + d))
	}
}

func (u *upkeep) standBy() {
	for u.pressure() < hurryAt {
		left := time.Duration(u.resumeAt.Load()) - time.Since(u.began)
		if left <= 0 {
			return
		}
		time.Sleep(left)
	}
}
