package route

import (
	"bytes"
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
	busy  bool
	// imposed says that a call has found the window in force.
	imposed bool
}

const spreadRanges = 120

func runSpreadOut(t *testing.T, test func(*spreadOut)) {
	run(t, 1, spreadRanges, func(f *fake) {
		for i := range uint32(spreadRanges) {
			f.move(key(10*int(i)), i%6+1, (i+1)%6+1, (i+2)%6+1)
		}
		s := &spreadOut{fake: f, delay: func(*pb.Request) time.Duration { return 5 * time.Millisecond }}
		f.r = New(Config{Runtime: f.rt, Network: s, Seeds: []string{"n1"}, Timeout: 10 * time.Second, FewNodes: 4})
		test(s)
	})
}

func (s *spreadOut) Send(address string, req *pb.Request, done func(*pb.Response)) {
	s.rt.After(s.delay(req), func() {
		s.fake.Send(address, req, func(resp *pb.Response) {
			resp.Busy = s.busy
			done(resp)
		})
	})
}

func (s *spreadOut) congested() bool { return s.r.congestion.seen.Load() != 0 }

// load has some callers get keys for a time, and returns how many gets succeeded.
func (s *spreadOut) load(callers int, lasts time.Duration) (served int) {
	until := s.w.Now() + lasts
	sched.Parallel(s.rt, callers, callers, func(int) {
		for s.w.Now() < until {
			if s.get(s.ctx, key(s.w.Rand.IntN(10*spreadRanges))) == nil {
				served++
			}
			s.imposed = s.imposed || s.congested()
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

// congest has every node answer late that it does not lead, for a second.
func (s *spreadOut) congest() {
	usual := s.delay
	s.delay = func(*pb.Request) time.Duration { return 300 * time.Millisecond }
	s.before = func(uint32, *pb.Request) *pb.Response { return refuse(pb.Code_NOT_LEADER) }
	s.rt.After(time.Second, func() { s.delay, s.before = usual, nil })
}

// narrow imposes the smallest window, and from then on has requests for stuckKey wait a second.
func (s *spreadOut) narrow() {
	s.load(20, time.Second)
	s.r.congestion.seen.Store(int64(s.rt.Mono()))
	s.r.congestion.window.setLimit(minInFlight)
	s.delay = func(req *pb.Request) time.Duration {
		if get := req.GetGet(); get != nil && bytes.Equal(get.Keys[0], stuckKey) {
			return time.Second
		}
		return 0
	}
}

func TestTheWindowIsLiftedAfterCongestion(t *testing.T) {
	for name, rangesDown := range map[string]int{"all is well": 0, "some ranges stay down": 12} {
		t.Run(name, func(t *testing.T) {
			runSpreadOut(t, func(s *spreadOut) {
				s.load(30, time.Second)
				s.congest()
				s.load(30, time.Second)
				s.require(s.imposed, "the window was not imposed")
				for i := range rangesDown {
					s.elect(key(10*i), 0)
				}
				calls := sched.NewGroup(s.rt)
				for i := range 2000 {
					calls.Go(func() {
						err := s.get(s.within(time.Second), key(10*(i%spreadRanges)))
						s.require(err == nil || i%spreadRanges < rangesDown, "a sound range gave %v", err)
					})
					s.rt.Sleep(2 * time.Millisecond)
				}
				s.require(!s.congested(), "the window is still in force")
				calls.Wait()
			})
		})
	}
}

func TestLosingAZoneImposesNoWindow(t *testing.T) {
	for name, noticedAfter := range map[string]time.Duration{"killed": 0, "silent": 400 * time.Millisecond, "hung": 1400 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			runSpreadOut(t, func(s *spreadOut) {
				s.load(30, time.Second)
				s.down[3], s.down[6] = true, true
				s.delay = func(req *pb.Request) time.Duration {
					if s.down[req.Node] {
						return noticedAfter
					}
					return 5 * time.Millisecond
				}
				s.rt.After(300*time.Millisecond, func() { s.handOver(func(n uint32) bool { return s.down[n] }) })
				s.require(s.load(30, 3*time.Second) > 0 && !s.imposed, "the window was imposed, or nothing served")
			})
		})
	}
}

// Answers are slow for a reason that is no congestion, and then all the leaders move.
func TestSlowRefusalsImposeNoWindow(t *testing.T) {
	all := func(d time.Duration) func(*pb.Request) time.Duration {
		return func(*pb.Request) time.Duration { return d }
	}
	for name, slow := range map[string]func(*spreadOut){
		"a distant client": func(s *spreadOut) { s.delay = all(300 * time.Millisecond) },
		"distant zones": func(s *spreadOut) {
			s.delay = func(req *pb.Request) time.Duration { return time.Duration(min(req.Node%3, 1)) * 120 * time.Millisecond }
		},
		"busy nodes": func(s *spreadOut) {
			s.load(20, time.Second)
			s.delay, s.busy = all(200*time.Millisecond), true
		},
		"a queue in the client": func(s *spreadOut) {
			s.load(20, time.Second)
			s.delay = func(req *pb.Request) time.Duration {
				s.r.link(req.Node).setLimit(minInFlight)
				return 40 * time.Millisecond
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runSpreadOut(t, func(s *spreadOut) {
				slow(s)
				s.rt.After(3*time.Second, func() { s.handOver(func(uint32) bool { return true }) })
				served := s.load(600, 6*time.Second)
				s.require(!s.imposed, "the window was imposed, and %d gets were served", served)
			})
		})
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

func TestTheStepsOfAnUpdateDoNotWaitForTheWindow(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.narrow()
		claims := sched.NewGroup(s.rt)
		for owner := range uint64(50) {
			claims.Go(func() {
				_, _ = s.r.Get(s.ctx, [][]byte{stuckKey}, 0, ReadOptions{Separately: true, Claim: &pb.Claim{Owner: owner + 2}})
			})
		}
		s.rt.Sleep(10 * time.Millisecond)
		_, err := s.r.Txn(s.within(100*time.Millisecond), &pb.Txn{Then: []*pb.Write{{Key: stuckKey}}, Claim: 1, Yields: true})
		s.succeeds(err)
		s.succeeds(s.get(s.within(100*time.Millisecond), key(1)))
		claims.Wait()
	})
}

func TestAWriteThatOutstaysTheWindowIsSurelyNotWritten(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.narrow()
		gets := sched.NewGroup(s.rt)
		for range 20 {
			gets.Go(func() { s.succeeds(s.get(s.ctx, stuckKey)) })
		}
		s.rt.Sleep(10 * time.Millisecond)
		s.fails(s.put(s.within(300*time.Millisecond), key(1)), pb.Code_OVERLOADED)
		gets.Wait()
		window := &s.r.congestion.window
		s.require(count(s.fake, (*pb.Request).GetTxn) == 0, "it was sent")
		s.require(window.waiting.Load() == 0 && flight(window.flight.Load()).count() == 0, "it left something in the window")
	})
}

func TestWaitsForHotKeysDoNotKeepTheWindow(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.narrow()
		s.delay = func(*pb.Request) time.Duration {
			if s.w.OneIn(5) {
				return 300 * time.Millisecond
			}
			return 0
		}
		served := s.load(100, 8*time.Second)
		s.require(!s.congested(), "the window is still in force, and %d gets were served", served)
	})
}

func TestAPausedClientImposesNoWindow(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.delay = func(*pb.Request) time.Duration {
			if now := s.w.Now(); now > time.Second && now < 3*time.Second {
				return 3*time.Second - now
			}
			return 5 * time.Millisecond
		}
		s.require(s.load(30, 4*time.Second) > 0 && !s.imposed, "the window was imposed, or nothing served")
	})
}
