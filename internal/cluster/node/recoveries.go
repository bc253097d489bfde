package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/recovery"
	"github.com/ebbkv/ebb/internal/kv/store"
)

// recoveryFolder holds the ranges that a recovery is loading from a backup.
const recoveryFolder = "recovering"

func init() {
	register(service{open: (*member).openRecoveries})
	serveInTask[pb.Request_Recover](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		list := &pb.Recoveries{Build: m.node.cfg.Versions.Newest}
		done, err := m.recoveries.Recover(ctx, req.GetRecover(), req.User)
		if done != nil {
			list.Recoveries = append(list.Recoveries, done)
		} else if pb.Is(err, pb.Code_UNKNOWN_OUTCOME) {
			list.Stopped, err = err.Error(), nil
		}
		return &pb.Response{Result: &pb.Response_Recoveries{Recoveries: list}}, err
	})
	serveInTask[pb.Request_ListRecoveries](func(m *member, ctx context.Context, _ *pb.Request) (*pb.Response, error) {
		all, err := m.records.Recoveries(ctx)
		return &pb.Response{Result: &pb.Response_Recoveries{Recoveries: &pb.Recoveries{Recoveries: all}}}, err
	})
	serveInTask[pb.Request_ConfirmRecovery](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return &pb.Response{}, m.publish(ctx, m.recoveries.Confirm(ctx, req.Call, req.GetConfirmRecovery()))
	})
	serveInTask[pb.Request_RecoveryStep](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		result, err := m.recoveries.Step(ctx, req.GetRecoveryStep())
		return &pb.Response{Result: &pb.Response_RecoveryStep{RecoveryStep: result}}, err
	})
}

func (m *member) openRecoveries() (err error) {
	cfg := m.node.cfg
	m.recoveries, err = recovery.New(recovery.Config{
		Runtime: m.rt, Logger: m.log, Clock: m.clock, Cluster: m.cluster, Router: m.router, Meta: m.records, Store: m.store, Rewinds: m.jobs,
		Backups: cfg.Backups, Transactions: m.coordinator, Node: recovering{m},
		Scratch: store.Config{
			Runtime: m.rt, FS: cfg.FS, Dir: m.node.folder.path(recoveryFolder), Logger: m.log, Memory: cfg.Memory / 4, Simulated: cfg.Simulated, Fatal: cfg.Fatal,
		},
	})
	return err
}

// recovering is a member as recoveries see it.
type recovering struct{ *member }

func (m recovering) Known() *pb.Known           { return m.known.Load() }
func (m recovering) Epoch() *pb.Epoch           { return m.epochs.Current() }
func (m recovering) Hear(news *pb.Control_Meet) { m.hear(news) }
func (m recovering) Save() error                { return m.saveKnown() }

func (m recovering) Publish(ctx context.Context) error {
	return m.announce(ctx, &pb.Control_Publish{KeepsRights: true})
}

// learnOwnLoss stops a node that was declared lost while it was down. It hears that as it asks for the time, and so before it can hold a lease.
// A report would be too late: if all of a range's nodes return, they need nobody else to answer reads that a recovery has made stale.
func (m *member) learnOwnLoss() {
	lost := m.self().CloneVT()
	lost.State = pb.Node_LOST
	m.hear(&pb.Control_Meet{Nodes: []*pb.Node{lost}})
	m.retireIfGone()
}
