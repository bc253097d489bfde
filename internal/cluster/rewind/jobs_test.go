package rewind

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
)

var errDown = pb.Errorf(pb.Code_UNAVAILABLE, "no majority")

func TestRewindAndUndo(t *testing.T) {
	simulate(t, 1, 20, func(c *cluster) {
		var spans []*pb.Span
		for i := range 3 * chunkSpans {
			spans = append(spans, keys.Point(fmt.Appendf(nil, "%06d", 13*i)))
		}
		began := c.world.Now()
		first := c.wantEnd(c.start(1, spans), pb.Job_DONE)
		c.check(c.world.Now()-began < 100*time.Millisecond, "another node took %v to see the end", c.world.Now()-began)
		c.check(first.Id == 1 && first.Ranges == 10 && first.User == "ann" && len(first.Spans) == len(spans), "got %v", first)
		c.check(!c.fenced() && len(c.pins()) == 0, "a fence or a pin is left")
		c.check(pb.Is(c.cancel(0, 1), pb.Code_CONFLICT), "cancelled a committed job")

		_, err := c.try(0, &pb.StartRewind{Undoes: 1})
		c.check(err == nil, "undoing: %v", err)
		undo := c.wantEnd(2, pb.Job_DONE)
		c.check(undo.To == first.At-1 && undo.Rule.GetUndoes() == first.At && len(undo.Spans) == len(spans), "the undo is %v", undo)

		for before, want := range map[uint64]uint64{0: 2, 2: 1} {
			resp, err := c.call(0, &pb.Request{Op: &pb.Request_ListRewinds{ListRewinds: &pb.ListRewinds{Before: before, Limit: 1}}})
			jobs := resp.GetJobs().GetJobs()
			c.check(len(jobs) == 1 && jobs[0].Id == want && len(jobs[0].Spans) == listedSpans, "before %d: %v, %v", before, jobs, err)
		}
	})
}

func TestRefusals(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		var huge []*pb.Span
		for i := range 2000 {
			huge = append(huge, keys.Point(fmt.Appendf(nil, "%04000d", i)))
		}
		tooLong := kinds.Check(&pb.Request{Op: &pb.Request_StartRewind{StartRewind: &pb.StartRewind{Spans: huge, To: c.epoch}}})
		c.check(pb.Is(tooLong, pb.Code_LIMIT), "spans that no record holds: %v", tooLong)
		_, early := c.try(0, &pb.StartRewind{Spans: span(0, 1), To: c.epoch, Seen: &pb.Seen{At: math.MaxInt64}})
		c.check(pb.Is(early, pb.Code_FUTURE), "a preview in the future: %v", early)
		for code, req := range map[pb.Code]*pb.StartRewind{
			pb.Code_FUTURE:    {Spans: span(0, 1), To: c.now() + 60e6},
			pb.Code_TOO_OLD:   {Spans: span(0, 1), To: 1},
			pb.Code_NOT_FOUND: {Undoes: 7},
		} {
			_, err := c.try(0, req)
			c.check(pb.Is(err, code), "got %v, want %v", err, code)
		}
		c.ranges[0].refusal = errDown
		const limit = 100
		c.nodes[0].jobs.maxRunning = limit
		c.nodes[0].jobs.cfg.Policy = func() *pb.Policy { return &pb.Policy{Pins: c.pins()} }
		for i := range uint64(limit) {
			c.check(c.start(1, span(0, 1)) == i+1, "a refused job took an id")
		}
		_, err := c.try(0, &pb.StartRewind{Spans: span(0, 1), To: c.epoch})
		c.check(pb.Is(err, pb.Code_LIMIT), "one job too many: %v", err)
		_, err = c.try(0, &pb.StartRewind{Undoes: 1})
		c.check(pb.Is(err, pb.Code_CONFLICT), "undoing what has not committed: %v", err)
	})
}

