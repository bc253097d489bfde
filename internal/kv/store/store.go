// Package store runs a node's replicas: it gives them a clock, a disk and a network.
//
// One loop owns every replica, so the protocol needs no locks. In each turn it takes all that has
// arrived, steps the replicas concerned, and ends with one write to the log and one packet to each
// neighbour. The busier the node, the more each of those carries.
// A turn runs on whichever thread brought its mail (see sched.Loop), and shares its replicas out among the cores (see stripe.go).
// Whatever can block runs on other tasks and reports back through the inbox:
//
//	requests, packets ─▶ inbox ─▶ loop ─▶ packets, responses
//	                       ▲        ├─▶ log sync, commits to the engine
//	                       │        ├─▶ reads that miss the cache, scans
//	                       └────────┴─▶ snapshots, settling, collection, splits
//
// A stripe has some replicas and what a turn does with them. The loop has the turn and the index of all replicas. The Store has the rest
// of the node, such as its leases, neighbours, snapshots and disk space. All three embed resources, which any task may use.
// The Store calls its loop freely, and the loop calls back only through nodeWork.
package store

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/order"
	"github.com/ebbkv/ebb/internal/kv/replica"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/blocking"
	"github.com/ebbkv/ebb/internal/storage/cache"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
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
	Tuning mvcc.Tuning
	// Answers is replica.Shared's.
	Answers replica.Answers
	// Simulated shrinks every size, so that a small run reaches the paths of a large one.
	// With LifeSized too, pages and wide requests keep a real node's limits, so that the simulation's times mean something.
	Simulated, LifeSized bool
	Router               *route.Router
	// LastStop is what CleanStop last returned for this folder, or nil.
	LastStop *pb.CleanStop
	// RunRecord, if set, is kept outside the disk and outlasts the process.
	RunRecord runrecord.Record
	// Epoch is the number of the timekeepers' epoch that the node's folder has. See SavedEpoch.
	Epoch uint64
	// Others is consensus.Env's. It must not block.
	Others func() (nodes []uint32, mayHaveGrown bool)
	// Stripes, if set, is how many stripes the replicas are dealt into. Otherwise that follows the cores.
	Stripes int
	// Loop, if set, runs the turns. Otherwise they have a task of their own.
	Loop sched.Loop
	// Send must not block, and may drop the packet.
	Send func(*pb.Packet)
	// MayQuote, if set, reports whether a version in the meta range may have an erased value. A scrub waits until those have been collected.
	MayQuote func(key, value []byte, all keys.Erasures) bool
	// Fatal is told of a failure after which the store serves nothing.
	Fatal func(error)
	// NewIncarnation is told that the node's memory may have gone back, so that it may already have used what it holds in reserve.
	NewIncarnation func()
	// NeighbourSilent, if set, is told when a neighbour has missed two heartbeats. It must not block.
	NeighbourSilent func()
	// Withheld, if set, returns for how much of a second the hypervisor has lately withheld the CPU. It must not block.
	Withheld func() time.Duration
	// NewRangeID returns an id that no range has had.
	NewRangeID func(context.Context) (uint64, error)
	// DoubtMislaid sets the UnsureUntil of mislaid span deletes that rewinds should perhaps have switched.
	DoubtMislaid func(context.Context, []*pb.SpanDelete) error
	// Abandoned returns the keys whose ranges can never serve again. It is called only after SetPolicy.
	Abandoned func() []*pb.Span
	// Coordinator runs the transactions that reach beyond a range.
	Coordinator replica.Coordinator
	// Oracle is order.Node's.
	Oracle order.Oracle
}

// Store is a node's replicas. Its exported methods are safe for concurrent use.
// Its fields are the state of the whole node, and are used only on the loop unless they say otherwise.
type Store struct {
	*resources
	loop *loop

	// state and shared are what the replicas see of the node.
	state  consensus.NodeState
	shared replica.Shared
	leases *lease.Table
	// boot identifies this incarnation of the node.
	boot uint64

	indexed indexedPins // belongs to the caller of SetPolicy
	// statusSnapshot is renewed with every heartbeat, for callers that cannot wait for the loop.
	statusSnapshot atomic.Pointer[statusSnapshot]

	intake     intake
	neighbours neighbours
	links      linkState
	health     health
	strays     strays
	cleanStop  *pb.CleanStop
	running    runState
	disk       disk
	space      diskSpace
	sender     snapshotSender
	receiver   snapshotReceiver
	mender     mender
	absences   absences
	scrub      scrubber
}

// newStore connects the parts of a store whose files are not yet open.
func newStore(cfg Config) *Store {
	s := &Store{resources: newResources(cfg)}
	s.loop = newLoop(s, cfg.Loop)
	s.intake.large = sched.NewMutex(s.rt)
	s.statusSnapshot.Store(&statusSnapshot{})
	s.space = diskSpace{resources: s.resources, shared: &s.shared}
	s.absences = absences{resources: s.resources, replicas: &s.loop.replicas, space: &s.space}
	s.scrub.scrubProgress = scrubProgress{resources: s.resources, loop: s.loop}
	s.sender = snapshotSender{resources: s.resources, loop: s.loop, space: &s.space, scrubbed: s.scrub.scrubbed, sending: map[transfer]int64{}, taken: map[transfer]uint64{}}
	s.receiver = snapshotReceiver{resources: s.resources, loop: s.loop, space: &s.space, expectMeta: s.scrub.voidScrub, arrived: s.scrub.noteValues}
	s.mender = mender{resources: s.resources, loop: s.loop}
	return s
}

