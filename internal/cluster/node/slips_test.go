package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// Every machine runs `ebb init` against its own node, as a start-up script would.
func TestInitsAtOnceMakeOneCluster(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetBootstrap() != nil && from != to {
				return 20 * time.Millisecond, false
			} else if req.GetBootstrap() != nil {
				return 5 * time.Millisecond, false
			}
			return 0, false
		}
		outcomes := make([]error, len(machines))
		sched.Parallel(l.driver, len(machines), len(machines), func(i int) { outcomes[i] = l.client(machines[i]).Init(ctx, client.InitOptions{}) })
		l.check(slices.Contains(outcomes, nil), "every init failed: %v", outcomes)
		for _, err := range outcomes {
			if err != nil {
				l.refused(err, client.ErrConflict)
			}
		}
		l.healthy(l.client(machines...), active(3)...)
	})
}

// Two of the three machines in every --join have left, and have become another cluster.
func TestAgedJoinListStopsNoRestart(t *testing.T) {
	for _, missed := range []bool{false, true} {
		t.Run(fmt.Sprint("missed=", missed), func(t *testing.T) {
			inLab(t, func(l *lab) {
				founders, _ := l.cluster(3, client.Settings{}, "k")
				members := slices.Concat(founders[:1], l.add(3, addresses(founders)...))
				c := l.client(members...)
				l.healthy(c, active(6)...)
				l.stop(members[0])
				before := l.copyDisk(members[0])
				l.start(members[0])
				l.must(c.SetNodeState(ctx, 2, client.Decommissioning))
				l.must(c.SetNodeState(ctx, 3, client.Decommissioning))
				states := slices.Concat(active(1), []client.NodeState{client.Removed, client.Removed}, active(3))
				l.healthy(c, states...)

				l.stop(founders[1:]...)
				for _, m := range founders[1:] {
					m.disk, m.join = vfs.NewMem(), addresses(founders[1:])
				}
				l.start(founders[1:]...)
				l.must(l.client(founders[1:]...).Init(ctx, client.InitOptions{}))

				if missed { // the node's folder still has them as members
					members = members[:1]
				}
				if l.stop(members...); missed {
					members[0].disk = before
				}
				for _, m := range members {
					m.join = addresses(founders)
					l.start(m)
					l.driver.Sleep(time.Second)
					l.check(m.fatal == nil, "%s has exited: %v", m.address, m.fatal)
				}
				l.healthy(c, states...)
			})
		})
	}
}

// After a full stop only the nodes that are off know who has the range.
func TestNoNodeIsGivenUpWhileKeysAreUnaccountedFor(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(9, client.Settings{})
		voters := l.ranges(c)[0].Voters
		l.stop(machines...)
		for i, m := range machines {
			if !slices.Contains(voters, uint32(i+1)) {
				l.start(m)
			}
		}
		l.driver.Sleep(5 * time.Second)
		err := c.SetNodeState(ctx, voters[0], client.Lost)
		l.check(strings.Contains(fmt.Sprint(err), "may have the last copy"), "giving up node %d: %v", voters[0], err)
	})
}
