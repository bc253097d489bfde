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
)

// names waits until status has a problem of a kind that says something.
func (l *lab) names(c *client.Client, kind, words string) {
	l.t.Helper()
	l.within(30*time.Second, func() error {
		problems := l.status(c).Problems
		if !slices.ContainsFunc(problems, func(p client.Problem) bool { return p.Kind == kind && strings.Contains(p.Message, words) }) {
			return fmt.Errorf("no %s with %q is among %v", kind, words, problems)
		}
		return nil
	})
}

func TestStatusNamesADecommissionWithNowhereToGo(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(4, client.Settings{}, alphabet()...)
		l.stop(machines[2])
		l.driver.Sleep(4 * time.Second)
		l.must(c.SetNodeState(ctx, 4, client.Decommissioning))
		l.must(c.SetNodeState(ctx, 3, client.Lost))
		l.names(c, "decommission_stuck", "`ebb nodes resume 4`")
		l.add(1, machines[0].address)
		l.healthy(c, client.Active, client.Active, client.Lost, client.Removed, client.Active)
	})
}

func TestStatusNamesAFreezeThatIsHalfDone(t *testing.T) {
	inLab(t, func(l *lab) {
		_, c := l.cluster(3, client.Settings{}, alphabet()...)
		cutShort := func(words string, change func() error) {
			l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
				req, _ := message.(*pb.Request)
				return 0, req.GetFreeze() != nil
			}
			l.refused(change(), client.ErrUnknownOutcome)
			l.names(c, "freeze_unfinished", words)
			l.network.Divert = nil
			l.must(change())
			l.healthy(c, active(3)...)
		}
		cutShort("add it again", func() error {
			_, err := c.Freeze(ctx, "f", []client.Span{client.All()}, client.Filter{}, time.Hour)
			return err
		})
		cutShort("release it again", func() error { return c.Unfreeze(ctx, "f") })
	})
}

func TestStatusNamesARangeThatCannotBeCopied(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		l.stop(machines[2])
		l.must(c.SetNodeState(ctx, 3, client.Lost))
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetSnapshotChunk().GetSequence() > 0
		}
		l.add(1, machines[0].address)
		l.driver.Sleep(30 * time.Second)
		l.names(c, "copy_failing", "to node 4")
		l.network.Divert = nil
		l.healthy(c, client.Active, client.Active, client.Lost, client.Active)
	})
}

func TestStatusNamesWhatOneFailureWouldStop(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(1, client.Settings{}, "k")
		l.names(c, "fragile", "has 1 node")
		machines = append(machines, l.add(2, machines[0].address)...)
		l.healthy(c, active(3)...)
		rezone := func(zones ...string) {
			l.stop(machines...)
			for i, m := range machines {
				m.zone = zones[i]
			}
			l.start(machines...)
		}
		rezone("a", "a", "b")
		l.names(c, "fragile", `zone "a" has most replicas of 3 ranges`)
		rezone("a", "c", "b")
		l.healthy(c, active(3)...)
	})
}

// The link is between the followers of every range, so nothing falls behind. But those ranges could not do without their leader.
func TestStatusNamesALinkThatFails(t *testing.T) {
	for words, limit := range map[string]int{"do not hear each other": 0, "only small messages": 1400} {
		t.Run(words, func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(3, client.Settings{})
				l.must(c.SetNodeState(ctx, 2, client.Draining))
				l.must(c.SetNodeState(ctx, 3, client.Draining))
				l.driver.Sleep(10 * time.Second)
				ends := addresses(machines[1:])
				l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
					return 0, from != to && slices.Contains(ends, from) && slices.Contains(ends, to) && message.(interface{ SizeVT() int }).SizeVT() >= limit
				}
				l.names(c, "link_failing", words)
				l.network.Divert = nil
				l.healthy(c, client.Active, client.Draining, client.Draining)

				l.stop(machines[2])
				l.driver.Sleep(20 * time.Second)
				problems := l.status(c).Problems
				l.check(!slices.ContainsFunc(problems, func(p client.Problem) bool { return p.Kind == "link_failing" }), "a dead node gives %v", problems)
			})
		})
	}
}

func TestStatusNamesACertificateThatRunsOut(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{})
		expires := l.driver.Wall().Add(31 * 24 * time.Hour)
		l.stop(machines[1])
		machines[1].certExpires = func() time.Time { return expires }
		l.start(machines[1])
		l.healthy(c, active(3)...)

		expires = l.driver.Wall().Add(time.Minute)
		l.names(c, "certificate_expiring", "node 2")
		l.check(l.status(c).Problems[0].Harmless(), "a certificate that is still good fails the check")
		l.driver.Sleep(time.Minute)
		l.names(c, "node_down", "ran out")
		expires = expires.AddDate(1, 0, 0)
		l.healthy(c, active(3)...)
	})
}

// Two disks of four have been replaced, and neither old node has been declared lost.
func TestStatusNamesTheStandInsThatAreInTheWay(t *testing.T) {
	for _, dies := range []bool{false, true} {
		t.Run(fmt.Sprint("dies=", dies), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(4, client.Settings{RepairAfter: time.Second}, "a", "b", "c")
				for i, m := range machines[:2] {
					l.stop(m)
					m.disk = vfs.NewMem()
					l.start(m)
					l.driver.Sleep(5 * time.Second)
					l.healthy(c, active(5+i)...)
				}
				if dies {
					l.stop(machines[3])
					l.names(c, "node_down", "ebb nodes lost 1")
					return
				}
				l.must(c.SetNodeState(ctx, 4, client.Decommissioning))
				l.names(c, "decommission_stuck", "ebb nodes lost")
				l.must(c.SetNodeState(ctx, 1, client.Lost))
				l.healthy(c, client.Lost, client.Active, client.Active, client.Removed, client.Active, client.Active)
			})
		})
	}
}

func TestStatusNamesANodeThatIsBehindAfterASplit(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		c := l.client(machines...)
		l.must(c.Init(ctx, client.InitOptions{}))
		l.healthy(c, active(3)...)
		l.stop(machines[2])
		l.must(c.Split(ctx, []byte("m")))
		l.put(c, "z", "z")
		l.driver.Sleep(10 * time.Second)
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			p, _ := message.(*pb.Packet)
			return 0, req.GetSnapshotChunk() != nil || slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return m.Range == 2 && len(m.Entries) > 0 })
		}
		l.start(machines[2])
		l.driver.Sleep(10 * time.Second)
		l.names(c, "under_replicated", "range 2 has yet to catch up on node 3")
		l.names(c, "under_replicated", "range 3 has yet to catch up on node 3")
		l.network.Divert = nil
		l.healthy(c, active(3)...)
	})
}

// Its links carry only small messages. Those keep it from counting as cut off.
func TestNodeThatStandsAsideIsNotReady(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{})
		l.healthy(c, active(3)...)
		m := machines[2]
		l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			return 0, (from == m.address) != (to == m.address) && message.(interface{ SizeVT() int }).SizeVT() > 1400
		}
		l.names(c, "node_down", "node 3 (m2:7100) is down")
		l.check(!m.node.Ready(), "the node is ready")
		l.network.Divert = nil
		l.asSoonAs(m.node.Ready)
	})
}

func TestAClientLeavesANodeWhoseStatusIsStale(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(4, client.Settings{})
		c := l.client(machines[3])
		_, err := c.Nodes(ctx)
		l.must(err)
		l.isolate(machines[3])
		l.check(l.status(c).MayBeStale(), "the status of a node that is cut off passes for the cluster's")
		l.asSoonAs(func() bool { return !l.status(c).MayBeStale() })
	})
}
