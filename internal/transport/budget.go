package transport

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// budget counts bytes in use against a limit.
type budget struct {
	limit int64
	used  atomic.Int64
}

// take reserves n bytes, unless that would pass the limit by more than slack. Small users never
// keep a large one out for good: under half full, any size is let in.
func (b *budget) take(n, slack int64) bool {
	if used := b.used.Add(n); used > b.limit+slack && used-n > b.limit/2 {
		b.used.Add(-n)
		return false
	}
	return true
}

func (b *budget) give(n int64) { b.used.Add(-n) }

const (
	// largeRequest is the size above which a request goes through a gate. gRPC reads a smaller one whole in any case.
	largeRequest = streamWindow
	// A request waits there for gateWait, or as long as its caller says, up to maxGateWait.
	gateWait, maxGateWait = time.Second, 10 * time.Second
	// idleStream is about what a request costs until it is sent.
	idleStream = 32 << 10
)

// gate lets large requests in, in order of arrival, before they are read. If they were only refused,
// a newcomer would always beat one that had backed off. One that is over the limit goes in alone.
type gate struct {
	limit int64
	room  *semaphore.Weighted
	// buffered is what gRPC may have read for the requests that wait.
	buffered budget
	held     atomic.Int64
}

func newGate(limit int64) *gate {
	return &gate{limit: limit, room: semaphore.NewWeighted(limit), buffered: budget{limit: limit / 2}}
}

func (g *gate) enter(ctx context.Context, cost int64) bool {
	if weight := min(cost, g.limit); !g.room.TryAcquire(weight) {
		wait, early := gateWait, int64(streamWindow)
		if ms, ok := numberIn(ctx, waitHeader); ok {
			wait, early = time.Duration(min(int64(ms), maxGateWait.Milliseconds()))*time.Millisecond, idleStream
		}
		if !g.buffered.take(early, 0) {
			return false
		}
		defer g.buffered.give(early)
		ctx, cancel := context.WithTimeout(ctx, wait)
		defer cancel()
		if g.room.Acquire(ctx, weight) != nil {
			return false
		}
	}
	awaitHeap(ctx, cost)
	g.held.Add(cost)
	return true
}

func (g *gate) leave(cost int64) {
	g.held.Add(-cost)
	g.room.Release(min(cost, g.limit))
}

// grant is the memory that one request holds. The zero value holds none.
type grant struct {
	cost int64
	gate *gate // nil for a small request
}

var errOverloaded = pb.Errorf(pb.Code_OVERLOADED, "the node is out of memory for requests")

// admit reserves memory for a request, or says why not. It waits only for a large one.
//
// Nodes finish the work that clients have started, so clients must not crowd them out. If they
// shared a gate, two coordinators could each hold the room that the other's prepare needs.
func (s *Service) admit(ctx context.Context, caller Caller, bytes int) (grant, *pb.Error) {
	if most := max(keys.MaxTxnBytes*5/4, s.requests.limit/2); !caller.node && int64(bytes) > most {
		return grant{}, pb.Errorf(pb.Code_LIMIT, "the request has %d bytes; the limit is %d MiB for a transaction and, with this node's memory, %d MiB for any request",
			bytes, keys.MaxTxnBytes>>20, most>>20)
	}
	// A request is held decoded and again as a log entry, along with its bookkeeping.
	g := grant{cost: int64(2*bytes + 1<<10)}
	large, slack := s.clientGate, int64(0)
	if caller.node {
		large, slack = s.nodeGate, s.requests.limit/2
	}
	if bytes > largeRequest {
		g.gate = large
	}
	if g.gate != nil && g.gate.enter(ctx, g.cost) || g.gate == nil && s.requests.take(g.cost, slack) {
		return g, nil
	}
	s.refused.Add(1)
	return grant{}, errOverloaded
}

func (s *Service) release(g grant) {
	if g.gate != nil {
		g.gate.leave(g.cost)
	} else {
		s.requests.give(g.cost)
	}
}
