package mvcc

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

const (
	upkeepEvery = 5 * time.Second
	// flushGap is the least time between the flushes that callers ask for, so that snapshots
	// arriving together share one table.
	flushGap = 25 * time.Millisecond
	// Each such flush adds a sublevel, however little it holds, and a stream of small snapshots would soon
	// have writes refused. So from crowdedSublevels up it waits for compaction, for at most flushPatience.
	crowdedSublevels = 8
	flushPatience    = 4 * time.Second
)

// upkeep watches Pebble from the side. It has goroutines and a clock, as Pebble does, and so is
// switched off by Options.ManualFlush.
type upkeep struct {
	options  Options
	db       *pebble.DB
	memtable uint64
	wake     chan struct{}
	cancel   context.CancelFunc
	running  sync.WaitGroup

	written      atomic.Uint64 // bytes committed
	measured     atomic.Pointer[pebble.Metrics]
	pressureBits atomic.Uint64
	diskBytes    atomic.Uint64
	flushed      atomic.Int64 // written, less the size of the memtables, as last measured
	lastError    atomic.Int64 // in Unix seconds
	lastFlush    time.Time    // under Engine.flushMu

	// flushBegan is what written was when the latest flush began, and stored the same for the latest that has succeeded.
	flushBegan, stored atomic.Uint64
	// Callers of Flush are awaiting one, and perhaps first room in level 0.
	awaitingFlush atomic.Int32
	awaitingRoom  atomic.Bool

	// stuck is closed when the disk fails, or when Pebble first finds no room after impatient is set.
	impatient atomic.Bool
	stuck     chan struct{}
	giveUp    sync.Once
	// abandoned is closed when one of Pebble's jobs will never end.
	abandoned  chan struct{}
	abandoning sync.Once

	// closing ends compactions, and the pacing of deletions.
	closing atomic.Bool

	// floor and short are set by Engine.SetRoom.
	floor atomic.Uint64
	short atomic.Bool

	edits   editAllowance
	garbage reclaimer
	blobs   blobRewrites
	narrow  narrowing
	reads   readCounts
	runs    runPool

	failedFlushes, failedCompactions failures
}

func newUpkeep(o Options) *upkeep {
	u := &upkeep{options: o, wake: make(chan struct{}, 1), stuck: make(chan struct{}), abandoned: make(chan struct{}), cancel: func() {}}
	u.narrow.tooWide = make(chan []pebble.LevelInfo, 1)
	return u
}

// listener's functions run under Pebble's lock, so they cannot read its metrics themselves.
func (u *upkeep) listener() *pebble.EventListener {
	return &pebble.EventListener{
		FlushBegin:         func(pebble.FlushInfo) { u.flushBegins() },
		FlushEnd:           u.flushEnds,
		CompactionEnd:      u.compactionEnds,
		BlobFileRewriteEnd: u.rewriteEnds,
		BlobFileDeleted:    func(pebble.BlobFileDeleteInfo) { u.notify() },
		TableIngested:      func(pebble.TableIngestInfo) { u.notify() },
		TableDeleted:       func(pebble.TableDeleteInfo) { u.notify() },
		BackgroundError:    u.backgroundError,
		// Carrying on would leave keys unreadable that other replicas hold, and compaction stuck.
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			u.options.Fatal(fmt.Errorf("%w: %s is corrupt: %w", ErrCorrupt, info.Path, info.Details))
		},
	}
}

func (u *upkeep) flushBegins() {
	u.flushBegan.Store(u.written.Load())
	u.garbage.unflushed.Store(0)
	u.notify()
}

func (u *upkeep) flushEnds(info pebble.FlushInfo) {
	if u.failedFlushes.note(info.Err); !outOfSpace(info.Err) {
		u.stored.Store(u.flushBegan.Load())
	}
	u.notify()
}

