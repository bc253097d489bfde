package replica

import (
	"fmt"
	"log/slog"
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/kvtest"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/storage/cache"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// testHost is a node that is its ranges' only voter, so that a command commits exactly when the script
// lets the log sync. Time passes, and reads off the loop run, only when the script says so too.
type testHost struct {
	// extendedTo is the least deadline of any fence.
	extendedTo int64

	sched.Runtime
	t    *testing.T
	out  strings.Builder
	mono time.Duration

	fs       vfs.FS
	engine   *mvcc.Engine
	env      *Env
	replicas []*Replica
	woken    bool
	// unsynced wait for the log, reads for a worker, and calls for the loop.
	unsynced, reads, calls, deferred []func()
	// holdReads keeps reads waiting.
	holdReads bool
	// skipCommits leaves in the batch what a crash would take from the engine.
	skipCommits bool
	tombstones  map[uint64]*pb.Range
}

func newTestHost(t *testing.T, members ...*pb.Member) *testHost {
	fs := vfs.NewMem()
	h := &testHost{t: t, mono: time.Second, fs: fs}
	log, err := raftlog.Open(raftlog.Options{FS: fs, Dir: "raft"})
	h.Fatal(err)
	h.engine, err = mvcc.Open(mvcc.Options{FS: fs, Dir: "data", ManualFlush: true})
	h.Fatal(err)
	t.Cleanup(func() {
		run(&h.reads)
		h.Fatal(h.env.Log.Close())
		h.Fatal(h.engine.Close())
	})
	h.env = &Env{Shared: &Shared{Clock: hlc.New(h), Log: log}, Batch: h.engine.NewBatch()}
	h.env.Clock.Set(0)
	h.env.Window.Policy = &pb.Policy{Settings: &pb.Settings{Version: pb.BuildVersions().Newest, Retention: time.Hour.Microseconds()}}
	Bootstrap(h.env.Batch, &pb.Range{Id: 2, Span: keys.All(), Generation: 1, Members: members})
	h.start()
	h.elect()
	return h
}

// start begins an incarnation of the node, with what the last one had applied and logged.
func (h *testHost) start() {
	old := h.env
	h.Fatal(old.Batch.Commit())
	h.unsynced, h.deferred, h.replicas = nil, nil, nil
	shared := &Shared{
		Registry: h, Coordinator: h, Clock: old.Clock, Log: old.Log, Window: old.Window, Limits: Limits{PageLimits: query.NodeLimits, ChunkBytes: 256, FoundBytes: 32},
	}
	h.env = shared.NewEnv(consensus.Env{
		Node: 1, Leases: lease.NewTable(old.Clock, uint64(h.mono), h.mono, func(*lease.Peer) {}), Logger: slog.New(slog.DiscardHandler),
		Random: func() uint64 { return 1 }, Send: func(*pb.RangeMessage) {}, AfterSync: func(f func()) { h.unsynced = append(h.unsynced, f) },
		NodeState: &consensus.NodeState{}, Others: func() ([]uint32, bool) { return nil, false },
	}, h, old.Batch, cache.New(1<<20))
	h.env.Leases.SetClockBound(math.MaxInt64 / 2)
	records, err := h.engine.Records()
	h.Fatal(err)
	for _, id := range slices.Sorted(maps.Keys(records)) {
		r, err := Load(h.env, records[id])
		h.Fatal(err)
		h.replicas = append(h.replicas, r)
	}
}

// reopenLog leaves the log with only what it has written to its files.
func (h *testHost) reopenLog() {
	h.Fatal(h.env.Log.Close())
	log, err := raftlog.Open(raftlog.Options{FS: h.fs, Dir: "raft"})
	h.Fatal(err)
	h.env.Log = log
}

// elect lets two seconds pass, by when every range has its leader.
func (h *testHost) elect() {
	for range 20 {
		h.wait(100 * time.Millisecond)
		h.sync()
	}
}

func (h *testHost) wait(d time.Duration) {
	for ; d > 0; d -= 20 * time.Millisecond {
		h.mono += min(d, 20*time.Millisecond)
		h.env.Leases.Advance(h.env.Clock.Tick())
		h.env.ReviewDeletions()
		for _, r := range h.replicas {
			r.Tick()
		}
		h.turn()
	}
}

// turn does all that can be done without the log.
func (h *testHost) turn() {
	for h.woken = true; h.woken; {
		h.woken = false
		h.env.ReviewDeletions()
		run(&h.calls)
		for _, r := range h.replicas {
			h.woken = r.Advance() || h.woken
		}
		h.env.Stamped = 0
		h.env.EndStripes()
		run(&h.deferred)
		if !h.holdReads {
			run(&h.reads)
		}
	}
}

func run(queue *[]func()) {
	due := *queue
	*queue = nil
	for _, f := range due {
		f()
	}
}

func (h *testHost) syncLog() {
	h.env.Log.Seal()
	_, err := h.env.Log.Sync()
	h.Fatal(err)
}

func (h *testHost) syncOnce() {
	h.syncLog()
	run(&h.unsynced)
	h.turn()
}

func (h *testHost) sync() {
	for len(h.unsynced) > 0 {
		h.syncOnce()
	}
}

func (h *testHost) find(key []byte) *Replica {
	return h.replicas[slices.IndexFunc(h.replicas, func(r *Replica) bool { return keys.Contains(r.desc.Span, key) })]
}

func (h *testHost) printf(format string, args ...any) { fmt.Fprintf(&h.out, format+"\n", args...) }

func (h *testHost) Mono() time.Duration           { return h.mono }
func (h *testHost) Wake(*Replica)                 { h.woken = true }
func (h *testHost) Later(f func())                { h.calls = append(h.calls, f) }
func (h *testHost) Soon(f func())                 { h.calls, h.woken = append(h.calls, f), true }
func (h *testHost) Born(r *Replica)               { h.replicas, h.woken = append(h.replicas, r), true }
func (h *testHost) Gathering(*Replica)            {}
func (h *testHost) Republish(*Replica)            {}
func (h *testHost) AwaitCommits()                 {}
func (h *testHost) Discard(*Replica)              {}
func (h *testHost) Tombstone(id uint64) *pb.Range { return h.tombstones[id] }
func (h *testHost) SendSnapshot(*Replica, uint64) {}
func (h *testHost) QueueMaintenance(*Replica)     {}
func (h *testHost) Budget() *budget.Budget        { return nil }

func (h *testHost) Defer(f func())    { h.deferred = append(h.deferred, f) }
func (h *testHost) EnvOf(uint64) *Env { return h.env }

func (h *testHost) Commit() {
	if !h.skipCommits {
		h.Fatal(h.env.Batch.Commit())
	}
}

func (h *testHost) CommitApart(fill func(*mvcc.Batch)) {
	batch := h.engine.NewBatch()
	fill(batch)
	h.Fatal(batch.Commit())
}

func (h *testHost) Remove(r *Replica, by *pb.Range) {
	r.Stop()
	WriteTombstone(h.env.Batch, r.desc, by)
}

// Run answers with what it was told. Push and Finish never end: the script plays the other ranges.
func (h *testHost) Run(_ *pb.Txn, _ *pb.Span, earlier *pb.TxnResult, _ uint64, _ time.Duration, answer func(*pb.Response)) {
	answer(pb.Failure(pb.Errorf(pb.Code_CONFLICT, "is with the coordinator, after the try (%s)", kvtest.Format(earlier))))
}

func (h *testHost) RemoveUnlessLastCopy(r *Replica, by *pb.Range) { h.Remove(r, by) }

func (h *testHost) CheckNoTrace(_ *pb.Txn, _ *pb.CheckNoTrace, _ time.Duration, answer func(*pb.Response)) {
	answer(&pb.Response{})
}

func (h *testHost) Forward(_ *pb.Txn, _ time.Duration, answer func(*pb.Response)) {
	answer(pb.Failure(pb.Errorf(pb.Code_CONFLICT, "is forwarded to its receipt key")))
}

func (h *testHost) FenceDeadline(l *pb.Lock) int64 { return max(l.Deadline, h.extendedTo) }

func (h *testHost) Push(l *pb.Lock, patient bool, _ func()) {
	h.printf("the range asks for the outcome of %d, patient=%t", l.Id.Low, patient)
}

func (h *testHost) Finish(d *pb.Decision, _ func()) {
	h.printf("the range sets out to resolve the locks of %d", d.Id.Low)
}

func (h *testHost) Reader(view mvcc.View) (*mvcc.Reader, error) {
	h.Fatal(h.env.Batch.Commit())
	return h.engine.NewReader(view)
}

func (h *testHost) ReaderWithoutWrites(view mvcc.View) (*mvcc.Reader, error) {
	if !h.env.Batch.OnlyWrites() {
		return h.Reader(view)
	}
	return h.engine.NewReader(view)
}

func (h *testHost) Offload(_ Lane, read func()) bool {
	h.reads = append(h.reads, read)
	return true
}

func (h *testHost) Fatal(err error) {
	if h.t.Helper(); err != nil {
		h.t.Fatal(err)
	}
}
