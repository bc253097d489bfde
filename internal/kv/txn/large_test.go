package txn

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

func TestRenewalRaisesOnlyTheDateOfItsOwnTry(t *testing.T) {
	c := New(Config{Runtime: sched.Real, Clock: hlc.New(sched.Real)})
	c.clock.Forward(1000)
	sent, stop := c.renewable(&pb.Txn{Client: 1, Sequence: 2, Attempt: 3, User: "ann", Sent: 10})
	for _, step := range []struct {
		attempt    uint32
		user       string
		date, want int64
	}{{4, "ann", 20, 10}, {3, "bob", 20, 10}, {3, "ann", 30, 30}, {3, "ann", 20, 30}} {
		if c.Renew(&pb.Renew{Client: 1, Sequence: 2, Attempt: step.attempt, Sent: step.date}, step.user); sent.Load() != step.want {
			t.Errorf("after %v the date is %d", step, sent.Load())
		}
	}
	if c.Renew(&pb.Renew{Client: 1, Sequence: 2, Attempt: 3, Sent: 1 << 62}, "ann"); sent.Load() > c.clock.Now() {
		t.Error("the date is in the future")
	}
	stop()
	for name := range c.renewals.Range {
		t.Errorf("%v is left", name)
	}
}
