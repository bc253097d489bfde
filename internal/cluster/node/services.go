package node

import (
	"context"
	"slices"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// A feature joins the node from an init function in its own file. It registers a service if it has state or
// background work, and a handler for each kind of request that it serves.

// service is a part of a member that lives as long as the membership. Any of its functions may be nil.
type service struct {
	// open creates the service's state. The router, the records and the store exist, and no request has arrived.
	// It must not rely on another service, nor start a task.
	open func(*member) error
	// start is for a service that starts its tasks itself, and only if it needs any. It must not block.
	start func(*member)
	// run is the service's own task. It must return once m.ctx ends.
	run func(*member)
	// close runs once every service's task has returned, and before the store closes.
	close func(*member)
}

var services []service

func register(s service) { services = append(services, s) }

// openServices opens every service, or else leaves none open.
func (m *member) openServices() error {
	for i, s := range services {
		if s.open == nil {
			continue
		}
		if err := s.open(m); err != nil {
			m.closeServices(services[:i])
			return err
		}
	}
	return nil
}

// runServices returns once the membership has ended and every service is closed.
func (m *member) runServices() {
	tasks := sched.NewGroup(m.rt)
	for _, s := range services {
		if s.start != nil {
			s.start(m)
		}
		if s.run != nil {
			tasks.Go(func() { s.run(m) })
		}
	}
	newReporter(m).run()
	tasks.Wait()
	m.refusal.CompareAndSwap(nil, pb.Errorf(pb.Code_UNREACHABLE, "the node is stopping"))
	m.closeServices(services)
}

// closeServices closes those that were opened, and then the ones that were made before the store because it calls them.
func (m *member) closeServices(opened []service) {
	for _, s := range slices.Backward(opened) {
		if s.close != nil {
			s.close(m)
		}
	}
	m.coordinator.Close()
	m.jobs.Close()
}

// handler serves one kind of request, in one of three ways. A kind that a range serves needs none.
type handler struct {
	inline    func(*member, *pb.Request, func(*pb.Response))
	inTask    func(*member, context.Context, *pb.Request) (*pb.Response, error)
	onAnyNode func(*Node, *pb.Request, func(*pb.Response))
}

var handlers kinds.Table[handler]

// serveInline registers a handler that never blocks. It replies once, then or later.
func serveInline[Op any](f func(m *member, req *pb.Request, reply func(*pb.Response))) {
	kinds.Set[Op](&handlers, handler{inline: f})
}

// serveInTask registers a handler that may block until ctx ends. With Request.Meta, the request goes to the meta leader's controller instead.
func serveInTask[Op any](f func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error)) {
	kinds.Set[Op](&handlers, handler{inTask: func(m *member, ctx context.Context, req *pb.Request) (*pb.Response, error) {
		return m.withTickets(ctx, req, func(ctx context.Context) (*pb.Response, error) {
			return m.node.audit.Serve(ctx, req, func(ctx context.Context) (*pb.Response, error) { return f(m, ctx, req) })
		})
	}})
}

// serveOnAnyNode is serveInTask for a node that need not belong to a cluster.
func serveOnAnyNode[Op any](f func(n *Node, ctx context.Context, req *pb.Request) (*pb.Response, error)) {
	kinds.Set[Op](&handlers, handler{onAnyNode: func(n *Node, req *pb.Request, reply func(*pb.Response)) {
		n.serve(n.ctx, req, reply, func(ctx context.Context, req *pb.Request) (*pb.Response, error) {
			return n.audit.Serve(ctx, req, func(ctx context.Context) (*pb.Response, error) { return f(n, ctx, req) })
		})
	}})
}
