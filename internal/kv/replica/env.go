package replica

import (
	"sync/atomic"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/commit"
	"github.com/ebbkv/ebb/internal/kv/order"
	"github.com/ebbkv/ebb/internal/replication/consensus"
	"github.com/ebbkv/ebb/internal/storage/cache"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
	"github.com/ebbkv/ebb/internal/storage/raftlog"
)

// Env is the state that the replicas of one stripe share. A stripe is the part of a node's replicas that one core works on at a time.
// Other stripes may be running meanwhile, so a replica touches no other replica, and changes only its Env.
type Env struct {
	consensus.Env
	*Shared
	Host Host
	// Batch gathers what the stripe's replicas have applied. Stripes commit their batches in any order.
	Batch *mvcc.Batch
	// Cache has the latest values of the stripe's leaders.
	Cache *cache.Cache
	// Order has the requests that wait to be stamped or answered.
	Order *order.Stripe
	// Stamped is the size of the commands that leaders have made since the loop last advanced them.
	Stamped int64
	// Reads, Writes and Refused count requests.
	Reads, Writes, Refused uint64

	scratch scratch
	txns    commit.Stripe
	rewinds recentRewinds
}

// NewEnv returns that of a new stripe.
func (s *Shared) NewEnv(raft consensus.Env, host Host, batch *mvcc.Batch, latest *cache.Cache) *Env {
	e := &Env{Env: raft, Shared: s, Host: host, Batch: batch, Cache: latest}
	e.txns.Clock, e.txns.Recoverer = s.Clock, s.Coordinator
	e.Order = s.Rounds.NewStripe(order.Needs{Env: &e.Env, Staleness: s.StaleErasures.Number, Refused: &e.Refused})
	return e
}

// Shared is the state that all of a node's replicas share. While stripes run, they only read it, unless a field
// has a lock of its own. A change goes through Host.Defer.
type Shared struct {
	// These never change.
	Limits
	Clock       *hlc.Clock
	Coordinator Coordinator
	// Answers, if set, is where large gets reserve memory as they read.
	Answers Answers

	// Replicas of any stripe may call these.
	Registry Registry
	Log      *raftlog.Log
	// Rounds is the node's part of package order.
	Rounds order.Node

	// The store sets these, and replicas only read them.
	Window        Window
	RestartTokens RestartTokens
	Erasures      keys.Erasures
	// StaleErasures is settled only after Erasures has been brought up to date.
	StaleErasures StaleErasures
	// Gather asks leaders to keep their commands for a later turn, unless someone is waiting on them.
	Gather bool
	// Overloaded and Swamped say how far the engine is behind: see consensus.Group.Pressed.
	Overloaded, Swamped bool
	// Settling says which markers the disk has room to settle.
	Settling Settling
	// MostDeleted is the most bytes of keys that the disk has room for one range to delete, or 0 for any.
	MostDeleted uint64
	// Cramped says that a compaction may not fit. A deletion then begins in a range only while the keys of
	// earlier ones that await collection are under MostUncollected bytes.
	Cramped         bool
	MostUncollected uint64

	// Collected and Settled count the bytes that maintenance has freed and added.
	Collected, Settled uint64
	// DroppedFix says that a replica has dropped a fix's pieces, which may still be in the log. The store clears it while the disk has room.
	DroppedFix atomic.Bool
	// Unscrubbed is the erased keys that replicas have deleted, and that may still be in the files.
	Unscrubbed []*pb.Span

	// bulkClaimed is the size of the large writes that leaders have begun to serve in this turn.
	bulkClaimed atomic.Int64
	deletions   nodeDeletions
	divisions   divisions
}

// Limits are the sizes that bound a replica's work.
type Limits struct {
	// PageLimits bounds the size and the work of one page.
	PageLimits query.Limits
	// ChunkBytes is the size of the changes that make a chunk of the index.
	ChunkBytes int
	// ListedBytes is the most memory that a lock gives to the keys in the spans that it deletes. If they need more, they are deleted in steps of DeletionBytes.
	ListedBytes, DeletionBytes int
	// FoundBytes is the most of those keys that one command lists for a transaction's home. With more, it takes a lock.
	FoundBytes int
}

// Host is a stripe of the store, as its replicas see it. Only Budget, Later and Soon may be called from outside the loop.
type Host interface {
	// Wake asks for Advance in this turn, and for Tick until that returns false.
	Wake(*Replica)
	// Gathering asks for Advance in the next turn that has Shared.Gather unset.
	Gathering(*Replica)
	// Republish asks for Publish before the next heartbeat.
	Republish(*Replica)
	// Reader opens a view of everything applied so far.
	Reader(mvcc.View) (*mvcc.Reader, error)
	// ReaderWithoutWrites is Reader, but may leave out versions that Batch.Write has added. See unseen.go.
	ReaderWithoutWrites(mvcc.View) (*mvcc.Reader, error)
	// Offload runs a read outside the loop, or reports that too many are waiting.
	Offload(lane Lane, read func()) bool
	// Budget paces long reads. It may be nil.
	Budget() *budget.Budget
	// Later runs f on the loop, some time.
	Later(f func())
	// Soon is Later, and starts a turn for it.
	Soon(f func())
	// Defer runs f as soon as no stripe is running, which is within this turn. It may change any replica, and Shared.
	Defer(f func())

	// AwaitCommits returns once the engine has all that was applied before Env.Batch was begun.
	AwaitCommits()
	// Commit gives the engine Env.Batch as well, which must not end within an entry.
	Commit()
	// CommitApart gives the engine a batch of its own at once, ahead of Env.Batch.
	CommitApart(fill func(*mvcc.Batch))
	// QueueMaintenance says that the replica has markers to settle or history to collect.
	QueueMaintenance(*Replica)
	// Fatal stops the node.
	Fatal(error)
}

// Registry adds, removes and copies a node's replicas.
type Registry interface {
	// EnvOf returns that of a range's stripe.
	EnvOf(rangeID uint64) *Env
	// Born adds the right half of a split. No stripe may be running.
	Born(*Replica)
	// Tombstone returns the descriptor that removed the node's replica of a range, or nil.
	Tombstone(rangeID uint64) *pb.Range
	// Remove destroys a replica that a newer descriptor leaves out. Replica.Remove checks that it may.
	Remove(r *Replica, by *pb.Range)
	// RemoveUnlessLastCopy does so a little later for one that has missed a split, if other nodes have the keys that were split off.
	RemoveUnlessLastCopy(r *Replica, by *pb.Range)
	// Discard destroys a replica whose range has gone on without it, and leaves the node a member.
	Discard(*Replica)
	// SendSnapshot copies a replica to a member.
	SendSnapshot(r *Replica, to uint64)
}

func (e *Env) newEpoch() uint64 { return e.Cache.NewEpoch() }
