package bulk

import (
	"context"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/inflight"
)

const (
	flightBytes = 8 << 20
	maxInFlight = 128
)

// flight bounds the batches on their way, by memory and by what the link carries. The zero value is ready.
type flight struct {
	mu             sync.Mutex
	batches, bytes int
	link           inflight.Limit
	// room is closed when a batch has arrived.
	room chan struct{}
}

// enter waits until a batch may be sent. One of any size may go alone. It is for one goroutine.
func (f *flight) enter(ctx context.Context, size int) (arrived func(), _ error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for ctx.Err() == nil && f.batches > 0 && (f.batches >= min(maxInFlight, f.link.Get()) || f.bytes+size > flightBytes) {
		room := make(chan struct{})
		f.room = room
		f.mu.Unlock()
		select {
		case <-room:
		case <-ctx.Done():
		}
		f.mu.Lock()
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	f.batches, f.bytes = f.batches+1, f.bytes+size
	among, began := f.batches, time.Now()
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		f.link.Arrived(among, time.Since(began))
		if f.batches, f.bytes = f.batches-1, f.bytes-size; f.room != nil {
			close(f.room)
			f.room = nil
		}
	}, nil
}
