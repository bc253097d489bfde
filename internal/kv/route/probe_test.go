package route

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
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
	var verdict error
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
		if probes >= 15 {
			verdict = fmt.Errorf("%d probes were sent in 3 s", probes)
		}
	})
	knownbug.Shows(t, "probes were sent", verdict)
}
