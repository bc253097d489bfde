package bulk

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/ebbkv/ebb/internal/base/inflight"
)

// These are the bounds for a small cluster. The first is also that for any one range.
const (
	flightBytes = 8 << 20
	maxInFlight = 128
)

// flight bounds the batches on their way, by memory and by what the link carries. The zero value is ready.
type flight struct {
	// more is how many times over the bounds are raised.
	more int
	// ranges has a semaphore for the first key of each range.
	ranges sync.Map
	// next is held by the one batch that may wait for room.
	next sync.Mutex

	mu             sync.Mutex
	batches, bytes int
	link           inflight.Limit
	// room is closed when a batch has arrived.
	room chan struct{}
}

// enter waits until a batch may be sent. One of any size may go alone.
func (f *flight) enter(ctx context.Context, rangeStart string, size int) (arrived func(), _ error) {
	stored, _ := f.ranges.LoadOrStore(rangeStart, semaphore.NewWeighted(flightBytes))
	inRange, weight := stored.(*semaphore.Weighted), int64(min(size, flightBytes))
	if err := inRange.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	f.next.Lock()
	defer f.next.Unlock()
	f.mu.Lock()
	defer f.mu.Unlock()
	for ctx.Err() == nil && f.batches > 0 && (f.batches >= min((1+f.more)*maxInFlight, f.link.Get()) || f.bytes+size > (1+f.more)*flightBytes) {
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
		inRange.Release(weight)
		return nil, err
	}
	f.batches, f.bytes = f.batches+1, f.bytes+size
	among, began := f.batches, time.Now()
	return func() {
		inRange.Release(weight)
		f.mu.Lock()
		defer f.mu.Unlock()
		f.link.Arrived(among, time.Since(began))
		if f.batches, f.bytes = f.batches-1, f.bytes-size; f.room != nil {
			close(f.room)
			f.room = nil
		}
	}, nil
}
