package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

const grace = 10 * time.Second

// zoned returns a cluster with a node for each letter, in the zone of that name.
func (l *lab) zoned(zones string) ([]*machine, *client.Client) {
	machines := l.add(len(zones))
	for i, m := range machines {
		l.stop(m)
		m.zone = zones[i : i+1]
		l.start(m)
	}
	c := l.client(machines...)
	l.must(c.Init(ctx, client.InitOptions{Settings: client.Settings{RepairAfter: grace}, SplitKeys: [][]byte{{'b'}, {'c'}, {'d'}, {'e'}, {'f'}, {'g'}, {'h'}}}))
	l.within(30*time.Second, func() error {
		if harmful := slices.DeleteFunc(l.status(c).Problems, client.Problem.Harmless); len(harmful) > 0 {
			return fmt.Errorf("problems %v", harmful)
		}
		return nil
	})
	return machines, c
}

func (l *lab) hasReplicas(c *client.Client, id uint32) bool {
	return slices.ContainsFunc(l.ranges(c), func(r client.Range) bool { return slices.Contains(r.Voters, id) })
}

func (l *lab) keepsReplicas(c *client.Client, id uint32, d time.Duration) {
	l.t.Helper()
	l.driver.Sleep(d)
	l.check(l.hasReplicas(c, id), "node %d has been rebuilt", id)
}

func (l *lab) isRebuilt(c *client.Client, id uint32, within time.Duration) {
	l.t.Helper()
	l.within(within, func() error {
		if l.hasReplicas(c, id) {
			return fmt.Errorf("node %d has replicas", id)
		}
		return nil
	})
}

func TestMaintenancePutsOffRebuilding(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.zoned("aabbcc")
		l.refused(c.Maintain(ctx, []uint32{1}, 25*time.Hour), client.ErrInvalid)
		l.refused(c.Maintain(ctx, []uint32{1, 9}, time.Hour), client.ErrNotFound)
		l.must(c.Maintain(ctx, []uint32{1}, 4*grace))
		l.stop(machines[0])
		l.keepsReplicas(c, 1, 3*grace)
		l.names(c, "node_down", "for maintenance")
		l.isRebuilt(c, 1, 2*grace)
	})
}

func TestZoneIsRebuiltOnlyWhenAsked(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.zoned("aabbcc")
		for range 2 { // the request must not outlast the first outage
			l.stop(machines[:2]...)
			l.keepsReplicas(c, 1, 3*grace)
			l.names(c, "node_down", "ebb nodes rebuild --zone a")
			l.must(c.Rebuild(ctx, []uint32{1, 2}))
			l.isRebuilt(c, 1, grace)
			l.start(machines[:2]...)
			l.driver.Sleep(3 * grace)
			l.healthy(c, active(6)...)
		}
	})
}

func TestGraceBeginsAgainWhenAZoneReturns(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.zoned("aabbcc")
		l.stop(machines[:2]...)
		l.driver.Sleep(3 * grace)
		l.start(machines[0])
		l.keepsReplicas(c, 2, grace*8/10)
		l.isRebuilt(c, 2, 2*grace)
	})
}

func TestOneZoneOfFourIsRebuiltUnasked(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.zoned("aabbccdd")
		l.stop(machines[:2]...)
		l.isRebuilt(c, 1, 3*grace)
	})
}

func (l *lab) mayStop(c *client.Client, zone string, want bool) {
	l.t.Helper()
	status, err := c.ZoneStatus(ctx, zone)
	l.must(err)
	harmful := slices.DeleteFunc(status.Problems, client.Problem.Harmless)
	l.check(want == (len(harmful) == 0), "stopping zone %s meets the problems %v", zone, harmful)
}

func TestStatusForAZone(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.zoned("aabbcc")
		_, err := c.ZoneStatus(ctx, "z")
		l.refused(err, client.ErrNotFound)
		l.mayStop(c, "b", true)
		l.stop(machines[0])
		l.driver.Sleep(grace / 2)
		l.mayStop(c, "a", true)
		l.mayStop(c, "b", false)
	})
}

func TestZoneWithAMajorityMayNotStop(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.zoned("aab")
		l.mayStop(c, "a", false)
		l.mayStop(c, "b", true)
	})
}

// A cluster in one zone grows into two more, so that its replicas and timekeepers are on the move while the check is polled.
func TestZoneStopsAsSoonAsItsCheckPasses(t *testing.T) {
	for _, zone := range []string{"a", "b"} {
		t.Run(zone, func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, _ := l.zoned("aaa")
				for i, m := range l.add(4, machines[0].address) {
					l.stop(m)
					m.zone = "bbcc"[i : i+1]
					l.start(m)
				}
				c := l.client(l.machines...)
				l.asSoonAs(func() bool { return len(l.status(c).Nodes) == 7 })
				l.within(5*time.Minute, func() error {
					status, err := c.ZoneStatus(ctx, zone)
					if harmful := slices.DeleteFunc(status.Problems, client.Problem.Harmless); len(harmful) > 0 {
						return fmt.Errorf("problems %v", harmful)
					}
					return err
				})
				l.stop(slices.DeleteFunc(slices.Clone(l.machines), func(m *machine) bool { return m.zone != zone })...)
				for _, key := range "abcdefgh" {
					l.put(c, string(key), "without the zone")
				}
			})
		})
	}
}