func TestStuckJobBlocksNobody(t *testing.T) {
	simulate(t, 1, 10, func(c *cluster) {
		down := c.rangeOf(key(4))
		down.refusal = errDown
		cancelled, patient := c.start(1, span(0, 10)), c.start(1, span(3, 6))
		job := c.get(2, cancelled, true)
		c.check(job.Phase == pb.Job_ARMING && job.WaitingForRange == down.Id && job.Coordinator == 2, "got %v", job)
		stuck := c.nodes[0].stuck
		c.check(len(stuck) == 2 && stuck[0].Range == down.Id && len(c.pins()) == 2, "status has %v and pins %v", stuck, c.pins())
		for _, r := range c.ranges {
			c.check(r.fences == 0, "range %d was fenced", r.Id)
		}

		c.check(c.cancel(0, cancelled) == nil && c.cancel(2, cancelled) == nil, "cancelling failed")
		down.refusal = nil
		c.wantEnd(patient, pb.Job_DONE)
		c.main.Sleep(3 * time.Second)
		c.wantEnd(cancelled, pb.Job_CANCELLED)
		c.check(len(c.nodes[0].stuck)+len(c.pins())+c.nodes[1].Tasks() == 0, "a problem, a pin or a task is left")
	})
}

// when calls f once, as the first request that matches reaches a range.
func (c *cluster) when(matches func(*pb.Request) bool, f func()) {
	c.before = func(req *pb.Request) {
		if matches(req) {
			c.before = nil
			f()
		}
	}
}

func isProbe(req *pb.Request) bool   { return req.GetProbe() != nil }
func isPrepare(req *pb.Request) bool { return req.GetPrepare() != nil }
func isResolve(req *pb.Request) bool { return req.GetResolve() != nil }

var phases = map[string]func(*pb.Request) bool{"arming": isProbe, "fencing": isPrepare, "resolving": isResolve}

func TestCollectedHistoryFailsTheJob(t *testing.T) {
	for _, phase := range []string{"arming", "fencing"} {
		simulate(t, 1, 10, func(c *cluster) {
			c.when(phases[phase], func() { c.ranges[5].refusal = pb.Errorf(pb.Code_TOO_OLD, "collected") })
			job := c.wantEnd(c.start(1, span(0, 10)), pb.Job_FAILED)
			c.check(job.Detail == "collected" && !c.fenced() && len(c.pins()) == 0, "%s: got %v", phase, job)
		})
	}
}

func TestRangeLostMidway(t *testing.T) {
	for phase, want := range map[string]pb.Job_Phase{"fencing": pb.Job_ARMING, "resolving": pb.Job_RESOLVING} {
		simulate(t, 1, 10, func(c *cluster) {
			down := c.ranges[5]
			c.when(phases[phase], func() { down.refusal = errDown })
			id := c.start(1, span(0, 10))
			c.main.Sleep(basePatience + 100*time.Millisecond)
			for _, r := range c.ranges {
				c.check(r == down || r.fence == nil, "%s: range %d is still fenced", phase, r.Id)
			}
			job := c.get(2, id, true)
			c.check(job.Phase == want && job.WaitingForRange == down.Id && c.ranges[0].fences == 1, "%s: got %v", phase, job)
			down.refusal = nil
			kept := c.wantEnd(id, pb.Job_DONE).Setbacks
			c.check(len(kept) == 1 && kept[0].Attempt == 1 && strings.EqualFold(kept[0].Phase.String(), phase) &&
				strings.Contains(kept[0].Why, "no majority"), "%s: the setbacks are %v", phase, kept)
		})
	}
}

func TestSetbacksAreBounded(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		tries := 0
		c.before = func(*pb.Request) {
			tries++
			c.ranges[0].refusal = pb.Errorf(pb.Code_UNAVAILABLE, "try %d %s", tries, strings.Repeat("é", maxWhy))
		}
		id := c.start(1, span(0, 1))
		first := c.get(2, id, true).Setbacks[0].Why
		c.main.Sleep(time.Minute)
		c.before, c.ranges[0].refusal = nil, nil
		kept := c.wantEnd(id, pb.Job_DONE).Setbacks
		c.check(tries > maxSetbacks && len(kept) == maxSetbacks, "%d setbacks are kept of %d", len(kept), tries)
		last := kept[len(kept)-1]
		c.check(kept[0].Why == first && last.At > c.epoch+time.Minute.Microseconds() && len(last.Why) <= maxWhy, "got %v", kept)
	})
}

