package simnet

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/world"
)

// counter counts the arrivals of each request and packet, by the clock that it carries.
type counter struct{ requests, packets map[int64]int }

func (c *counter) Handle(req *pb.Request, done func(*pb.Response)) {
	c.requests[req.Clock]++
	done(&pb.Response{At: req.Clock})
}

func (c *counter) Deliver(p *pb.Packet) { c.packets[p.Clock]++ }

func pair(t *testing.T, weather Weather, main func(p *world.Process, a *Endpoint, b *counter)) {
	t.Helper()
	w := world.New(1)
	n, p := New(w, weather), w.NewProcess(&world.Clock{})
	b := &counter{map[int64]int{}, map[int64]int{}}
	n.Attach("b", w.NewProcess(&world.Clock{})).Listen(b)
	if err := w.Run(p, 1e6, func() { main(p, n.Attach("a", p), b) }); err != nil {
		t.Fatal(err)
	}
}

func TestCallsKeepTheirContractInAStorm(t *testing.T) {
	storm := Weather{Latency: time.Millisecond, LossOdds: 10, DuplicateOdds: 10, StragglerOdds: 5, MaxDelay: 5 * time.Second}
	pair(t, storm, func(p *world.Process, a *Endpoint, b *counter) {
		answers, late := map[int64][]*pb.Response{}, map[int64]bool{}
		for i := range int64(2000) {
			sent := p.Mono()
			a.SendPacket("b", &pb.Packet{Clock: i})
			a.Send("b", &pb.Request{Clock: i, TimeoutMs: 500}, func(r *pb.Response) {
				answers[i], late[i] = append(answers[i], r), b.requests[i] == 0
				if p.Mono()-sent > 500*time.Millisecond {
					t.Errorf("call %d outlasted its timeout", i)
				}
			})
		}
		p.Sleep(time.Minute)
		seen := map[string]bool{}
		for i := range int64(2000) {
			if len(answers[i]) != 1 || b.requests[i] > 2 {
				t.Fatalf("call %d arrived %d times and was answered %d times", i, b.requests[i], len(answers[i]))
			}
			switch r := answers[i][0]; {
			case r.Error == nil && r.At == i:
				seen["answered"] = true
			case r.Error.GetCode() != pb.Code_INTERRUPTED:
				t.Fatalf("call %d: %v", i, r)
			case b.requests[i] == 0:
				seen["request lost"] = true
			case late[i]:
				seen["arrived after the caller gave up"] = true
			default:
				seen["reply lost"] = true
			}
			if b.requests[i] == 2 {
				seen["request repeated"] = true
			}
			seen[[]string{"packet lost", "packet arrived", "packet repeated"}[b.packets[i]]] = true
		}
		if len(seen) != 8 {
			t.Errorf("saw only %v", seen)
		}
	})
}

func TestOneWayCut(t *testing.T) {
	pair(t, Weather{Latency: time.Millisecond}, func(p *world.Process, a *Endpoint, b *counter) {
		try := func(wantArrivals int, want string) {
			got := "nothing"
			a.Send("b", &pb.Request{}, func(r *pb.Response) {
				if got = "ok"; r.Error != nil {
					got = r.Error.Code.String()
				}
			})
			if p.Sleep(time.Second); got != want || b.requests[0] != wantArrivals {
				t.Errorf("got %s after %d arrivals, want %s after %d", got, b.requests[0], want, wantArrivals)
			}
		}
		mend := a.network.Cut("b", "a")
		try(1, "INTERRUPTED")
		try(1, "UNREACHABLE")
		mend()
		try(2, "ok")
	})
}
