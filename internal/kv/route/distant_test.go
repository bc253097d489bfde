package route

import (
	"cmp"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

const nearTrip, farTrip = 5 * time.Millisecond, 450 * time.Millisecond

// runDistant has a warm client whose round trip was first, and is now farTrip.
func runDistant(t *testing.T, nodes uint32, first time.Duration, test func(*spreadOut)) {
	runSpreadOut(t, func(s *spreadOut) {
		s.growTo(nodes)
		for _, trip := range []time.Duration{first, farTrip} {
			s.delay = func(*pb.Request) time.Duration { return trip }
			s.load(50, 25*trip)
		}
		test(s)
	})
}

// putEverywhere writes to every range at once, and returns the first error.
func (s *spreadOut) putEverywhere(within time.Duration) (first error) {
	sched.Parallel(s.rt, spreadRanges, spreadRanges, func(i int) {
		err := s.put(s.within(within), key(10*i))
		first = cmp.Or(first, err)
	})
	return first
}

func (s *spreadOut) loseNode1() {
	s.down[1] = true
	s.rt.After(400*time.Millisecond, func() { s.handOver(func(leader uint32) bool { return leader == 1 }) })
}

func TestDistantClientWritesPromptlyAfterARest(t *testing.T) {
	for _, nodes := range []uint32{6, 40} {
		for _, first := range []time.Duration{farTrip, nearTrip} {
			runDistant(t, nodes, first, func(s *spreadOut) {
				s.rt.Sleep(2 * TryLife)
				s.succeeds(s.putEverywhere(3 * farTrip))
			})
		}
	}
}

func TestDistantClientFollowsAFailover(t *testing.T) {
	for _, nodes := range []uint32{6, 40} {
		runDistant(t, nodes, farTrip, func(s *spreadOut) {
			s.loseNode1()
			s.succeeds(s.putEverywhere(5 * farTrip))
		})
	}
}

func TestFailoverIsQuickOnceAClientsPathHasGrownLonger(t *testing.T) {
	runDistant(t, 6, nearTrip, func(s *spreadOut) {
		s.loseNode1()
		s.succeeds(s.putEverywhere(5 * farTrip))
	})
}

func TestFailoverIsQuickOnAnUnevenPathThatHasGrown(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.load(50, 25*nearTrip)
		s.delay = func(*pb.Request) time.Duration { return s.w.Between(farTrip/2, farTrip) }
		s.load(50, 25*farTrip)
		s.loseNode1()
		s.succeeds(s.putEverywhere(5 * farTrip))
	})
}
