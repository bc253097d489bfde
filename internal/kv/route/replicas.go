package route

import (
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
	// proberPause is how often a range without a leader is polled. When very many are, each prober
	// waits proberShare for every one of them, which caps the router's polling.
	proberPause = 25 * time.Millisecond
	proberShare = 100 * time.Microsecond
	// proberSilence is how long a call relies on a prober that has not finished a round, before it tries the
	// leader that it knows of. If that fails too, it relies on the prober for proberPatience.
	proberSilence  = 2 * proberPause
	proberPatience = 300 * time.Millisecond
	// A failing route is looked up again after this many rounds: soon if no replica admits to holding
	// the range, and otherwise only once the failure has outlasted an election.
	homelessRounds   = 16
	leaderlessRounds = 80
	// closedAge is the age, in microseconds, at which followers have nearly always closed a timestamp.
	closedAge = 500_000
)

// search is a call's progress through one range's replicas. In a round each is tried at most once,
// so replicas that point at each other, or at a dead node, cannot make it spin.
type search struct {
	// replica, if not 0, is the only one to ask. spread, if not 0, lets any replica be asked first.
	replica int
	spread  uint64
	// load, if set, picks that replica.
	load *scanLoad

	// The round so far. It starts afresh when a newer generation or term is heard of.
	generation, term uint64
	tried            []uint32
	housed           bool // a replica has said that it holds the range
	leaderless       bool // the last to be tried was lost, or does not lead

	probing *segment
	parked  bool
	// deputy lets the call make a round of its own beside a prober that has gone quiet.
	deputy bool
}

// explores reports whether other calls may be waiting for what this one finds.
func (s *search) explores() bool { return s.probing != nil || s.deputy }

func (s *search) newRound() { s.tried, s.housed, s.leaderless = s.tried[:0], false, false }

// next returns the node to try, or 0 at the end of a round.
func (s *search) next(route *pb.Route, self uint32) uint32 {
	if route.Range.Generation > s.generation || route.Term > s.term {
		s.generation, s.term = route.Range.Generation, route.Term
		s.newRound()
	}
	members := route.Range.Members
	first := route.Leader
	switch {
	case s.replica > 0:
		if len(s.tried) > 0 {
			return 0
		}
		return voter(members, uint64(s.replica-1))
	case s.spread != 0 && route.Range.Member(self) != nil && (!s.load.isEven() || len(s.tried) > 0):
		first = self
	case s.spread != 0 && s.load != nil && len(s.tried) == 0:
		first = s.load.lightest(members, s.spread+route.Range.Id)
	case s.spread != 0 && s.load == nil:
		first = voter(members, s.spread+route.Range.Id)
	}
	for _, node := range [...]uint32{first, route.Leader} {
		if node != 0 && !slices.Contains(s.tried, node) {
			return node
		}
	}
	for _, m := range members {
		if !slices.Contains(s.tried, m.GetNode()) {
			return m.GetNode()
		}
	}
	return 0
}

// voter returns the node of the nth voter, counting round and round.
func voter(members []*pb.Member, n uint64) uint32 {
	voters := make([]uint32, 0, 8)
	for _, m := range members {
		if !m.GetLearner() {
			voters = append(voters, m.GetNode())
		}
	}
	if len(voters) == 0 {
		return 0
	}
	return voters[n%uint64(len(voters))]
}

// readAt returns the timestamp of an as-of read, which a follower may answer, and otherwise 0.
func (c *call) readAt() int64 { return max(c.req.GetGet().GetAt(), c.req.GetPage().GetAt()) }

func (c *call) toRange() (*pb.Response, error) { return c.toReplica(0, nil) }

// toReplica runs the call against its range. replica is as in ReadOptions. An old read goes to any
// replica: the one with the least of the scan's load, or without a scan one at random.
func (c *call) toReplica(replica int, load *scanLoad) (*pb.Response, error) {
	s := search{replica: replica}
	if at := c.readAt(); at > 0 && at < c.r.clock.Now()-closedAge {
		s.spread, s.load = c.r.rt.Uint64()>>1+1, load
	}
	resp, err := c.run(&s)
	c.resign(&s)
	c.end()
	return resp, err
}

