package rewind

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// The first reading takes a minute. Each trouble lasts far longer than that, or is a refusal that the router passes on.
func TestNoSetbackCostsThePlan(t *testing.T) {
	broken := pb.Errorf(pb.Code_INTERNAL, "a read failed")
	for name, trouble := range map[string]func(*cluster) (silent func(*fakeRange) bool){
		"a range is silent for four minutes": func(c *cluster) func(*fakeRange) bool {
			return func(r *fakeRange) bool { return r == c.ranges[191] && c.world.Now() < 5*time.Minute }
		},
		"a range falls silent inside the fence for three minutes": func(c *cluster) func(*fakeRange) bool {
			var until time.Duration
			return func(r *fakeRange) bool {
				if r.fence != nil && until == 0 {
					until = c.world.Now() + 3*time.Minute
					c.main.After(3*time.Second, func() { c.check(!c.fenced(), "traffic is still waiting for the reading") })
				}
				return r == c.ranges[3] && c.world.Now() < until
			}
		},
		"a range fails its reads for a while": func(c *cluster) func(*fakeRange) bool {
			c.main.After(50*time.Second, func() { c.ranges[190].refusal = broken })
			c.main.After(70*time.Second, func() { c.ranges[190].refusal = nil })
			return func(*fakeRange) bool { return false }
		},
	} {
		for _, few := range []int{0, 512} {
			t.Run(fmt.Sprint(name, ", asking up to ", few, " apart"), func(t *testing.T) {
				simulate(t, 1, 192, func(c *cluster) {
					c.nodes[1].jobs.plans.FewRanges = few
					id, readings := longPlan(c, trouble(c))
					c.main.Sleep(6 * time.Minute)
					if job := c.get(2, id, false); job.Phase != pb.Job_DONE || *readings != 1 {
						t.Errorf("after %d first readings the job is %v", *readings, job)
					}
				})
			})
		}
	}
}

func TestAJobWhosePlanWaitsSaysSoAndCanBeCancelled(t *testing.T) {
	simulate(t, 1, 192, func(c *cluster) {
		id, _ := longPlan(c, func(r *fakeRange) bool { return r == c.ranges[191] })
		c.main.Sleep(2 * time.Minute)
		if job := c.get(2, id, false); !strings.Contains(job.Detail, "still being made") {
			t.Errorf("the job is %v", job)
		}
		c.check(c.cancel(2, id) == nil, "the job cannot be cancelled")
		if c.main.Sleep(5 * time.Second); c.nodes[1].jobs.plans.Used() != 0 {
			t.Errorf("the plan still holds %d bytes", c.nodes[1].jobs.plans.Used())
		}
	})
}

// No range keeps the reading waiting for more than 15 s.
func TestALongReadingIsNoSetback(t *testing.T) {
	simulate(t, 1, 192, func(c *cluster) {
		id, _ := longPlan(c, func(*fakeRange) bool { return false })
		c.main.Sleep(2 * time.Minute)
		if job := c.get(2, id, false); job.Phase != pb.Job_DONE || len(job.Setbacks) > 0 {
			t.Errorf("the job is %v", job)
		}
	})
}
