package route

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A client that makes a call every five seconds never fills a window. Hundreds of them must still leave room for heartbeats.
func TestQuietClientSendsLittleIntoAFullNetwork(t *testing.T) {
	for _, fewNodes := range []int{4, 6} {
		for _, trip := range []time.Duration{60 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond} {
			t.Run(fmt.Sprint(fewNodes, " ", trip), func(t *testing.T) {
				runSpreadOut(t, func(s *spreadOut) {
					s.r.cfg.FewNodes = fewNodes
					s.load(5, time.Second)
					usual := s.delay
					s.delay = func(*pb.Request) time.Duration { return trip }
					s.before = func(_ uint32, req *pb.Request) *pb.Response {
						if req.GetLookup() != nil || req.GetHello() != nil {
							return nil
						}
						return refuse(pb.Code_NOT_LEADER)
					}
					sent, healed := 0, s.w.Now()+62*time.Second
					s.rt.After(12*time.Second, func() { s.delivered = nil })
					s.rt.After(62*time.Second, func() { sent, s.delay, s.before = len(s.delivered), usual, nil })
					s.every(5*time.Second, 61*time.Second, func() {
						began, err := s.w.Now(), s.get(s.ctx, key(s.w.Rand.IntN(10*spreadRanges)))
						s.require(began < healed-5*time.Second || err == nil, "the last call failed, long after the network had healed: %v", err)
					})
					most := 75
					if trip < lateBy {
						most = 400
					}
					s.Logf("it sent %d requests in 50 s", sent)
					s.require(sent <= most, "it sent %d requests in 50 s", sent)
				})
			})
		}
	}
}

func TestCallWithoutARouteLooksItUpLessOftenOnAFullNetwork(t *testing.T) {
	runSpreadOut(t, func(s *spreadOut) {
		s.succeeds(s.get(s.ctx, key(0)))
		s.metaDown, s.delivered = true, nil
		s.delay = func(*pb.Request) time.Duration { return 200 * time.Millisecond }
		s.fails(s.get(s.within(30*time.Second), key(10*spreadRanges-1)), pb.Code_UNAVAILABLE)
		s.require(len(s.delivered) < 30, "it sent %d lookups in 30 s", len(s.delivered))
	})
}
