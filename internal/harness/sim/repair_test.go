package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

func isChains(req *pb.Request) bool { return req.GetPage().GetChains() != nil }
func isStage(req *pb.Request) bool  { return req.GetStage() != nil }

func longMemory(nodes int) shape {
	s := calm(nodes)
	s.settings.Retention = 20 * time.Second
	return s
}

// damage has two bad transactions write in every range, and a good one build on the first. It returns their repair.
func (c *cluster) damage() *rewind {
	to := c.write(keySpace...)
	c.require("a bad write", &c.admin.put("bad", "a", "f", "k").Call, check.OK)
	c.require("a bad write", &c.admin.put("bad", "b", "g", "l").Call, check.OK)
	c.require("a good write", &c.admin.put("good", "a").Call, check.OK)
	return rewindOf(everything, to, "bad")
}

// beforeFence starts a rewind, and runs f after its plan has been staged and before its fences arrive. A coordinator's
// own ranges are fenced without the network, so f is given a key of the second bad transaction in one that is not.
func (c *cluster) beforeFence(r *rewind, f func(unfenced string)) {
	c.network.Lag = func(req *pb.Request) time.Duration {
		if isFence(req) {
			return 400 * time.Millisecond
		}
		return 0
	}
	c.admin.startRewind(r)
	var unfenced string
	c.await(time.Second, func(req *pb.Request) bool {
		for _, key := range []string{"b", "g", "l"} {
			if isFence(req) && keys.Has(req.GetPrepare().Lock.Spans, []byte(key)) {
				unfenced = key
			}
		}
		return unfenced != ""
	})
	if unfenced == "" {
		c.fail("scenario", "the rewind sent no fence")
	}
	f(unfenced)
	c.network.Lag = nil
}

// finishRepair waits for a rewind, has the checker judge all that it did, and returns its record.
func (c *cluster) finishRepair(r *rewind) client.Rewind {
	c.succeed(20*time.Second, "the rewind", func() *check.Call { c.admin.awaitRewind(r); return &r.Call })
	c.admin.scan(r.Told, 0)
	c.admin.account(r)
	return c.recordOf(r)
}

func (c *cluster) recordOf(r *rewind) (job client.Rewind) {
	c.eventually("the rewind's record", func() (err error) {
		ctx, cancel := c.admin.context()
		defer cancel()
		job, err = c.admin.client.GetRewind(ctx, r.id)
		return err
	})
	return job
}

func TestTheRuleHoldsAtTheCommit(t *testing.T) {
	play(t, longMemory(3), func(c *cluster) {
		r := c.damage()
		c.beforeFence(r, func(key string) { c.require("a late write", &c.admin.put("good", key).Call, check.OK) })
		if job := c.finishRepair(r); job.Account.Kept != 2 || job.Attempt != 1 {
			c.fail("scenario", "the late write did not hold its transaction in the first attempt: %+v", job)
		}
	})
}

// The rest of a transaction is taken back in keys that the undo does not fence, after the undo has been planned.
func TestAnUndoBringsBackNoHalfAtItsCommit(t *testing.T) {
	play(t, longMemory(3), func(c *cluster) {
		to := c.write(keySpace...)
		c.require("a bad write", &c.admin.put("bad", "b", "g", "l", "a").Call, check.OK)
		first, rest := rewindOf([]check.Span{{Start: "b"}}, to, ""), rewindOf([]check.Span{{End: "b"}}, to, "")
		c.admin.startRewind(first)
		c.finishRepair(first)
		undo := undoOf(first)
		c.beforeFence(undo, func(string) {
			c.network.Lag = func(req *pb.Request) time.Duration {
				if req.GetPrepare().GetLock().GetFence().GetJob() == undo.id { // it may be sent again
					return 400 * time.Millisecond
				}
				return 0
			}
			c.admin.startRewind(rest)
			c.finishRepair(rest)
		})
		if job := c.finishRepair(undo); job.Account.Kept != 1 {
			c.fail("scenario", "the undo did not keep the transaction off: %+v", job)
		}
	})
}

