package mvcc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// formatVersion is the layout of keys and values that this package writes. It reads every earlier one as it is.
const formatVersion = 2

// ErrCorrupt marks files that are damaged or lost, as opposed to a failure of the machine around them.
var ErrCorrupt = errors.New("storage is damaged")

var (
	errStuck   = errors.New("the disk is full or has failed")
	errClosing = errors.New("the engine is closing")
)

var formatKey = appendPrefix(nil, regionOwn, []byte("format"))

// Engine is a node's storage. It is safe for concurrent use.
type Engine struct {
	db      *pebble.DB
	options Options
	files   *markingFS
	pebble  *pebble.Options
	upkeep  *upkeep
	yield   func()
	// erased is what SetErased was last given.
	erased atomic.Pointer[[]*pb.Span]
	loan   loan
	tables atomic.Uint64 // names the tables of incoming snapshots

	// slowReads says that the last walk to look was waiting for the disk. See readAhead.
	slowReads atomic.Bool

	// largeValues is the room that readers hold for those.
	largeValues  atomic.Int64
	pausedPasses pausedPasses

	// ingesting is shared by ingestions, so that touch can keep them out.
	ingesting sync.RWMutex

	dead            deadIndex
	pieces          *pieceRoom
	postings        Postings
	sharedIterators sharedIterators
	commits         atomic.Uint64 // batches and ingestions, each counted once it is visible
	flushMu         sync.Mutex
	flushed         uint64 // the commits that are durable; under flushMu
}

// Open opens the engine in a folder, creating it if need be.
func Open(o Options) (*Engine, error) {
	o = o.withDefaults()
	e := &Engine{options: o, upkeep: newUpkeep(o), pieces: newPieceRoom(o), yield: o.Budget.Yield}
	err := rewriteManifests(o.FS, o.Dir)
	if err == nil {
		e.files, err = openMarking(o.FS, o.Dir)
	}
	if err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", o.Dir, err)
	}
	e.pebble = o.pebble(e.files, e.upkeep)
	e.pebble.EventListener = e.upkeep.listener()
	e.pebble.EnsureDefaults()
	e.pebble.Cache = pebble.NewCache(e.pebble.CacheSize)
	defer e.pebble.Cache.Unref() // the database holds it until it closes
	e.loan.cache = e.pebble.Cache
	if e.db, err = pebble.Open(o.Dir, e.pebble); err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", o.Dir, errors.Join(markDamage(err), e.files.mark.Close()))
	}
	if err := errors.Join(e.checkFormat(), e.checkBlobs(), e.dead.open(e.db, o), e.postings.open(e), o.FS.RemoveAll(e.incomingDir())); err != nil {
		return nil, fmt.Errorf("open storage in %s: %w", o.Dir, errors.Join(err, e.db.Close(), e.files.mark.Close()))
	}
	e.upkeep.start(e.db, e.pebble.MemTableSize)
	return e, nil
}

// markDamage judges a failure of Pebble's files. Pebble marks only some of the damage that it finds, so all
// counts as damage but what the system has refused for a reason other than a missing file.
func markDamage(err error) error {
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT {
		return err
	}
	return fmt.Errorf("%w: %w", ErrCorrupt, err)
}

// checkFormat stamps a database that is new or of an earlier format. The stamp needs no flush:
// nothing later can survive without it.
func (e *Engine) checkFormat() error {
	stamp, closer, err := e.db.Get(formatKey)
	if err == nil {
		defer closer.Close()
		switch format, err := strconv.Atoi(string(stamp)); {
		case err != nil || format > formatVersion:
			return fmt.Errorf("it has disk format %q, and this build reads up to format %d: %w", stamp, formatVersion, pb.ErrUnknown)
		case format == formatVersion:
			return nil
		}
	} else if !errors.Is(err, pebble.ErrNotFound) {
		return err
	}
	e.commits.Add(1)
	return e.db.Set(formatKey, []byte(strconv.Itoa(formatVersion)), pebble.NoSync)
}

