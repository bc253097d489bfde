package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The copy knows of node 2, which never gets a replica and truly says so. It knows nothing of the nodes that have.
func TestSoleVoterWaitsThoughEveryKnownNodeAnswers(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(1, client.Settings{}, "k")
		first := machines[0]
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			_, packet := message.(*pb.Packet)
			return 0, packet
		}
		second := l.add(1, first.address)[0]
		l.driver.Sleep(2 * time.Second)
		l.stop(first, second)
		old := l.copyDisk(first)
		l.network.Divert = nil
		l.start(first)
		l.trust(c, 1)
		later := l.add(2, first.address)
		l.driver.Sleep(10 * time.Second)
		l.start(second)
		l.healthy(c, active(4)...)
		l.check(!slices.Contains(l.ranges(c)[1].Voters, 2), "node 2 has a replica")
		l.put(c, "k", "newest")

		l.stop(append(later, first)...)
		first.disk = old
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetControl().GetMeet() != nil
		}
		l.start(first)
		v, err := l.client(first).Get(ctx, []byte("k"))
		l.check(err != nil, "the copy answers %q", v.Value)
		l.network.Divert = nil
		l.start(later...)
		l.healthy(c, active(4)...)
		l.expect(c, "k", "newest")
	})
}

// The first node has no --join, and by the time that its copy is put back it shares no range with anyone.
func TestCopyOfTheFirstNodeWaitsThoughNobodyCalls(t *testing.T) {
	for _, state := range []client.NodeState{client.Active, client.Lost} {
		t.Run(fmt.Sprint(state), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, _ := l.cluster(1, client.Settings{RepairAfter: time.Second}, "k")
				first := machines[0]
				l.stop(first)
				old := l.copyDisk(first)
				l.start(first)
				l.trust(l.client(first), 1)
				later := l.add(4, first.address)
				c := l.client(later...)
				l.healthy(c, active(5)...)
				l.put(c, "k", "newest")
				l.stop(first)
				l.driver.Sleep(20 * time.Second)
				l.must(c.SetNodeState(ctx, 1, state))

				// Only the meta leader's own calls are lost, as when those wait for some other node.
				l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
					req, _ := message.(*pb.Request)
					return 0, req.GetControl().GetMeet() != nil && req.Node == 1
				}
				first.disk = old
				l.start(first)
				v, err := l.client(first).Get(ctx, []byte("k"))
				l.check(err != nil || string(v.Value) == "newest", "the copy answers %q", v.Value)
			})
		})
	}
}

// The copy has been wrongly trusted, and serves behind a partition. Only one node's calls get through it, and none of the ranges' packets.
func TestCopyThatServesStopsAtNewsOfOthers(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(1, client.Settings{RepairAfter: time.Second}, "k")
		first := machines[0]
		l.stop(first)
		old := l.copyDisk(first)
		l.start(first)
		l.trust(l.client(first), 1)
		c := l.client(l.add(3, first.address)...)
		l.healthy(c, active(4)...)
		l.put(c, "k", "newest")
		l.stop(first)
		l.driver.Sleep(20 * time.Second)

		heal := l.isolate(first)
		first.disk = old
		l.start(first)
		alone := l.client(first)
		l.trust(alone, 1)
		l.expect(alone, "k", "k")
		l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			_, packet := message.(*pb.Packet)
			return 0, packet && (from == first.address || to == first.address)
		}
		heal()
		l.driver.Sleep(4 * time.Second)
		v, err := alone.Get(ctx, []byte("k"))
		l.check(err != nil || string(v.Value) == "newest", "the copy still answers %q", v.Value)
	})
}

func TestCopyOfOneNodeWaitsForTheOthers(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, alone := l.cluster(1, client.Settings{}, "k")
		first := machines[0]
		l.stop(first)
		old := l.copyDisk(first)
		l.start(first)
		l.trust(alone, 1)
		c := l.client(l.add(2, first.address)...)
		l.healthy(c, active(3)...)
		l.put(c, "k", "newest")

		heal := l.isolate(first)
		for range 2 { // a restart does not make it an original
			l.stop(first)
			first.disk = old
			l.start(first)
			v, err := alone.Get(ctx, []byte("k"))
			l.check(err != nil, "the copy answers %q", v.Value)
		}
		l.names(alone, "range_unavailable", "ebb nodes trust 1")
		heal()
		l.healthy(c, active(3)...)
		l.expect(alone, "k", "newest")
	})
}

