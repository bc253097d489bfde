package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

// Each zone is cut off in the moment that the status is clean again after the last.
func TestWritesOutliveEachZoneInTurn(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(9)
		for i, m := range machines {
			l.stop(m)
			m.zone = fmt.Sprint("z", i/3)
			l.start(m)
		}
		c := l.client(machines...)
		l.must(c.Init(ctx, client.InitOptions{}))
		for zone := range slices.Chunk(machines, 3) {
			l.asSoonAs(func() bool { return len(l.status(c).Problems) == 0 })
			heal := l.part(zone, slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.zone == zone[0].zone }))
			l.put(c, "k", zone[0].zone)
			l.driver.Sleep(5 * time.Second)
			l.put(c, "k", zone[0].zone)
			heal()
		}
	})
}

func TestHalfOfTheKeepersAreDecommissionedAtOnce(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(6, client.Settings{}, "k")
		for id := range uint32(3) {
			l.must(c.SetNodeState(ctx, id+1, client.Decommissioning))
		}
		var last client.Timestamp
		l.within(time.Minute, func() error {
			at, status := l.put(c, "k", "v"), l.status(c)
			l.check(at > last && !slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Kind == "timekeepers_unavailable" }), "%v", status.Problems)
			if last = at; slices.ContainsFunc(status.Nodes[:3], func(n client.NodeStatus) bool { return n.State != client.Removed }) {
				return fmt.Errorf("the timekeepers are %v", status.Timekeepers)
			}
			return nil
		})
		keepers := l.status(c).Timekeepers.Nodes
		l.check(slices.Equal(keepers, []uint32{4, 5, 6}), "the timekeepers are %v", keepers)
	})
}