// Flush returns once every batch committed before the call is durable. Concurrent calls share the work.
func (e *Engine) Flush() error { return e.flush(true) }

// FlushSeldom is Flush for a caller too rare to crowd level 0, and in no hurry. It does not wait for compaction.
func (e *Engine) FlushSeldom() error { return e.flush(false) }

func (e *Engine) flush(frequent bool) error {
	need := e.commits.Load()
	if frequent {
		defer e.upkeep.hurry()()
	}
	e.flushMu.Lock()
	defer e.flushMu.Unlock()
	if e.flushed >= need {
		return nil
	}
	e.upkeep.paceFlush(frequent)
	covered := e.commits.Load()
	if err := e.upkeep.flush(); err != nil {
		return fmt.Errorf("flush storage: %w", err)
	}
	e.flushed = covered
	if e.options.ManualFlush && e.db.Metrics().Levels[0].Sublevels >= 8 {
		return e.compactAll()
	}
	return nil
}

func (e *Engine) compactAll() error {
	_, end := regionBounds(regionPostings, nil)
	return e.db.Compact(context.Background(), appendPrefix(nil, regionOwn, nil), end, false)
}

// StopWaiting makes flushes fail on a full disk, where they would otherwise wait for room.
func (e *Engine) StopWaiting() { e.upkeep.impatient.Store(true) }

// Close flushes and closes the engine. Its readers and snapshots must have been closed.
// After StopWaiting, it does without a flush that there is no room for, as a crash would.
func (e *Engine) Close() error {
	e.upkeep.closing.Store(true)
	e.upkeep.stop()
	e.loan.end()
	e.commits.Add(1) // for the dead spans that readers have stored
	err := e.Flush()
	if errors.Is(err, errStuck) {
		err = nil
	}
	closed := make(chan error, 1)
	go func() { closed <- errors.Join(e.db.Close(), e.files.mark.Close()) }()
	select {
	case closeErr := <-closed:
		return errors.Join(err, closeErr)
	case <-e.upkeep.abandoned:
		return err
	}
}

// Pressure says how far flushes and compactions are behind. From 1 up, writes should be refused.
func (e *Engine) Pressure() float64 { return e.upkeep.pressure() }

// Flooded reports whether so much awaits a flush that no large batch should be added: it would take memory,
// and soon Pebble would block its Commit. Unlike Pressure, it counts a batch as soon as that is committed.
func (e *Engine) Flooded() bool {
	u := e.upkeep
	memtable := int64(u.memtable)
	return int64(u.written.Load())-u.flushed.Load() >= memtable+min(softMemtables*memtable, e.options.Memory/3)
}

// DiskBytes returns the size of the engine's files.
func (e *Engine) DiskBytes() uint64 {
	if e.options.ManualFlush {
		// Obsolete files are deleted in the background, so counting them would not be repeatable.
		return uint64(e.db.Metrics().Total().TablesSize)
	}
	return e.upkeep.diskBytes.Load()
}

// Record is a small piece of a range's state, opaque to this package.
type Record struct {
	Key   string
	Value []byte
}

// Records returns every range's records, sorted by key, but for those of span deletes.
func (e *Engine) Records() (map[uint64][]Record, error) {
	it, err := e.db.NewIter(&pebble.IterOptions{
		LowerBound: appendPrefix(nil, regionRecords, nil), UpperBound: appendPrefix(nil, regionRecords+1, nil),
	})
	if err != nil {
		return nil, err
	}
	records := map[uint64][]Record{}
	for it.First(); it.Valid(); {
		id, key, ok := splitRecordKey(it.Key())
		if !ok {
			return nil, errors.Join(fmt.Errorf("%w: it holds the malformed record %q", ErrCorrupt, it.Key()), it.Close())
		}
		if end := spanDeletesFrom(id, math.MaxInt64); strings.HasPrefix(key, SpanDeleteRecord) && compare(it.Key(), end) < 0 {
			it.SeekGE(end)
			continue
		}
		records[id] = append(records[id], Record{key, bytes.Clone(it.Value())})
		it.Next()
	}
	return records, it.Close()
}
