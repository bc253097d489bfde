package route

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// spreadOut is the fake with its ranges spread over all six nodes, as a client sees it whose requests take a while.
type spreadOut struct {
	*fake
	// delay is how long a request takes to reach its node, or to be served there.
	delay func(*pb.Request) time.Duration
}

const spreadRanges = 120

func runSpreadOut(t *testing.T, test func(*spreadOut)) {
	run(t, 1, spreadRanges, func(f *fake) {
		for i := range uint32(spreadRanges) {
			f.move(key(10*int(i)), i%6+1, (i+1)%6+1, (i+2)%6+1)
		}
		s := &spreadOut{fake: f, delay: func(*pb.Request) time.Duration { return 5 * time.Millisecond }}
		f.r = New(Config{Runtime: f.rt, Network: s, Seeds: []string{"n1"}, Timeout: 10 * time.Second, Client: true})
		test(s)
	})
}

func (s *spreadOut) Send(address string, req *pb.Request, done func(*pb.Response)) {
	s.rt.After(s.delay(req), func() {
		s.fake.Send(address, req, done)
	})
}

// load has some callers get keys for a time, and returns how many gets succeeded.
func (s *spreadOut) load(callers int, lasts time.Duration) (served int) {
	until := s.w.Now() + lasts
	sched.Parallel(s.rt, callers, callers, func(int) {
		for s.w.Now() < until {
			if s.get(s.ctx, key(s.w.Rand.IntN(10*spreadRanges))) == nil {
				served++
			}
		}
	})
	return served
}

// handOver gives the lead of each range to its next replica that is up, if its leader is one of those chosen.
func (s *spreadOut) handOver(chosen func(leader uint32) bool) {
	for i, r := range s.routes {
		for _, m := range r.Range.Members {
			if chosen(r.Leader) && m.Node != r.Leader && !s.down[m.Node] {
				s.elect(key(10*i), m.Node)
				break
			}
		}
	}
}

// Every call of a client waits for a lock, as at a rewind's fence, until it is cancelled.
func TestCancelledCallsShutOutNoOthers(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.load(20, time.Second)
		s.delay = func(req *pb.Request) time.Duration {
			if req.GetTxn() != nil {
				return time.Minute
			}
			return 0
		}
		calls := sched.NewGroup(s.rt)
		for i := range 2000 {
			ctx, cancel := s.rt.WithCancel(s.ctx)
			s.rt.After(time.Second, cancel)
			calls.Go(func() { _ = s.put(ctx, key(10*(i%spreadRanges))) })
			s.rt.Sleep(2 * time.Millisecond)
		}
		s.succeeds(s.get(s.within(100*time.Millisecond), key(1)))
		calls.Wait()
	})
}
