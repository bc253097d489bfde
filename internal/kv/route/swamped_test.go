package route

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// runLarge is runSpreadOut with 40 nodes and a warm client. Node 1 leads key(0), key(400) and key(800).
func runLarge(t *testing.T, test func(*spreadOut)) {
	runSpreadOut(t, func(s *spreadOut) {
		s.growTo(40)
		s.load(10, 3*time.Second)
		test(s)
	})
}

// every starts a task at each interval for a time, and waits for them all.
func (f *fake) every(interval, lasts time.Duration, task func()) {
	tasks := sched.NewGroup(f.rt)
	for until := f.w.Now() + lasts; f.w.Now() < until; f.rt.Sleep(interval) {
		tasks.Go(task)
	}
	tasks.Wait()
}

func TestAHotRangeIsPacedWhileItsNodeIsSwamped(t *testing.T) {
	runLarge(t, func(s *spreadOut) {
		sent, healed := 0, s.w.Now()+4*time.Second
		s.delay = func(req *pb.Request) time.Duration {
			if req.Node != 1 || s.w.Now() >= healed {
				return 5 * time.Millisecond
			}
			sent++
			return 300 * time.Millisecond
		}
		others := sched.NewGroup(s.rt)
		others.Go(func() {
			s.every(1500*time.Millisecond, 4*time.Second, func() { s.succeeds(s.get(s.within(400*time.Millisecond), key(400))) })
		})
		s.every(20*time.Millisecond, 4*time.Second, func() {
			s.succeeds(s.get(s.within(20*time.Millisecond), key(10)))
			s.succeeds(s.get(s.ctx, key(0)))
		})
		others.Wait()
		s.require(sent < 40 && s.w.Now() < healed+1500*time.Millisecond, "the node got %d of 200 calls, and the last ended %v after it had healed", sent, s.w.Now()-healed)
		s.load(1, pacerLife+time.Second)
		s.require(s.r.pacers.count.Load() == 0, "a pacer is left")
	})
}

func TestNothingIsPacedIfEveryNodeIsLate(t *testing.T) {
	runLarge(t, func(s *spreadOut) {
		s.delay = func(*pb.Request) time.Duration { return 200 * time.Millisecond }
		served := s.load(500, 2*time.Second)
		s.require(served == 5000, "%d gets were served", served)
	})
}

// probesInAnOutage returns how many probes of a range without a leader reach its replicas in the fourth second.
func (s *spreadOut) probesInAnOutage(meanwhile func()) int {
	s.move(key(0), 1, 2, 3)
	s.succeeds(s.get(s.ctx, key(0)))
	s.elect(key(0), 0)
	meanwhile()
	s.rt.After(3*time.Second, func() { s.delivered = nil })
	s.require(s.get(s.within(4*time.Second), key(0)) != nil, "a range without a leader answered")
	return count(s.fake, (*pb.Request).GetFindLeader)
}

func TestANodesProbesAreRationedToo(t *testing.T) {
	runLarge(t, func(s *spreadOut) {
		s.r.cfg.FewNodes = 0
		probes := s.probesInAnOutage(func() {})
		s.require(probes < 10, "%d probes were sent", probes)
	})
}

// Greetings to a swamped node time out, so it is taken for lost.
func TestProbesAreRationedAtALostNodeThatStillGetsThem(t *testing.T) {
	runLarge(t, func(s *spreadOut) {
		probes := s.probesInAnOutage(func() {
			s.lose = func(req *pb.Request, _ *pb.Response) bool { return req.Node == 1 && req.GetFindLeader() == nil }
		})
		s.require(s.r.lostFor(1) > 0 && probes < 10, "%d probes were sent", probes)
	})
}

func TestProbesAreRationedInALongOutage(t *testing.T) {
	runLarge(t, func(s *spreadOut) {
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
		s.Logf("%d probes were sent in 3 s, and the last call ended %v after the elections", probes, s.w.Now()-healed)
		s.require(probes < 15 && s.w.Now() < healed+1200*time.Millisecond, "that is too many, or too late")
	})
}

func TestANodeThatIsSlowToCommitIsNotPaced(t *testing.T) {
	runLarge(t, func(s *spreadOut) {
		s.delay = func(req *pb.Request) time.Duration {
			if req.Node == 1 && req.GetTxn() != nil {
				return 150 * time.Millisecond
			}
			return 5 * time.Millisecond
		}
		s.delivered = nil
		s.every(50*time.Millisecond, 5*time.Second, func() {
			s.succeeds(s.put(s.ctx, key(10)))
			s.succeeds(s.put(s.within(200*time.Millisecond), key(0)))
		})
		checks := count(s.fake, (*pb.Request).GetHello)
		s.require(checks <= 5, "the node was greeted %d times", checks)
	})
}
