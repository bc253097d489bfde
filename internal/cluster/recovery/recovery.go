// Package recovery rebuilds the ranges that have lost their majority for good. It is a last resort, and may lose acknowledged writes.
//
// One node runs these steps, and needs an answer from every node that is not lost.
//
//	look      List every replica, and make a plan. A preview ends here.
//	claim     Each node stores that the lost nodes are lost, so it never hears them again, and issues a ticket.
//	look      Again, with the tickets. The dead ranges can no longer change.
//	meta      If the meta range is dead, rebuild it.
//	hold      Have the counters that may have lost draws refuse more.
//	record    Write the gaps to the meta range: the keys and times that may lack writes.
//	rebuild   For each dead range, one node makes the first replica of a new one, from a survivor, a backup or nothing.
//	finish    Destroy the other survivors, and wait for the new ranges to elect leaders.
//
// Two recoveries must never both rebuild a key. A node honours only its latest ticket, and changes nothing without it. A recovery
// that passes its second look held all the tickets at one moment. So it sees all that earlier ones did, and they can do no more.
//
// Nothing else is remembered between tries. One that is cut short leaves some ranges rebuilt and others dead, and the next finds those.
// Stranded locks need no step. They keep asking for their outcome, and the new range answers as the old one would have.
package recovery

import (
	"context"
	"log/slog"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/cluster/rewind"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/kv/store"
	"github.com/ebbkv/ebb/internal/kv/txn"
	"github.com/ebbkv/ebb/internal/storage/object"
)

// Config is what recoveries need of their node.
type Config struct {
	Runtime sched.Runtime
	Logger  *slog.Logger
	Clock   *hlc.Clock
	Cluster uint64
	Router  *route.Router
	Meta    *meta.DB
	Store   *store.Store
	Rewinds *rewind.Jobs
	Backups object.Opener
	// Transactions runs the node's transactions across ranges.
	Transactions *txn.Coordinator
	// Scratch describes a store in a folder of its own, into which a backup is loaded.
	Scratch store.Config
	Node    Node
}

// Node is what a node has heard of its cluster.
type Node interface {
	Known() *pb.Known
	Epoch() *pb.Epoch
	// Hear takes another node's word of who has joined, moved or gone. Save makes that durable.
	Hear(*pb.Control_Meet)
	Save() error
	// Publish returns once the nodes have the meta range's current records.
	Publish(context.Context) error
}

// Service runs recoveries, and takes part in those that other nodes run. It is safe for concurrent use.
type Service struct {
	Config
	// running is held for a whole recovery.
	running sched.Mutex
	// stepping is held for a step that needs the ticket, or replaces it.
	stepping sched.Mutex
	ticket   uint64
}

// New returns a node's service, and deletes what an earlier incarnation left of a backup.
func New(cfg Config) (*Service, error) {
	return &Service{Config: cfg, running: sched.NewMutex(cfg.Runtime), stepping: sched.NewMutex(cfg.Runtime)}, cfg.Scratch.FS.RemoveAll(cfg.Scratch.Dir)
}
