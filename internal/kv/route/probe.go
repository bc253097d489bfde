package route

import (
	"container/list"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/internal/base/kinds"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// When a leader dies, thousands of calls can be waiting for the next one. If each polled, the survivors would
// drown just as they hold an election. So the calls wait for one probe, a task that asks the replicas which of them
// leads. Its question waits only for an election and writes nothing, so it is never stuck behind a key, and a write whose
// time runs out meanwhile has surely not been made.

const (
	// probePause is how often a range without a leader is polled. When very many are, each probe
	// waits probeShare for every one of them, which caps the router's polling.
	probePause = 25 * time.Millisecond
	probeShare = 100 * time.Microsecond
	// Each of thousands of clients may have a probe for each range that is down. So one that has outlasted failoverOver also rests,
	// for an eighth of the excess, or for restRounds times as long as its last round took, and for at most longestRest.
	failoverOver, longestRest, restRounds = time.Second, 2 * time.Second, 4
	// Calls with short deadlines have only young probes, so failoverRounds of those count as a failover too.
	// Turns in an outage slow down until they are turnEvery apart. That is too rare to count towards a lookup, which comes every lookUpEvery.
	failoverRounds, turnEvery, lookUpEvery = 40, time.Second, 30 * time.Second
	// suspicion is how long a dead leader's followers take to miss it. From then on they keep a probe until they have another.
	suspicion = 130 * time.Millisecond
)

// probe is a search for a segment's leader. It ends when anyone hears of one, or when nobody waits any more.
// The lock of the segment's trouble guards it until then.
type probe struct {
	began   time.Duration
	cancel  context.CancelFunc
	waiters list.List // of sched.Signal
	// causes say why no replica has served so far. refusal, if set, is the answer to every call.
	causes  []cause
	refusal *pb.Error
}

// Leaderless reports whether calls are waiting for the leader of any range of a set of spans. A probe that has only just
// begun shows nothing: one also follows each call whose time has run out at a sound leader, as behind a stuck lock.
func (r *Router) Leaderless(spans []*pb.Span) bool {
	for c := (cutter{r: r, rest: spans}); r.probes.Load() > 0 && !c.done(); {
		seg := r.dir.find(c.key())
		if !seg.Known() {
			return false
		}
		if t := seg.Note(); t != nil {
			if p := t.probe.Load(); p != nil && (t.failures.Load() > 0 || r.rt.Mono()-p.began >= probePause) {
				return true
			}
		}
		c.cut(seg, nil)
	}
	return false
}

// awaitLeader waits until a range may have a leader again, or for limit.
func (c *call) awaitLeader(seg segment, key []byte, limit time.Duration) *pb.Error {
	c.bound()
	wake, t := c.r.rt.NewSignal(), seg.trouble()
	t.mu.Lock()
	p := t.probe.Load()
	if p == nil {
		p = c.startProbe(t, key)
	}
	place := p.waiters.PushBack(wake)
	t.mu.Unlock()

	if wake.Wait(c.ctx, limit) && c.timeLeft() > 0 {
		return p.refusal // without the lock, for which thousands would stand in line
	}
	t.mu.Lock()
	if t.probe.Load() == p {
		p.waiters.Remove(place)
	}
	causes, abandoned := p.causes, p.waiters.Len() == 0 && t.probe.CompareAndSwap(p, nil)
	t.mu.Unlock()
	if abandoned {
		p.cancel()
	}
	for _, cause := range causes {
		c.note(cause.from, cause.err)
	}
	return nil
}

func (c *call) startProbe(t *trouble, key []byte) *probe {
	r, p := c.r, &probe{began: c.r.rt.Mono()}
	var ctx context.Context
	ctx, p.cancel = r.rt.WithCancel(context.Background())
	req := &pb.Request{Meta: c.req.Meta, Op: &pb.Request_FindLeader{FindLeader: &pb.FindLeader{Key: slices.Clone(key)}}}
	t.probe.Store(p)
	r.probes.Add(1)
	r.rt.Go(func() {
		defer r.probes.Add(-1)
		var asking call
		asking.init(ctx, r, req)
		defer asking.end()
		_, err := asking.run(&search{probe: p, trouble: t})
		var refusal *pb.Error
		if err != nil && !pb.Is(err, pb.Code_UNAVAILABLE) && !pb.Is(err, pb.Code_OVERLOADED) {
			refusal = pb.AsError(err)
		}
		t.endProbe(p, refusal)
	})
	return p
}

// pauseProbe follows a round of a probe in which no replica led.
func (c *call) pauseProbe(s *search, seg segment) {
	s.trouble.mu.Lock()
	if c.ctx.Err() == nil {
		s.probe.causes = slices.Clone(c.causes)
	}
	s.trouble.mu.Unlock()
	c.suspect(s, seg, int(seg.trouble().failures.Add(1)))
	if !s.housed { // otherwise a replica has given news, or has offered itself as a relay
		c.r.seekPaths(s.tried, seg)
	}
	if l := c.r.link(seg.Leader()); c.backoffs == 0 && !l.awaitRelay(c.ctx) && l.lostAt.Load() != 0 {
		sched.Sleep(c.ctx, c.r.rt, time.Duration(l.lostAt.Load())+suspicion-c.r.rt.Mono())
	}
	round := c.r.rt.Mono() - max(s.roundBegan, s.probe.began)
	c.backOff(min(max(probePause, time.Duration(c.r.probes.Load())*probeShare), maxPause))
	excess := c.r.rt.Mono() - s.probe.began - failoverOver
	if excess > 0 && c.r.cfg.Client {
		sched.Sleep(c.ctx, c.r.rt, sched.Jitter(c.r.rt, min(max(excess/8, min(restRounds*round, 2*excess)), longestRest)))
	}
	c.nameOthers(nil)
	if t := s.trouble; s.housed && c.r.cfg.Client && c.r.probes.Load() > 1 && (excess > 0 || t.failures.Load() > failoverRounds || t.outage.Load() != nil) {
		c.awaitTurn(s, seg)
	}
	s.roundBegan = c.r.rt.Mono()
}

// outage is a lack of leaders that has outlasted a failover. Ranges with the same replicas lose and regain their majority together.
// So a client's probes of them take turns, and together send what one would. Each turn asks about them all.
// A leader for any of them ends it, which wakes them all.
type outage struct {
	began time.Duration
	turn  sched.Signal
	ctx   context.Context
	end   context.CancelFunc
	// ranges has the ids of those that have waited in it. It only grows, under mu.
	mu     sync.Mutex
	ranges []uint64
}

// nameOthers sets the other ranges that a probe's next round asks about. A node may still hold the last message, so it makes another.
func (c *call) nameOthers(ranges []uint64) {
	c.req.Op = &pb.Request_FindLeader{FindLeader: &pb.FindLeader{Key: c.req.GetFindLeader().Key, Others: ranges}}
}

func (c *call) awaitTurn(s *search, seg segment) {
	var replicas uint32 // a hash of their nodes, in any order
	for _, m := range seg.members() {
		replicas += (m.Node * 0x9e3779b9) ^ (m.Node * 0x9e3779b9 >> 15)
	}
	known, _ := c.r.outages.Load(replicas)
	o, _ := known.(*outage)
	if o == nil || o.ctx.Err() != nil { // a race costs only a second line of probes
		o = &outage{began: c.r.rt.Mono(), turn: c.r.rt.NewSignal()}
		o.ctx, o.end = c.r.rt.WithCancel(context.Background())
		o.turn.Notify()
		c.r.outages.Store(replicas, o)
	}
	if s.trouble.outage.Swap(o) != o {
		o.mu.Lock()
		o.ranges = append(o.ranges, seg.ID())
		o.mu.Unlock()
	}
	period := int64(c.r.rt.Mono()/lookUpEvery) + 1
	if last := s.trouble.period.Swap(period); last != 0 && last != period {
		c.suspect(s, seg, leaderlessRounds)
	}
	if !o.turn.Wait(c.ctx, sched.Forever) {
		return
	}
	// The pause counts from the probe's last round. One that has waited long asks at once, for it is the next to run out of time.
	rt := c.r.rt
	pause := min(max((rt.Mono()-o.began)/2, probePause), turnEvery)
	rt.Go(func() {
		sched.Sleep(o.ctx, rt, pause)
		o.turn.Notify()
	})
	if sched.Sleep(o.ctx, rt, max(s.roundBegan, s.probe.began)+pause-rt.Mono()) && pb.GateOtherRanges.OpenAt(s.version) {
		o.mu.Lock()
		c.nameOthers(o.ranges[:min(len(o.ranges), kinds.MostOthers)])
		o.mu.Unlock()
	}
}

// endProbe wakes the calls that wait for a probe, unless it has ended already.
func (t *trouble) endProbe(p *probe, refusal *pb.Error) {
	if t.doubted.Store(0); p == nil {
		return
	}
	t.mu.Lock()
	current := t.probe.CompareAndSwap(p, nil)
	if current {
		p.refusal = refusal
	}
	t.mu.Unlock()
	if !current {
		return
	}
	p.cancel()
	for e := p.waiters.Front(); e != nil; e = e.Next() {
		e.Value.(sched.Signal).Notify()
	}
}

// wakeAll ends the probes of some segments, for there is news of their routes.
func wakeAll(troubles []*trouble) {
	for _, t := range troubles {
		t.endOutage()
		t.endProbe(t.probe.Load(), nil)
	}
}

func (t *trouble) endOutage() {
	if o := t.outage.Swap(nil); o != nil {
		o.end()
	}
}
