package timekeep

import (
	"context"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Order is what a task needs in order to commit like a write: a Round before it stamps, and AwaitCover before it says so.
type Order interface {
	// Round waits for a round that leaves after the call. heard is at or above every write that the keepers had covered by then,
	// and at or above the node's clock as it was. The clock has now passed it.
	Round(ctx context.Context) (heard int64, epoch *pb.Epoch, err error)
	// AwaitCover returns once every write that has yet to begin will be stamped above a timestamp.
	AwaitCover(ctx context.Context, at int64) error
}

// Round implements [Order].
func (r *Rounds) Round(ctx context.Context) (heard int64, epoch *pb.Epoch, err error) {
	last, err := r.await(ctx, waiter{})
	return last.highest, last.epoch, err
}

// AwaitCover implements [Order].
func (r *Rounds) AwaitCover(ctx context.Context, at int64) error {
	if r.Covered(at) {
		return nil
	}
	_, err := r.await(ctx, waiter{cover: at})
	return err
}

func (r *Rounds) await(ctx context.Context, w waiter) (result, error) {
	var last result
	var err error
	ended := r.Runtime.NewSignal()
	r.wait(w, func(got result, failure error) {
		last, err = got, failure
		ended.Notify()
	})
	// Only retries are left to the loop, so that a node whose loop hangs on its disk can still tell the time.
	r.Clock.Tick()
	r.Flush()
	if !ended.Wait(ctx, flightLife) {
		return result{}, r.Unavailable()
	}
	return last, err
}
