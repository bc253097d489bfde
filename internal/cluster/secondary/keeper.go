package secondary

import (
	"bytes"
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

const (
	// tidyEvery is how often stale postings are dealt with, and how long a build pauses for the engine.
	tidyEvery = 200 * time.Millisecond
	// The replicas are listed every planEvery, and planPerReplica later for each of them, since that takes the node's loop.
	planEvery      = time.Second
	planPerReplica = 250 * time.Microsecond

	// A simulated step has a few versions, and takes some time.
	simulatedStep, simulatedPause = 24, 5 * time.Millisecond
)

// Follow is called at the start, and whenever the declarations may have changed. A node that has never had an index runs no task for them.
func (s *Service) Follow() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.started {
		s.wake.Notify()
	} else if s.ctx.Err() == nil && (len(s.declared().GetIndexes()) > 0 || s.Postings.Any()) {
		s.started = true
		s.keeping.Go(func() { s.keep(s.ctx) })
	}
}

// Close returns once the service's task has seen its context end.
func (s *Service) Close() {
	s.mu.Lock()
	started := s.started
	s.mu.Unlock()
	if started {
		s.keeping.Wait()
	}
}

// keep has the node's postings be as they should, until ctx ends.
func (s *Service) keep(ctx context.Context) {
	for ctx.Err() == nil {
		k := keeper{Service: s, ctx: ctx, declarations: s.declared(), work: s.Budget.Begin(budget.Settling)}
		err := k.round()
		if k.work.End(); err != nil && ctx.Err() == nil {
			s.Logger.Warn("building an index", "error", err)
			sched.Sleep(ctx, s.Runtime, 10*planEvery)
		} else if len(k.declarations.GetIndexes()) == 0 {
			s.wake.Wait(ctx, sched.Forever)
		}
	}
}

// keeper is one round: a plan, and the time until the next.
type keeper struct {
	*Service
	ctx          context.Context
	declarations *pb.SecondaryIndexes
	work         *budget.Work
	// until is when the plan is out of date, and tidied when Tidy last ran.
	until, tidied time.Duration
}

func (k *keeper) round() error {
	if len(k.declarations.GetIndexes()) == 0 {
		_, _, err := k.Postings.Plan(nil)
		return err
	}
	replicas, err := k.replicas(k.ctx)
	if err != nil {
		return err
	}
	k.work.Resume()
	missing, worn, err := k.Postings.Plan(wanted(k.declarations.Indexes, replicas))
	k.until = k.Runtime.Mono() + planEvery + planPerReplica*time.Duration(len(replicas))
	for _, piece := range append(missing, worn...) {
		if err != nil || k.isOver() {
			return err
		}
		err = k.build(piece)
	}
	for err == nil && !k.isOver() {
		err = k.pause()
	}
	return err
}

func (k *keeper) isOver() bool { return k.Runtime.Mono() >= k.until || k.isOvertaken() }

func (k *keeper) isOvertaken() bool {
	return k.ctx.Err() != nil || k.declared().GetEdition() != k.declarations.Edition
}

func (k *keeper) pause() error {
	k.wake.Wait(k.ctx, tidyEvery)
	k.work.Resume()
	return k.tidy()
}

func (k *keeper) tidy() error {
	k.tidied = k.Runtime.Mono()
	return k.Postings.Tidy(k.work.Step)
}

// build finishes a piece, unless the declarations change or the disk runs short. It is then begun again in a later round.
func (k *keeper) build(piece mvcc.Piece) error {
	if k.Postings.ShortOfRoom() {
		return nil
	}
	build, err := k.Postings.Begin(piece)
	for over := build == nil; !over && err == nil && !k.isOvertaken() && !k.Postings.ShortOfRoom(); {
		switch {
		case k.Runtime.Mono() >= k.tidied+tidyEvery:
			err = k.tidy()
		case k.Postings.Backlogged():
			err = k.pause()
		case k.Simulated:
			sched.Sleep(k.ctx, k.Runtime, sched.Jitter(k.Runtime, simulatedPause))
			k.work.Resume()
			over, err = build.Step(simulatedStep, k.work.Step)
		default:
			over, err = build.Step(mvcc.StepVersions, k.work.Step)
			k.work.Step()
		}
	}
	return err
}

// replicas returns the spans of the node's, in order.
func (s *Service) replicas(ctx context.Context) (spans []*pb.Span, _ error) {
	routes, err := s.Routes(ctx)
	for _, r := range routes {
		if span := r.GetRange().GetSpan(); span != nil {
			spans = append(spans, span)
		}
	}
	slices.SortFunc(spans, func(a, b *pb.Span) int { return bytes.Compare(a.Start, b.Start) })
	// The listing takes several turns, so it may have a range from before a split, and its right half too.
	for i := 1; i < len(spans); i++ {
		if !keys.Below(spans[i].Start, spans[i-1].End) {
			continue
		}
		spans[i-1] = &pb.Span{Start: spans[i-1].Start, End: spans[i].Start}
	}
	return slices.DeleteFunc(spans, func(span *pb.Span) bool { return !keys.Below(span.Start, span.End) }), err
}

// wanted cuts the indexes' keys at the replicas' bounds. Indexes on one expression share their postings.
func wanted(indexes []*pb.SecondaryIndex, replicas []*pb.Span) (all []mvcc.Wanted) {
	for _, x := range indexes {
		if i := slices.IndexFunc(all, func(w mvcc.Wanted) bool { return w.On == x.On }); i >= 0 {
			all[i].Spans = keys.Union(all[i].Spans, x.Spans)
		} else {
			all = append(all, mvcc.Wanted{On: x.On, Spans: x.Spans})
		}
	}
	for i, w := range all {
		all[i].Spans = nil
		for _, replica := range replicas {
			all[i].Spans = append(all[i].Spans, keys.Clip(w.Spans, replica)...)
		}
	}
	return all
}
