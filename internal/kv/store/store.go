// Package store runs a node's replicas: it gives them a clock, a disk and a network.
//
// One loop owns every replica, so the protocol needs no locks. In each turn it takes all that has
// arrived, steps the replicas concerned, and ends with one write to the log and one packet to each
// neighbour. The busier the node, the more each of those carries.
// A turn runs on whichever thread brought its mail: see sched.Loop.
// Whatever can block runs on other tasks and reports back through the inbox:
//
//	requests, packets ─▶ inbox ─▶ loop ─▶ packets, responses
//	                       ▲        ├─▶ log sync, commits to the engine
//	                       │        ├─▶ reads that miss the cache, scans
//	                       └────────┴─▶ snapshots, settling, collection, splits
package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/storage/cache"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
	"github.com/ebbkv/ebb/internal/storage/runrecord"
)

// Config is what a store needs from its node.
type Config struct {
	Runtime sched.Runtime
	FS      vfs.FS
	Dir     string
	Logger  *slog.Logger
	Cluster uint64
	Node    uint32
	// Clock is ticked, lifted and steered by the store.
	Clock *hlc.Clock
	// Memory is the node's whole budget, of which the store's caches take a part.
	Memory int64
	// Answers is replica.Env's.
	Answers replica.Answers
	// Simulated shrinks every size, so that a small run reaches the paths of a large one.
	Simulated bool
	Router    *route.Router
	// LastStop is what CleanStop last returned for this folder, or nil.
	LastStop *pb.CleanStop
	// RunRecord, if set, is kept outside the disk and outlasts the process.
	RunRecord runrecord.Record
	// Others is consensus.Env's. It must not block.
	Others func() (nodes []uint32, mayHaveGrown bool)
	// Loop, if set, runs the turns. Otherwise they have a task of their own.
	Loop sched.Loop
	// Send must not block, and may drop the packet.
	Send func(*pb.Packet)
	// Fatal is told of a failure after which the store serves nothing.
	Fatal func(error)
	// NewLife is told that the node's memory may have gone back, so that it may already have used what it holds in reserve.
	NewLife func()
	// NeighbourSilent, if set, is told when a neighbour has missed two heartbeats. It must not block.
	NeighbourSilent func()
	// NewRangeID returns an id that no range has had.
	NewRangeID func(context.Context) (uint64, error)
	// DoubtMislaid sets the UnsureUntil of mislaid span deletes that rewinds should perhaps have switched.
	DoubtMislaid func(context.Context, []*pb.SpanDelete) error
	// Abandoned returns the keys whose ranges can never serve again. It is called only after SetPolicy.
	Abandoned func() []*pb.Span
	// Coordinator runs the transactions that reach beyond a range.
	Coordinator replica.Coordinator
	// Order is replica.Env's.
	Order replica.Order
}

// Store is a node's replicas. Its exported methods are safe for concurrent use; all else belongs to the loop.
type Store struct {
	cfg    Config
	rt     sched.Runtime
	loop   sched.Loop
	sizes  sizes
	engine *mvcc.Engine
	log    *raftlog.Log
	env    *replica.Env
	boot   uint64
	// ctx ends when the store closes or fails.
	ctx    context.Context
	cancel context.CancelFunc
	failed atomic.Bool
	tasks  *sched.Group

	budget      *budget.Budget
	timings     *timings
	inbox       inbox
	outbox      outbox
	committer   committer
	intake      intake
	gets, scans *lane
	plans       *lane
	indexed     indexedPins // belongs to the caller of SetPolicy
	// version is the cluster's, for answers to carry.
	version atomic.Uint32
	// mended says that mendSpanDeletes has finished.
	mended atomic.Bool
	// gathered is the bytes of the ranges' answers that wide requests hold.
	gathered atomic.Int64
	// statusSnapshot is renewed with every heartbeat, for callers that cannot wait for the loop.
	statusSnapshot atomic.Pointer[statusSnapshot]

	replicas index
	// ready have work for this turn; awake need ticks; changed have news for the closed set.
	ready, awake, changed worklist
	timers                timers
	lag                   lag
	batching              proposalBatching
	pings                 pings
	traffic               traffic
	admission             admission
	neighbours            neighbours
	links                 linkState
	health                health
	strays                strays
	cleanStop             *pb.CleanStop
	running               runState
	disk                  disk
	snapshots             snapshots
	absences              absences
	maintainer            maintainer
	upkeep                upkeep
}