func TestDiscardsAreLimitedAtTheCommit(t *testing.T) {
	play(t, longMemory(3), func(c *cluster) {
		r := c.damage()
		r.Dependents, r.MaxDiscards = eager.Undo, new(1)
		c.beforeFence(r, func(key string) { c.require("a late write", &c.admin.put("good", key).Call, check.OK) })
		if c.admin.awaitRewind(r); !errors.Is(r.Err, client.ErrRefused) || c.recordOf(r).Account.Discarded != 2 {
			c.fail("scenario", "the rewind ended in %v, as %+v", r.Err, c.recordOf(r))
		}
		c.require("a write after the refusal", &c.admin.put("good", keySpace...).Call, check.OK)
	})
}

func TestExceptionsSurviveSplitsAndRestarts(t *testing.T) {
	play(t, longMemory(3), func(c *cluster) {
		r := c.damage()
		c.beforeFence(r, func(string) {
			for _, key := range []string{"f", "k"} {
				c.eventually("a split", func() error { return c.admin.split(key) })
			}
		})
		c.finishRepair(r)

		// The next one's fences are lost, so its pieces wait while every node restarts.
		r = c.damage()
		c.beforeFence(r, func(string) {})
		for _, m := range c.machines {
			c.handOverAndStop(m)()
			c.eventually("recovery", c.recovered)
		}
		c.finishRepair(r)
	})
}

func TestANewAttemptStagesItsExceptionsAgain(t *testing.T) {
	play(t, longMemory(3), func(c *cluster) {
		r := c.damage()
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetPrepare().GetLock().GetFence().GetAttempt() == 1
		}
		c.admin.startRewind(r)
		if job := c.finishRepair(r); job.Attempt < 2 || job.Account.Kept != 1 {
			c.fail("scenario", "the first attempt did not fail: %+v", job)
		}
	})
}

func TestRepairOutlivesItsCoordinatorInEveryStep(t *testing.T) {
	t.Parallel()
	for name, steps := range map[string][]func(*pb.Request) bool{
		"reading": {isChains}, "staging": {isStage}, "fencing": {isFence}, "the last round": {isFence, isChains}, "resolving": {isFence, isResolve},
	} {
		t.Run(name, func(t *testing.T) {
			play(t, longMemory(5), func(c *cluster) {
				defer together(c.transfers(), c.meanwhile(20*time.Millisecond, (*actor).transfer))()
				c.driver.Sleep(300 * time.Millisecond)
				r := c.damage()
				// The traffic may hold every other bad transaction, but does not use these keys.
				c.record.Keys = slices.Sorted(slices.Values(append([]string{"bx", "by", "gx", "gy", "lx", "ly"}, keySpace...)))
				c.require("a bad write", &c.admin.put("bad", "bx", "gx", "lx").Call, check.OK)
				c.require("a bad write", &c.admin.put("bad", "by", "gy", "ly").Call, check.OK)
				r.Dependents = pick(c.world, eager.Keep, eager.Undo)
				if name == "the last round" { // it reads only ranges that have been written since the round before
					defer c.meanwhile(time.Millisecond, func(a *actor) { a.put("", pick(c.world, "d", "i", "m")) })()
					// That writer may spend the whole gap waiting for one lock, so each range has another whose key nobody else uses.
					for _, key := range []string{"dx", "ix", "mx"} {
						c.record.Keys = slices.Sorted(slices.Values(append(c.record.Keys, key)))
						defer c.meanwhile(time.Millisecond, func(a *actor) { a.put("", key) })()
					}
				}
				for range 2 {
					c.killAtRewindStep(r, steps)
					if job := c.finishRepair(r); job.Account.Undone == 0 {
						c.fail("scenario", "the rewind undid nothing: %+v", job)
					}
					c.eventually("recovery", c.recovered)
					r = undoOf(r)
					c.admin.put("good", "b")
					c.require("a write that holds a transaction back from the undo", &c.admin.put("good", "by").Call, check.OK)
				}
			})
		})
	}
}

