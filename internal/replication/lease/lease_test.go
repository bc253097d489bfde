package lease

import (
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// side is one incarnation of a node, with a monotonic clock that the test turns.
type side struct {
	sched.Runtime
	mono    time.Duration
	clock   *hlc.Clock
	table   *Table
	peer    *Peer
	stalled bool
}

func (s *side) Mono() time.Duration { return s.mono }

func newSide(boot uint64) *side {
	s := &side{mono: time.Hour}
	s.clock = hlc.New(s)
	s.clock.Set(1e15)
	s.table = NewTable(s.clock, boot, s.mono, func(*Peer) {})
	s.peer = s.table.Peer(1)
	s.peer.Shared = 1
	s.pass(0)
	return s
}

func (s *side) pass(d time.Duration) {
	s.mono += d
	s.table.Advance(s.clock.Tick())
	if !s.stalled {
		s.table.SetClockBound(s.clock.Physical() + 2*Duration.Microseconds())
	}
}

func (s *side) beat() *pb.Heartbeat              { return s.table.Heartbeat(s.peer) }
func (s *side) hear(from *side, h *pb.Heartbeat) { s.table.Receive(s.peer, from.table.boot, h) }

// exchange runs heartbeats for a while, in the directions that are open.
func exchange(a, b *side, d time.Duration, aToB, bToA bool) {
	for ; d > 0; d -= Interval {
		a.pass(Interval)
		b.pass(Interval)
		if aToB {
			b.hear(a, a.beat())
		}
		if bToA {
			a.hear(b, b.beat())
		}
	}
}

func connected(t *testing.T) (a, b *side) {
	t.Helper()
	a, b = newSide(1), newSide(2)
	exchange(a, b, time.Second, true, true)
	if a.peer.Backs(b.peer.Given()) == 0 || b.peer.Backs(a.peer.Given()) == 0 {
		t.Fatal("a connected pair holds no promises")
	}
	return a, b
}

// Whatever the network does, and with rates 4% apart, the asker relies on a promise only while
// the giver keeps it, and the giver's clock passes every bound relied on before it is free.
func TestPromiseIsKeptWhileItIsReliedOn(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		asker, giver := newSide(1), newSide(2)
		var asks, answers []*pb.Heartbeat
		relied := map[uint64]int64{}
		for range 400 {
			switch rapid.IntRange(0, 5).Draw(t, "step") {
			case 0:
				d := time.Duration(rapid.SampledFrom([]int{1, 30, 30, 100, 100, 400, 790}).Draw(t, "ms")) * time.Millisecond
				asker.pass(d * 96 / 100)
				giver.pass(d)
			case 1:
				asks, answers = append(asks, asker.beat()), append(answers, giver.beat())
			case 2, 3:
				if n := len(asks); n > 0 {
					giver.hear(asker, asks[n-1-rapid.IntRange(0, min(n-1, 3)).Draw(t, "late")])
				}
			default:
				if n := len(answers); n > 0 {
					asker.hear(giver, answers[n-1-rapid.IntRange(0, min(n-1, 3)).Draw(t, "late")])
				}
			}
			if held := asker.peer.held; asker.peer.Holds() {
				if giver.peer.Given() != held.epoch {
					t.Fatalf("the asker relies on epoch %d, and the giver keeps %d", held.epoch, giver.peer.Given())
				}
				relied[held.epoch] = held.bound
			}
			for epoch, bound := range relied {
				if epoch != giver.peer.Given() && giver.clock.Now() < bound {
					t.Fatalf("free of epoch %d at %d, below its bound %d", epoch, giver.clock.Now(), bound)
				}
			}
		}
	})
}

func TestLeaderThatCannotHearLosesItsPromise(t *testing.T) {
	leader, follower := connected(t)
	exchange(leader, follower, 2*Duration+Interval, true, false)
	if follower.peer.Given() != 0 {
		t.Fatal("the follower still keeps a promise to a node that cannot hear it")
	}
}

func TestStalledDiskWithdraws(t *testing.T) {
	leader, follower := connected(t)
	leader.stalled = true
	exchange(leader, follower, 3*Duration+Interval, true, true)
	if follower.peer.Given() != 0 || follower.peer.Holds() {
		t.Fatal("promises to and from a node with a stalled disk still stand")
	}
}

