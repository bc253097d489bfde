package rewind

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/repair"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// longPlan starts a rewind of 192 ranges on node 1, whose first reading takes a minute: 15 s for each 48.
// Any page is also held back while silent says so. It counts the first readings that range 0 has answered.
func longPlan(c *cluster, silent func(*fakeRange) bool) (id uint64, readings *int) {
	readings, began := new(int), c.world.Now()
	c.chains = func(*fakeRange) []chain.Write { return nil }
	c.withheld = func(r *fakeRange, req *pb.Request) bool {
		q := req.GetPage().GetChains()
		withheld := q != nil && (silent(r) || c.world.Now()-began < time.Duration((r.Id-2)/48+1)*15*time.Second)
		if !withheld && q != nil && q.Since == 0 && r == c.ranges[0] {
			*readings++
		}
		return withheld
	}
	job, err := c.try(1, &pb.StartRewind{Spans: span(0, 192), To: c.epoch, OnlyTag: "bad"})
	c.check(err == nil, "starting: %v", err)
	return job.Id, readings
}

func TestALongPlanOutlastsTrouble(t *testing.T) {
	for name, trouble := range map[string]func(*cluster) (silent func(*fakeRange) bool){
		"a range that is slow inside the fence": func(c *cluster) func(*fakeRange) bool {
			var until time.Duration
			return func(r *fakeRange) bool {
				if r.fence != nil && until == 0 {
					until = c.world.Now() + 3*time.Second
					c.main.After(2*time.Second, func() { c.check(!c.fenced(), "traffic is still waiting for the reading") })
				}
				return r == c.ranges[3] && c.world.Now() < until
			}
		},
		"a range that is silent for 40 s": func(c *cluster) func(*fakeRange) bool {
			return func(r *fakeRange) bool { return r == c.ranges[191] && c.world.Now() < 86*time.Second }
		},
		"a coordinator that stalls for 4 s": func(c *cluster) func(*fakeRange) bool {
			c.main.After(55*time.Second, c.nodes[1].Pause)
			c.main.After(59*time.Second, c.nodes[1].Resume)
			return func(*fakeRange) bool { return false }
		},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, 192, func(c *cluster) {
				id, readings := longPlan(c, trouble(c))
				c.main.Sleep(2 * time.Minute)
				if job := c.get(2, id, false); job.Phase != pb.Job_DONE || *readings != 1 {
					t.Errorf("after %d first readings the job is %v", *readings, job)
				}
			})
		})
	}
}

// A range misses the first sweep of arming and answers the second, so the fence must wait for another whole one.
// Meanwhile the plan tells the ranges of an exception, and is then lost. The next plan has none.
func TestALostPlanLeavesNoPieceInItsAttempt(t *testing.T) {
	simulate(t, 1, 2, func(c *cluster) {
		c.nodes[1].jobs.plans.MaxUntold = 0
		began, staged, lost := c.world.Now(), uint64(0), false
		c.withheld = func(r *fakeRange, req *pb.Request) bool {
			since := c.world.Now() - began
			return r == c.ranges[1] && (isProbe(req) && since < 1200*time.Millisecond || req.GetPage().GetChains() != nil && since < 2*time.Second)
		}
		c.before = func(req *pb.Request) {
			if c.ranges[0].refusal = nil; req.GetStage() != nil && staged == 0 {
				staged = req.GetStage().Attempt
			} else if page := req.GetPage(); page.GetChains() != nil && staged != 0 && !lost && c.rangeOf(page.Spans[0].Start) == c.ranges[0] {
				c.ranges[0].refusal, lost = repair.ErrStale, true
			}
		}
		c.chains = func(r *fakeRange) []chain.Write {
			if r != c.ranges[0] || lost {
				return nil
			}
			return []chain.Write{{At: c.epoch + 1, Txn: 2, Count: 1, Kind: chain.Text, Role: chain.Leaves, Counted: true}, {At: c.epoch + 2, Kind: chain.Text, Role: chain.StaysOn}}
		}
		job, err := c.try(1, &pb.StartRewind{Spans: span(0, 2), To: c.epoch, OnlyTag: "bad"})
		c.check(err == nil, "starting: %v", err)
		if job = c.wantEnd(job.Id, pb.Job_DONE); !lost || job.Attempt == staged {
			t.Errorf("attempt %d has committed, and attempt %d had the pieces; the plan was lost: %v", job.Attempt, staged, lost)
		}
	})
}
