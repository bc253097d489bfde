package sim

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// manyRanges has a range for nearly every key, so that each node leads several.
func manyRanges() shape {
	s := longMemory(3)
	s.splitKeys = []string{"b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l", "m"}
	return s
}

func TestOnlyRangesThatChangeAreFenced(t *testing.T) {
	play(t, manyRanges(), func(c *cluster) {
		fences := func(r *rewind, want int) *rewind {
			if job := c.finishRepair(c.admin.rewind(r)); job.Ranges != 13 || job.Fenced != want {
				c.fail("scenario", "%d of %d ranges were fenced, not %d", job.Fenced, job.Ranges, want)
			}
			c.admin.scan(r.Told-1, 0)
			return r
		}
		to := c.write(keySpace...)
		c.admin.put("bad", "b", "k")
		c.admin.put("good", "d", "e")
		undo := fences(undoOf(fences(rewindOf(everything, to, "bad"), 2)), 2)
		fences(rewindOf(everything, to, ""), 4)
		fences(undoOf(undo), 0) // the plain rewind has done its work
	})
}

// whileSpared starts a rewind whose first round of fencing is held up in one other node, and calls f with the key of a range that
// was spared in that round and no longer holds writers off. What f does there is below the timestamp that the next round proposes.
func (c *cluster) whileSpared(r *rewind, f func(key string)) {
	var held []*pb.Span
	c.network.Lag = func(req *pb.Request) time.Duration {
		if held == nil && isFence(req) {
			held = req.GetPrepare().Lock.Spans
			return 850 * time.Millisecond
		}
		return 0
	}
	c.network.Sturdy = true
	c.admin.startRewind(r)
	c.driver.Sleep(600 * time.Millisecond)
	for _, key := range []string{"e", "f", "g", "h", "i", "j", "l", "m"} {
		if held != nil && !keys.Has(held, []byte(key)) {
			f(key)
			c.network.Lag = nil
			if job := c.finishRepair(r); job.Attempt != 1 {
				c.fail("scenario", "the first attempt did not commit: %+v", job)
			}
			c.admin.scan(0, 0)
			c.admin.rewind(undoOf(r))
			c.admin.scan(0, 0)
			return
		}
	}
	c.fail("scenario", "no range was spared while %v was held up", held)
}

func TestWriteReachesASparedRangeJustBeforeTheCommit(t *testing.T) {
	t.Parallel()
	done := func(c *cluster, call *check.Call) { c.require("the late change", call, check.OK) }
	changes := map[string]func(c *cluster, key string, past int64){
		"a put that is not chosen": func(c *cluster, key string, _ int64) { done(c, &c.admin.put("good", key).Call) },
		"a put":                    func(c *cluster, key string, _ int64) { done(c, &c.admin.put("bad", key).Call) },
		"the deletion of a span": func(c *cluster, key string, _ int64) {
			done(c, &c.admin.txn(&check.Txn{Tag: "bad", Then: check.Branch{Clear: []check.Span{{Start: key, End: key + "z"}}}}).Call)
		},
		"a put and a split": func(c *cluster, key string, _ int64) {
			done(c, &c.admin.put("bad", key).Call)
			c.eventually("a split", func() error { return c.admin.split(key + "z") })
		},
		"another rewind": func(c *cluster, key string, past int64) {
			done(c, &c.admin.rewind(rewindOf(points(key), past, "")).Call)
		},
		"a transaction that is still prepared": func(c *cluster, key string, _ int64) {
			c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
				req, _ := message.(*pb.Request)
				if req.GetResolve().GetOutcome().GetCount() > 0 {
					return 400 * time.Millisecond, false
				}
				return 0, false
			}
			done(c, &c.admin.put("bad", "a", key).Call) // its anchor is outside the spans
		},
	}
	for name, change := range changes {
		for _, tag := range []string{"bad", ""} {
			t.Run(name+"/"+tag, func(t *testing.T) {
				play(t, manyRanges(), func(c *cluster) {
					past := c.write(keySpace...)
					r := rewindOf([]check.Span{{Start: "b"}}, c.write(keySpace...), tag)
					if c.admin.put("bad", "b", "k"); tag != "" {
						r.Dependents = eager.Cut
					}
					c.whileSpared(r, func(key string) { change(c, key, past) })
				})
			})
		}
	}
}

// A good transaction builds on a bad one in a range that will be fenced, and also writes in one that was spared.
func TestDiscardedTransactionReachesASparedRange(t *testing.T) {
	play(t, manyRanges(), func(c *cluster) {
		r := rewindOf(everything, c.write(keySpace...), "bad")
		r.Dependents = eager.Undo
		c.admin.put("bad", "a", "b", "c", "d", "k")
		c.beforeFence(r, func(unfenced string) {
			c.driver.Sleep(10 * time.Millisecond)
			c.admin.put("good", unfenced, "e", "f", "h")
		})
		c.finishRepair(r)
	})
}

// Each range is rewound faster than a try can reach it.
func TestManySmallRewindsLetWritesThrough(t *testing.T) {
	s := longMemory(3)
	s.weather.Latency = 5 * time.Millisecond
	play(t, s, func(c *cluster) {
		var stops []func()
		for _, key := range []string{"a", "b", "c", "c\x00", "cc"} {
			for range 4 {
				stops = append(stops, c.meanwhile(time.Millisecond, func(a *actor) {
					if t := a.put("", key); t.Outcome == check.OK {
						a.timeout = 10 * time.Second
						c.require("a small rewind", &a.rewind(rewindOf(points(key), t.At-1, "")).Call, check.OK)
					}
				}))
			}
		}
		defer together(stops...)()
		c.driver.Sleep(500 * time.Millisecond)
		refused := 0
		c.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if from == c.admin.address {
				return 100 * time.Millisecond, false
			}
			if resp, _ := message.(*pb.Response); to == c.admin.address && resp.GetError().GetCode() == pb.Code_STALE {
				refused++
			}
			return 0, false
		}
		c.network.Sturdy = true
		c.admin.now()
		for range 20 {
			c.require("a write beside the rewinds", &c.admin.put("", "d").Call, check.OK)
		}
		if refused > 0 || len(c.committed) < 20 {
			c.fail("scenario", "%d tries were refused beside %d rewinds of other keys", refused, len(c.committed))
		}
	})
}

// A write that the rewind does not choose is held up, and its sender gives up. It arrives in a spared range afterwards.
func TestAbandonedWriteDoesNotLandInASparedRange(t *testing.T) {
	play(t, manyRanges(), func(c *cluster) {
		r := rewindOf(everything, c.write(keySpace...), "bad")
		c.admin.put("bad", "b")
		late := c.newActor()
		late.put("good", "k")
		late.timeout, c.network.Sturdy = 100*time.Millisecond, true
		c.network.Divert = func(from, _ string, _ any) (time.Duration, bool) {
			if from == late.address {
				return time.Second, false
			}
			return 0, false
		}
		c.require("the write", &late.put("good", "k").Call, check.Unknown)
		if job := c.finishRepair(c.admin.rewind(r)); job.Fenced != 1 {
			c.fail("scenario", "%d ranges were fenced", job.Fenced)
		}
		c.driver.Sleep(2 * time.Second)
	})
}
