package fair

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// batcher models a node that, like a real one, is efficient only in long turns. Its peak is under 100,000 a second.
type batcher struct {
	*model
	inbox   []func(*pb.Response)
	running bool
	delay   time.Duration
	// stall is added to the next turn.
	stall time.Duration
}

func (m *model) serveInTurns() *batcher {
	b := &batcher{model: m}
	m.cfg.Serve, m.cfg.Delay, m.cfg.Cores, m.cfg.Room = b.serve, func() time.Duration { return b.delay }, 2, 16<<20
	return b
}

func (b *batcher) serve(_ *pb.Request, done func(*pb.Response)) {
	if b.inbox = append(b.inbox, done); !b.running {
		b.turn()
	}
}

func (b *batcher) turn() {
	batch := b.inbox
	if b.inbox, b.running = nil, len(batch) > 0; !b.running {
		return
	}
	took := 600*time.Microsecond + time.Duration(len(batch))*10*time.Microsecond + b.stall
	b.stall = 0
	b.delay += (took - b.delay) / 16
	b.rt.After(took, b.turn)
	b.rt.After(took+roundTrip, func() {
		for _, done := range batch {
			done(&pb.Response{})
		}
	})
}

// offer sends some requests at each interval, whether or not the earlier ones have been answered.
func (m *model) offer(user string, each int, interval time.Duration) *tally {
	seen := new(tally)
	var send func()
	send = func() {
		began := m.rt.Mono()
		for range each {
			m.Submit(user, get(), func(resp *pb.Response) {
				if resp.Error != nil {
					seen.refusal = resp.Error
				} else {
					seen.served, seen.longest = seen.served+1, max(seen.longest, m.rt.Mono()-began)
				}
			})
		}
		m.rt.After(interval, send)
	}
	send()
	return seen
}

func TestAMainServiceNearThePeakIsServedBesideALightUser(t *testing.T) {
	for name, interval := range map[string]time.Duration{"health checks": 200 * time.Millisecond, "a steady user": 2 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runModel(t, func(m *model) {
				m.serveInTurns()
				light, main := m.offer("light", 1, interval), m.offer("main", 20, 250*time.Microsecond)
				m.rt.Sleep(4 * time.Second)
				if main.refusal != nil || main.served < 4*79_000 || main.longest > 10*time.Millisecond {
					t.Errorf("the main service saw %+v", *main)
				}
				if light.refusal != nil || light.longest > 10*time.Millisecond {
					t.Errorf("the light user saw %+v", *light)
				}
			})
		})
	}
}

func TestAMainServiceWorksOffAStallAtFullSpeed(t *testing.T) {
	const stall = 60 * time.Millisecond
	for name, c := range map[string]struct{ known, longest time.Duration }{
		"with grace":    {3 * time.Second, 2 * stall},
		"without grace": {20 * time.Millisecond, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, func(m *model) {
				b := m.serveInTurns()
				light, main := m.offer("light", 1, 2*time.Millisecond), m.offer("main", 20, 250*time.Microsecond)
				m.rt.Sleep(c.known)
				b.stall, main.served = stall, 0
				m.rt.Sleep(4 * time.Second)
				if main.refusal != nil || main.served < 4*79_000 || main.longest > c.longest {
					t.Errorf("the main service saw %+v", *main)
				}
				// A request waits for two turns, which overshoot the bound as the backlog drains, since the delay is an average.
				if light.refusal != nil || light.longest > 130*time.Millisecond {
					t.Errorf("the light user saw %+v", *light)
				}
			})
		})
	}
}

func TestAServiceThatTurnsIntoAFloodIsHeldBackAfterItsGrace(t *testing.T) {
	runModel(t, func(m *model) {
		light, _ := m.repeat("light", 2), m.repeat("job", 2)
		m.rt.Sleep(3 * graceShare * mostGrace)
		m.repeat("job", 4000)
		m.rt.Sleep(mostGrace)
		if m.measure(light); light.longest > 3*roundTrip {
			t.Errorf("the light user saw %+v", *light)
		}
	})
}

func TestNobodyIsHeldBackForAHealthCheck(t *testing.T) {
	runModel(t, func(m *model) {
		m.serveInTurns()
		m.offer("checks", 1, 200*time.Millisecond)
		flood := m.repeat("flood", 2000)
		if m.measure(flood); flood.served < 90_000 || len(m.byName["flood"].waiting) > 0 {
			t.Errorf("the flood saw %+v", *flood)
		}
	})
}

func TestAFloodThatComesAndGoesEarnsNoGrace(t *testing.T) {
	var p pile
	for _, demand := range []float64{4000, 10, 4000} {
		for range time.Second / reviewEvery {
			p.started = 400
			if p.review(reviewEvery, demand, leastPerCore); !p.stays {
				t.Fatalf("at a demand of %v it is no flood: %+v", demand, p)
			}
		}
	}
	for range floodLingers / reviewEvery {
		p.review(reviewEvery, 10, leastPerCore)
	}
	if p.stays {
		t.Errorf("it is a flood for good: %+v", p)
	}
}

// A node near its peak stalls now and then. Those short piles must not keep a service counted as the flood that it once was.
func TestAServiceThatHasBeenOverThePeakIsNotHeldBackAfterwards(t *testing.T) {
	const stall = 20 * time.Millisecond
	runModel(t, func(m *model) {
		b := m.serveInTurns()
		stallEachSecond := func(seconds int) {
			for range seconds {
				b.stall = stall
				m.rt.Sleep(time.Second)
			}
		}
		main := m.offer("main", 18, 250*time.Microsecond)
		for range 3000 {
			for range 30 {
				m.Submit("main", get(), func(*pb.Response) {})
			}
			m.rt.Sleep(time.Millisecond)
		}
		if !m.byName["main"].pile.stays {
			t.Error("three seconds over the peak did not count as a flood")
		}
		stallEachSecond(5)
		light := m.offer("light", 1, 2*time.Millisecond)
		*main = tally{}
		if stallEachSecond(3); main.refusal != nil || main.served < 3*71_000 || max(main.longest, light.longest) > 2*stall {
			t.Errorf("the main service saw %+v, and the light user %+v", *main, *light)
		}
	})
}