// backgroundError hears of a failed flush or compaction, which Pebble retries at once and for ever. That suits a lack
// of space or descriptors. On a failing disk, level 0 would grow until every leader was waiting for this node.
func (u *upkeep) backgroundError(err error) {
	if errors.Is(err, pebble.ErrCancelledCompaction) || errors.Is(err, errClosing) { // a snapshot replaced its tables, or nobody needs it
		return
	}
	errno, refused := errors.AsType[syscall.Errno](err)
	switch {
	case refused && !outOfSpace(err) && !errno.Temporary() && errno != syscall.ENOMEM:
		u.options.Fatal(fmt.Errorf("storage cannot flush or compact: %w", markDamage(err)))
		u.giveUp.Do(func() { close(u.stuck) })
		return
	case u.impatient.Load() && outOfSpace(err):
		u.giveUp.Do(func() { close(u.stuck) })
	}
	if now := time.Now().Unix(); u.lastError.Swap(now) != now {
		u.options.Logger.Error("storage cannot flush or compact", "error", err)
	}
}

func (u *upkeep) start(db *pebble.DB, memtable uint64) {
	u.db, u.memtable = db, memtable
	u.blobs.allowed.Store(true)
	if u.options.ManualFlush {
		return
	}
	var ctx context.Context
	ctx, u.cancel = context.WithCancel(context.Background())
	u.measure()
	u.running.Go(func() { u.watch(ctx) })
	u.running.Go(func() { u.keepReclaiming(ctx) })
	u.running.Go(func() { u.keepCutting(ctx) })
}

func (u *upkeep) stop() {
	u.cancel()
	u.running.Wait()
}

func (u *upkeep) notify() {
	select {
	case u.wake <- struct{}{}:
	default:
	}
}

// committed notes a batch, and has the pressure measured a few times for each memtable.
func (u *upkeep) committed(bytes, freed uint64) {
	if u.options.ManualFlush {
		return
	}
	step := u.memtable / 8
	if total := u.written.Add(bytes); total/step != (total-bytes)/step {
		u.notify()
	}
	u.edits.add(int64(bytes / editShare))
	u.garbage.deleted(freed)
}

// flush waits for a flush, which Pebble retries for as long as it fails.
func (u *upkeep) flush() error {
	done, err := u.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-done:
		return nil
	case <-u.stuck:
		return errStuck
	}
}

// paceFlush waits for a good moment to flush. One begun during another would look like a backlog, and have writes refused.
func (u *upkeep) paceFlush(frequent bool) {
	if u.options.ManualFlush {
		return
	}
	time.Sleep(flushGap - time.Since(u.lastFlush))
	for began := time.Now(); !u.impatient.Load() && !u.closing.Load() && time.Since(began) < flushPatience; time.Sleep(flushGap) {
		m := u.db.Metrics()
		crowded := frequent && m.Levels[0].Sublevels >= crowdedSublevels
		if u.awaitingRoom.Swap(crowded) != crowded {
			u.notify()
		}
		if !crowded && m.Flush.NumInProgress == 0 {
			break
		}
	}
	u.awaitingRoom.Store(false)
	u.lastFlush = time.Now()
}

func (u *upkeep) pressure() float64 { return math.Float64frombits(u.pressureBits.Load()) }

func (u *upkeep) watch(ctx context.Context) {
	tick := time.NewTicker(upkeepEvery)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-u.wake:
		case <-tick.C:
		}
		u.measure()
		u.drawBorders()
	}
}

func (u *upkeep) measure() {
	written := u.written.Load()
	m := u.db.Metrics()
	u.measured.Store(m)
	u.flushed.Store(int64(written) - int64(m.MemTable.Size))
	// One memtable takes writes; only those that wait for a flush are a backlog.
	waiting := max(float64(m.MemTable.Size)/float64(u.memtable)-1, 0)
	pressure := max(waiting/(softMemtables-1), float64(m.Levels[0].Sublevels)/softSublevels)
	u.pressureBits.Store(math.Float64bits(pressure))
	u.setDebts(m, waiting)
	// Pebble counts its local blob files from 0 at each start, and that wraps as the older ones go.
	u.diskBytes.Store(m.DiskSpaceUsage() - m.BlobFiles.Local.LiveSize + m.BlobFiles.LiveSize)
}
