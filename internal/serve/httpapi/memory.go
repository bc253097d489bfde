package httpapi

import (
	"cmp"
	"context"
	"sync"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

// copies is how often an answer's data is in memory at once: as it arrived, as JSON, and in the encoder's buffer.
const copies = 3

// loan is the part of the node's memory that one answer holds until it has been sent. It is safe for concurrent use.
type loan struct {
	memory *transport.Memory

	mu sync.Mutex
	// held is what the node has granted of wanted. The rest is too little to ask for.
	wanted, held int64
	refusal      error
}

// cover reserves room for more data, or returns why the answer must be given up.
func (l *loan) cover(bytes int) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wanted += copies * int64(bytes)
	switch more := l.wanted - l.held; {
	case more < pieceBytes || l.refusal != nil:
	case l.memory.GrowAnswer(l.held, more):
		l.held = l.wanted
	default:
		l.refusal = transport.ErrNoMemory
	}
	return l.refusal
}

// explain returns the error of a read, or the refusal that ended it.
func (l *loan) explain(err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(l.cover(0), err)
}

// repay gives the memory back. A response that arrives later is not counted.
func (l *loan) repay() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.memory.HoldAnswer(-l.held)
	l.held, l.refusal = 0, transport.ErrNoMemory
}

// metered returns a context for a read that gathers many responses, whose sizes nobody knows beforehand.
// Each is covered as it arrives, and the read ends at the first that cannot be.
// Pages that were read ahead would take the room of other callers, so they are read one at a time.
func (c *call) metered() context.Context {
	ctx, cancel := context.WithCancel(route.WithNarrow(c.ctx))
	return route.WithPermits(ctx, &meter{&c.Permits, &c.loan, cancel})
}

// coverGroups returns a context for one aggregate, whose groups the loan covers as they grow.
func (l *loan) coverGroups(ctx context.Context) context.Context {
	covered := 0
	return rows.WithRoom(ctx, func(bytes int) error {
		if most := l.memory.LargestAnswer(); int64(bytes) > most {
			return pb.Errorf(pb.Code_LIMIT, "the groups take more than the %d MiB that this node has for one answer; "+
				"group by something shorter or coarser, or use `ebb scan`", most>>20)
		}
		more := max(bytes-covered, 0)
		covered += more
		return l.cover(more)
	})
}

// CoverGroups counts the groups of one aggregate that is made with the context against a node's memory, until repay is called.
func CoverGroups(ctx context.Context, memory *transport.Memory) (_ context.Context, repay func()) {
	l := &loan{memory: memory}
	return l.coverGroups(ctx), l.repay
}

// meter stands in for a call's permits, since those are shown every response.
type meter struct {
	*transport.Permits
	loan   *loan
	cancel context.CancelFunc
}

func (m *meter) Learn(response *pb.Response) {
	if m.Permits.Learn(response); m.loan.cover(response.SizeVT()) != nil {
		m.cancel()
	}
}
