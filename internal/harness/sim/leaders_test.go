//go:build integration

package sim

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// requireEvenStart fails the run unless the first leaders are even, and none is then moved.
func (f *fleet) requireEvenStart() {
	began := f.world.Now()
	first := f.awaitLeaders()
	f.Logf("all led in %v: %v", f.world.Now()-began, first)
	last, took := f.awaitRest()
	f.Logf("at rest in %v: %v", took, last)
	if first.worst() > 0.04 || last.handovers > 0 {
		f.fail("scenario", "at first there were %v, and at last %v", first, last)
	}
}

func TestLeadersOfANewClusterStartEven(t *testing.T) {
	t.Parallel()
	inFleet(t, *fleetNodes, *fleetRanges, 2*time.Second, func(f *fleet) { f.requireEvenStart() })
}

// The machines stop within a moment of each other, and start within a second and a half.
func TestLeadersAreEvenAfterAFullRestart(t *testing.T) {
	for name, stop := range map[string]func(*cluster, *machine) func(){
		"power cut": (*cluster).powerOff, "kill": (*cluster).kill, "clean stop": (*cluster).stopCleanly,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			inFleet(t, *fleetNodes, *fleetRanges, 0, func(f *fleet) {
				f.awaitRest()
				each := func(spread time.Duration, do func(*machine)) {
					sched.Parallel(f.driver, f.nodes, f.nodes, func(i int) {
						f.driver.Sleep(f.world.Between(0, spread))
						do(f.machines[i])
					})
				}
				each(200*time.Millisecond, func(m *machine) { stop(f.cluster, m) })
				f.driver.Sleep(3 * time.Second)
				each(1500*time.Millisecond, f.start)
				f.requireEvenStart()
			})
		})
	}
}

// The new ranges are all on the nodes of the one that is split, so most must move.
func TestLeadersSpreadAfterSplitsByHand(t *testing.T) {
	t.Parallel()
	inFleet(t, 6, 1, 0, func(f *fleet) {
		for i := range 6 * *fleetRanges {
			f.eventually("a split", func() error { return f.admin.client.Split(context.Background(), fmt.Appendf(nil, "u%06d", i)) })
			f.ranges++
		}
		last, took := f.awaitRest()
		if f.Logf("at rest in %v: %v", took, last); last.worst() > 0.1 || took > 15*time.Second {
			f.fail("scenario", "after %v there are %v", took, last)
		}
	})
}

// A third of so few nodes are on duty, so they are spared only a fifth of their share.
func TestKeepersAndRelaysLeadLess(t *testing.T) {
	t.Parallel()
	inFleet(t, 39, 20, 0, func(f *fleet) {
		f.awaitRest()
		load := f.offer(2, 400, even)
		roles := f.roles()
		load.stop()
		for _, m := range slices.Concat(roles["keepers"], roles["relays"]) {
			status := f.admin.ask(m, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: new(pb.GetNodeStatus)}}).GetNodeStatus()
			if led := status.GetStore().GetLeaders(); led > 18 {
				f.fail("scenario", "%s takes part in every round, and leads %d ranges where the mean is 20", m.address, led)
			}
		}
		if len(roles["keepers"]) < 6 || len(roles["relays"]) < 5 {
			f.fail("scenario", "only %d keepers and %d relays were found", len(roles["keepers"]), len(roles["relays"]))
		}
	})
}
