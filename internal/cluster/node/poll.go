package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// activeNodes returns the nodes that have not left the cluster, this one among them.
func (m *member) activeNodes() []*pb.Node {
	return slices.DeleteFunc(slices.Clone(m.known.Load().Nodes), (*pb.Node).Gone)
}

// poll sends a request to all of nodes at once, and passes the answers to take, one at a time, until that has
// enough. It waits for one last node no longer than straggler.
func (m *member) poll(ctx context.Context, nodes []*pb.Node, req *pb.Request, straggler time.Duration, take func(*pb.Node, *pb.Response) (enough bool)) {
	ctx, cancel := m.rt.WithTimeout(ctx, min(callTimeout+time.Duration(len(nodes))*route.ConnectShare, m.rt.Remaining(ctx)/2))
	defer cancel()
	var mu sync.Mutex
	ended, progress, calls := 0, m.rt.NewSignal(), sched.NewGroup(m.rt)
	for _, n := range nodes {
		calls.Go(func() {
			resp, err := m.router.Node(ctx, n.Id, req)
			mu.Lock()
			defer mu.Unlock()
			if err == nil && take(n, resp) {
				cancel()
			}
			if ended++; ended >= len(nodes)-1 {
				progress.Notify()
			}
		})
	}
	for wait := sched.Forever; len(nodes) > 0 && progress.Wait(ctx, wait); wait = straggler {
		mu.Lock()
		all := ended == len(nodes)
		mu.Unlock()
		if all {
			break
		}
	}
	cancel()
	calls.Wait()
}
