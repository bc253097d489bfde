package rewind

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// A plan follows the traffic in rounds, and the fence comes when the rest can be read within a short stall. Beside long rounds a task
// keeps asking the ranges how fast the job's keys are written, and gives them the ceiling of pacing.go. A job whose rounds are short asks nothing.

const (
	// A round that is this quick is not worth repeating.
	quickRound = 40 * time.Millisecond
	// A round with nothing to read still asks the ranges several times. So where the network is slow, one is also
	// quick if it takes no longer than sweepsInRound sweeps of arming, and at most slowestQuickRound.
	sweepsInRound, slowestQuickRound = 6, time.Second
	// The reading inside the fence should take at most baseStall, and the ranges are asked every baseAsking. Each range adds perRange to both.
	baseStall, baseAsking, perRange = 300 * time.Millisecond, 200 * time.Millisecond, 200 * time.Microsecond
	// A ceiling lasts for the time of so many askings, and a range has a third of that to answer.
	lifeInAskings = 12
)

// following is how a plan follows the traffic.
type following struct {
	// spans have the keys whose writes it must read.
	spans []*pb.Span
	// round reads what has been written since the last.
	round func() error
	// beforeFence, if set, does whatever must come between the last round and the fence. If that takes too long, more rounds follow.
	beforeFence func() error
}

// converge repeats a round until the fence may follow. The writers may be slowed from then until endSlowing.
func (c *coordinator) converge(ctx context.Context, f following) error {
	p, id := &c.pacing, c.job.Id
	c.beginSlowing(f.spans)
	for n, last := 1, sched.Forever; ; n++ {
		var behind error
		began, asking := c.rt.Mono(), sched.NewGroup(c.rt)
		if c.job.Rule.Selective() {
			asking.Go(func() { behind = c.checkPriority(ctx, id) })
		}
		p.begin(began)
		err := f.round()
		if asking.Wait(); err != nil || behind != nil || !c.arming.await() {
			return cmp.Or(err, behind)
		}
		took, stall := c.rt.Mono()-began, max(baseStall+time.Duration(c.ranges)*perRange, 2*c.quick)
		// While the rounds halve, another costs little and shortens the stall.
		ready := (took < c.quick || took > last/2) && p.fits(c.rt.Mono(), stall)
		if ready && f.beforeFence != nil {
			if err := f.beforeFence(); err != nil {
				return err
			}
			ready = p.fits(c.rt.Mono(), stall)
		}
		now := p.end(c.rt.Mono(), stall)
		if now.took > baseStall || now.ceiling > 0 {
			c.log.Info("rewind round", "round", n, "took", now.took, "writes", int(now.reading), "unread", int(now.unread),
				"writes_per_s", int(now.rate), "limit_per_s", int(now.limit), "range_ceiling_per_s", int(now.ceiling), "last", ready)
		}
		if last = took; ready {
			// The last round may take as long as this one, however little it has to read.
			c.needed = max(c.needed, min(now.took*3/2, maxStretch*basePatience))
			return nil
		}
	}
}

// slowing is the task that asks the ranges.
type slowing struct {
	task *sched.Group
	end  context.CancelFunc
}

func (c *coordinator) beginSlowing(spans []*pb.Span) {
	c.awaitSlowing()
	asks := len(spans) > 0 && c.cfg.Policy().Allows(pb.GateWriteLimits)
	if c.pacing.restart(c.rt.Mono(), asks); !asks {
		return
	}
	ctx, cancel := c.rt.WithCancel(c.Jobs.ctx)
	c.slowing = &slowing{sched.NewGroup(c.rt), cancel}
	id := c.job.Id
	c.slowing.task.Go(func() { c.slow(ctx, id, spans) })
}

// endSlowing has the writers let go, and does not wait for that.
func (c *coordinator) endSlowing() {
	if c.slowing != nil {
		c.slowing.end()
	}
}

// awaitSlowing also waits.
func (c *coordinator) awaitSlowing() {
	if c.endSlowing(); c.slowing != nil {
		c.slowing.task.Wait()
		c.slowing = nil
	}
}

// slow keeps asking the ranges until ctx ends.
func (c *coordinator) slow(ctx context.Context, job uint64, spans []*pb.Span) {
	var d *route.Division
	var every time.Duration
	var ceiling float64
	divide := func() bool {
		if next, err := c.cfg.Router.Divide(ctx, spans); err == nil {
			d, every = next, baseAsking+time.Duration(next.Ranges)*perRange
		}
		return d != nil
	}
	for ready := false; !ready; {
		if !sched.Sleep(ctx, c.rt, baseAsking) {
			return
		}
		ready = divide() && sched.Sleep(ctx, c.rt, every-baseAsking) && c.pacing.inRound()
	}
	ask := func(ctx context.Context, rate float64) *writeRates {
		life := lifeInAskings * every
		ctx, cancel := c.rt.WithTimeout(ctx, life/3)
		defer cancel()
		return c.setLimit(ctx, d, &pb.WriteLimit{Job: job, Rate: rate, LifeMs: uint32(life.Milliseconds())})
	}
	for ask(ctx, 0); sched.Sleep(ctx, c.rt, every) && divide(); {
		rates := ask(ctx, ceiling)
		if ctx.Err() == nil {
			ceiling = c.pacing.hear(c.rt.Mono(), rates)
		}
	}
	if ceiling > 0 { // a range that does not hear waits for it to lapse
		ask(c.Jobs.ctx, 0)
	}
}

// setLimit gives every range a limit, and totals their answers.
func (c *coordinator) setLimit(ctx context.Context, d *route.Division, limit *pb.WriteLimit) *writeRates {
	var mu sync.Mutex
	total := new(writeRates)
	err := c.cfg.Router.Ask(ctx, d, route.Question{
		Request: func(part []*pb.Span) *pb.Request {
			return &pb.Request{Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: part, Limit: limit}}}
		},
		Take: func(a route.Answer) error {
			mu.Lock()
			defer mu.Unlock()
			if r := a.Response.GetWriteRates(); r != nil {
				total.Passed, total.Paid, total.Busiest = total.Passed+r.Passed, total.Paid+r.Paid, max(total.Busiest, r.Busiest)
				total.nodes++
			}
			total.missed = total.missed || a.Err != nil
			return nil
		},
	})
	if total.missed = total.missed || err != nil; c.plans.Nodes != nil {
		total.nodes = min(total.nodes, c.plans.Nodes())
	}
	return total
}
