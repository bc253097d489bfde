package control

import (
	"context"
	"errors"
	"math"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/cluster/meta"
	"github.com/ebbkv/ebb/internal/kv/route"
)

const (
	// A leader moves the horizon only by time that it has counted. It ticks whenever its term has doubled, until that
	// takes tickEvery, so it counts half of even a short term. At the horizon's top speed, that keeps up.
	firstTick  = 50 * time.Millisecond
	tickEvery  = time.Second
	adoptEvery = 500 * time.Millisecond
)

// run does the leader's duties until its term or its node ends.
func (l *leader) run() {
	tasks := sched.NewGroup(l.Runtime)
	defer tasks.Wait()
	defer l.end()
	began := l.Runtime.Mono()
	var records *meta.Snapshot
	for records == nil {
		l.step("reading the records", func(ctx context.Context) (err error) {
			records, err = l.refresh(ctx)
			return err
		})
		if records == nil && !l.leadsAfter(5*recheck) {
			return
		}
	}
	started := l.watchdog.watch("starting", stalledAfter+time.Duration(len(records.Nodes))*route.ConnectShare)
	l.Logger.Info("leading the meta range", "term", l.term)
	tasks.Go(func() {
		l.nudge(l.ctx, records.Nodes, &pb.Control_Nudge{Wait: true})
		l.mu.Lock()
		l.warm = true
		l.mu.Unlock()
		started()
		l.keepPlanning(tasks)
	})
	tasks.Go(func() {
		for l.leadsAfter(adoptEvery) {
			l.step("adopting rewinds", l.adopt)
		}
	})
	tasks.Go(func() {
		for l.leadsAfter(tickEvery) {
			l.step("calling silent nodes", l.callSilent)
		}
	})
	tasks.Go(func() {
		for l.leadsAfter(tickEvery) {
			done := l.watchdog.watch("finding abandoned keys", stalledAfterMany)
			l.noteAbandoned()
			done()
		}
	})
	// A leader that cannot read its records serves no report, though none of its steps may hang.
	read := l.watchdog.watch("reading the records", stalledAfter)
	defer func() { read() }()
	for last, pause := began, firstTick; l.leadsAfter(pause); pause = min(l.Runtime.Mono()-began, tickEvery) {
		now := l.Runtime.Mono()
		l.step("moving the horizon", func(ctx context.Context) error { return l.tick(ctx, now-last) })
		if _, err := l.recent(); err == nil {
			read()
			read = l.watchdog.watch("reading the records", stalledAfter)
		}
		last = now
	}
}

// leadsAfter sleeps, and reports whether the term goes on.
func (l *leader) leadsAfter(d time.Duration) bool {
	if !sched.Sleep(l.ctx, l.Runtime, d) {
		return false
	}
	if route, leading := l.MetaRoute(); !leading || route.Term != l.term {
		l.end()
	}
	return l.ctx.Err() == nil
}

// step runs a periodic duty. One that fails is simply done the next time.
func (l *leader) step(what string, f func(ctx context.Context) error) {
	defer l.watchdog.watch(what, stalledAfter)()
	ctx, cancel := l.Runtime.WithTimeout(l.ctx, roundTimeout)
	defer cancel()
	if err := f(ctx); err != nil {
		l.Logger.Debug("the meta leader will try again", "step", what, "error", err)
	}
}

func (l *leader) tick(ctx context.Context, elapsed time.Duration) error {
	if err := l.Meta.Advance(ctx, elapsed); err != nil {
		return err
	}
	records, err := l.refresh(ctx)
	if err != nil {
		return err
	}
	return errors.Join(l.Meta.ExpirePins(ctx, records), l.raiseVersion(ctx, records), l.noteMended(ctx, records), l.keyUsers(ctx, records), l.endRebuilds(ctx, records))
}

func (l *leader) keyUsers(ctx context.Context, records *meta.Snapshot) error {
	if keyed, err := l.Meta.KeyUsers(ctx, records); !keyed || err != nil {
		return err
	}
	return l.publish(ctx)
}

// callSilent tells the nodes that do not report where the meta range is. One on an old disk may know none of its nodes.
func (l *leader) callSilent(ctx context.Context) error {
	records, err := l.recent()
	if err != nil {
		return err
	}
	meet := &pb.Control_Meet{Meta: l.route(), Highest: math.MaxUint32}
	var silent []*pb.Node
	l.mu.Lock()
	for _, n := range records.Nodes {
		if meet.Meta.GetRange().Member(n.Id) != nil {
			meet.Nodes = append(meet.Nodes, n)
		}
		if !n.Gone() && !l.picture.live(l.Runtime.Mono(), n) {
			silent = append(silent, n)
		}
	}
	l.mu.Unlock()
	l.askAll(ctx, silent, &pb.Control{Op: &pb.Control_Meet_{Meet: meet}})
	return nil
}

func (l *leader) adopt(ctx context.Context) error {
	stuck, err := l.Adopt(ctx)
	if err == nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.stuck = stuck
	}
	return err
}
