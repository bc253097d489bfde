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
	// readsEvery, if not 0, is how rarely the first end reads.
	readsEvery time.Duration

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
	return &pair{now: time.Hour, oneWay: oneWay, every: every, ends: [2]*Window{New(time.Hour, 2*oneWay), New(time.Hour, 2*oneWay)}}
}

func (p *pair) run(d time.Duration) {
	p.writes, p.grants, p.longestWait = 0, 0, 0
	rng := rand.New(rand.NewPCG(1, 2))
	send := func(to int, m Mark) {
		p.flight[to] = append(p.flight[to], arrival{p.now + p.oneWay + time.Duration(rng.Int64N(int64(p.jitter)+1)), m})
	}
	for end := p.now + d; p.now < end; p.now += step {
		for i, w := range p.ends {
			if i == 0 && p.readsEvery > 0 && p.now%p.readsEvery > 0 {
				continue
			}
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

func TestAClientRestsOnlyWhileAllOfItsNodesNeighboursMeetAQueue(t *testing.T) {
	client, gauge := newPair(step, 50*time.Millisecond), new(Gauge)
	client.ends[1].Tells, client.answers = gauge, true
	gauge.Clients.Store(fewClients + 1)
	links := []*pair{newPair(step, 20*time.Millisecond), newPair(step, 20*time.Millisecond)}
	for _, l := range links {
		l.ends[0].Feed(gauge, "")
		l.answers = true
	}
	const queue = 40 * time.Millisecond
	for _, c := range []struct {
		when                  string
		client, first, second time.Duration
		writes                int
	}{
		{"the node has half of a long queue", queue / 5, queue / 5, queue / 5, 40},
		{"one neighbour is slow", step, queue, step, 40},
		{"its own path has grown", queue, step, step, 40},
		{"the node has a queue", queue, queue, queue, 3},
		{"that has shrunk to half of a long one", queue / 5, queue / 5, queue / 5, 12},
		{"that has gone", step, step, step, 40},
	} {
		client.oneWay, links[0].oneWay, links[1].oneWay = c.client, c.first, c.second
		writes := 0
		for i := range 400 { // the first half is for the change to show
			for _, p := range append(links, client) {
				p.run(10 * time.Millisecond)
			}
			writes += client.writes * (i / 200)
		}
		if writes < c.writes || writes > c.writes+1 {
			t.Errorf("when %s, the client wrote %d times in 2 s", c.when, writes)
		}
	}
}

// The network has room throughout. The node's round trips grow since its paths have, or since it runs only now and then.
func TestClientsDoNotRestForDelaysThatAreNoQueue(t *testing.T) {
	for name, c := range map[string]struct{ oneWay, runsEvery time.Duration }{
		"longer paths":  {oneWay: 40 * time.Millisecond},
		"a lack of CPU": {oneWay: step, runsEvery: 150 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			client, link, gauge := newPair(step, 50*time.Millisecond), newPair(step, 150*time.Millisecond), new(Gauge)
			client.ends[1].Tells, client.answers, link.answers = gauge, true, true
			link.ends[0].Feed(gauge, "")
			gauge.Clients.Store(fewClients + 1)
			longestWait := func() (longest time.Duration) {
				for range 500 {
					link.run(10 * time.Millisecond)
					client.run(10 * time.Millisecond)
					longest = max(longest, client.longestWait)
				}
				return longest
			}
			if wait := longestWait(); wait > 0 {
				t.Fatalf("a call waited %v beforehand", wait)
			}
			link.oneWay, link.readsEvery = c.oneWay, c.runsEvery
			if wait := longestWait(); wait > 2*(c.oneWay+c.runsEvery) {
				t.Errorf("the client held a call back for %v", wait)
			}
		})
	}
}

func TestALinkThatIsMadeInsideAQueueShowsIt(t *testing.T) {
	const queue = 40 * time.Millisecond
	gauge := new(Gauge)
	gauge.Clients.Store(fewClients + 1)
	earlier := newPair(step, 20*time.Millisecond)
	earlier.ends[0].Feed(gauge, "near")
	earlier.answers = true
	earlier.run(time.Second)
	for neighbour, hidden := range map[string]bool{"near": false, "never met": true} {
		link := newPair(queue, 20*time.Millisecond)
		link.ends[0].Feed(gauge, neighbour)
		link.answers = true
		gauge.began.Store(0)
		if link.run(time.Second); gauge.queue(link.now) < queue != hidden {
			t.Errorf("a link to a neighbour that is %s shows a queue of %v", neighbour, gauge.queue(link.now))
		}
	}
}

func TestANodeBehindAQueueAsksItsClientsForNoGrants(t *testing.T) {
	const queue = 40 * time.Millisecond
	for clients, asks := range map[int64]bool{fewClients: true, fewClients + 1: false} {
		node, gauge := newPair(step, 10*time.Millisecond), new(Gauge)
		gauge.Clients.Store(clients)
		gauge.take(node.now-gaugePeriod, queue)
		gauge.take(node.now, queue)
		node.ends[0].Tells, node.oneWay = gauge, queue
		if node.run(time.Second); node.grants > 0 != asks {
			t.Errorf("with %d clients, %d answers cost %d grants", clients, node.writes, node.grants)
		}
	}
}

func TestNeitherOnePauseNorAFewClientsAreToldOf(t *testing.T) {
	var g Gauge
	g.Clients.Store(fewClients + 1)
	g.take(time.Hour, 0)
	if g.take(time.Hour+time.Second, time.Second); g.queue(time.Hour+time.Second) != 0 {
		t.Error("one pause counts")
	}
	g.take(time.Hour+2*time.Second, time.Second)
	if g.Clients.Store(fewClients); g.queue(time.Hour+2*time.Second) != 0 {
		t.Error("a few clients are told")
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
		w.sent, w.granted, w.last.Sent = ^uint32(50), ^uint32(50), ^uint32(50)
	}
	if p.run(time.Second); p.longestWait > 0 || p.writes != int(time.Second/step) {
		t.Errorf("%d writes, and a message waited %v", p.writes, p.longestWait)
	}
}
