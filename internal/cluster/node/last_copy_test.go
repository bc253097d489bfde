//go:build integration

package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// missASplit has a range's third node miss its split at key+"5", and then has one of its nodes leave the left half. The right half cannot move.
// The first two nodes stop before the third hears of any of that.
func (l *lab) missASplit(c *client.Client, dead client.Range, leaver uint32) {
	key, behind := string(dead.Span.Start), dead.Voters[2]
	l.put(c, key+"7", "old")
	l.must(c.SetNodeState(ctx, behind, client.Draining))
	l.driver.Sleep(5 * time.Second)
	l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
		req, _ := message.(*pb.Request)
		if offered := req.GetSnapshotChunk().GetRange(); offered != nil {
			return 0, string(offered.Span.GetStart()) == key+"5" || offered.Id == dead.ID && to == l.machines[behind-1].address
		}
		p, _ := message.(*pb.Packet)
		informs := func(m *pb.RangeMessage) bool {
			return m.Range == dead.ID && (len(m.Entries) > 0 || leaver == behind && len(m.Descriptors) > 0)
		}
		return 0, p.GetTo() == behind && slices.ContainsFunc(p.Messages, informs) || req.GetLookup().GetExact() && from == l.machines[behind-1].address
	}
	l.must(c.Split(ctx, []byte(key+"5")))
	l.put(c, key, "new")
	l.must(c.SetNodeState(ctx, leaver, client.Decommissioning))
	l.driver.Sleep(time.Minute)
	l.backUp(c)
	l.stop(l.machinesOf(dead.Voters[:2])...)
	l.network.Divert = nil
	l.driver.Sleep(20 * time.Second)
}

func TestLeftHalfSparesTheLastCopyOfTheRight(t *testing.T) {
	for name, leaver := range map[string]int{"snapshot": 0, "removal": 2} {
		for _, backup := range []string{"", backupURL} {
			t.Run(fmt.Sprint(name, ", from a backup: ", backup != ""), func(t *testing.T) {
				inLab(t, func(l *lab) {
					c, dead, key := l.atRest()
					l.missASplit(c, dead, dead.Voters[leaver])
					l.recover(c, client.RecoverOptions{Lost: dead.Voters[:2], Backup: backup})
					l.expect(c, key+"7", "old")
					l.expect(c, key, "new")
					l.put(c, key, "later")
					l.put(c, key+"7", "later")
				})
			})
		}
	}
}

func TestLastCopyGivesWayOnceAnotherIsBack(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		l.missASplit(c, dead, dead.Voters[0])
		l.start(l.machinesOf(dead.Voters[:2])...)
		l.within(2*time.Minute, func() error {
			if left := l.status(c).Problems; len(left) > 0 {
				return fmt.Errorf("status has %v", left)
			}
			return nil
		})
		l.expect(c, key+"7", "old")
	})
}

func TestDistantNodeGivesUpAReplicaThatMissedManySplits(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(4, client.Settings{RepairAfter: 10 * time.Second})
		id := l.ranges(c)[0].Voters[0]
		away := machines[id-1]
		l.stop(away)
		l.isRebuilt(c, id, time.Minute)
		for i := range 70 {
			l.must(c.Split(ctx, fmt.Appendf(nil, "k%02d", i)))
		}
		l.network.Slow(away.address, 100*time.Millisecond)
		l.start(away)
		l.healthy(c, active(4)...)
	})
}
