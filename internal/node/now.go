package node

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/hlc"
	"github.com/ebbkv/ebb/internal/keys"
	"github.com/ebbkv/ebb/internal/meta"
	"github.com/ebbkv/ebb/internal/pb"
	"github.com/ebbkv/ebb/internal/sched"
)

const (
	// stragglerWait is how long one last node is waited for.
	stragglerWait = 50 * time.Millisecond
	// clockSpread is more than the clocks of nodes that have been in touch can differ.
	clockSpread = 2 * hlc.MaxOffset * time.Microsecond
)

// now returns a timestamp at or above every acknowledged write.
//
// Such a write has moved the clocks of two nodes, so the highest clock among all nodes but one will
// do. If more are silent they may be a range's majority, and the ranges' leaders are asked instead.
// If some range has none, the rest must still be readable: a majority of nodes then waits out the
// spread of the clocks.
func (m *member) now(ctx context.Context) (int64, error) {
	nodes := slices.DeleteFunc(slices.Clone(m.known.Load().Nodes), meta.Gone)
	heard := m.swapClocks(ctx, nodes)
	if silent := len(nodes) - len(heard); silent > 1 {
		until := m.rt.Mono() + clockSpread
		leaders, cancel := m.rt.WithTimeout(ctx, 2*clockSpread)
		defer cancel()
		resp, err := m.router.Node(leaders, m.id, &pb.Request{Op: &pb.Request_Instant{Instant: &pb.Instant{Spans: []*pb.Span{keys.All()}}}})
		if err != nil && (silent >= len(heard) || !sched.Sleep(ctx, m.rt, max(0, until-m.rt.Mono()))) {
			return 0, pb.Errorf(pb.Code_UNAVAILABLE, "only %d of %d nodes answer, so the latest write cannot be known: %v", len(heard), len(nodes), err)
		}
		m.clock.Forward(resp.GetAt())
	}
	// The second round makes every later write, from any client, come after the answer.
	at := m.clock.Now()
	m.swapClocks(ctx, heard)
	return at, nil
}

// swapClocks moves this node's clock and those of nodes up to each other, and returns the nodes that answered.
func (m *member) swapClocks(ctx context.Context, nodes []*pb.Node) (heard []*pb.Node) {
	ctx, cancel := m.rt.WithTimeout(ctx, callTimeout)
	defer cancel()
	var mu sync.Mutex
	ended, progress, calls := 0, m.rt.NewSignal(), sched.NewGroup(m.rt)
	for _, n := range nodes {
		calls.Go(func() {
			_, err := m.router.Node(ctx, n.Id, &pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}})
			mu.Lock()
			defer mu.Unlock()
			if err == nil {
				heard = append(heard, n)
			}
			if ended++; ended >= len(nodes)-1 {
				progress.Notify()
			}
		})
	}
	for wait := sched.Forever; progress.Wait(ctx, wait); wait = stragglerWait {
		mu.Lock()
		all := ended == len(nodes)
		mu.Unlock()
		if all {
			break
		}
	}
	cancel()
	calls.Wait()
	return heard
}
