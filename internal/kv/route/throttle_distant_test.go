package route

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/sched"
)

// Twice the node's peak is offered until the head of the client's queue is as old as a call's timeout.
func TestALongOverloadIsServedWhenAnswersAreSlow(t *testing.T) {
	if testing.Short() {
		t.Skip("it has thousands of calls open")
	}
	run(t, 1, 1, func(f *fake) {
		const timeout, settle, measure = 4 * time.Second, 15 * time.Second, 5 * time.Second
		f.latency = 300 * time.Millisecond
		r, calls, served := (&slowNode{fake: f}).newRouter(), sched.NewGroup(f.rt), 0
		r.link(1).setLimit(150) // as if the node had been busy before
		f.rt.After(settle, func() { f.delivered = nil })
		for ; f.w.Now() < settle+measure; f.rt.Sleep(serviceTime / 2) {
			calls.Go(func() {
				if _, err := r.Get(f.within(timeout), [][]byte{key(1)}, 0); err == nil && f.w.Now() >= settle && f.w.Now() < settle+measure {
					served++
				}
			})
		}
		sent := len(f.delivered)
		calls.Wait()
		f.require(served > 1000 && served > sent*9/10, "the node answered %d calls, and %d of those in time", sent, served)
	})
}
