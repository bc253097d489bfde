package route

import (
	"cmp"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const (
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
	// replica, if not 0, is the only one to ask, as in ReadOptions. spread, if not 0, lets any replica be asked first.
	replica int
	spread  uint64
	// load, if set, picks that replica.
	load *scanLoad
	// asked is the node of the latest try.
	asked atomic.Uint32

	// The round so far. It starts afresh when a newer generation or term is heard of.
	generation, term uint64
	tried            []uint32
	housed           bool // a replica has said that it holds the range

	// guessed says that the call has tried the successor of a leader that is down.
	guessed bool
	// waits counts the times that the call has waited for a leader.
	waits int
	// probe is set if the call is that of a segment's probe.
	probe   *probe
	trouble *trouble
	// roundBegan is when its last pause ended, or a replica's wait for an election did, on the monotonic clock. It may be 0.
	roundBegan time.Duration
	// version is the highest cluster version in the answers to a probe.
	version uint32
}

func (s *search) newRound() {
	s.tried, s.housed = s.tried[:0], false
}

// next returns the node to try, or 0 at the end of a round. leader and term are the segment's. Nodes that are down come last.
func (s *search) next(seg segment, leader uint32, term uint64, r *Router) uint32 {
	if generation := seg.Generation(); generation > s.generation || term > s.term {
		s.generation, s.term = generation, term
		s.newRound()
	}
	first, self := leader, r.cfg.Self
	switch {
	case s.replica > 0:
		if len(s.tried) > 0 {
			return 0
		}
		return seg.voter(uint64(s.replica - 1))
	case s.spread != 0 && seg.Has(self) && (!s.load.isEven() || len(s.tried) > 0):
		first = self
	case s.spread != 0 && s.load != nil && len(s.tried) == 0:
		first = s.load.lightest(seg, s.spread+seg.ID())
	case s.spread != 0 && s.load == nil:
		first = seg.voter(s.spread + seg.ID())
	}
	var last uint32
	fit := func(node uint32) bool {
		untried := node != 0 && !slices.Contains(s.tried, node)
		if untried && r.isDown(node) {
			last = cmp.Or(last, node)
			return false
		}
		return untried
	}
	for _, node := range [...]uint32{first, leader} {
		if fit(node) {
			return node
		}
	}
	for _, m := range seg.members() {
		if fit(m.Node) {
			return m.Node
		}
	}
	return last
}

// readAt returns the timestamp of an as-of read, which a follower may answer, and otherwise 0.
func (c *call) readAt() int64 { return max(c.req.GetGet().GetAt(), c.req.GetPage().GetAt()) }

func (c *call) toRange() (*pb.Response, error) { return c.toReplica(new(search)) }

// toReplica runs the call against its range. An old read goes to any replica: the
// one with the least of the scan's load, or without a scan one at random.
func (c *call) toReplica(s *search) (*pb.Response, error) {
	if at := c.readAt(); at > 0 && at < c.r.clock.Now()-closedAge {
		s.spread = c.r.rt.Uint64()>>1 + 1
	} else {
		s.load = nil
	}
	resp, err := c.run(s)
	c.end()
	return resp, err
}

func (c *call) run(s *search) (*pb.Response, error) {
	want, err := c.extent()
	if err != nil {
		return nil, err
	}
	for {
		seg, err := c.locate(want.First)
		if err != nil {
			return nil, err
		}
		if !seg.holds(want) {
			return nil, pb.Errorf(pb.Code_WRONG_RANGE, "the keys are divided between ranges at %q", seg.End())
		}
		leader, term := seg.Lead()
		timeout := c.timeLeft()
		if timeout == 0 {
			return nil, c.expire(describe(seg.Range()))
		}
		if c.needsTime() {
			if refusal := c.awaitLeader(seg, want.First, sched.Forever); refusal != nil {
				return nil, c.fail(refusal)
			}
			continue
		}
		// After a zone is lost, each client finds out a third of its routes one by one. A probe for each would be a third more requests.
		expected := leader
		if !s.guessed && c.needsLeader(s) && len(s.tried) == 0 && c.r.isDown(leader) {
			s.guessed, expected = true, seg.successor(leader, c.r.isDown)
		}
		node := s.next(seg, expected, term, c.r)
		// Only a probe goes round the replicas for a leader, or a dead one's traffic would fall on each survivor in turn.
		if node == 0 || c.needsLeader(s) && (node != expected || seg.awaitsProbe(node)) {
			if refusal := c.pause(s, seg, want.First); refusal != nil {
				return nil, c.fail(refusal)
			}
			continue
		}
		s.load.add(node, 1)
		s.asked.Store(node)
		c.seg = seg
		resp := c.tryInTurn(node, timeout, func() bool { return c.hasNews(s, seg.latest(), leader) })
		if resp == nil {
			s.load.add(node, -1)
			continue
		}
		if resp.Error == nil {
			s.load.add(node, -1)
			if c.readAt() == 0 {
				seg.ledBy(node)
			}
			return resp, nil
		}
		if resp.Kept {
			s.roundBegan = c.r.rt.Mono()
		}
		if s.version = max(s.version, resp.ClusterVersion); resp.LeadsAnother && s.probe != nil {
			s.trouble.endOutage()
		}
		if !c.refused(s, node, resp.Error) {
			return nil, c.fail(resp.Error)
		}
	}
}

// needsLeader reports whether the call leaves it to a probe to find the replica that can serve it.
func (c *call) needsLeader(s *search) bool {
	return s.probe == nil && s.replica == 0 && c.readAt() == 0
}

func describe(rg *pb.Range) string {
	if rg.Id == pb.MetaRange {
		return "the meta range"
	}
	return fmt.Sprintf("range %d (%s)", rg.Id, keys.Format(rg.Span))
}

// refused handles a failed try, and reports whether the call goes on.
func (c *call) refused(s *search, node uint32, e *pb.Error) bool {
	switch c.judge(target{node: node}, e) {
	case stop:
		return false
	case elsewhere:
		s.tried = append(s.tried, node)
		s.housed = s.housed || e.Code == pb.Code_NOT_LEADER || e.Code == pb.Code_UNAVAILABLE
		if misaddressed(e) {
			c.r.surveySoon()
		}
	case later:
		c.backOff(maxPause)
		if s.newRound(); s.spread != 0 {
			s.spread++
		}
	case again:
	}
	return true
}

// pause follows a round in which no replica served the call, or takes the place of one.
func (c *call) pause(s *search, seg segment, key []byte) (refusal *pb.Error) {
	c.bound()
	defer s.newRound()
	switch {
	case s.probe != nil:
		c.pauseProbe(s, seg)
	case s.replica > 0: // one replica's silence says nothing of the range
		c.suspect(s, seg, c.backoffs+1)
		c.r.seekPaths(s.tried, seg)
		c.backOff(probePause)
	default:
		if s.waits++; s.waits > 1 && seg.probe() == nil {
			c.backOff(maxPause) // the last leader to be found did not serve the call
		}
		limit := sched.Forever
		if !c.needsLeader(s) {
			limit = sched.Jitter(c.r.rt, maxPause)
		}
		return c.awaitLeader(seg, key, limit)
	}
	return nil
}

// hasNews reports whether a call that chose a replica while leader led, and has had to wait, should choose again.
func (c *call) hasNews(s *search, seg segment, leader uint32) bool {
	return s.replica == 0 && seg.Leader() != leader || c.needsLeader(s) && seg.probe() != nil
}

// suspect has a route that has failed for some rounds looked up again, in the background: the
// replicas may all have moved. The call keeps trying them, since the meta range may be down.
func (c *call) suspect(s *search, seg segment, rounds int) {
	switch {
	case c.req.Meta:
		c.r.surveySoon()
	case !s.housed && rounds%homelessRounds == 1, rounds%leaderlessRounds == 0:
		want, _ := c.extent()
		c.r.repairs.add(&lookupRequest{span: &pb.Span{Start: slices.Clone(want.First), End: seg.End()}})
	}
}

func (c *call) extent() (kinds.Extent, error) {
	switch {
	case c.req.Meta:
		return kinds.Extent{}, nil
	case c.other != nil:
		return kinds.ExtentOf(c.other)
	case c.txn != nil:
		return kinds.ExtentOfTxn(c.txn)
	}
	return kinds.ExtentOfGet(c.req.GetGet())
}
