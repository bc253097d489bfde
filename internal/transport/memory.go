package transport

import (
	"context"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Memory is what a node may hold for its callers and neighbours, in any protocol.
type Memory struct {
	// The memory held by requests being served, and by responses that callers have yet to take.
	// They are apart so that callers who do not read cannot stop the others from writing.
	requests, responses budget
	// Large messages have memory of their own, so that none shuts out the small ones.
	clientGate, nodeGate, packetGate *gate
	refused                          atomic.Uint64
}

// NewMemory allows about so many bytes for small requests and for responses, three quarters as
// much again for large requests, and half as much for large packets.
func NewMemory(bytes int64) *Memory {
	m := &Memory{clientGate: newGate(bytes / 2), nodeGate: newGate(bytes / 4), packetGate: newGate(bytes / 2)}
	m.requests.limit, m.responses.limit = bytes/2, bytes/2
	return m
}

// Held returns the bytes now held.
func (m *Memory) Held() int64 {
	return m.requests.used.Load() + m.responses.used.Load() + m.clientGate.held.Load() + m.nodeGate.held.Load() + m.packetGate.held.Load()
}

// ShortForRequests reports whether clients' requests hold over half of the room for their size, or one waits for room.
func (m *Memory) ShortForRequests() bool {
	large := m.clientGate
	return m.requests.used.Load() > m.requests.limit/2 || large.held.Load() > large.limit/2 || large.waiting.used.Load() > 0
}

// Refused returns how many requests have been refused for want of memory.
func (m *Memory) Refused() uint64 { return m.refused.Load() }

// ErrNoMemory refuses a request that may be sent again.
var ErrNoMemory = pb.Errorf(pb.Code_OVERLOADED, "the node is out of memory for requests")

// Grant is the memory that one request holds. The zero value holds none.
type Grant struct {
	cost int64
	gate *gate // nil for a small request
}

// Admit reserves memory for the request of a client that sends it unasked, or says why not. It waits only for a large one.
func (m *Memory) Admit(ctx context.Context, bytes int) (Grant, *pb.Error) {
	return m.admit(ctx, false, bytes, patience{time.Second, maxUnasked})
}

// Nodes finish the work that clients have started, so clients must not crowd them out. If they
// shared a gate, two coordinators could each hold the room that the other's prepare needs.
func (m *Memory) admit(ctx context.Context, node bool, bytes int, p patience) (Grant, *pb.Error) {
	if most := max(keys.MaxTxnBytes*5/4, m.requests.limit/2); !node && int64(bytes) > most {
		return Grant{}, pb.Errorf(pb.Code_LIMIT, "the request has %d bytes; the limit is %d MiB for a transaction and, with this node's memory, %d MiB for any request",
			bytes, keys.MaxTxnBytes>>20, most>>20)
	}
	// A request is held decoded and again as a log entry, along with its bookkeeping.
	g := Grant{cost: int64(2*bytes + 1<<10)}
	large, slack := m.clientGate, int64(0)
	if node {
		large, slack = m.nodeGate, m.requests.limit/2
	}
	if bytes > maxUnasked {
		g.gate = large
	}
	if g.gate != nil && g.gate.enter(ctx, g.cost, p) || g.gate == nil && m.requests.take(g.cost, slack) {
		return g, nil
	}
	m.refused.Add(1)
	return Grant{}, ErrNoMemory
}

// Release gives a request's memory back.
func (m *Memory) Release(g Grant) {
	if g.gate != nil {
		g.gate.leave(g.cost)
	} else {
		m.requests.used.Add(-g.cost)
	}
}

const (
	// SmallResponse is the size below which a response is never refused.
	SmallResponse = 4 << 10
	// maxBacklog is how many bytes of responses may wait for one connection before its larger reads are refused.
	maxBacklog = 64 << 20
)

// RoomToAnswer reports whether an answer may take up more bytes, on a connection for which backlog bytes wait.
// If not, it counts a refusal.
func (m *Memory) RoomToAnswer(bytes, backlog int64) bool {
	if backlog < maxBacklog && m.responses.fits(m.responses.used.Load(), bytes, 0) {
		return true
	}
	m.refused.Add(1)
	return false
}

// GrowAnswer reserves more bytes for an answer that is being read, and holds some already. It may pass the limit only while
// the others take up under half of it, so of several large ones all but one give way. If not, it counts a refusal.
func (m *Memory) GrowAnswer(held, more int64) bool {
	if b := &m.responses; b.fits(b.used.Add(more)-more-held, held+more, 0) {
		return true
	}
	m.responses.used.Add(-more)
	m.refused.Add(1)
	return false
}

// HoldAnswer counts bytes of responses, or gives them back if they are negative.
func (m *Memory) HoldAnswer(bytes int64) { m.responses.used.Add(bytes) }

// LargestAnswer is the most that one answer may take up.
func (m *Memory) LargestAnswer() int64 { return max(keys.MaxTxnBytes, m.responses.limit) }

// budget counts bytes in use against a limit.
type budget struct {
	limit int64
	used  atomic.Int64
}

// fits reports whether n bytes beside those used would pass the limit by at most slack. Small users never
// keep a large one out for good: under half full, any size is let in.
func (b *budget) fits(used, n, slack int64) bool { return used+n <= b.limit+slack || used <= b.limit/2 }

// take reserves n bytes if they fit.
func (b *budget) take(n, slack int64) bool {
	if !b.fits(b.used.Add(n)-n, n, slack) {
		b.used.Add(-n)
		return false
	}
	return true
}

// gate lets large messages in, in order of arrival, before they are read. If they were only refused,
// a newcomer would always beat one that had backed off. One that is over the limit goes in alone.
type gate struct {
	limit int64
	room  *semaphore.Weighted
	// waiting is what the messages that wait hold meanwhile.
	waiting budget
	held    atomic.Int64
}

// patience is how long a message may wait at a gate, and how many bytes it holds meanwhile.
type patience struct {
	wait  time.Duration
	bytes int64
}

const (
	maxGateWait = 10 * time.Second
	// offerBytes is about what an offer holds while it waits.
	offerBytes = 32 << 10
)

func patienceOf(offer *pb.Transfer) patience {
	return patience{min(time.Duration(offer.WaitMs)*time.Millisecond, maxGateWait), offerBytes}
}

func newGate(limit int64) *gate {
	return &gate{limit: limit, room: semaphore.NewWeighted(limit), waiting: budget{limit: limit / 2}}
}

func (g *gate) enter(ctx context.Context, cost int64, p patience) bool {
	if weight := min(cost, g.limit); !g.room.TryAcquire(weight) {
		if !g.waiting.take(p.bytes, 0) {
			return false
		}
		defer g.waiting.used.Add(-p.bytes)
		ctx, cancel := context.WithTimeout(ctx, p.wait)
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

const (
	// heapWait is the longest that a large message waits for the heap. Some of the heap may be held for
	// other nodes, which may be waiting for this very message.
	heapWait  = time.Second
	heapPause = 50 * time.Millisecond
)

// awaitHeap waits until the heap can take so many more bytes within the process's memory limit.
//
// The gates count a message only while it is served, but its copies outlive it as memtables and garbage.
// Nor does the collector slow down whoever makes them: having no pointers, they give it no work.
func awaitHeap(ctx context.Context, bytes int64) {
	for end := now() + heapWait; heapRoom() < bytes && now() < end && ctx.Err() == nil; {
		if runtime.GC(); heapRoom() < bytes {
			time.Sleep(heapPause)
		}
	}
}

func heapRoom() int64 {
	samples := []metrics.Sample{{Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	metrics.Read(samples)
	return int64(samples[0].Value.Uint64()) - int64(samples[1].Value.Uint64())
}
