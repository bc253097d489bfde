package store

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/replication/lease"
	"github.com/ebbkv/ebb/internal/replication/slow"
)

// A node that ails could keep its leases and its place in every range, and would then be worse than a dead one.
// So each of its watches may find an ailment, and the node steps back as far as the worst one asks.
// It does not exit. A stall often takes many machines' volumes at once, and they would all have to rejoin.

const (
	lookEvery = 250 * time.Millisecond
	// hungAfter is far longer than any one call takes on a disk that is merely busy.
	hungAfter = 3 * time.Second
)

// watch is one source of ailments.
type watch int

const (
	hungDisk    watch = iota
	narrowLinks       // see links.go
	swampedEngine
	slowness // see package slow
	watches
)

// retreat is how far a node steps back.
type retreat int

const (
	// serveOn only tells the operator, since the node's ranges have nobody better.
	serveOn retreat = iota
	// leadNothing hands the node's leaderships to nodes that are not reluctant, takes no more, and makes it slow
	// to stand. It still follows, and leads where nobody else can.
	leadNothing
	// standAside plays dead: the node takes no requests or packets, sends none, and makes no reports.
	// The cluster already knows how to do without a dead node.
	standAside
)

type ailment struct {
	retreat retreat
	// why follows the node's name.
	why string
}

// health is the node's judgement of its own speed. All but the atomic fields are used only on the loop.
type health struct {
	judge slow.Judge
	// stopping makes the node reluctant to lead.
	stopping  bool
	pace      outpacing
	trusted   atomic.Bool
	roundTrip atomic.Int64
	// awaited is what AwaitNodes was last given, or nil for none.
	awaited atomic.Pointer[[]uint32]
}

// ail records what a watch has found, or with nil that it has found nothing.
func (s *Store) ail(w watch, is *ailment) {
	switch was := s.ailments[w].Swap(is); {
	case is == nil && was != nil:
		s.cfg.Logger.Info("the node has recovered", "from", was.why)
	case is == nil || was != nil && was.retreat == is.retreat:
	case is.retreat == standAside:
		s.cfg.Logger.Error("the node stands aside until it has recovered", "why", is.why)
		for _, in := range s.loop.inboxes() {
			for _, q := range in.takeRequests() {
				q.Done(s.notServing())
			}
		}
	case is.retreat == leadNothing:
		s.cfg.Logger.Warn("the node gives up its leaderships until it has recovered", "why", is.why)
	default:
		s.cfg.Logger.Error("the node ails, but serves on while a range has no better one", "why", is.why)
	}
}

// ailment returns the node's worst, or the zero value.
func (res *resources) ailment() (worst ailment) {
	for w := range watches {
		if a := res.ailments[w].Load(); a != nil && a.retreat >= worst.retreat {
			worst = *a
		}
	}
	return worst
}

// aside reports whether the node is playing dead.
func (res *resources) aside() bool { return res.ailment().retreat == standAside }

// Serving reports whether the node takes requests, and is not playing dead.
func (s *Store) Serving() bool { return !s.aside() }

// Ailing reports whether the node has found itself slow, or worse.
func (s *Store) Ailing() bool { return s.ailment().why != "" }

// RoundTrip returns the time of one to the node's nearer neighbours, or 0.
func (s *Store) RoundTrip() time.Duration { return time.Duration(s.health.roundTrip.Load()) }

// checkAside returns an error while the node is playing dead.
func (res *resources) checkAside() *pb.Error {
	if a := res.ailment(); a.retreat == standAside {
		return pb.Errorf(pb.Code_NOT_LEADER, "node %d %s", res.cfg.Node, a.why)
	}
	return nil
}

// ailing returns what status is to say of the node's health, or nil.
func (s *Store) ailing() *pb.Problem {
	switch a := s.ailment(); {
	case a.why == "":
		return nil
	case a.retreat == leadNothing:
		return &pb.Problem{Kind: pb.Problem_NODE_SLOW, Node: s.cfg.Node, Message: a.why}
	default:
		return &pb.Problem{Kind: pb.Problem_NODE_DOWN, Node: s.cfg.Node, Message: a.why}
	}
}

// watchDisk has a task to itself, since the loop may be what hangs.
func (s *Store) watchDisk() {
	for sched.Sleep(s.ctx, s.rt, lookEvery) {
		var hung, swamped *ailment
		if path, looks := s.disk.calls.Look(); time.Duration(looks)*lookEvery >= hungAfter {
			hung = &ailment{standAside, fmt.Sprintf("has a disk that does not answer (%s)", path)}
		}
		// Every leader waits for a node that is swamped, but none should for one that is slow, unless a range cannot do without it.
		pressure, was := s.engine.Pressure(), s.ailments[swampedEngine].Load()
		if (s.slow() && pressure >= swampedAt || was != nil && pressure >= 1) && !s.links.holdsQuorum.Load() {
			swamped = &ailment{standAside, "is slow, and has fallen far behind with its writes"}
		}
		s.ail(hungDisk, hung)
		s.ail(swampedEngine, swamped)
	}
}

func (res *resources) slow() bool { return res.ailments[slowness].Load() != nil }

// checkHealth runs on the loop, once a second.
func (s *Store) checkHealth() {
	h := &s.health
	if s.links.stalling.Load() {
		h.judge.NoteStalledTests(s.now())
	}
	if s.noteElections(); s.now() < s.loop.bulkUntil || min(s.state.Lag, s.loop.neighboursLag()) > lease.Interval {
		h.judge.NoteBacklog(s.now())
	}
	if s.engine.Pressure() >= swampedAt || s.ailments[swampedEngine].Load() != nil {
		h.judge.NoteSwamped()
	}
	var steal time.Duration
	if s.cfg.Withheld != nil {
		steal = s.cfg.Withheld()
	}
	others, _ := s.cfg.Others()
	h.judge.NoteClusterSize(1 + len(others))
	h.judge.Tick(s.now(), steal)
	h.roundTrip.Store(int64(h.judge.RoundTrip()))
	var found *ailment
	if why := h.judge.Why(); why != "" {
		found = &ailment{leadNothing, "is slow: " + why}
	}
	s.ail(slowness, found)
	s.state.SlowestSync = h.judge.SlowestSync()
	s.state.Reluctant = h.stopping || h.pace.outpaced || s.ailment().retreat >= leadNothing
}
