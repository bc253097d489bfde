package timekeep

import (
	"context"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// longestLead bounds how far Now moves the clock ahead of physical time, and with it the stamps of the next writes.
const longestLead = 10 * time.Millisecond

// Order is what a task needs in order to commit like a write: a Round before it stamps, and AwaitQuorumAck before it says so.
type Order interface {
	// Round waits for a round that leaves after the call. heard is at or above every write that a quorum of keepers had acked by then,
	// and at or above the node's clock as it was. The clock has now passed it.
	Round(ctx context.Context) (heard int64, epoch *pb.Epoch, err error)
	// AwaitQuorumAck returns once every write that has yet to begin will be stamped above a timestamp.
	AwaitQuorumAck(ctx context.Context, at int64) error
}

// Round implements [Order].
func (r *Rounds) Round(ctx context.Context) (heard int64, epoch *pb.Epoch, err error) {
	last, err := r.await(ctx, waiter{})
	return last.highest, last.epoch, err
}

// AwaitRound returns once Heard has reached a number that Want has returned.
func (r *Rounds) AwaitRound(ctx context.Context, round uint64) error {
	_, err := r.await(ctx, waiter{round: round})
	return err
}

// AwaitQuorumAck implements [Order].
func (r *Rounds) AwaitQuorumAck(ctx context.Context, at int64) error {
	if r.QuorumAcked(at) {
		return nil
	}
	_, err := r.await(ctx, waiter{awaitAck: at})
	return err
}

// Now returns a quorum-acked timestamp at or above every write that a quorum of keepers had acked before the call.
//
// What a round hears is quorum-acked already only if no keeper has had a higher offer than its own, and on a busy cluster some
// node that offers a moment later always gets there first. So the node first moves its clock on by the time that a round
// takes. A second round is then rare, unless other nodes are doing the same. Any node may move its clock forwards, and
// this does not add up over many calls, since physical time stays as it is.
func (r *Rounds) Now(ctx context.Context) (at int64, epoch *pb.Epoch, err error) {
	r.mu.Lock()
	lead := min(r.asker.usual, longestLead)
	r.mu.Unlock()
	if !r.Small() { // whose writes make no offers
		r.Clock.Forward(r.Clock.Read() + lead.Microseconds())
	}
	if at, epoch, err = r.Round(ctx); err == nil {
		err = r.AwaitQuorumAck(ctx, at)
	}
	return at, epoch, err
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
