package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/transport"
)

// explainEvery is how long a start goes on before Options.Waiting is told why.
const explainEvery = 5 * time.Second

// form makes the nodes a cluster unless they are one, and waits until they serve. It is told how many have run before.
func (c *Cluster) form(ctx context.Context, everStarted int) error {
	pool := transport.NewPool(c.options.Admin)
	defer pool.Close()
	c.trustFirst(ctx, pool, everStarted) // an earlier start may have been interrupted, and then Init needs the meta range
	settings := cmp.Or(c.options.Settings.CloneVT(), new(pb.Settings))
	settings.NoCounters = len(settings.Counters) == 0 && !c.options.Undeclared
	err := c.ask(ctx, pool, 0, &pb.Request{Op: &pb.Request_Init{Init: &pb.Init{
		Addresses: c.addresses, SplitKeys: c.options.SplitKeys, Settings: settings,
	}}})
	resumed := pb.Is(err, pb.Code_CONFLICT)
	if err != nil && !resumed {
		return fmt.Errorf("starting the cluster: %w", err)
	}
	if err := c.awaitMembers(ctx, pool, everStarted); err != nil {
		return err
	}
	if resumed && c.options.Settings.SizeVT() > 0 {
		first := slices.Index(c.addresses, c.Members()[0])
		return c.ask(ctx, pool, first, &pb.Request{Op: &pb.Request_Configure{Configure: &pb.Configure{Settings: c.options.Settings}}})
	}
	return nil
}

// awaitMembers waits until each node serves, or says that it has left the cluster.
func (c *Cluster) awaitMembers(ctx context.Context, pool *transport.Pool, everStarted int) error {
	explained, told := time.Now(), map[string]bool{}
	for i, address := range c.addresses {
		err := c.poll(ctx, i, func(ctx context.Context) bool {
			if i == 0 {
				c.trustFirst(ctx, pool, everStarted)
			}
			if c.answers(ctx, i, "/readyz") {
				return true
			}
			if h := send(ctx, pool, address, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}).GetHello(); h.GetCluster() != 0 && h.Node.Gone() {
				c.left = append(c.left, address)
				return true
			}
			if c.options.Waiting != nil && time.Since(explained) > explainEvery {
				c.explain(ctx, pool, told)
				explained = time.Now()
			}
			return false
		})
		if err != nil {
			return err
		}
	}
	if len(c.Members()) == 0 {
		return fmt.Errorf("every node in %s has left its cluster", c.options.Dir)
	}
	return nil
}

// explain passes on the problems of the first status that it gets, but for those in told.
func (c *Cluster) explain(ctx context.Context, pool *transport.Pool, told map[string]bool) {
	for _, address := range c.addresses {
		status := send(ctx, pool, address, &pb.Request{Op: &pb.Request_GetStatus{GetStatus: &pb.GetStatus{}}}).GetStatus()
		for _, p := range status.GetProblems() {
			if !p.Kind.Harmless() && !told[p.Message] {
				told[p.Message] = true
				c.options.Waiting(p.Message)
			}
		}
		if status != nil {
			return
		}
	}
}

// ask sends a request to node i until it arrives.
func (c *Cluster) ask(ctx context.Context, pool *transport.Pool, i int, req *pb.Request) error {
	var failure *pb.Error
	err := c.poll(ctx, i, func(ctx context.Context) bool {
		resp := send(ctx, pool, c.addresses[i], req)
		if resp == nil {
			return false
		}
		failure = resp.Error
		return !slices.Contains([]pb.Code{pb.Code_UNREACHABLE, pb.Code_INTERRUPTED, pb.Code_UNAVAILABLE}, failure.GetCode())
	})
	if failure != nil {
		return errors.Join(err, failure)
	}
	return err
}

// send returns the response, or nil if ctx ends first.
func send(ctx context.Context, pool *transport.Pool, address string, req *pb.Request) *pb.Response {
	req.TimeoutMs = uint32(startTimeout.Milliseconds())
	answer := make(chan *pb.Response, 1)
	pool.Send(address, req, func(resp *pb.Response) { answer <- resp })
	select {
	case resp := <-answer:
		return resp
	case <-ctx.Done():
		return nil
	}
}
