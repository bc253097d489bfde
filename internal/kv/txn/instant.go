package txn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// releaseLimit bounds releasing holds. They soon expire by themselves.
	releaseLimit = time.Second
	// farAway is the time for a release from which the usual hold may be too short. A hold must last two round trips and a half.
	farAway = 100 * time.Millisecond
	// watchEvery is how often a read that is waiting for holds looks whether one of its ranges has lost its leader.
	watchEvery = 20 * time.Millisecond
	// fewSpans is the most that are worth sending to every range.
	fewSpans = 128
)

// Instant chooses a timestamp at which to read spans.
func (c *Coordinator) Instant(ctx context.Context, in *pb.Instant) (int64, error) {
	if !in.Linearizable {
		return c.probe(ctx, in.Spans)
	}
	age, distance := c.clock.Now(), time.Duration(0)
	wide := wideRead{Coordinator: c, age: age}
	// Each try holds writers off the ranges that answer, so one that keeps failing must not keep coming.
	for pause := 2 * time.Millisecond; ; pause = min(2*pause, longestPause) {
		d, err := c.router.Divide(ctx, in.Spans)
		if err != nil {
			return 0, err
		}
		if c.router.Leaderless(in.Spans) {
			// A probe waits for the leader without holding anyone off.
			if _, err := c.probe(ctx, in.Spans); err != nil {
				return 0, err
			}
		}
		var at int64
		if d.Ranges > keys.MaxCurrentRanges || c.cfg.Simulated && age%4 == 0 {
			at, err = wide.try(ctx, d, &distance)
		} else {
			at, err = c.freeze(ctx, in.Spans, age, &distance)
		}
		overtaken := pb.Is(err, pb.Code_CONFLICT) || pb.Is(err, pb.Code_WRONG_RANGE)
		if !overtaken {
			return at, err
		}
		if !sched.Sleep(ctx, c.rt, sched.Jitter(c.rt, pause)) {
			return 0, pb.Errorf(pb.Code_UNAVAILABLE, "choosing a time to read at: %v", err)
		}
	}
}

// probe returns the highest of the timestamps that the ranges of spans have reached.
func (c *Coordinator) probe(ctx context.Context, spans []*pb.Span) (int64, error) {
	d, err := c.router.Divide(ctx, spans)
	if err != nil {
		return 0, err
	}
	var tally route.Tally
	err = c.router.Ask(ctx, d, route.Question{Take: tally.TakeAll, Request: func(part []*pb.Span) *pb.Request {
		return &pb.Request{Op: &pb.Request_Probe{Probe: &pb.Probe{Spans: part}}}
	}})
	return tally.At, err
}

// freeze holds writers off all of spans at once, and moves every range's clock past the highest.
// What the ranges held at that moment is then exactly their state as of that timestamp.
//
// distance is how long the slowest release of the last try took, and is set for the next. Unlike a hold, a release waits for no writer.
func (c *Coordinator) freeze(ctx context.Context, spans []*pb.Span, age int64, distance *time.Duration) (int64, error) {
	id := c.newID()
	var whole []*pb.Span
	if len(spans) <= fewSpans {
		whole = spans
	}
	h := &pb.Hold{Id: id, Spans: spans, Age: age, Whole: whole}
	if *distance >= farAway {
		h.ExtraMs = uint32(2 * distance.Milliseconds())
	}
	at, held, err := c.hold(ctx, h)

	// Writers are waiting for the releases, even if the reader no longer is.
	ctx, cancel := c.rt.WithTimeout(context.Background(), releaseLimit)
	defer cancel()
	errs, took, began := make([]error, len(held)), make([]time.Duration, len(held)+1), c.rt.Mono()
	sched.Parallel(c.rt, len(held), width, func(i int) {
		_, errs[i] = c.router.Do(ctx, &pb.Request{Op: &pb.Request_Release{Release: &pb.Release{Id: id, Spans: held[i], At: at}}})
		if errs[i] == nil || pb.Is(errs[i], pb.Code_CONFLICT) {
			took[i] = c.rt.Mono() - began
		}
	})
	*distance = slices.Max(took)
	for _, broken := range errs {
		if err == nil && broken != nil {
			err = pb.Errorf(pb.Code_CONFLICT, "%v", broken)
		}
	}
	return at, err
}

// hold gives each range its part of h. It returns their highest timestamp, and the parts that are held or yet may be.
// It waits for no range that lacks a leader, since the writers of the others would wait with it.
func (c *Coordinator) hold(ctx context.Context, h *pb.Hold) (at int64, held [][]*pb.Span, err error) {
	watched, stop := c.rt.WithCancel(ctx)
	defer stop()
	c.rt.Go(func() {
		for sched.Sleep(watched, c.rt, watchEvery) {
			if c.router.Leaderless(h.Spans) {
				stop()
			}
		}
	})
	var mu sync.Mutex
	err = c.router.Each(watched, h.Spans, 4*width, func(ctx context.Context, _ *pb.Range, part []*pb.Span) error {
		response, err := c.router.Do(ctx, &pb.Request{Op: &pb.Request_Hold{Hold: &pb.Hold{Id: h.Id, Spans: part, Age: h.Age, Whole: h.Whole, ExtraMs: h.ExtraMs}}})
		mu.Lock()
		defer mu.Unlock()
		if at = max(at, response.GetAt()); err == nil || pb.Is(err, pb.Code_UNAVAILABLE) {
			held = append(held, part)
		}
		return err
	})
	if err != nil && watched.Err() != nil && ctx.Err() == nil {
		err = pb.Errorf(pb.Code_CONFLICT, "%v", err)
	}
	return at, held, err
}
