package etcdapi

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/transport"
)

// A caller that stops sending its request, or taking its answers, loses the memory that they hold, as in Ebb's own protocol.

type interruptKey struct{}

// Begin returns the context for a new call. gRPC reads the request under it, so ending it interrupts a read.
func Begin(ctx context.Context) context.Context {
	ctx, interrupt := context.WithCancel(ctx)
	return context.WithValue(ctx, interruptKey{}, interrupt)
}

// watch calls look at each sweep, until stop is called.
func watch(look func()) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	first := time.AfterFunc(transport.SweepEvery, func() { // few last this long
		for look(); ; look() {
			select {
			case <-ctx.Done():
				return
			case <-time.After(transport.SweepEvery):
			}
		}
	})
	return func() { first.Stop(); cancel() }
}

// watchRequest interrupts a call whose request stops arriving. pieces counts its progress.
// While the connection delivers, the call may only be waiting for its turn, so it stays unless others need its memory.
func (c *acceptedConn) watchRequest(ctx context.Context, memory *transport.Memory, pieces *atomic.Uint64) (stop func()) {
	var silence, withholding transport.Stillness
	return watch(func() {
		silent, withheld := silence.Look(&c.reads, true), withholding.Look(pieces, true)
		if !memory.ShortForRequests() {
			withheld = min(withheld, silent)
		}
		if transport.Stalled(silent, withheld) {
			ctx.Value(interruptKey{}).(context.CancelFunc)()
		}
	})
}

// watchAnswer closes the connection if it takes no answers while others need their memory.
func (c *acceptedConn) watchAnswer(memory *transport.Memory) (stop func()) {
	var untaken transport.Stillness
	return watch(func() {
		if memory.Hoarded(untaken.Look(&c.dataOut, true)) {
			_ = c.Close()
		}
	})
}
