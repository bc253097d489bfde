package rewind

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

func TestAJobWaitsForAVersionThatMayBeAboutToMove(t *testing.T) {
	clock := hlc.New(sched.Real)
	policy := &pb.Policy{Settings: &pb.Settings{Version: 2}}
	jobs := &Jobs{cfg: Config{Clock: clock, Policy: func() *pb.Policy { return policy }}}
	for age, want := range map[time.Duration]bool{0: true, time.Minute: false} {
		c := &coordinator{Jobs: jobs, job: &pb.Job{Requested: clock.Now() - age.Microseconds()}}
		if got := c.waitsForMending(); got != want {
			t.Errorf("at an age of %v, whether it waits is %t", age, got)
		}
	}
}

func TestAnInterruptedJobDoesNotWaitForTheUpgradeForEver(t *testing.T) {
	clock := hlc.New(sched.Real)
	policy := &pb.Policy{Settings: &pb.Settings{Version: 2}}
	jobs := &Jobs{cfg: Config{Clock: clock, Policy: func() *pb.Policy { return policy }}}
	for since, want := range map[time.Duration]bool{5 * time.Second: true, time.Minute: false} {
		job := &pb.Job{Requested: clock.Now() - time.Hour.Microseconds(), Setbacks: []*pb.Setback{{At: clock.Now() - since.Microseconds()}}}
		if got := (&coordinator{Jobs: jobs, job: job, takeovers: 1}).waitsForMending(); got != want {
			t.Errorf("%v after the takeover, whether it waits is %t", since, got)
		}
	}
}
