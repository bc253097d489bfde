package transport

import (
	"context"
	"runtime"
	"runtime/metrics"
	"time"
)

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