func (c *call) run(s *search) (*pb.Response, error) {
	want, err := c.extent()
	if err != nil {
		return nil, err
	}
	for {
		seg, err := c.locate(want.first)
		if err != nil {
			return nil, err
		}
		if !want.within(seg.span) {
			return nil, pb.Errorf(pb.Code_WRONG_RANGE, "the keys are divided between ranges at %q", seg.span.End)
		}
		route := seg.route.Load()
		timeout := c.timeLeft()
		if timeout == 0 {
			if c.probeLeader(s, want.first) {
				continue
			}
			return nil, c.expire(describe(route.Range))
		}
		if c.followProber(s, seg, route, timeout) {
			continue
		}
		node := s.next(route, c.r.cfg.Self)
		if node == 0 {
			c.awaitLeader(s, seg)
			continue
		}
		s.load.add(node, 1)
		c.peers = route.Range.Members
		resp := c.tryInTurn(node, timeout, s.explores(), func() bool { return c.hasNews(s, seg, route) })
		if resp == nil {
			s.load.add(node, -1)
			continue
		}
		if resp.Error == nil {
			s.load.add(node, -1)
			c.served(s, seg, route, node)
			return resp, nil
		}
		if !c.refused(s, node, resp.Error) {
			return nil, c.fail(resp.Error)
		}
	}
}

// probeLeader spends a write's reserve of time polling for a leader with a read, which can run out of time
// harmlessly. It reports whether there is a leader now, and so whether the write gets one more try.
func (c *call) probeLeader(s *search, key []byte) bool {
	if c.txn == nil || c.req.Meta || !s.parked || c.timeouts > 0 || c.backoffs == 0 || c.ctx.Err() != nil {
		return false
	}
	c.resign(s)
	if _, err := c.r.getOnce(c.ctx, [][]byte{key}, 0, &ReadOptions{}); err != nil {
		return false
	}
	s.newRound()
	c.backoffs = 0
	return true
}

func describe(rg *pb.Range) string {
	if rg.Id == pb.MetaRange {
		return "the meta range"
	}
	return fmt.Sprintf("range %d (%s)", rg.Id, keys.Format(rg.Span))
}

func (c *call) served(s *search, seg *segment, route *pb.Route, node uint32) {
	if node == route.Leader && seg.failures.Load() == 0 && !seg.hasProber.Load() && !s.parked {
		return
	}
	leader := c.readAt() == 0
	if leader && node != route.Leader {
		seg.ledBy(node, route)
	}
	if leader || s.parked {
		seg.failures.Store(0)
		seg.wakeAll()
	}
}

// refused handles a failed try, and reports whether the call goes on.
func (c *call) refused(s *search, node uint32, e *pb.Error) bool {
	switch c.judge(target{node: node}, e) {
	case stop:
		return false
	case elsewhere:
		s.tried = append(s.tried, node)
		s.leaderless = e.Code != pb.Code_UNAVAILABLE
		s.housed = s.housed || e.Code == pb.Code_NOT_LEADER || e.Code == pb.Code_UNAVAILABLE
		if misaddressed(e) {
			c.r.surveySoon()
		}
	case later:
		c.resign(s)
		c.backOff(maxPause)
		if s.newRound(); s.spread != 0 {
			s.spread++
		}
	case again:
	}
	return true
}

// awaitLeader pauses after a round in which no replica served the call.
func (c *call) awaitLeader(s *search, seg *segment) {
	c.bound()
	defer s.newRound()
	pause := c.nextPause(min(max(proberPause, time.Duration(c.r.probers.Load())*proberShare), maxPause))
	if s.replica > 0 {
		// One replica's silence says nothing of the range, so this call neither probes nor parks.
		c.suspect(s, seg, c.backoffs)
		sched.Sleep(c.ctx, c.r.rt, pause)
		return
	}
	if s.probing != seg {
		c.resign(s)
	}
	wake := c.r.rt.NewSignal()
	s.parked = true
	if seg.park(wake, c.r.rt.Mono()) {
		c.becomeProber(s, seg)
	}
	if s.probing == seg {
		c.suspect(s, seg, int(seg.failures.Add(1)))
	} else {
		pause = sched.Jitter(c.r.rt, maxPause)
	}
	if !wake.Wait(c.ctx, pause) {
		seg.leave(wake)
	}
}

// followProber waits in place of a round that another call is making, and reports whether it did. The first
// call to miss the leader becomes that prober. Without it, a dead leader's traffic would fall on each
// survivor in turn, to be refused. A call that is short of time goes on, so that it can say why it failed.
func (c *call) followProber(s *search, seg *segment, route *pb.Route, left time.Duration) bool {
	missed := s.leaderless && (route.Leader == 0 || slices.Contains(s.tried, route.Leader))
	if !missed && !seg.hasProber.Load() || !c.mayFollow(s, left) {
		return false
	}
	now, trust := c.r.rt.Mono(), proberSilence
	if missed {
		if seg.volunteer(now) {
			c.becomeProber(s, seg)
			return false
		}
		trust = proberPatience
	}
	wake := c.r.rt.NewSignal()
	joined, first := seg.join(wake, now-trust)
	if !joined {
		return false
	}
	pause := sched.Jitter(c.r.rt, maxPause)
	if first {
		pause = proberSilence
	}
	c.bound()
	s.newRound()
	if s.parked = true; !wake.Wait(c.ctx, pause) {
		seg.leave(wake)
		// The prober may have found the leader, and be waiting there for a lock.
		s.deputy = first && !seg.searching(c.r.rt.Mono()-proberSilence)
	}
	return true
}

