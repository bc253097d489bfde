package route

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

func TestAProbeSlowsDownInALongOutage(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.succeeds(s.get(s.ctx, key(0)))
		s.elect(key(0), 0)
		const outage = 9 * time.Second
		probes, healed := 0, s.w.Now()+outage
		s.rt.After(outage/2, func() { s.delivered = nil })
		s.rt.After(outage, func() {
			probes = count(s.fake, (*pb.Request).GetFindLeader)
			s.elect(key(0), 2)
		})
		s.succeeds(s.get(s.within(2*outage), key(0)))
		s.require(probes < 30 && s.w.Now() < healed+1500*time.Millisecond, "it sent %d probes in the second half, and ended %v after the election", probes, s.w.Now()-healed)
	})
}

func TestProbeThatAReplicaKeptDoesNotMakeAClientRest(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.load(5, time.Second)
		usual, began := s.delay, s.w.Now()
		var kept *pb.Request
		elected := sched.Forever
		s.delay = func(req *pb.Request) time.Duration {
			if kept == nil && req.GetFindLeader() != nil && s.w.Now() > began+time.Second {
				kept, elected = req, s.w.Now()+100*time.Millisecond
				return 80 * time.Millisecond
			}
			return usual(req)
		}
		s.before = func(_ uint32, req *pb.Request) *pb.Response {
			if req.GetLookup() != nil || req.GetHello() != nil || s.w.Now() >= elected {
				return nil
			}
			refusal := refuse(pb.Code_NOT_LEADER)
			refusal.Kept = kept != nil
			return refusal
		}
		s.succeeds(s.get(s.ctx, key(0)))
		s.require(s.w.Now()-elected < 120*time.Millisecond, "the get ended %v after the election", s.w.Now()-elected)
	})
}

func TestProbesAreRationedInALongOutage(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.growTo(40)
		s.load(10, 3*time.Second)
		const ranges = 100
		for i := range ranges {
			s.move(key(10*i), 1, 2, 3)
			s.succeeds(s.get(s.ctx, key(10*i)))
			s.elect(key(10*i), 0)
		}
		calls := sched.NewGroup(s.rt)
		for i := range ranges {
			calls.Go(func() { s.succeeds(s.get(s.ctx, key(10*i))) })
		}
		s.rt.Sleep(3 * time.Second)
		s.delivered = nil
		s.rt.Sleep(3 * time.Second)
		probes := count(s.fake, (*pb.Request).GetFindLeader)
		// They do not hold up the failover of another range on the same nodes.
		other := key(10 * ranges)
		s.move(other, 1, 2, 3)
		s.succeeds(s.get(s.within(200*time.Millisecond), other))
		s.elect(other, 0)
		s.rt.After(500*time.Millisecond, func() { s.elect(other, 2) })
		s.succeeds(s.get(s.within(700*time.Millisecond), other))

		healed := s.w.Now()
		for i := range ranges {
			s.elect(key(10*i), uint32(i%3+1))
		}
		calls.Wait()
		s.require(s.w.Now() < healed+1200*time.Millisecond, "the last call ended %v after the elections", s.w.Now()-healed)
		s.require(probes < 15, "%d probes were sent in 3 s", probes)
	})
}

// loseLeaders leaves so many ranges on nodes 1 to 3 without a leader, and has a caller get a key of each until it succeeds.
func (s *spreadOut) loseLeaders(ranges int, timeout time.Duration) (calls *sched.Group) {
	for i := range ranges {
		s.move(key(10*i), 1, 2, 3)
		s.succeeds(s.get(s.ctx, key(10*i)))
		s.elect(key(10*i), 0)
	}
	calls = sched.NewGroup(s.rt)
	for i := range ranges {
		calls.Go(func() {
			for s.get(s.within(timeout), key(10*i)) != nil {
			}
		})
	}
	return calls
}