func TestCoordinatorDies(t *testing.T) {
	for phase, matches := range phases {
		simulate(t, 1, 10, func(c *cluster) {
			c.when(matches, c.nodes[1].Kill)
			began := c.world.Now()
			job := c.wantEnd(c.start(1, span(0, 10)), pb.Job_DONE)
			took := c.world.Now() - began
			c.check(job.Coordinator == 1 && took < 2100*time.Millisecond && !c.fenced(), "%s: %v after %v", phase, job, took)
			c.check(len(job.Setbacks) == 1 && strings.Contains(job.Setbacks[0].Why, "node 2, went quiet"), "%s: %v", phase, job)
		})
	}
}

// A coordinator that wakes with every fence acknowledged must not commit an attempt that a range has since aborted.
func TestPausedCoordinatorCannotCommitLate(t *testing.T) {
	simulate(t, 1, 10, func(c *cluster) {
		c.nodes[0].Kill() // so that nobody adopts the job
		c.when(isPrepare, c.nodes[1].Pause)
		id := c.start(1, span(0, 10))
		c.main.Sleep(5 * time.Second)
		c.check(c.ranges[0].fences == 1 && !c.fenced(), "the fences did not lapse")
		c.nodes[1].Resume()
		job := c.wantEnd(id, pb.Job_DONE)
		c.check(job.Attempt > 1, "the aborted attempt committed")

		// A range that has kept the first attempt's fence all this time must not make a marker of it.
		n, checked := c.nodes[2], false
		n.Go(func() {
			for attempt, want := range map[uint64]int64{1: 0, job.Attempt: job.At} {
				got, err := n.jobs.ResolveFence(context.Background(), &pb.Lock{Fence: &pb.Fence{Job: id, Attempt: attempt}})
				c.check(err == nil && got.Outcome.At == want, "attempt %d of %v: %v, %v", attempt, job, got, err)
			}
			checked = true
		})
		c.main.Sleep(time.Second)
		c.check(checked, "no answer")
	})
}

// The ranges may have pieces of the other incarnation's plan under its attempt, and would read them as part of this one's.
func TestRevertedCoordinatorLeavesAnotherLifesAttempt(t *testing.T) {
	simulate(t, 1, 10, func(c *cluster) {
		saved := c.nodes[0]
		c.when(isProbe, saved.Pause)
		id := c.start(0, span(0, 10))
		c.main.Sleep(100 * time.Millisecond)
		c.nodes[0], c.ranges[5].refusal = nil, errDown
		c.restart(0)
		c.main.Sleep(5 * time.Second)
		taken := c.get(2, id, false)
		c.check(taken.Phase == pb.Job_ARMING && taken.Coordinator == 1 && taken.Attempt == 2, "the other incarnation did not take over: %v", taken)

		c.nodes[0].Kill()
		c.nodes[0], c.ranges[5].refusal = saved, nil
		saved.Resume()
		job := c.wantEnd(id, pb.Job_DONE)
		c.check(job.Attempt > taken.Attempt, "two coordinators shared attempt %d", job.Attempt)
	})
}

func TestCloseEndsEveryTask(t *testing.T) {
	simulate(t, 1, 10, func(c *cluster) {
		c.ranges[3].refusal = errDown
		id := c.start(1, span(0, 10))
		c.nodes[1].Go(c.nodes[1].jobs.Close)
		c.main.Sleep(50 * time.Millisecond)
		c.check(c.nodes[1].Tasks() == 0, "%d tasks are left", c.nodes[1].Tasks())
		c.ranges[3].refusal = nil
		c.wantEnd(id, pb.Job_DONE)
	})
}