// Time alone does that, unless the giver's clock is being slowed.
func TestLapseMovesTheClockPastTheBound(t *testing.T) {
	a, b := connected(t)
	a.pass(Interval)
	b.pass(Interval)
	h := a.beat()
	h.Bound += Interval.Microseconds()
	b.hear(a, h)
	if b.pass(Duration); b.peer.Given() != 0 || b.clock.Now() < h.Bound {
		t.Fatalf("promise %d stands at %d, and the bound was %d", b.peer.Given(), b.clock.Now(), h.Bound)
	}
}

func TestLapseChangesTheEpoch(t *testing.T) {
	a, b := connected(t)
	epoch := b.peer.Given()
	exchange(a, b, Duration+Interval, false, false)
	exchange(a, b, time.Second, true, true)
	if a.peer.Backs(epoch) != 0 || a.peer.Backs(b.peer.Given()) == 0 {
		t.Fatal("support given before a lapse must not count after it, and new support must")
	}
}

func TestLateHeartbeatOfAnEarlierIncarnationIsIgnored(t *testing.T) {
	a, old := connected(t)
	late := old.beat()
	restarted := newSide(3)
	exchange(a, restarted, time.Second, true, true)
	a.hear(old, late)
	if !a.peer.Is(3) || !a.peer.Holds() {
		t.Fatal("a dead incarnation displaced the live one")
	}
}

func TestARestartEndsThePromiseWithoutMovingTheClock(t *testing.T) {
	a, _ := connected(t)
	ended := false
	a.table.changed = func(p *Peer) { ended = ended || !p.Holds() }
	b := newSide(3)
	for range Duration/Interval + 4 {
		if exchange(a, b, Interval, true, true); a.clock.Now() > a.clock.Physical() {
			t.Fatalf("the clock is %d µs ahead", a.clock.Now()-a.clock.Physical())
		}
	}
	if !ended || !a.peer.Holds() {
		t.Fatalf("told of the old incarnation's end: %v; the new incarnation has promised: %v", ended, a.peer.Holds())
	}
}

func TestPairThatSharesNothingFallsSilent(t *testing.T) {
	a, b := connected(t)
	a.peer.Shared, b.peer.Shared = 0, 0
	for h := a.beat(); h != nil; h = a.beat() {
		if a.table.Uptime() > time.Minute {
			t.Fatal("heartbeats go on")
		}
		b.hear(a, h)
		a.pass(Interval)
		b.pass(Interval)
	}
	a.pass(Duration)
	if len(a.table.Prune()) != 1 {
		t.Fatal("the peer is kept")
	}
}

// A node of an earlier version names no duration, and relies on every promise for nearly Longest.
func TestPromiseLastsAsLongAsItsAskerBelieves(t *testing.T) {
	for asked, want := range map[time.Duration]time.Duration{0: Longest, Duration: Duration, Longest + 1: 0} {
		asker, giver := connected(t)
		exchange(asker, giver, Longest, false, false)
		asker.hear(giver, giver.beat())
		h := asker.beat()
		h.Duration = int64(asked)
		giver.hear(asker, h)
		var kept time.Duration
		for ; giver.peer.Given() != 0; kept += time.Millisecond {
			giver.pass(time.Millisecond)
		}
		if kept != want {
			t.Errorf("asked for %v, it kept its promise for %v, want %v", asked, kept, want)
		}
	}
}

func TestOverdueHeartbeatIsAnsweredAtOnce(t *testing.T) {
	for gap, want := range map[time.Duration]bool{Interval: false, 3 * Interval: true} {
		a, b := connected(t)
		exchange(a, b, gap, false, false)
		if got := b.table.Receive(b.peer, a.table.boot, a.beat()); got != want {
			t.Errorf("after %v, the answer at once is %v", gap, got)
		}
	}
}

func TestNodeThatDoesNotKnowTheTimeAsksForNoPromise(t *testing.T) {
	a, b := connected(t)
	b.table.clock = hlc.New(b)
	if b.beat().Bound != 0 || b.table.ClockBound() != 0 {
		t.Fatal("it could hold a lease")
	}
	if b.hear(a, a.beat()); b.beat().Bound != 0 {
		t.Fatal("it takes the time from a heartbeat, which may be of any age")
	}
	if b.table.clock.Set(a.clock.Physical()); b.beat().Bound == 0 {
		t.Fatal("it knows the time, and still asks for nothing")
	}
}
