package check

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// The meta range's leader reminds a node of each check at remindEvery. Without checks, it looks for some at lookEvery.
	remindEvery, lookEvery = 500 * time.Millisecond, 5 * time.Second
	// remindTimeout is how long a node has to answer before the next is tried.
	remindTimeout = time.Second
	// leaseTime is how long a node runs a check after a reminder. It outlasts a failover of the meta range.
	leaseTime = 20 * time.Second
	// mostTried bounds the nodes that one round of reminders tries for a check.
	mostTried = 4
)

// lease is a node's duty to run a check.
type lease struct {
	until time.Duration
	// restart ends the present run, so that the next reads the check's records again.
	restart context.CancelFunc
}

// Run keeps a node running each check for as long as this one leads the meta range. It returns once the service and all its runs have ended.
func (s *Service) Run() {
	var due time.Duration
	for round := 0; sched.Sleep(s.ctx, s.Runtime, remindEvery); round++ {
		s.endLeases()
		if !s.LeadsMeta() {
			due = 0
		} else if s.Runtime.Mono() >= due && s.Known().Policy.Allows(pb.GateChecks) && !s.remindAll(round) {
			due = s.Runtime.Mono() + lookEvery
		}
	}
	s.mu.Lock() // no run starts after this
	clear(s.runs)
	s.mu.Unlock()
	s.tasks.Wait()
}

// remindAll reports false if there is no check.
func (s *Service) remindAll(round int) bool {
	ctx, cancel := s.Runtime.WithTimeout(s.ctx, remindTimeout)
	list, err := s.list(ctx, nil)
	cancel()
	checks := list.GetChecks()
	sched.Parallel(s.Runtime, len(checks), len(checks), func(i int) {
		for _, node := range s.candidates(checks[i], round) {
			ctx, cancel := s.Runtime.WithTimeout(s.ctx, remindTimeout)
			_, err := s.Router.Node(ctx, node, &pb.Request{Op: &pb.Request_RunCheck{RunCheck: &pb.RunCheck{Name: checks[i].Check.Name}}})
			if cancel(); err == nil {
				return
			}
		}
	})
	return err != nil || len(checks) > 0
}

// candidates returns the node that ran a check last, and then a few others, which differ from check to check and from round to round.
func (s *Service) candidates(c *pb.CheckStatus, round int) (ids []uint32) {
	for _, n := range s.Known().Nodes {
		if !n.Gone() {
			ids = append(ids, n.Id)
		}
	}
	rank := func(id uint32) uint64 {
		if id == c.Progress.Node {
			return 0
		}
		return xxhash.Sum64String(fmt.Sprint(c.Check.Name, "/", id, "/", round))
	}
	slices.SortFunc(ids, func(a, b uint32) int { return cmp.Compare(rank(a), rank(b)) })
	return ids[:min(len(ids), mostTried)]
}

// keepRunning renews the lease of a check, or takes one. changed says that a run which has begun may have an old declaration.
func (s *Service) keepRunning(name string, changed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.ctx.Err() != nil {
		return
	}
	l := s.runs[name]
	if l == nil {
		l = &lease{restart: func() {}}
		s.runs[name] = l
		s.tasks.Go(func() { s.serve(name, l) })
	}
	if l.until = s.Runtime.Mono() + leaseTime; changed {
		l.restart()
	}
}

func (s *Service) endLeases() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(s.runs)) {
		if l := s.runs[name]; s.Runtime.Mono() > l.until {
			l.restart()
		}
	}
}

// serve runs a check again and again, until it is another node's or has gone.
func (s *Service) serve(name string, l *lease) {
	for ended := false; ; {
		ctx, cancel := s.Runtime.WithCancel(s.ctx)
		s.mu.Lock()
		if l.restart, ended = cancel, ended || s.ctx.Err() != nil || s.Runtime.Mono() > l.until; ended {
			delete(s.runs, name)
		}
		s.mu.Unlock()
		if ended {
			cancel()
			return
		}
		switch err := s.follow(ctx, name); {
		case ctx.Err() != nil, errors.Is(err, errChanged):
		case errors.Is(err, errOvertaken), errors.Is(err, errSuspended), pb.Is(err, pb.Code_NOT_FOUND):
			ended = true
		default:
			s.Logger.Debug("running a check", "check", name, "error", err)
			sched.Sleep(ctx, s.Runtime, retryPause)
		}
		cancel()
	}
}
