package node_test

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The cluster can record no doubt until the upgrade has ended.
func TestStepDuringAnUpgradeLeavesADoubt(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		l.upgrade(machines[2], &pb.Versions{Oldest: pb.Version1, Newest: pb.Version2})
		c := l.client(machines...)
		l.must(c.Init(ctx, client.InitOptions{}))
		l.atVersion(c, pb.Version2, 3)
		before := l.put(c, "k", "good")
		l.driver.Sleep(5 * time.Second)
		for _, m := range machines {
			m.clock.Offset += 30 * time.Second
		}
		date := l.put(c, "k", "bad").Add(15 * time.Second)
		l.driver.Sleep(2 * time.Second)
		_, err := c.StepClock(ctx, 30*time.Second)
		l.must(err)
		l.upgrade(machines[2], nil)
		l.atVersion(c, pb.BuildVersions().Newest)
		l.within(15*time.Second, func() error { return c.CheckDate(ctx, l.put(c, "k", "later")) })
		l.refused(c.CheckDate(ctx, date), client.ErrClocksDisagree)
		l.must(c.CheckDate(ctx, before))
	})
}
