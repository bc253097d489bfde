package node

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/control"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

// The requests that read or change the cluster's records.
func init() {
	serveInTask[pb.Request_GetStatus](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return m.clusterStatus(ctx, req.GetGetStatus().GetZone())
	})
	serveInTask[pb.Request_ListRanges](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return m.listRanges(ctx, req.GetListRanges())
	})
	serveInTask[pb.Request_GetPolicy](func(m *member, ctx context.Context, _ *pb.Request) (*pb.Response, error) {
		return m.currentPolicy(ctx), nil
	})
	serveInTask[pb.Request_Configure](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return configure(ctx, m, req)
	})
	serveInTask[pb.Request_PutPin](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		pin, err := m.putPin(ctx, req, req.GetPutPin())
		return &pb.Response{Result: &pb.Response_Pin{Pin: pin}}, err
	})
	serveInTask[pb.Request_DropPin](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return &pb.Response{}, m.dropPin(ctx, req, req.GetDropPin())
	})
	serveInTask[pb.Request_SetNode](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return &pb.Response{}, m.setNode(ctx, m.records.For(req.Call), req.GetSetNode())
	})
	serveInTask[pb.Request_PutUser]((*member).changeUser)
	serveInTask[pb.Request_ChangeUser]((*member).changeUser)
	serveInTask[pb.Request_DropUser]((*member).changeUser)
	serveInTask[pb.Request_ListUsers](func(m *member, ctx context.Context, _ *pb.Request) (*pb.Response, error) {
		users, err := m.records.Users(ctx)
		return &pb.Response{Result: &pb.Response_Users{Users: &pb.UserList{Users: users}}}, err
	})
	serveInTask[pb.Request_Split]((*member).split)
}

// publish follows a change that ended in err. If the change was made, it waits for the live nodes to
// hear of it. Failing at that is no error: the change stands, and each node's next report brings it.
func (m *member) publish(ctx context.Context, err error) error {
	if err == nil {
		_ = m.announce(ctx, &pb.Control_Publish{KeepsRights: true})
	}
	return err
}

func configure(ctx context.Context, m *member, req *pb.Request) (*pb.Response, error) {
	err := m.records.For(req.Call).Configure(ctx, req.GetConfigure())
	if err = m.publish(ctx, err); err == nil {
		err = enforceCounters(ctx, m, req.GetConfigure())
	}
	if err != nil {
		return nil, err
	}
	return m.currentPolicy(ctx), nil
}

func (m *member) announce(ctx context.Context, how *pb.Control_Publish) error {
	ctx, cancel := m.rt.WithTimeout(ctx, min(metaPatience, m.rt.Remaining(ctx)/2))
	defer cancel()
	_, err := m.router.Meta(ctx, controlRequest(&pb.Control{Op: &pb.Control_Publish_{Publish: how}}))
	return err
}

// statusPatience allows the meta leader two rounds of reports from nodes that are as far away as leases permit.
const statusPatience = 4 * time.Second

func (m *member) clusterStatus(ctx context.Context, zone string) (*pb.Response, error) {
	if zone != "" && !slices.ContainsFunc(m.known.Load().Nodes, func(n *pb.Node) bool { return n.Zone == zone && !n.Gone() }) {
		return nil, pb.Errorf(pb.Code_NOT_FOUND, "no node is in the zone %q", zone)
	}
	req := &pb.Request{TimeoutMs: uint32(statusPatience.Milliseconds()), Op: &pb.Request_GetStatus{GetStatus: &pb.GetStatus{Zone: zone}}}
	if resp, err := m.askMeta(ctx, statusPatience, req); err == nil {
		return &pb.Response{Result: resp.Result}, nil
	}
	known := m.known.Load()
	status, err := m.control.SurveyStatus(ctx, control.Facts{
		Now: m.clock.Now(), Nodes: known.Nodes, Policy: known.Policy, Meta: m.router.Directory().Meta(), Epoch: m.epochs.Current(),
	})
	return &pb.Response{Result: &pb.Response_Status{Status: status}}, err
}

func (m *member) listRanges(ctx context.Context, list *pb.ListRanges) (*pb.Response, error) {
	list = &pb.ListRanges{Span: list.GetSpan(), Limit: list.GetLimit()}
	if resp, err := m.askMeta(ctx, metaPatience, &pb.Request{Op: &pb.Request_ListRanges{ListRanges: list}}); err == nil {
		return &pb.Response{Result: resp.Result}, nil
	}
	states, err := m.control.SurveyRanges(ctx, m.known.Load().Nodes, list.Span, list.Limit)
	return &pb.Response{Result: &pb.Response_Ranges{Ranges: &pb.RangeList{Ranges: states}}}, err
}

// currentPolicy reads the policy or, while the meta range is down, gives the one in force here.
func (m *member) currentPolicy(ctx context.Context) *pb.Response {
	ctx, cancel := m.patiently(ctx, metaPatience)
	defer cancel()
	if records, err := m.records.Snapshot(ctx); err == nil {
		return &pb.Response{Result: &pb.Response_Policy{Policy: records.Policy}}
	}
	policy := m.known.Load().Policy.CloneVT()
	policy.Stale = true
	return &pb.Response{Result: &pb.Response_Policy{Policy: policy}}
}

func (m *member) setNode(ctx context.Context, records *meta.DB, set *pb.SetNode) error {
	switch set.GetState() {
	case pb.Node_ACTIVE, pb.Node_DRAINING, pb.Node_DECOMMISSIONING:
		return m.publish(ctx, records.SetNodeState(ctx, set.Node, set.State))
	case pb.Node_LOST:
		return m.declareLost(ctx, set.Node, set.AbandonRanges)
	}
	return pb.Errorf(pb.Code_INVALID, "a node can be made active, draining, decommissioning or lost")
}

// split returns once the directory has had its chance to hear, so that a listing that follows shows the new range.
func (m *member) split(ctx context.Context, req *pb.Request) (*pb.Response, error) {
	resp, answered := sched.Await(ctx, m.rt, func(done func(*pb.Response)) { m.store.Submit(req, done) })
	if !answered {
		return nil, pb.Errorf(pb.Code_INTERRUPTED, "the split did not finish in time")
	}
	if resp.Error == nil && !m.metaDown.Load() {
		_ = m.awaitReport(ctx) // the split stands either way
	}
	return resp, nil
}