// killAtRewindStep starts a rewind, and cuts its coordinator's power for a while once that has sent each kind of request in turn.
func (c *cluster) killAtRewindStep(r *rewind, steps []func(*pb.Request) bool) {
	var coordinator *machine
	sent := c.driver.NewSignal()
	c.network.Divert = func(from, _ string, message any) (time.Duration, bool) {
		if req, ok := message.(*pb.Request); ok && len(steps) > 0 && steps[0](req) && (coordinator == nil || coordinator == c.at(from)) {
			if coordinator, steps = c.at(from), steps[1:]; len(steps) == 0 {
				sent.Notify()
			}
		}
		return 0, false
	}
	c.admin.process.Go(func() { c.admin.startRewind(r) })
	ctx, cancel := c.admin.context()
	defer cancel()
	if !sent.Wait(ctx, 5*time.Second) {
		c.fail("scenario", "the rewind did not get to the step")
	}
	c.network.Divert = nil
	c.during(c.powerOff(coordinator), 3*time.Second)
	c.eventually("the rewind's id", func() error {
		if r.id == 0 {
			return errors.New("it has not been told")
		}
		return nil
	})
}

// Each try of the write takes longer to arrive than the gap between two rewinds of its key.
func TestRewindsBackToBackDoNotStarveAWrite(t *testing.T) {
	t.Parallel()
	putSlowly := func(c *cluster) *check.Call {
		to := c.write(keySpace...)
		c.network.Lag = func(req *pb.Request) time.Duration {
			if req.GetTxn().GetTag() == "slow" {
				return 200 * time.Millisecond
			}
			return 0
		}
		defer c.meanwhile(5*time.Millisecond, func(a *actor) {
			a.timeout = 20 * time.Second
			a.rewind(rewindOf(points("c"), max(to, c.witness.clock-time.Second.Microseconds()), ""))
		})()
		c.require("a write", &c.admin.put("", "c").Call, check.OK)
		return &c.admin.put("slow", "c").Call
	}
	t.Run("it is acknowledged", func(t *testing.T) {
		play(t, longMemory(3), func(c *cluster) {
			c.network.Sturdy = true
			c.require("the slow write", putSlowly(c), check.OK)
		})
	})
	// Here the network breaks the connection of a slow try one time in two, so it may lose every answer. Nothing else excuses a failure.
	t.Run("it is applied though connections break", func(t *testing.T) {
		play(t, longMemory(3), func(c *cluster) {
			var sent, arrived []int64
			c.ambush = func(_, to string, message any) {
				if resp, _ := message.(*pb.Response); to == c.admin.address {
					sent = append(sent, resp.GetTxn().GetAt())
				}
			}
			c.network.Answered = func(caller string, resp *pb.Response) {
				if caller == c.admin.address {
					arrived = append(arrived, resp.GetTxn().GetAt())
				}
			}
			call := putSlowly(c)
			c.ambush, c.network.Answered = nil, nil
			ctx, cancel := c.admin.context()
			defer cancel()
			history, err := c.admin.client.History(ctx, []byte("c"), client.HistoryOptions{}).Collect()
			i := slices.IndexFunc(history, func(v client.Version) bool { return v.Tag == "slow" })
			if i < 0 {
				c.fail("scenario", "the slow write ended with %v, and its key's history lacks it (%v)", call.Err, err)
			}
			if at := int64(history[i].At); !slices.Contains(sent, at) || slices.Contains(arrived, at) {
				c.require("the slow write", call, check.OK)
			}
		})
	})
}

func TestSmallRewindsDoNotStarveALargeOne(t *testing.T) {
	play(t, longMemory(3), func(c *cluster) {
		r := c.damage()
		// Reading a large rewind's history takes far longer than the gap between two small ones.
		c.network.Lag = func(req *pb.Request) time.Duration {
			if isChains(req) {
				return 150 * time.Millisecond
			}
			return 0
		}
		stop := c.meanwhile(20*time.Millisecond, func(a *actor) {
			if a.timeout = 20 * time.Second; a.put("bad", "c").Outcome == check.OK {
				a.rewind(rewindOf(points("c"), r.To, ""))
			}
		})
		c.admin.startRewind(r)
		if job := c.finishRepair(r); len(job.Setbacks) == 0 || job.Attempt > 4 {
			c.fail("scenario", "the rewind was never set back, or was too often: %+v", job)
		}
		stop()
	})
}
