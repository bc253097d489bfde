package node

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/fair"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// maxServing bounds the requests that are not the store's, which has its own bounds.
	maxServing = 8192
	// defaultTimeout is for a request that names none.
	defaultTimeout = 2 * time.Minute
	// replyTime is what a response needs to reach its sender.
	replyTime = 25 * time.Millisecond
	// callTimeout bounds one small call to another node.
	callTimeout = 2 * time.Second
)

// Handle serves any request, which the caller has authorized. It never blocks. It calls done once,
// perhaps inline, and done must not block.
func (n *Node) Handle(req *pb.Request, done func(*pb.Response)) {
	if m := n.relayFor(req); m != nil {
		m.router.Relay(req, m.withNewDate(req, m.datingRefusals(done)))
		return
	}
	m, err := n.admit(req)
	if err != nil {
		if way := n.wayOn(req); way != nil {
			done(&pb.Response{Id: req.Id, Result: &pb.Response_Lookup{Lookup: way}})
			return
		}
		// No clock goes with a refusal: the sender may belong to another cluster.
		done(&pb.Response{Id: req.Id, Error: pb.AsError(err)})
		return
	}
	id, cluster := req.Id, req.Cluster
	if m == nil && req.GetHello() != nil { // nor with the answer to a stranger's greeting
		greeting := &pb.Response{Id: id, Result: &pb.Response_Hello{Hello: n.hello()}}
		if req.Cluster == greeting.GetHello().Cluster {
			greeting.ClusterVersion = n.ClusterVersion()
		}
		done(greeting)
		return
	}
	reply := func(resp *pb.Response) {
		resp.Id, resp.Clock = id, max(resp.Clock, n.clock.Now())
		if resp.Date = route.NoDate; m != nil {
			resp.Date = m.router.Date()
			m.store.Advise(resp)
			m.tellOfErasures(cluster, resp)
		}
		done(resp)
	}
	if m != nil {
		reply = timed(m.rt, req, m.withNewDate(req, reply))
		if err := cmp.Or(m.checkMayJudge(req), m.policy().CheckRestoredIn(req), m.router.Admit(req)); err != nil {
			reply(pb.Failure(err))
			return
		}
		if t := req.GetTxn(); t != nil {
			keys.NotePremises(t, !req.Meta)
		}
		n.audit.NoteRequest(req)
		reply = m.inOrder(req, reply)
		if user := fair.UserOf(req); user != "" {
			m.queues.Submit(user, req, reply)
			return
		}
	}
	n.dispatch(m, req, reply)
}

// timed has the answer say how long the node took, for a job's stopwatch. Gets and transactions are spared the cost.
func timed(rt sched.Runtime, req *pb.Request, reply func(*pb.Response)) func(*pb.Response) {
	if req.GetGet() != nil || req.GetTxn() != nil {
		return reply
	}
	began := rt.Mono()
	return func(resp *pb.Response) {
		resp.TookUs = uint32((rt.Mono() - began).Microseconds())
		reply(resp)
	}
}

// dispatch gives an admitted request to its handler.
func (n *Node) dispatch(m *member, req *pb.Request, reply func(*pb.Response)) {
	switch h := handlers.For(req); {
	case h.inline != nil:
		h.inline(m, req, reply)
	case h.inTask != nil:
		n.serve(m.ctx, req, reply, func(ctx context.Context, req *pb.Request) (*pb.Response, error) {
			if req.Meta && !req.GetLookup().GetPacked() { // the cache packs routes
				return m.control.Handle(ctx, req)
			}
			return h.inTask(m, ctx, req)
		})
	case h.onAnyNode != nil:
		h.onAnyNode(n, req, reply)
	default:
		if cancel := req.GetCancelTxn(); cancel != nil { // its range may have passed the transaction on
			m.coordinator.Cancel(cancel, req.User)
		}
		m.store.Submit(req, reply)
	}
}

// relayFor returns the node's membership if it is to pass a request on to another node of its cluster.
func (n *Node) relayFor(req *pb.Request) *member {
	if !req.Relay {
		return nil
	}
	if m, err := n.active(); err == nil && req.Cluster == m.cluster && req.Node != m.id {
		return m
	}
	return nil
}

// admit checks that a request is meant for this node and well formed. It returns no member for
// the requests that any node answers, whatever its cluster.
func (n *Node) admit(req *pb.Request) (*member, error) {
	if req.Node == 0 && kinds.Of(req).Service == kinds.AnyNode {
		return nil, nil
	}
	m, err := n.active()
	switch {
	case err != nil:
		return nil, err
	case req.Cluster != 0 && req.Cluster != m.cluster:
		return nil, pb.Errorf(pb.Code_WRONG_NODE, "%s belongs to cluster %016x, not %016x", n.cfg.Address, m.cluster, req.Cluster)
	case req.Node != 0 && req.Node != m.id:
		return nil, pb.Errorf(pb.Code_WRONG_NODE, "%s is node %d, not node %d", n.cfg.Address, m.id, req.Node)
	case m.hasMissedErasures(req):
		return nil, pb.Errorf(pb.Code_WRONG_NODE, "%s has missed an erasure or a recovery that this client has heard of", n.cfg.Address)
	}
	return m, kinds.Check(req)
}

// wayOn lets a node that was decommissioned while it ran still name the nodes that remain, for it may
// be the only one that a long-lived client knows.
func (n *Node) wayOn(req *pb.Request) *pb.LookupResult {
	m := n.member.Load()
	if m == nil || m.store == nil || m.self().State != pb.Node_REMOVED ||
		req.GetLookup() == nil || req.GetLookup().Span != nil || req.Cluster != 0 && req.Cluster != m.cluster {
		return nil
	}
	return m.describeCluster(req.GetLookup())
}

// serve gives a request a task, and nine tenths of its time, so that the reason for a failure still reaches the sender.
// Its changes expire when that time is up on the cluster's clock, even if this machine's has stood still.
func (n *Node) serve(life context.Context, req *pb.Request, reply func(*pb.Response), f func(context.Context, *pb.Request) (*pb.Response, error)) {
	if n.serving.Add(1) > maxServing {
		n.serving.Add(-1)
		reply(pb.Failure(pb.Errorf(pb.Code_OVERLOADED, "the node is serving its limit of %d cluster requests", maxServing)))
		return
	}
	timeout := cmp.Or(time.Duration(req.TimeoutMs)*time.Millisecond, defaultTimeout)
	life, forget := n.untilAbandoned(life, req)
	n.tasks.Go(func() {
		defer forget()
		defer n.serving.Add(-1)
		ctx, cancel := n.cfg.Runtime.WithTimeout(life, timeout-max(timeout/10, min(timeout/2, replyTime)))
		defer cancel()
		if req.Serial != 0 && req.GetInit() == nil {
			// The request's date may be as old as TryLife.
			ctx = route.WithOrigin(ctx, &route.Origin{Expires: route.DateOf(req) + (route.TryLife + timeout).Microseconds()})
		}
		resp, err := f(ctx, req)
		switch {
		case err == nil:
			reply(resp)
		case life.Err() != nil:
			reply(pb.Failure(pb.Errorf(pb.Code_INTERRUPTED, "the node is stopping")))
		case errors.Is(err, context.DeadlineExceeded) && pb.AsError(err).Code == pb.Code_INTERNAL:
			reply(pb.Failure(pb.Errorf(pb.Code_UNAVAILABLE, "the node was too busy to serve the request in time")))
		default:
			reply(pb.Failure(err))
		}
	})
}
