package node_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

var nextBuild = &pb.Versions{Oldest: pb.BuildVersions().Newest, Newest: pb.BuildVersions().Newest + 1}

func (l *lab) upgrade(m *machine, to *pb.Versions) {
	l.stop(m)
	m.versions = to
	l.start(m)
}

// atVersion waits until status gives a version, and names just these nodes as holding it back.
func (l *lab) atVersion(c *client.Client, version uint32, heldBy ...uint32) {
	l.t.Helper()
	l.within(30*time.Second, func() error {
		status, err := c.Status(ctx)
		var holders []uint32
		for _, p := range status.Problems {
			if p.Kind == "version_held" {
				holders = append(holders, p.Node)
			}
		}
		if err == nil && (status.ClusterVersion != int(version) || !slices.Equal(holders, heldBy)) {
			err = fmt.Errorf("the version is %d, with problems %v", status.ClusterVersion, status.Problems)
		}
		return err
	})
}

// clusterHeldAt returns a cluster of three whose last node has a build of an old version.
func (l *lab) clusterHeldAt(version uint32) ([]*machine, *client.Client) {
	machines := l.add(3)
	for _, m := range machines {
		l.upgrade(m, &pb.Versions{Oldest: version, Newest: version})
	}
	c := l.client(machines...)
	l.must(c.Init(ctx, client.InitOptions{NoCounters: true}))
	for _, m := range machines[:2] {
		l.driver.Sleep(10 * time.Second)
		l.upgrade(m, nil)
	}
	l.driver.Sleep(10 * time.Second)
	l.atVersion(c, version, 3)
	return machines, c
}

func TestVersionMovesOnceEveryNodeCan(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		for i, heldBy := range [][]uint32{{2, 3}, {3}} {
			l.upgrade(machines[i], nextBuild)
			l.driver.Sleep(10 * time.Second)
			l.atVersion(c, nextBuild.Oldest, heldBy...)
		}
		l.stop(machines[2])
		l.driver.Sleep(10 * time.Second)
		l.atVersion(c, nextBuild.Oldest, 3)

		l.upgrade(machines[2], nextBuild)
		l.atVersion(c, nextBuild.Newest)
		l.expect(c, "k", "k")

		l.stop(machines[2])
		machines[2].versions = nil
		err := l.boot(machines[2])
		l.check(err != nil && strings.Contains(err.Error(), fmt.Sprint("the cluster is at version ", nextBuild.Newest)), "going back gave %v", err)

		joiner := l.add(1, machines[0].address)[0]
		l.driver.Sleep(10 * time.Second)
		l.check(joiner.node.Router() == nil, "a node joined whose build lacks the cluster's version")
		l.upgrade(joiner, nextBuild)
		l.asSoonAs(func() bool { return joiner.node.Router() != nil })
		l.atVersion(c, nextBuild.Newest)
	})
}

// An old copy of a folder knows nothing of the move, so the node learns of it from the cluster.
func TestNodeStopsAtAVersionThatItLacks(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		m := machines[2]
		l.stop(m)
		before := l.copyDisk(m)
		for _, m := range machines {
			l.upgrade(m, nextBuild)
		}
		l.atVersion(c, nextBuild.Newest)
		l.stop(m)
		m.disk, m.versions = before, nil
		l.start(m)
		l.asSoonAs(func() bool { return m.fatal != nil })
		l.check(strings.Contains(m.fatal.Error(), "start the node with a build that has version"), "it stopped with %v", m.fatal)
		m.fatal = nil
	})
}

func TestNewClusterStartsAtTheVersionThatAllHave(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		l.upgrade(machines[0], nextBuild)
		c := l.client(machines[0])
		l.must(c.Init(ctx, client.InitOptions{}))
		l.atVersion(c, nextBuild.Oldest, 2, 3)
	})
}

// Two or all of a range's three disks are gone for good. The other ranges should not pay for that.
func TestDeadRangeDoesNotHoldTheVersion(t *testing.T) {
	for _, dead := range []int{2, 3} {
		t.Run(fmt.Sprint(dead), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(9, client.Settings{}, alphabet()...)
				ranges := l.ranges(c)
				i := slices.IndexFunc(ranges, func(r client.Range) bool { return slices.Max(r.Voters) > 5 && slices.Min(r.Voters) > 3 })
				gone := slices.Clone(ranges[i].Voters[:dead])
				l.stop(machines...)
				for i, m := range machines {
					if m.versions = nextBuild; !slices.Contains(gone, uint32(i+1)) {
						l.start(m)
					}
				}
				l.driver.Sleep(5 * time.Second)
				for _, n := range l.status(c).Nodes {
					if n.Waiting != nil {
						l.must(c.Trust(ctx, *n.Waiting))
					}
				}
				l.atVersion(c, nextBuild.Oldest, slices.Sorted(slices.Values(gone))...)
				_ = c.SetNodeState(ctx, gone[0], client.Lost) // the first of two is spare
				err := c.SetNodeState(ctx, gone[1], client.Lost)
				l.check(errors.Is(err, client.ErrConflict) && strings.Contains(err.Error(), "--abandon-ranges"), "the second loss gave %v", err)
				for _, id := range gone {
					l.must(c.AbandonNode(ctx, id))
				}
				l.atVersion(c, nextBuild.Newest)
				for _, r := range ranges[1:] {
					key := string(r.Span.Start)
					if left := slices.DeleteFunc(r.Voters, func(id uint32) bool { return slices.Contains(gone, id) }); len(left) >= 2 {
						l.expect(c, key, key)
					} else {
						_, err := c.Get(ctx, []byte(key))
						l.refused(err, client.ErrUnavailable)
					}
				}
			})
		})
	}
}

func TestMetaRangeIsNeverAbandoned(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{})
		l.stop(machines[1])
		l.must(c.AbandonNode(ctx, 2))
		l.stop(machines[2])
		l.refused(c.AbandonNode(ctx, 3), client.ErrConflict)
	})
}