// sizes are the quantities that differ between a node and a simulation of one.
type sizes struct {
	page                       query.Limits
	engine, cache              int64
	segment, logLimit, logKeep int64
	// logCache has room for the largest entry, which would otherwise be read back once for each use.
	logCache int64
	// intake bounds the neighbours' entries that wait for the disk, and turn the bytes that one turn logs and applies.
	intake, turn                     int64
	snapshotChunk, maintenanceBudget int
	getters, scanners                int
	// pagers is how many scans may be begun at once. The budget lets only a few of the long ones go on, and short ones pass them.
	pagers int
	budget budget.Config
	// busyAt is the backlog at which callers are told to hold back.
	busyAt int
	// indexChunk is the changes that make a chunk of the index, and indexTails those that all replicas may keep in memory.
	indexChunk, indexTails int
	// listed, deletion and found are replica.Env's ListedBytes, DeletionBytes and FoundBytes.
	listed, deletion, found int
	// batchWrites is how many writes make a transaction a batch.
	batchWrites int
	// sharedAnswers is how many answers are worth handing to another thread, and commitBytes how much of a batch.
	sharedAnswers, commitBytes int
	// gathered is how much the wide requests may hold together before those for pages start no more ranges.
	gathered int64
	// largeSnapshots is how many may be on their way out, and as many in.
	largeSnapshots int
}

// Caches returns the parts of a node's memory that go to the storage engine and to the latest values.
// A small node gives them less, since the program and a large transaction's copies take the same room in any.
func Caches(memory int64) (engine, latest int64) {
	const uncached, least = 160 << 20, 32 << 20
	both := max(least, min(memory*47/100, (memory-uncached)*60/100))
	return both * 3 / 4, both / 4
}

func sizesFor(cfg Config) sizes {
	if cfg.Simulated {
		return sizes{
			page: query.Limits{Bytes: 512, Work: 64, LongChain: 6}, cache: 64 << 10, logCache: 16 << 10,
			segment: 8 << 10, logLimit: 32 << 10, logKeep: 8 << 10, snapshotChunk: 1 << 10, maintenanceBudget: 16,
			getters: 1, scanners: 1, batchWrites: 2, indexChunk: 128, indexTails: 512, listed: 200, deletion: 200, found: 5,
			intake: 8 << 10, turn: 2 << 10, largeSnapshots: maxSending, sharedAnswers: 3, commitBytes: 256, gathered: 1 << 10,
			pagers: 3, busyAt: 8, budget: simulatedBudget(cfg.Runtime),
		}
	}
	engine, latest := Caches(cfg.Memory)
	return sizes{
		page: query.NodeLimits, engine: engine, cache: latest,
		segment: 16 << 20, logLimit: 256 << 20, logKeep: 128 << 20, snapshotChunk: 1 << 20, maintenanceBudget: 2000,
		logCache: max(cfg.Memory/32, 40<<20), getters: 8, scanners: min(runtime.GOMAXPROCS(0), 8), batchWrites: 32,
		indexChunk: 32 << 10, indexTails: int(cfg.Memory / 128), listed: 32 << 10, deletion: 256 << 10, found: 2 << 20,
		sharedAnswers: 32, commitBytes: 32 << 10, gathered: cfg.Memory / 32,
		intake: cfg.Memory / 16, turn: 4 << 20, largeSnapshots: max(1, int((cfg.Memory-128<<20)>>27)),
		pagers: min(max(int(cfg.Memory>>25), 8), 64), busyAt: busyAt, budget: budget.Config{Runtime: cfg.Runtime, Cores: float64(runtime.GOMAXPROCS(0))},
	}
}

// simulatedBudget gives steps a cost, so that work pauses, and faults can land in it.
func simulatedBudget(rt sched.Runtime) budget.Config {
	const step = time.Millisecond
	return budget.Config{Runtime: rt, Cores: 0.5, LeastStep: [budget.Classes]time.Duration{
		budget.Repair: step / 5, budget.Query: step / 5, budget.Scan: step / 5, budget.Batch: step, budget.Snapshot: step, budget.Maintenance: tickEvery,
	}}
}

