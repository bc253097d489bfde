package fair

import (
	"context"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

const (
	// The model of a node serves one request at a time, each for cost, and answers a round trip later.
	cost, roundTrip = 25 * time.Microsecond, time.Millisecond
	peak            = int(time.Second / cost)
)

type model struct {
	*Queues
	rt     *world.Process
	stop   context.CancelFunc
	log    strings.Builder
	freeAt time.Duration
	rates  map[string]uint32
}

func runModel(t *testing.T, script func(*model)) {
	w := world.New(1)
	m := &model{rt: w.NewProcess(&world.Clock{}), rates: map[string]uint32{}}
	m.Queues = New(Config{
		Runtime: m.rt, Serve: m.serve, Cores: 1, Room: 8 << 20, Rate: func(user string) uint32 { return m.rates[user] },
		Logger: slog.New(slog.NewTextHandler(&m.log, nil)), Delay: func() time.Duration { return m.freeAt - m.rt.Mono() },
	})
	if err := w.Run(m.rt, 1e8, func() {
		var ctx context.Context
		ctx, m.stop = m.rt.WithCancel(context.Background())
		running := sched.NewGroup(m.rt)
		running.Go(func() { m.Run(ctx) })
		m.rt.Sleep(time.Second)
		script(m)
		m.stop()
		running.Wait()
	}); err != nil {
		t.Fatal(err)
	}
}

// serve never answers a request with keys, as if they were locked.
func (m *model) serve(req *pb.Request, done func(*pb.Response)) {
	if len(req.GetGet().Keys) == 0 {
		m.freeAt = max(m.freeAt, m.rt.Mono()) + cost
		m.rt.After(m.freeAt-m.rt.Mono()+roundTrip, func() { done(&pb.Response{}) })
	}
}

func get(keys ...[]byte) *pb.Request {
	return &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: keys}}}
}

// tally is what a user's callers have seen.
type tally struct {
	served, busy int
	longest      time.Duration
	refusal      *pb.Error
}

// repeat has some callers each send a request as soon as the last is answered. One that is refused gives up.
func (m *model) repeat(user string, callers int) *tally {
	seen := new(tally)
	var call func()
	call = func() {
		began := m.rt.Mono()
		m.Submit(user, get(), func(resp *pb.Response) {
			if resp.Busy {
				seen.busy++
			}
			if resp.Error != nil {
				seen.refusal = resp.Error
				return
			}
			seen.served, seen.longest = seen.served+1, max(seen.longest, m.rt.Mono()-began)
			call()
		})
	}
	for range callers {
		call()
	}
	return seen
}

// measure lets things settle, and leaves one second in the tallies.
func (m *model) measure(tallies ...*tally) {
	m.rt.Sleep(time.Second)
	for _, seen := range tallies {
		*seen = tally{refusal: seen.refusal}
	}
	m.rt.Sleep(time.Second)
}

func TestAFloodHardlySlowsALightUser(t *testing.T) {
	runModel(t, func(m *model) {
		light, flood := m.repeat("light", 2), m.repeat("flood", 4000)
		if m.measure(light, flood); light.longest > 3*roundTrip || light.busy > 0 || light.refusal != nil {
			t.Errorf("the light user saw %+v", *light)
		}
		if light.served+flood.served < peak*8/10 || flood.busy > 0 {
			t.Errorf("the flood saw %+v", *flood)
		}
		if log := m.log.String(); strings.Count(log, "\n") != 1 || !strings.Contains(log, "flood") {
			t.Errorf("the log has %s", log)
		}
	})
}

func TestAFloodThatFillsItsQueueIsToldSoAndStillHeldBack(t *testing.T) {
	runModel(t, func(m *model) {
		light, flood := m.repeat("light", 2), m.repeat("flood", 7000)
		m.rt.Sleep(time.Second)
		m.repeat("flood", 1000)
		if m.measure(light, flood); light.longest > 50*time.Millisecond || light.busy > 0 || flood.busy == 0 || flood.refusal != nil {
			t.Errorf("the light user saw %+v, and the flood %+v", *light, *flood)
		}
	})
}

func TestHeavyUsersGetEqualShares(t *testing.T) {
	runModel(t, func(m *model) {
		a, b := m.repeat("a", 1500), m.repeat("b", 4000)
		if m.measure(a, b); min(a.served, b.served) < peak*48/100 {
			t.Errorf("of %d they got %d and %d", peak, a.served, b.served)
		}
	})
}

func TestALoneUserNeverWaits(t *testing.T) {
	runModel(t, func(m *model) {
		m.Submit("visitor", get(), func(*pb.Response) {})
		m.rt.Sleep(presentFor / 2)
		lone := m.repeat("lone", 4000)
		if m.measure(lone); lone.served < peak*99/100 || lone.busy > 0 || len(m.byName["lone"].waiting) > 0 {
			t.Errorf("it saw %+v", *lone)
		}
	})
}

func TestStuckRequestsLeaveTheWindow(t *testing.T) {
	runModel(t, func(m *model) {
		light, _ := m.repeat("light", 2), m.repeat("flood", 4000)
		m.rt.Sleep(time.Second)
		for range 100 {
			m.Submit("light", get([]byte("locked")), func(*pb.Response) {})
		}
		if m.measure(light); light.served < 500 || light.refusal != nil {
			t.Errorf("the user's other requests saw %+v", *light)
		}
	})
}

func TestARateHoldsUntilItIsRemoved(t *testing.T) {
	for _, rate := range []int{20, 1000, 30_000} {
		runModel(t, func(m *model) {
			m.rates["limited"] = uint32(rate)
			limited := m.repeat("limited", rate/5)
			if m.measure(limited); limited.served < rate*95/100 || limited.served > rate*105/100 {
				t.Errorf("at a rate of %d it saw %+v", rate, *limited)
			}
			clear(m.rates)
			if m.measure(limited); limited.served < rate*5/4 {
				t.Errorf("after a rate of %d it saw %+v", rate, *limited)
			}
		})
	}
}

func TestWaitsAreBounded(t *testing.T) {
	runModel(t, func(m *model) {
		m.rates["slow"] = 1
		answers := 0
		submit := func(timeoutMs uint32) {
			req := get()
			req.TimeoutMs = timeoutMs
			m.Submit("slow", req, func(resp *pb.Response) {
				if answers++; answers > 1 && !strings.Contains(resp.Error.GetMessage(), "limit of 1 requests") {
					t.Errorf("answer %d is %v", answers, resp)
				}
			})
		}
		expect := func(when string, after time.Duration, want int) {
			if m.rt.Sleep(after); answers != want {
				t.Errorf("%s there are %d answers, and not %d", when, answers, want)
			}
		}
		m.cfg.Room = 3 << 10
		for _, timeoutMs := range []uint32{0, 0, 100, 0} {
			if submit(timeoutMs); answers == 0 {
				expect("at first", 2*roundTrip, 1)
			}
		}
		expect("with the queue full", roundTrip, 2)
		expect("before the short deadline", 80*time.Millisecond, 3)
		expect("after the longest wait", longestWait, 4)
	})
}

func TestNothingWaitsOnceTheNodeStops(t *testing.T) {
	runModel(t, func(m *model) {
		m.rates["slow"] = 1
		answers := 0
		for i := range 4 {
			if m.Submit("slow", get(), func(*pb.Response) { answers++ }); i == 2 {
				m.stop()
			}
			m.rt.Sleep(2 * roundTrip)
		}
		if answers != 4 {
			t.Errorf("%d of 4 were answered", answers)
		}
	})
}
