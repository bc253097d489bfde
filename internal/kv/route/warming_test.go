package route

import (
	"cmp"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// warming is a network that counts what a new client sends.
type warming struct {
	*fake
	// A connection takes three round trips.
	roundTrip time.Duration
	upAt      map[string]time.Duration
	lookups   int
	// cold has the times of those. They were over 1% of the calls for the last time in the second from warmAt.
	cold            []time.Duration
	warmAt, slowest time.Duration
}

func (w *warming) Send(address string, req *pb.Request, done func(*pb.Response)) {
	now, delay := w.w.Now(), w.roundTrip
	if req.GetLookup() != nil {
		w.lookups, w.cold = w.lookups+1, append(w.cold, now)
	}
	w.upAt[address] = cmp.Or(w.upAt[address], now+3*w.roundTrip)
	w.rt.After(max(0, w.upAt[address]-now)+delay, func() { w.fake.Send(address, req, done) })
}

func (w *warming) String() string {
	return fmt.Sprintf("%d dials, %d lookups, warm after %v, and the slowest call took %v",
		len(w.upAt), w.lookups, w.warmAt.Round(time.Millisecond), w.slowest.Round(time.Millisecond))
}

// newWarming replaces the router with that of a new client of 300 nodes.
func (f *fake) newWarming(roundTrip time.Duration) *warming {
	f.growTo(300)
	w := &warming{fake: f, roundTrip: roundTrip, upAt: map[string]time.Duration{}}
	f.r = New(Config{Runtime: f.rt, Network: w, Seeds: []string{"n1"}, Timeout: 4 * time.Second, Client: true})
	return w
}

// offer makes gets at a rate, and demands that each succeeds.
func (w *warming) offer(rate int, lasts time.Duration) {
	f, ends := w.fake, w.w.Now()+lasts
	calls := sched.NewGroup(f.rt)
	for ; f.w.Now() < ends; f.rt.Sleep(time.Second / time.Duration(rate)) {
		calls.Go(func() {
			began := f.w.Now()
			_, err := f.r.Do(f.ctx, &pb.Request{Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{key(f.w.Rand.IntN(10 * len(f.routes)))}}}})
			f.succeeds(err)
			w.slowest = max(w.slowest, f.w.Now()-began)
		})
	}
	calls.Wait()
	for i, at := range w.cold[rate/100:] {
		if at-w.cold[i] < time.Second {
			w.warmAt = w.cold[i]
		}
	}
	f.Logf("%d calls a second, at a round trip of about %v: %v", rate, w.roundTrip, w)
}

func TestBusyClientIsSoonWarm(t *testing.T) {
	t.Parallel()
	run(t, 1, 80_000, func(f *fake) {
		w := f.newWarming(2 * time.Millisecond)
		w.offer(1220, 4*time.Second)
		f.require(w.warmAt < 2500*time.Millisecond && w.lookups < 200, "%v", w)
	})
}

func TestStuckCallsOfANewClientSoonLetOthersPass(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.delay = func(req *pb.Request) time.Duration {
			if req.GetTxn() != nil {
				return 2 * time.Second
			}
			return 0
		}
		calls := sched.NewGroup(s.rt)
		for i := range 500 {
			calls.Go(func() { s.succeeds(s.put(s.ctx, key(i))) })
		}
		s.rt.Sleep(50 * time.Millisecond)
		s.succeeds(s.get(s.ctx, key(1)))
		s.require(s.w.Now() < 500*time.Millisecond, "the get ended after %v", s.w.Now())
		calls.Wait()
	})
}

func TestDistantClientIsSoonWarm(t *testing.T) {
	t.Parallel()
	run(t, 1, 3000, func(f *fake) {
		w := f.newWarming(150 * time.Millisecond)
		w.offer(200, 3*time.Second)
		w.slowest = 0
		w.offer(200, 2*time.Second)
		f.require(w.slowest < 5*w.roundTrip, "%v", w) // a node's first call waits for its connection, but none for a route
	})
}

// growTo adds nodes until there are so many, and spreads the ranges over them.
func (f *fake) growTo(nodes uint32) {
	for n := uint32(len(f.nodes)) + 1; n <= nodes; n++ {
		f.nodes = append(f.nodes, &pb.Node{Id: n, Address: fmt.Sprint("n", n)})
	}
	for i := range uint32(len(f.routes)) {
		f.move(key(10*int(i)), i%nodes+1, (i+1)%nodes+1, (i+2)%nodes+1)
	}
}