func (c *call) mayFollow(s *search, left time.Duration) bool {
	return !s.explores() && s.replica == 0 && c.readAt() == 0 && left >= 2*maxPause
}

// hasNews reports whether a call that chose a replica by route, and has had to wait, should choose again.
func (c *call) hasNews(s *search, seg *segment, route *pb.Route) bool {
	return s.replica == 0 && (seg.route.Load().Leader != route.Leader || seg.searching(c.r.rt.Mono()-proberSilence) && c.mayFollow(s, c.timeLeft()))
}

func (c *call) becomeProber(s *search, seg *segment) {
	s.probing = seg
	c.r.probers.Add(1)
}

// suspect has a route that has failed for some rounds looked up again, in the background: the
// replicas may all have moved. The call keeps trying them, since the meta range may be down.
func (c *call) suspect(s *search, seg *segment, rounds int) {
	switch {
	case c.req.Meta:
		c.r.surveySoon()
	case !s.housed && rounds%homelessRounds == 1, rounds%leaderlessRounds == 0:
		want, _ := c.extent()
		c.r.repairs.add(&lookupRequest{span: &pb.Span{Start: slices.Clone(want.first), End: seg.span.End}})
	}
}

func (c *call) resign(s *search) {
	s.deputy = false
	if s.probing != nil {
		s.probing.resign()
		s.probing = nil
		c.r.probers.Add(-1)
	}
}

// extent is the keys that a request needs in one range: from first, through last or up to end.
type extent struct {
	first, last []byte
	end         *pb.Span
}

func (e extent) within(span *pb.Span) bool {
	return keys.Below(e.last, span.End) && (e.end == nil || keys.Encloses(span, e.end))
}

func (c *call) extent() (extent, error) {
	if c.req.Meta {
		return extent{}, nil
	}
	if t := c.txn; t != nil && len(t.Then)+len(t.Otherwise)+len(t.Conditions)+len(t.Reads) > 0 {
		return extent{first: keys.Anchor(t)}, nil
	}
	if ks := c.req.GetGet().GetKeys(); len(ks) > 0 {
		return extent{first: ks[0], last: ks[len(ks)-1]}, nil
	}
	switch op := c.req.Op.(type) {
	case *pb.Request_Split:
		return extent{first: op.Split.GetKey()}, nil
	case *pb.Request_Decide:
		return extent{first: op.Decide.GetAnchor()}, nil
	case *pb.Request_Forget:
		return extent{first: op.Forget.GetAnchor()}, nil
	case *pb.Request_Commit:
		anchor := op.Commit.GetAnchor()
		if g := op.Commit.GetGroup(); g != nil {
			return extentOf([]*pb.Span{g.Span})
		}
		if op.Commit.GetTxn() == nil {
			return extent{first: anchor}, nil
		}
		return extentOf(keys.Normalize(append(keys.OfTxn(op.Commit.Txn), keys.Point(anchor))))
	case *pb.Request_Page:
		return extentOf(op.Page.GetSpans())
	case *pb.Request_Prepare:
		return extentOf(op.Prepare.GetLock().GetSpans())
	case *pb.Request_Resolve:
		return extentOf(op.Resolve.GetSpans())
	case *pb.Request_Probe:
		return extentOf(op.Probe.GetSpans())
	case *pb.Request_Stage:
		return extentOf(op.Stage.GetSpans())
	case *pb.Request_Freeze:
		return extentOf(op.Freeze.GetSpans())
	case *pb.Request_Hold:
		return extentOf(op.Hold.GetSpans())
	case *pb.Request_Release:
		return extentOf(op.Release.GetSpans())
	}
	return extentOf(nil)
}

func extentOf(set []*pb.Span) (extent, error) {
	if len(set) == 0 {
		return extent{}, pb.Errorf(pb.Code_INVALID, "the request names no key, so it has no range")
	}
	return extent{first: set[0].Start, end: set[len(set)-1]}, nil
}
