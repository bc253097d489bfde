package node

import (
	"cmp"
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
	// Entries that the meta range has not taken are offered to firstKeepers nodes, then to nextKeepers, and then to all.
	firstKeepers, nextKeepers = 3, 24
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
		Runtime: n.cfg.Runtime, Logger: n.cfg.Logger, Saved: saved, Share: n.shareAuditEntries,
		Now: func() int64 {
			if n.clock.IsSet() {
				return n.clock.Now()
			}
			return n.cfg.Runtime.Wall().UnixMicro()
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

// shareAuditEntries starts with the neighbour that was heard last, and goes on by id. A node that serves nothing can still ask.
func (n *Node) shareAuditEntries(ctx context.Context, entries []*pb.AuditEntry, keepers int) bool {
	m := n.member.Load()
	if m == nil {
		return false
	}
	others := slices.DeleteFunc(m.activeNodes(), func(other *pb.Node) bool { return other.Id == m.id })
	neighbour := m.lastNeighbour.Load()
	distance := func(other *pb.Node) uint32 {
		if other.Id == neighbour {
			return 0
		}
		return other.Id - m.id // which wraps around
	}
	slices.SortFunc(others, func(a, b *pb.Node) int { return cmp.Compare(distance(a), distance(b)) })
	ctx, cancel := m.rt.WithCancel(ctx)
	defer cancel()
	var kept atomic.Int64
	sched.Parallel(m.rt, len(others), len(others), func(i int) {
		for _, wave := range []int{firstKeepers, firstKeepers + nextKeepers} {
			if i >= wave && !sched.Sleep(ctx, m.rt, audit.SharePatience/8) {
				return
			}
		}
		_, err := m.router.Node(ctx, others[i].Id, &pb.Request{Op: &pb.Request_KeepAudit{KeepAudit: &pb.AuditEntries{Entries: entries}}})
		if err == nil && kept.Add(1) >= int64(keepers) {
			cancel()
		}
	})
	return kept.Load() >= int64(keepers)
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
