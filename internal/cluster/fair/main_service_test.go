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
	took := 600*time.Microsecond + time.Duration(len(batch))*10*time.Microsecond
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
	for name, c := range map[string]struct{ interval, longest time.Duration }{
		"health checks": {200 * time.Millisecond, 10 * time.Millisecond},
		"a steady user": {2 * time.Millisecond, 300 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runModel(t, func(m *model) {
				b := &batcher{model: m}
				m.cfg.Serve, m.cfg.Delay, m.cfg.Cores, m.cfg.Room = b.serve, func() time.Duration { return b.delay }, 2, 16<<20
				light, main := m.offer("light", 1, c.interval), m.offer("main", 20, 250*time.Microsecond)
				m.rt.Sleep(4 * time.Second)
				if main.refusal != nil || main.served < 4*79_000 || main.longest > c.longest {
					t.Errorf("the main service saw %+v", *main)
				}
				// A request waits for two turns, which overshoot the bound as the backlog drains, since the delay is an average.
				if light.refusal != nil || light.longest > 4*reliefDelay {
					t.Errorf("the light user saw %+v", *light)
				}
			})
		})
	}
}