// Overlapping jobs meet lost and late messages, splits, crashes, pauses and cancellations. Each must happen
// exactly once or not at all, and agree with what its client was told.
func TestFaults(t *testing.T) {
	for seed := range uint64(300) {
		simulate(t, seed, 8, func(c *cluster) {
			const jobs = 3
			rng, told := c.world.Rand, map[uint64]pb.Job_Phase{}
			c.lossOdds = 5 + rng.IntN(60)
			c.before = func(*pb.Request) {
				if c.world.OneIn(25) {
					c.strike()
				}
			}
			for i := range jobs {
				req := &pb.StartRewind{Token: []byte{byte(i)}, Spans: span(rng.IntN(4), 4+rng.IntN(4)), To: c.epoch}
				job, err := c.try(rng.IntN(3), req)
				for err != nil {
					job, err = c.try(rng.IntN(3), req)
				}
				c.check(job.Id == uint64(i+1), "retries made job %d", job.Id)
				c.main.Sleep(c.world.Spread(time.Microsecond, time.Second))
				if c.world.OneIn(3) {
					if err := c.cancel(rng.IntN(3), job.Id); err == nil {
						told[job.Id] = pb.Job_CANCELLED
					} else if pb.Is(err, pb.Code_CONFLICT) {
						told[job.Id] = pb.Job_DONE
					}
				} else {
					told[job.Id] = pb.Job_DONE
				}
			}
			c.main.Sleep(5 * time.Second)
			c.lossOdds, c.before = 0, nil
			c.main.Sleep(20 * time.Second)
			for id := uint64(1); id <= jobs; id++ {
				job := c.wantEnd(id, pb.Job_DONE, pb.Job_CANCELLED)
				want, known := told[id]
				c.check(!known || job.Phase == want, "the client expects %v of %v", want, job)
			}
			c.check(!c.fenced() && len(c.pins()) == 0, "a fence or a pin is left")
		})
	}
}

// strike starts one fault, which ends within three seconds.
func (c *cluster) strike() {
	rng, lasts := c.world.Rand, c.world.Spread(time.Millisecond, 3*time.Second)
	switch i := rng.IntN(len(c.nodes)); rng.IntN(4) {
	case 0:
		c.split(fmt.Appendf(nil, "%06d", rng.IntN(8000)))
	case 1:
		c.restart(i)
	case 2:
		c.nodes[i].Pause()
		c.main.After(lasts, c.nodes[i].Resume)
	default:
		r := c.ranges[rng.IntN(len(c.ranges))]
		r.refusal = errDown
		c.main.After(lasts, func() { r.refusal = nil })
	}
}

func TestStartsAtOnceDoNotRaceForAnID(t *testing.T) {
	simulate(t, 1, 90, func(c *cluster) {
		for _, n := range c.nodes {
			n.jobs.cfg.Policy = func() *pb.Policy { return &pb.Policy{Settings: &pb.Settings{Version: pb.BuildVersions().Newest}} }
		}
		began, ids := c.world.Now(), make([]uint64, len(c.ranges))
		sched.Parallel(c.main, len(ids), len(ids), func(i int) { ids[i] = c.start(i%len(c.nodes), span(i, i+1)) })
		c.check(c.world.Now()-began < 30*time.Millisecond, "the starts took %v", c.world.Now()-began)
		for i, id := range slices.Sorted(slices.Values(ids)) {
			c.check(id == uint64(i+1), "the ids are %v", ids)
			c.wantEnd(id, pb.Job_DONE)
		}
	})
}

func TestListAgesOnlyByTimeThatHasPassed(t *testing.T) {
	simulate(t, 1, 3, func(c *cluster) {
		piece := &pb.ListPiece{Keys: keys.PackList(1, key)}
		_, err := c.try(1, &pb.StartRewind{Spans: span(0, 1), To: c.epoch, List: &pb.KeyList{Id: 7, Pieces: 1, Keys: 1}, Piece: piece})
		c.check(err == nil, "storing a piece: %v", err)
		stored := func() bool {
			pieces, err := meta.New(c.main, &c.meta).List(context.Background(), piecePrefix)
			return err != nil || len(pieces) > 0
		}
		c.nodes[0].clock.Lift(c.now() + 24*time.Hour.Microseconds())
		c.main.Sleep(uploadLife - time.Second)
		c.check(stored(), "a step of the clock took the list")
		c.main.Sleep(3 * time.Second)
		c.check(!stored(), "the list has not expired")
	})
}
