package node

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The requests that the transaction coordinator sees first.
func init() {
	serveInline[pb.Request_Commit](func(m *member, req *pb.Request, reply func(*pb.Response)) {
		if req.GetCommit().Group.GetDelegated() {
			m.coordinator.Adopt(req, reply)
		} else {
			m.store.Submit(req, reply)
		}
	})
	serveInline[pb.Request_Decide](func(m *member, req *pb.Request, reply func(*pb.Response)) {
		if err := m.coordinator.CheckDecide(req.GetDecide()); err != nil {
			reply(pb.Failure(err))
		} else {
			m.store.Submit(req, reply)
		}
	})
	serveInline[pb.Request_Renew](func(m *member, req *pb.Request, reply func(*pb.Response)) {
		m.coordinator.Renew(req.GetRenew(), req.User)
		reply(&pb.Response{})
	})
}

// A search for a range's leader may ask about other ranges too, once an answer has shown that the cluster version allows it.
func init() {
	serveInline[pb.Request_FindLeader](func(m *member, req *pb.Request, reply func(*pb.Response)) {
		others := req.GetFindLeader().GetOthers()
		m.store.Submit(req, func(resp *pb.Response) {
			m.store.LeadsAny(others, func(leads bool) {
				resp.ClusterVersion, resp.LeadsAnother = m.node.ClusterVersion(), leads
				reply(resp)
			})
		})
	})
}

// Membership, and what nodes ask each other.
func init() {
	serveOnAnyNode[pb.Request_Init]((*Node).found)
	serveOnAnyNode[pb.Request_Bootstrap]((*Node).bootstrap)
	serveInline[pb.Request_Hello](func(m *member, req *pb.Request, reply func(*pb.Response)) {
		m.clock.Observe(req.Clock)
		reply(&pb.Response{ClusterVersion: m.node.ClusterVersion(), Result: &pb.Response_Hello{Hello: m.node.hello()}})
	})
	serveInline[pb.Request_SnapshotChunk](func(m *member, req *pb.Request, reply func(*pb.Response)) {
		m.store.Submit(req, reply)
	})
	serveInTask[pb.Request_Lookup]((*member).serveLookup)
	serveInTask[pb.Request_GetNodeStatus](func(m *member, ctx context.Context, _ *pb.Request) (*pb.Response, error) {
		status, err := m.status(ctx)
		return &pb.Response{Result: &pb.Response_NodeStatus{NodeStatus: status}}, err
	})
	serveInTask[pb.Request_Trust](func(m *member, _ context.Context, req *pb.Request) (*pb.Response, error) {
		return &pb.Response{}, m.store.Trust(req.GetTrust())
	})
	serveInTask[pb.Request_Join](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return m.sponsor(ctx, req.GetJoin())
	})
	serveInTask[pb.Request_Report](func(_ *member, _ context.Context, _ *pb.Request) (*pb.Response, error) {
		return nil, pb.Errorf(pb.Code_INVALID, "a report is for the leader of the meta range")
	})
	serveInTask[pb.Request_Control](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		result, err := m.answerPeer(ctx, req.GetControl())
		return &pb.Response{Result: &pb.Response_Control{Control: result}}, err
	})
}

// Clocks.
func init() {
	serveInline[pb.Request_ReadClock](func(m *member, req *pb.Request, reply func(*pb.Response)) {
		reply(m.readClock(req.GetReadClock()))
	})
	serveInTask[pb.Request_GetClocks](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return m.clocks(ctx, req.GetGetClocks())
	})
	serveInTask[pb.Request_StepClock](func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return m.stepClock(ctx, req.GetStepClock())
	})
}

// Rewinds and freezes.
func init() {
	rewinds := func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return m.jobs.Handle(ctx, req)
	}
	serveInTask[pb.Request_StartRewind](rewinds)
	serveInTask[pb.Request_GetRewind](rewinds)
	serveInTask[pb.Request_CancelRewind](rewinds)
	serveInTask[pb.Request_ListRewinds](rewinds)
	serveInTask[pb.Request_PreviewRewind](rewinds)
	serveInTask[pb.Request_GetLeftKeys](rewinds)
	serveInTask[pb.Request_CountSlice](rewinds)
	serveInTask[pb.Request_UseCache](rewinds)

	freezes := func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return freezesOf(m).Handle(ctx, req)
	}
	serveInTask[pb.Request_AddFreeze](freezes)
	serveInTask[pb.Request_ReleaseFreeze](freezes)
	serveInTask[pb.Request_ListFreezes](freezes)
}