func TestCallsThatTimeOutInAnOutageCostOneRoundEach(t *testing.T) {
	for _, timeout := range []time.Duration{300 * time.Millisecond, 2 * time.Second, 10 * time.Second} {
		runSpreadOut(t, func(s *spreadOut) {
			const ranges, watched = 100, 20 * time.Second
			calls := s.loseLeaders(ranges, timeout)
			s.rt.Sleep(5 * time.Second)
			s.delivered = nil
			s.rt.Sleep(watched)
			rounds := ranges*(watched/timeout+1) + watched/turnEvery
			s.require(len(s.delivered) <= 3*int(rounds), "calls of %v sent %d requests", timeout, len(s.delivered))
			for i := range ranges {
				s.elect(key(10*i), 2)
			}
			calls.Wait()
		})
	}
}

func TestOutageHoldsUpNoRangeOfOtherReplicas(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		const ranges = 100
		other := key(10 * ranges)
		s.move(other, 1, 2, 4)
		s.succeeds(s.get(s.ctx, other))
		calls := s.loseLeaders(ranges, 10*time.Second)
		s.rt.Sleep(3 * time.Second)
		s.elect(other, 0)
		s.rt.After(2*time.Second, func() { s.elect(other, 2) })
		s.succeeds(s.get(s.within(3*time.Second), other))
		for i := range ranges {
			s.elect(key(10*i), 2)
		}
		calls.Wait()
	})
}

// The old replicas are cut off from the cluster, and go on saying that they hold the ranges.
func TestRangesThatMoveDuringAnOutageAreFound(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		const ranges = 100
		calls := s.loseLeaders(ranges, time.Hour)
		s.rt.Sleep(3 * time.Second)
		s.before = func(node uint32, req *pb.Request) *pb.Response {
			if node > 3 || req.GetLookup() != nil {
				return nil
			}
			return refuse(pb.Code_NOT_LEADER)
		}
		moved := s.w.Now()
		for i := range ranges {
			s.move(key(10*i), 4, 5, 6)
		}
		calls.Wait()
		s.require(s.w.Now()-moved < 45*time.Second, "that took %v", s.w.Now()-moved)
	})
}

// returnInTurn ends a long outage of 100 ranges. So many regain their leaders together, and then the others one by one.
// It returns the longest that a patient call went on waiting after its range's election.
func (s *spreadOut) returnInTurn(together int, apart time.Duration) (latest time.Duration) {
	const ranges = 100
	elected, calls := make([]time.Duration, ranges), sched.NewGroup(s.rt)
	for i := range ranges {
		s.move(key(10*i), 1, 2, 3)
		s.succeeds(s.get(s.ctx, key(10*i)))
		s.elect(key(10*i), 0)
	}
	for i := range ranges {
		calls.Go(func() {
			s.succeeds(s.get(s.within(time.Hour), key(10*i)))
			latest = max(latest, s.w.Now()-elected[i])
		})
	}
	s.rt.Sleep(20 * time.Second)
	for n, i := range s.w.Rand.Perm(ranges) {
		s.elect(key(10*i), 2)
		if elected[i] = s.w.Now(); n+1 >= together {
			s.rt.Sleep(apart)
		}
	}
	calls.Wait()
	return latest
}

func TestLastRangesToReturnAreFoundPromptly(t *testing.T) {
	for _, apart := range []time.Duration{100 * time.Millisecond, 500 * time.Millisecond, 2 * time.Second} {
		runSpreadOut(t, func(s *spreadOut) {
			late := s.returnInTurn(50, apart)
			s.require(late < 4*time.Second, "with elections %v apart, a leader was found %v late", apart, late)
		})
	}
}

func TestRangeThatReturnsAloneIsFoundPromptly(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		late := s.returnInTurn(1, 20*time.Second)
		s.require(late < 4*time.Second, "a leader was found %v late", late)
	})
}

func TestProbesNameNoOtherRangesToAnOlderCluster(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.version = pb.Version5
		late := s.returnInTurn(100, 0)
		naming := count(s.fake, func(req *pb.Request) bool { return len(req.GetFindLeader().GetOthers()) > 0 })
		s.require(naming == 0 && late < 4*time.Second, "%d probes named others, and a leader was found %v late", naming, late)
	})
}
