package credit

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

const step = 100 * time.Microsecond

// pair is two ends, of which the first has a message to send every so often. The second writes only grants, unless it answers.
type pair struct {
	now, oneWay, every, jitter time.Duration
	answers, urgent            bool

	ends    [2]*Window
	flight  [2][]arrival
	waiting []time.Duration // since when each message has
	// These count since the last run began.
	writes, grants int
	longestWait    time.Duration
}

type arrival struct {
	at time.Duration
	Mark
}

func newPair(oneWay, every time.Duration) *pair {
	return &pair{now: time.Hour, oneWay: oneWay, every: every, ends: [2]*Window{New(time.Hour, 2*oneWay, false), New(time.Hour, 2*oneWay, false)}}
}

func (p *pair) run(d time.Duration) {
	p.writes, p.grants, p.longestWait = 0, 0, 0
	rng := rand.New(rand.NewPCG(1, 2))
	send := func(to int, m Mark) {
		p.flight[to] = append(p.flight[to], arrival{p.now + p.oneWay + time.Duration(rng.Int64N(int64(p.jitter)+1)), m})
	}
	for end := p.now + d; p.now < end; p.now += step {
		for i, w := range p.ends {
			for ; len(p.flight[i]) > 0 && p.flight[i][0].at <= p.now; p.flight[i] = slices.Delete(p.flight[i], 0, 1) {
				if w.Read(p.now, p.flight[i][0].Mark); i == 1 && p.answers {
					send(0, w.Write(p.now))
				}
			}
		}
		if p.now%p.every == 0 {
			p.waiting = append(p.waiting, p.now)
		}
		if w := p.ends[0]; len(p.waiting) > 0 && w.Open(p.now, p.urgent) {
			send(1, w.Write(p.now))
			p.writes, p.longestWait, p.waiting = p.writes+1, max(p.longestWait, p.now-p.waiting[0]), nil
		}
		for i, w := range p.ends {
			if w.Due(p.now) {
				send(1-i, w.Grant(p.now))
				p.grants++
			}
		}
	}
}

func TestAPathWithoutAQueueIsNeverStopped(t *testing.T) {
	for _, oneWay := range []time.Duration{step, time.Millisecond, 40 * time.Millisecond, 140 * time.Millisecond} {
		for _, every := range []time.Duration{step, 3 * time.Millisecond, 100 * time.Millisecond} {
			for _, answers := range []bool{false, true} {
				p := newPair(oneWay, every)
				p.answers, p.jitter = answers, oneWay/5
				if p.run(3 * time.Second); p.longestWait > 0 || answers && p.grants > 0 || p.grants > p.writes/mostWrites {
					t.Errorf("at %v each way and a message every %v, one waited %v, and %d writes cost %d grants", oneWay, every, p.longestWait, p.writes, p.grants)
				}
			}
		}
	}
}

func TestALongerQueueIsSentFewerWrites(t *testing.T) {
	p := newPair(step, time.Millisecond)
	p.answers = true
	for _, c := range []struct {
		queue       time.Duration
		least, most int
	}{{0, 1000, 1000}, {20 * time.Millisecond, 100, 300}, {200 * time.Millisecond, 5, 35}, {0, 1000, 1000}} {
		p.oneWay = step + c.queue
		p.run(time.Second)
		if p.run(time.Second); p.writes < c.least || p.writes > c.most || p.longestWait > 2*p.oneWay {
			t.Errorf("behind %v each way there were %d writes a second, and a message waited %v", c.queue, p.writes, p.longestWait)
		}
	}
}

// The node answers nothing, as if the calls waited for other nodes behind the same queue.
func TestAClientBehindAQueueRestsBetweenItsWrites(t *testing.T) {
	p := newPair(step, 50*time.Millisecond)
	p.ends[0].client, p.oneWay = true, 50*time.Millisecond
	p.run(time.Second)
	if p.run(3 * time.Second); p.writes != 4 {
		t.Errorf("%d writes in thirty round trips", p.writes)
	}
	p.oneWay = step
	p.run(2 * time.Second)
	if p.run(time.Second); p.longestWait > 0 {
		t.Errorf("after the queue, a message waited %v", p.longestWait)
	}
}

func TestASilentPathIsSentOnlyAFewWrites(t *testing.T) {
	for urgent, want := range map[bool]int{false: mostWrites, true: mostUrgent} {
		p := newPair(step, 100*time.Millisecond)
		p.oneWay, p.urgent = time.Hour, urgent
		if p.run(5 * time.Second); p.writes != want {
			t.Errorf("%d writes, and not %d", p.writes, want)
		}
	}
}

func TestTheDistanceFollowsThePath(t *testing.T) {
	p := newPair(100*time.Millisecond, time.Millisecond) // it was made inside a queue
	p.answers, p.oneWay = true, step
	p.run(time.Second)
	p.oneWay = 10 * time.Millisecond
	if p.run(time.Second); p.writes > 600 {
		t.Errorf("a queue was sent %d writes", p.writes)
	}
	p.run(80 * time.Second)
	if p.run(time.Second); p.longestWait > 0 {
		t.Errorf("on a path that grew long ago, a message waited %v", p.longestWait)
	}
}

func TestCountsMayWrapAround(t *testing.T) {
	p := newPair(step, step)
	for _, w := range p.ends {
		w.sent, w.granted, w.seen = ^uint32(50), ^uint32(50), ^uint32(50)
	}
	if p.run(time.Second); p.longestWait > 0 || p.writes != int(time.Second/step) {
		t.Errorf("%d writes, and a message waited %v", p.writes, p.longestWait)
	}
}