// Open loads a node's replicas and starts its loop.
func Open(cfg Config) (*Store, error) {
	s := newStore(cfg)
	if err := s.openFiles(); err != nil {
		return nil, err
	}
	lastRun := s.openRunRecord()
	if s.olderThan(cfg.LastStop) {
		s.cfg.LastStop = nil
	}
	s.leases = s.newLeases()
	s.SavedEpoch(cfg.Epoch) // only now that the last incarnation's run record is void
	s.loop.leases, s.absences.leases, s.sender.backlog = s.leases, s.leases, s.absences.backlog
	s.sizes.page.Digests = query.NewDigests(cfg.Memory)
	s.shared = replica.Shared{
		Limits:   replica.Limits{PageLimits: s.sizes.page, ChunkBytes: s.sizes.indexChunk, ListedBytes: s.sizes.listed, DeletionBytes: s.sizes.deletion, FoundBytes: s.sizes.found},
		Registry: registry{s}, Rounds: order.Node{Oracle: cfg.Oracle}, Answers: cfg.Answers, Coordinator: cfg.Coordinator, Clock: cfg.Clock, Log: s.log,
	}
	s.openStripes()
	s.takeRunRecordTokens(lastRun)
	if err := s.load(); err != nil {
		return nil, errors.Join(err, s.log.Close(), s.engine.Close())
	}
	s.gets = s.newLane(s.sizes.getters, &lane{limit: 8192})
	s.scans = s.newLane(s.sizes.pagers, &lane{limit: 256, slow: true})
	s.plans = s.newLane(s.sizes.scanners, &lane{limit: 1024, slow: true})
	if measured, ok := s.space.measureRoom(); ok {
		s.setRoom(measured)
	}
	s.loop.logSync.thread = blocking.NewThread(s.loop.runner.WakeOn)
	s.disk.calls.Follow(cfg.FS.PathJoin(cfg.Dir, logFolder), s.loop.logSync.thread.UnderWay)
	s.tasks.Go(s.run)
	s.tasks.Go(s.watchDisk)
	s.tasks.Go(s.newLinkWatch().watchLinks)
	s.tasks.Go(s.watchRoom)
	for _, st := range s.loop.stripes {
		s.tasks.Go(st.runCommitter)
	}
	for _, w := range s.loop.maintainer.workers {
		s.tasks.Go(func() { s.maintain(w) })
	}
	return s, nil
}

func (s *Store) openStripes() {
	latest := cache.New(int(s.sizes.cache))
	for _, st := range s.loop.stripes {
		st.env, st.committer.batch = s.newEnv(st, latest.Share()), s.engine.NewBatch()
		s.loop.envs = append(s.loop.envs, st.env)
	}
}

// newEnv returns what a stripe's replicas share.
func (s *Store) newEnv(st *stripe, latest *cache.Cache) *replica.Env {
	return s.shared.NewEnv(consensus.Env{
		Node: s.cfg.Node, NodeState: &s.state, Leases: s.leases, Logger: s.cfg.Logger, Random: s.rt.Uint64,
		Send: st.send, AfterSync: st.syncWaiters.add, Others: s.cfg.Others,
	}, host{st}, s.engine.NewBatch(), latest)
}

func (s *Store) load() error {
	records, err := s.engine.Records()
	if err == nil {
		s.scrub.done, err = s.engine.Scrubbed()
	}
	if err != nil {
		return err
	}
	for _, id := range slices.Sorted(maps.Keys(records)) {
		by, err := replica.Tombstone(records[id])
		if by != nil {
			s.loop.replicas.tombstones[id] = by
			s.shared.RestartTokens.Void(id) // the tombstone may be an older engine's, and the log a later member's
			s.dropLog(id)
		} else if err == nil {
			var r *replica.Replica
			if r, err = replica.Load(s.loop.stripeFor(id).env, records[id]); err == nil {
				s.loop.replicas.add(r)
			}
		}
		if err != nil {
			return fmt.Errorf("loading range %d: %w", id, err)
		}
	}
	s.takeRestartTokens(s.cfg.LastStop)
	return nil
}

// Close stops the store and makes its state durable.
func (s *Store) Close() error {
	sound := s.ctx.Err() == nil
	s.cancel()
	s.engine.StopWaiting()
	s.tasks.Wait()
	err := s.loop.logSync.thread.Close()
	s.gets.drain()
	s.scans.drain()
	s.plans.drain()
	s.receiver.abortSnapshots()
	if sound {
		s.prepareStop()
	}
	return errors.Join(err, s.log.Close(), s.engine.Close())
}

func (s *Store) now() time.Duration { return s.leases.Now() }
