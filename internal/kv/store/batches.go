package store

import (
	"runtime"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/replica"
)

// A stream of batches costs a node far more than its share of the requests: every key is logged, stored, flushed
// and compacted several times over. On a node that is short of CPU, that makes every small request wait. So there
// the batches wait instead, and go in order at an even pace, which falls as the small requests grow in number.
//
// A batch waits before its range has seen it, so to the protocol it is only a slow message. None is refused, and
// none waits for long: a sender with more in flight than the pace needs gets more than the pace.

const (
	// A node with crowd small requests a second for each core, or more, lets through leastPace bytes of batches
	// a second for each core. With fewer, it lets through more in proportion.
	crowd     = 5000
	leastPace = 2 << 20
	// writeWeight is what a write costs besides its bytes.
	writeWeight = 100
	// A batch waits for at most longestHold, or a quarter of its time.
	longestHold = 500 * time.Millisecond
	// catchUp is how much of a pause in the stream may be made up for.
	catchUp = 5 * time.Millisecond
)

// batches is the queue of those that wait.
type batches struct {
	// pace is in bytes a second, or 0 for no limit. next is when it allows another batch.
	pace float64
	next time.Duration
	held []heldBatch
	// Past room bytes none waits, since they count against the memory for all requests.
	bytes, room int
}

type heldBatch struct {
	*replica.Request
	bytes          int
	arrived, until time.Duration
}

// batchPace returns the pace for a node that is short of CPU and has so many small requests a second.
func batchPace(small float64) float64 {
	if small == 0 {
		return 0
	}
	cores := float64(runtime.GOMAXPROCS(0))
	return cores * leastPace * max(1, cores*crowd/small)
}

// admit dispatches a request, unless it is a batch that should wait its turn. A transaction that depends on
// what it has read never waits, since it would lose more races and might hold up others.
func (s *Store) admit(q *replica.Request) {
	if q.Wide {
		q.Timeline.Enter(replica.Coordination, s.now())
		s.spreadOut(q)
		return
	}
	t := q.GetTxn()
	if t == nil || q.Meta || len(t.Then) < s.sizes.batchWrites || len(t.Conditions)+len(t.Reads) > 0 {
		if t != nil || q.GetGet() != nil {
			s.traffic.small++
		}
	} else if r := s.replicas.find(replica.FirstKey(q.Request)); s.batches.pace > 0 && r != nil && r.Leading() {
		s.batches.add(q, s.now())
		return
	}
	s.dispatch(q)
}

func (b *batches) add(q *replica.Request, now time.Duration) {
	q.Timeline.Enter(replica.Admission, now)
	t := q.GetTxn()
	h := heldBatch{q, t.SizeVT() + writeWeight*len(t.Then), now, now + min(longestHold, patience(q.Request)/4)}
	b.held, b.bytes = append(b.held, h), b.bytes+h.bytes
	// They leave in order, so those ahead must not outstay this one.
	for i := len(b.held) - 2; i >= 0 && b.held[i].until > h.until; i-- {
		b.held[i].until = h.until
	}
}

// due returns when the first batch may go. There must be one.
func (b *batches) due() time.Duration {
	if b.pace == 0 || b.bytes > b.room {
		return 0
	}
	return min(b.next, b.held[0].until)
}

// release passes on the batches whose time has come, each with what is left of its timeout.
func (b *batches) release(now time.Duration, dispatch func(*replica.Request)) {
	for len(b.held) > 0 && b.due() <= now {
		h := b.held[0]
		b.held[0], b.held, b.bytes = heldBatch{}, b.held[1:], b.bytes-h.bytes
		if b.pace > 0 {
			takes := time.Duration(float64(h.bytes) / b.pace * float64(time.Second))
			b.next = min(max(b.next, now-catchUp)+takes, now+longestHold)
		}
		if waited := uint32((now - h.arrived).Milliseconds()); waited > 0 && h.TimeoutMs > 0 {
			left := h.TimeoutMs - min(waited, h.TimeoutMs-1)
			h.Request.Request = &pb.Request{Clock: h.Clock, TimeoutMs: left, Pinned: h.Pinned, User: h.User, Op: h.Op}
		}
		dispatch(h.Request)
	}
}