func TestClusterOfOneWaitsAtEachStartUntilItIsMarked(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(1, client.Settings{}, "k")
		for range 2 {
			l.stop(machines...)
			l.start(machines...)
			_, err := c.Get(ctx, []byte("k"))
			l.refused(err, client.ErrUnavailable)
			l.check(strings.Contains(err.Error(), "ebb nodes trust 1"), "the error is %v", err)
			l.trust(c, 1)
			l.expect(c, "k", "k")
		}
		_, err := c.Configure(ctx, client.Settings{SingleNode: true})
		l.must(err)
		l.stop(machines...)
		l.start(machines...)
		l.expect(c, "k", "k")
	})
}

func TestSingleNodeTakesNoJoins(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(1, client.Settings{SingleNode: true}, "k")
		policy, err := c.Configure(ctx, client.Settings{Retention: time.Hour})
		l.check(err == nil && policy.SingleNode, "another setting has changed them to %v (%v)", policy.Settings, err)
		l.stop(machines...)
		l.start(machines...)
		l.expect(c, "k", "k")
		joiner := l.add(1, machines[0].address)[0]
		l.driver.Sleep(20 * time.Second)
		l.check(joiner.node.Router() == nil && len(l.status(c).Nodes) == 1, "a node has joined")
	})
}

func TestOnlyAClusterOfOneIsMarkedAsASingleNode(t *testing.T) {
	inLab(t, func(l *lab) {
		c, single := l.client(l.add(2)...), client.Settings{SingleNode: true}
		l.refused(c.Init(ctx, client.InitOptions{Settings: single}), client.ErrInvalid)
		l.must(c.Init(ctx, client.InitOptions{}))
		_, err := c.Configure(ctx, single)
		l.refused(err, client.ErrInvalid)
	})
}

func TestClusterOfOnePassesItsCheckOnceAJoinerIsLost(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(1, client.Settings{}, "k")
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			_, packet := message.(*pb.Packet)
			return 0, packet
		}
		joiner := l.add(1, machines[0].address)[0]
		l.driver.Sleep(2 * time.Second)
		l.stop(joiner)
		l.must(c.SetNodeState(ctx, 2, client.Lost))
		l.names(c, "fragile", "has 1 node")
		l.within(30*time.Second, func() error {
			if harmful := slices.DeleteFunc(l.status(c).Problems, client.Problem.Harmless); len(harmful) > 0 {
				return fmt.Errorf("%v", harmful)
			}
			return nil
		})
	})
}

// The same folder is the latest in one run, and in the other a copy of a cluster whose only range needs node 2. The node cannot tell which.
func TestSoleVoterThatWaitsGivesUpTheJoinerOnlyOnceTrusted(t *testing.T) {
	for _, grew := range []bool{false, true} {
		t.Run(fmt.Sprint("grew=", grew), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(1, client.Settings{}, "k")
				first := machines[0]
				l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
					_, packet := message.(*pb.Packet)
					return 0, packet
				}
				joiner := l.add(1, first.address)[0]
				l.driver.Sleep(2 * time.Second)
				l.stop(joiner, first)
				l.network.Divert = nil
				if old := l.copyDisk(first); grew {
					l.start(first, joiner)
					l.trust(c, 1)
					l.within(30*time.Second, func() error {
						if ranges := l.ranges(c); slices.ContainsFunc(ranges, func(r client.Range) bool { return len(r.Voters) < 2 }) {
							return fmt.Errorf("the ranges are %v", ranges)
						}
						return nil
					})
					l.driver.Sleep(5 * time.Second)
					l.put(c, "k", "newest")
					l.stop(joiner, first)
					first.disk = old
				}
				l.start(first)
				err := c.SetNodeState(ctx, 2, client.Lost)
				l.refused(err, client.ErrConflict)
				l.check(strings.Contains(err.Error(), "ebb nodes trust 1"), "the refusal is %v", err)
				if grew {
					l.start(joiner)
					l.driver.Sleep(10 * time.Second)
					l.expect(c, "k", "newest")
					return
				}
				l.trust(c, 1)
				l.expect(c, "k", "k")
				l.must(c.SetNodeState(ctx, 2, client.Lost))
			})
		})
	}
}