// Open loads a node's replicas and starts its loop.
func Open(cfg Config) (*Store, error) {
	rt := cfg.Runtime
	s := &Store{
		cfg: cfg, rt: rt, sizes: sizesFor(cfg), tasks: sched.NewGroup(rt), timings: newTimings(),
		ready: worklist{mark: 1}, awake: worklist{mark: 2}, changed: worklist{mark: 4},
		maintainer: maintainer{queue: worklist{mark: 8}, urgent: worklist{mark: 32}, work: rt.NewSignal()}, batching: proposalBatching{gathering: worklist{mark: 16}},
	}
	s.ctx, s.cancel = rt.WithCancel(context.Background())
	s.disk.sealed = rt.NewSignal()
	if s.loop = cfg.Loop; s.loop == nil {
		s.loop = sched.NewLoop(rt)
	}
	s.intake.large, s.intake.postponed = sched.NewMutex(rt), worklist{mark: 64}
	s.statusSnapshot.Store(&statusSnapshot{})
	s.budget = budget.New(s.ctx, s.sizes.budget)
	s.admission = newAdmission(s.budget, max(int(cfg.Memory/128), 1<<20))
	s.snapshots.sending, s.upkeep.reported = map[transfer]int64{}, map[uint64]*pb.RangeState{}

	if err := s.openFiles(); err != nil {
		return nil, err
	}
	lastRun := s.openRunRecord()
	s.env, s.committer.batch, s.committer.handed = s.newEnv(), s.engine.NewBatch(), rt.NewSignal()
	s.takeRunTokens(lastRun)
	if err := s.load(); err != nil {
		return nil, errors.Join(err, s.log.Close(), s.engine.Close())
	}
	s.gets = s.newLane(s.sizes.getters, &lane{limit: 8192})
	s.scans = s.newLane(s.sizes.pagers, &lane{limit: 256, slow: true})
	s.plans = s.newLane(s.sizes.scanners, &lane{limit: 256, slow: true})
	if measured, ok := s.measureRoom(); ok {
		s.setRoom(measured)
	}
	s.tasks.Go(s.run)
	s.tasks.Go(s.watchDisk)
	s.tasks.Go(s.watchLinks)
	s.tasks.Go(s.watchRoom)
	s.tasks.Go(s.syncLog)
	s.tasks.Go(s.runCommitter)
	s.tasks.Go(s.maintain)
	s.tasks.Go(s.mendSpanDeletes)
	return s, nil
}

func (s *Store) newEnv() *replica.Env {
	env := &replica.Env{
		PageLimits: s.sizes.page, ChunkBytes: s.sizes.indexChunk, ListedBytes: s.sizes.listed, DeletionBytes: s.sizes.deletion, FoundBytes: s.sizes.found,
		Host: host{s}, Order: s.cfg.Order, Answers: s.cfg.Answers, Coordinator: s.cfg.Coordinator, Clock: s.cfg.Clock, Log: s.log, Batch: s.engine.NewBatch(), Cache: cache.New(int(s.sizes.cache)),
	}
	env.Env = consensus.Env{
		Node: s.cfg.Node, Leases: s.newLeases(), Logger: s.cfg.Logger, Random: s.rt.Uint64,
		Send: s.send, AfterSync: s.afterSync, Others: s.cfg.Others,
	}
	return env
}

func (s *Store) load() error {
	records, err := s.engine.Records()
	if err != nil {
		return err
	}
	s.replicas = newIndex()
	for _, id := range slices.Sorted(maps.Keys(records)) {
		by, err := replica.Tombstone(records[id])
		if by != nil {
			s.replicas.tombstones[id] = by
			s.dropLog(id)
		} else if err == nil {
			var r *replica.Replica
			if r, err = replica.Load(s.env, records[id]); err == nil {
				s.replicas.add(r)
			}
		}
		if err != nil {
			return fmt.Errorf("loading range %d: %w", id, err)
		}
	}
	return s.takeTokens(s.cfg.LastStop)
}

// Close stops the store and makes its state durable.
func (s *Store) Close() error {
	sound := s.ctx.Err() == nil
	s.cancel()
	s.engine.StopWaiting()
	s.tasks.Wait()
	s.gets.drain()
	s.scans.drain()
	s.plans.drain()
	s.abortSnapshots()
	if sound {
		s.prepareStop()
	}
	return errors.Join(s.log.Close(), s.engine.Close())
}

// fail stops the store: it can no longer tell what its disk holds.
func (s *Store) fail(err error) {
	if err == nil {
		return
	}
	if s.failed.Store(true); s.ctx.Err() == nil {
		s.cancel()
		s.cfg.Fatal(err)
	}
}

// spawn runs a task that ends with the store, or after timeout.
func (s *Store) spawn(timeout time.Duration, task func(context.Context)) {
	s.tasks.Go(func() {
		ctx, cancel := s.rt.WithTimeout(s.ctx, timeout)
		defer cancel()
		task(ctx)
	})
}

func (s *Store) now() time.Duration { return s.env.Leases.Now() }
