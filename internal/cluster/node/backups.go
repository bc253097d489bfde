package node

import (
	"cmp"
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/backup"
)

func init() {
	register(service{open: (*member).openBackups, close: func(m *member) { m.backups.Close() }})
	serveInTask[pb.Request_SetBackup](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		jobs, err := m.backups.Set(ctx, req.Call, req.GetSetBackup())
		return &pb.Response{Result: &pb.Response_BackupJobs{BackupJobs: jobs}}, err
	})
	serveInTask[pb.Request_ListBackupJobs](func(m *member, ctx context.Context, _ *pb.Request) (*pb.Response, error) {
		jobs, err := m.backups.List(ctx)
		if err == nil && len(jobs.Jobs) > 0 {
			jobs.Holds, err = m.backups.Holds(ctx)
		}
		return &pb.Response{Result: &pb.Response_BackupJobs{BackupJobs: jobs}}, err
	})
	serveInTask[pb.Request_ReleaseBackups](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return &pb.Response{}, m.backups.Release(ctx, req.Call)
	})
	serveInTask[pb.Request_WriteBackup](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		file, err := m.backups.Write(ctx, req.GetWriteBackup())
		return &pb.Response{Result: &pb.Response_BackupFile{BackupFile: file}}, err
	})
	serveOnAnyNode[pb.Request_InspectBackup]((*Node).inspectBackup)
}

func (m *member) openBackups() error {
	m.backups = backup.New(backup.Config{
		Runtime: m.rt, Router: m.router, Meta: m.records, Clock: m.clock, Logger: m.log, Cluster: m.cluster, Node: m.id,
		Budget: m.store.Budget(), Open: m.node.cfg.Backups, Now: m.now, Nodes: m.activeNodes, Erasures: m.store.Erasures, Simulated: m.node.cfg.Simulated,
	})
	return nil
}

// adoptJobs is the duty of the meta range's leader towards every kind of job. It returns their problems.
func (m *member) adoptJobs(ctx context.Context) ([]*pb.Problem, error) {
	stuck, err := m.jobs.Adopt(ctx)
	late, backupErr := m.backups.Adopt(ctx)
	unconfirmed, readErr := m.backups.Unconfirmed(ctx)
	checks, checksErr := m.checks.Unconfirmed(ctx)
	return slices.Concat(stuck, late, unconfirmed, checks), cmp.Or(err, backupErr, readErr, checksErr)
}

func (n *Node) inspectBackup(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	from, err := backup.Open(n.cfg.Runtime, n.cfg.Backups, req.GetInspectBackup().GetUrl())
	if err = cmp.Or(kinds.Check(req), err); err != nil {
		return nil, err
	}
	found, err := from.Inspect(ctx, req.GetInspectBackup())
	if m, _ := n.active(); m != nil && len(found.GetChains()) > 0 {
		for _, node := range m.activeNodes() {
			found.Nodes = append(found.Nodes, node.Address)
		}
	}
	return &pb.Response{Result: &pb.Response_BackupInspection{BackupInspection: found}}, err
}
