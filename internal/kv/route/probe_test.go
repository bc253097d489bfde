package route

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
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
