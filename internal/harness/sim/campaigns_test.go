//go:build long

package sim

import (
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// The survivors have more elections to hold than they may at once.
func TestThousandsOfElectionsTakeTurns(t *testing.T) {
	s := calm(3)
	for i := range 4500 {
		s.splitKeys = append(s.splitKeys, fmt.Sprintf("k%04d", i))
	}
	play(t, s, func(c *cluster) {
		most := 0
		c.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			p, _ := message.(*pb.Packet)
			asks := 0
			for _, m := range p.GetMessages() {
				if m.Kind == pb.RangeMessage_RAFT && raftpb.MessageType(m.Type) == raftpb.MsgPreVote {
					asks++
				}
			}
			most = max(most, asks)
			return 0, false
		}
		defer c.powerOff(c.machines[0])()
		c.driver.Sleep(2 * time.Second)
		if c.require("a scan of every range", &c.admin.scan(c.write("a"), 0).Call, check.OK); most < 100 || most > 512 {
			c.fail("scenario", "up to %d replicas stood together", most)
		}
	})
}
