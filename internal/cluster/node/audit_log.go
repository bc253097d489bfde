package node

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/audit"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

const (
	// auditFile has the entries that the meta range may lack.
	auditFile = "audit"
	// auditStep bounds one flush or one trim.
	auditStep = time.Minute
	trimEvery = 15 * time.Second
	// auditKeepers is how many nodes are asked to keep an entry that the meta range has not taken.
	auditKeepers = 3
)

func init() {
	register(service{run: (*member).flushAuditLog})
	register(service{run: (*member).trimAuditLog})
	serveInTask[pb.Request_ListAudit](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		page, err := audit.List(ctx, m.records, req.GetListAudit())
		return &pb.Response{Result: &pb.Response_AuditEntries{AuditEntries: page}}, err
	})
	serveInTask[pb.Request_KeepAudit](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return &pb.Response{}, m.node.audit.Keep(ctx, req.GetKeepAudit())
	})
}

// AuditLog returns the node's way into the audit log.
func (n *Node) AuditLog() *audit.Log { return n.audit }

func (n *Node) openAuditLog() error {
	saved := new(pb.AuditEntries)
	if err := n.folder.read(auditFile, saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	n.audit = audit.New(audit.Config{
		Runtime: n.cfg.Runtime, Logger: n.cfg.Logger, Saved: saved, Share: n.shareAuditEntry,
		Now: func() int64 {
			if n.clock.IsSet() {
				return n.clock.Now()
			}
			return n.cfg.Runtime.Wall().UnixMicro()
		},
		Enabled: func() bool {
			m := n.member.Load()
			return m == nil || m.policy().ClusterVersion() >= pb.Version4
		},
		Records: func() *meta.DB {
			if m, err := n.active(); err == nil && !m.metaDown.Load() {
				return m.records
			}
			return nil
		},
		Save: func(entries *pb.AuditEntries) error { return n.folder.write(auditFile, entries) },
	})
	return nil
}

// shareAuditEntry asks the neighbour that was heard last, and the next few nodes by id. One is enough.
func (n *Node) shareAuditEntry(ctx context.Context, e *pb.AuditEntry) bool {
	m, err := n.active()
	if err != nil {
		return false
	}
	var ids []uint32
	if id := m.lastNeighbour.Load(); id != 0 {
		ids = append(ids, id)
	}
	nodes := m.known.Load().Nodes
	for i := 0; i < len(nodes) && len(ids) < auditKeepers; i++ {
		if other := nodes[(int(m.id)+i)%len(nodes)]; other.Id != m.id && !other.Gone() && !slices.Contains(ids, other.Id) {
			ids = append(ids, other.Id)
		}
	}
	ctx, cancel := m.rt.WithCancel(ctx)
	defer cancel()
	var shared atomic.Bool
	sched.Parallel(m.rt, len(ids), auditKeepers, func(i int) {
		if _, err := m.router.Node(ctx, ids[i], &pb.Request{Op: &pb.Request_KeepAudit{KeepAudit: &pb.AuditEntries{Entries: []*pb.AuditEntry{e}}}}); err == nil {
			shared.Store(true)
			cancel()
		}
	})
	return shared.Load()
}

func (m *member) flushAuditLog() {
	for m.node.audit.AwaitFlush(m.ctx, len(m.known.Load().Nodes)) {
		m.stepAuditLog(m.node.audit.Flush)
	}
}

// trimAuditLog is a duty of the meta range's leader.
func (m *member) trimAuditLog() {
	trimmer := &audit.Trimmer{Store: m.records, Room: audit.Room}
	for sched.Sleep(m.ctx, m.rt, trimEvery) {
		if _, leading := m.store.MetaRoute(); leading {
			m.stepAuditLog(func(ctx context.Context) error { return trimmer.Trim(ctx, m.clock.Now()) })
		}
	}
}

func (m *member) stepAuditLog(step func(context.Context) error) {
	ctx, cancel := m.rt.WithTimeout(m.ctx, auditStep)
	defer cancel()
	if err := step(ctx); err != nil {
		m.log.Debug("keeping the audit log", "error", err)
	}
}
