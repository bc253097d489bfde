package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// deadAndSound returns a range, and one that can do without that one's first two voters.
func (l *lab) deadAndSound(c *client.Client) (dead, sound client.Range) {
	ranges := l.ranges(c)[1:]
	gone := ranges[0].Voters[:2]
	return ranges[0], ranges[slices.IndexFunc(ranges, func(r client.Range) bool {
		return !slices.Contains(r.Voters, gone[0]) || !slices.Contains(r.Voters, gone[1])
	})]
}

// abandon stops some nodes, and gives them up with their ranges.
func (l *lab) abandon(c *client.Client, machines []*machine, ids []uint32) {
	for _, id := range ids {
		l.stop(machines[id-1])
	}
	for _, id := range ids {
		l.must(c.AbandonNode(ctx, id))
	}
}

// Before the meta range has recorded that a range is abandoned, another node can be given up only once all the rest answer.
func TestAbandonedRangeHoldsNoLossBack(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(9, client.Settings{})
		voters := l.ranges(c)[0].Voters
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetControl().GetSurvey().GetEveryReplica()
		}
		for _, id := range voters[:2] {
			l.stop(machines[id-1])
		}
		for _, id := range voters[:2] {
			l.must(c.AbandonNode(ctx, id))
		}
		l.driver.Sleep(30 * time.Second)
		others := slices.DeleteFunc([]uint32{9, 8, 7, 6, 5}, func(id uint32) bool { return slices.Contains(voters, id) })
		l.stop(machines[others[0]-1], machines[others[1]-1])
		l.refused(l.lose(machines[voters[2]-1], others[0]), client.ErrConflict)
		l.start(machines[others[1]-1])
		l.driver.Sleep(5 * time.Second)
		l.must(l.lose(machines[voters[2]-1], others[0]))
	})
}

// The record excuses only its own keys.
func TestLossOfASoundRangeIsRefusedBesideAnAbandonedOne(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(9, client.Settings{}, alphabet()...)
		ranges := l.ranges(c)[1:]
		dead := ranges[slices.IndexFunc(ranges, func(r client.Range) bool { return slices.Min(r.Voters) > 3 })]
		l.abandon(c, machines, dead.Voters[:2])
		l.passesCheck(c, "can never be read")
		nodes, ranges := l.status(c).Nodes, l.ranges(c)[1:]
		sound := ranges[slices.IndexFunc(ranges, func(r client.Range) bool {
			return slices.Max(r.Voters) > 3 && !slices.ContainsFunc(r.Voters, func(id uint32) bool { return !nodes[id-1].Live })
		})]
		voters := slices.Sorted(slices.Values(sound.Voters))
		l.stop(machines[voters[1]-1], machines[voters[2]-1])
		l.refused(l.lose(machines[voters[0]-1], voters[2]), client.ErrConflict)
		l.start(machines[voters[1]-1])
		l.driver.Sleep(5 * time.Second)
		l.must(l.lose(machines[voters[0]-1], voters[2]))
	})
}

// abandonARange gives up some of the voters of a range, in a cluster of nine. It returns a node that had no part in it, and a client.
func (l *lab) abandonARange(replicas int) (*machine, uint32, *client.Client) {
	machines, c := l.cluster(9, client.Settings{})
	voters := l.ranges(c)[0].Voters
	for _, some := range [][]uint32{voters[:2], voters[2:replicas]} {
		l.abandon(c, machines, some)
		l.driver.Sleep(30 * time.Second)
	}
	running := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.node == nil })
	l.stop(running...)
	l.start(running...) // so that the meta range has a leader that never heard from that range's
	l.driver.Sleep(10 * time.Second)
	other := slices.DeleteFunc([]uint32{9, 8, 7, 6}, func(id uint32) bool { return slices.Contains(voters, id) })[0]
	return machines[other-1], other, c
}

// passesCheck waits until status has only harmless problems, of which one speaks of abandoned keys in some words.
func (l *lab) passesCheck(c *client.Client, words string) {
	l.t.Helper()
	l.names(c, "range_abandoned", words)
	l.within(30*time.Second, func() error {
		if harmful := slices.DeleteFunc(l.status(c).Problems, client.Problem.Harmless); len(harmful) > 0 {
			return fmt.Errorf("status has %v", harmful)
		}
		return nil
	})
}

// besideAnAbandonedRange runs a test with one replica of the range left, and with none.
func besideAnAbandonedRange(t *testing.T, test func(l *lab, other *machine, id uint32, c *client.Client)) {
	for _, lost := range []int{2, 3} {
		t.Run(fmt.Sprint(lost, " lost"), func(t *testing.T) {
			inLab(t, func(l *lab) {
				m, id, c := l.abandonARange(lost)
				test(l, m, id, c)
			})
		})
	}
}

func (l *lab) decommission(c *client.Client, id uint32) {
	l.t.Helper()
	l.must(c.SetNodeState(ctx, id, client.Decommissioning))
	l.within(time.Minute, func() error {
		if n := l.status(c).Nodes[id-1]; n.State != client.Removed {
			return fmt.Errorf("the node is %s with %d replicas", n.State, n.Replicas)
		}
		return nil
	})
}

func TestDecommissionEndsBesideAnAbandonedRange(t *testing.T) {
	besideAnAbandonedRange(t, func(l *lab, _ *machine, id uint32, c *client.Client) { l.decommission(c, id) })
}

func TestLastNodeOfAnAbandonedRangeIsDecommissionedOnlyAfterARecovery(t *testing.T) {
	inLab(t, func(l *lab) {
		c, dead, key := l.atRest()
		third := dead.Voters[2]
		stays := func() {
			l.t.Helper()
			l.driver.Sleep(time.Minute)
			l.check(l.status(c).Nodes[third-1].State == client.Decommissioning, "the node with the last copy was removed")
			l.names(c, "decommission_stuck", "last copy")
		}
		l.abandon(c, l.machines, dead.Voters[:2])
		l.must(c.SetNodeState(ctx, third, client.Decommissioning))
		stays()
		l.stop(l.machines[third-1])
		stays()
		l.refused(c.SetNodeState(ctx, third, client.Lost), client.ErrConflict)
		l.start(l.machines[third-1])
		l.driver.Sleep(5 * time.Second)
		l.recover(c, client.RecoverOptions{})
		l.decommission(c, third)
		l.expect(c, key, key)
	})
}

// If no running node has the abandoned keys, any that is down may have their last copy.
func TestLossNeedsNoFlagWhileAnotherNodeHasTheAbandonedKeys(t *testing.T) {
	for lost, want := range map[int]error{2: nil, 3: client.ErrConflict} {
		t.Run(fmt.Sprint(lost, " lost"), func(t *testing.T) {
			inLab(t, func(l *lab) {
				m, id, c := l.abandonARange(lost)
				l.stop(m)
				l.driver.Sleep(5 * time.Second)
				l.refused(c.SetNodeState(ctx, id, client.Lost), want)
				l.must(c.AbandonNode(ctx, id))
			})
		})
	}
}

func TestCheckPassesBesideAnAbandonedRange(t *testing.T) {
	besideAnAbandonedRange(t, func(l *lab, m *machine, _ uint32, c *client.Client) {
		l.passesCheck(c, "can never be read")
		l.stop(m)
		l.check(!l.status(c).Problems[0].Harmless(), "the check passes with a node down")
	})
}

func TestFreezeFinishesBesideAnAbandonedRange(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(7, client.Settings{}, "a", "b", "c")
		dead, sound := l.deadAndSound(c)
		l.abandon(c, machines, dead.Voters[:2])
		l.passesCheck(c, "can never be read")
		for _, span := range []client.Span{client.All(), dead.Span} {
			_, err := c.Freeze(ctx, "f", []client.Span{span}, client.Filter{}, time.Hour)
			l.must(err)
			if span.End == nil {
				_, err = c.Put(ctx, sound.Span.Start, nil)
				l.refused(err, client.ErrFrozen)
			}
			l.must(c.Unfreeze(ctx, "f"))
			l.put(c, string(sound.Span.Start), "v")
		}
	})
}

// The rewind has committed, and no range has heard when one of them dies.
func TestRewindFinishesBesideAnAbandonedRange(t *testing.T) {
	for _, lost := range []int{2, 3} {
		t.Run(fmt.Sprint(lost, " lost"), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(9, client.Settings{}, alphabet()...)
				ranges := l.ranges(c)[1:]
				dead := ranges[slices.IndexFunc(ranges, func(r client.Range) bool { return slices.Min(r.Voters) > 3 })]
				sound := ranges[slices.IndexFunc(ranges, func(r client.Range) bool {
					return !slices.ContainsFunc(r.Voters, func(id uint32) bool { return slices.Contains(dead.Voters, id) })
				})]
				before := l.put(c, "other", "v")
				l.put(c, string(dead.Span.Start), "bad")
				l.put(c, string(sound.Span.Start), "bad")
				var committed bool
				l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
					req, _ := message.(*pb.Request)
					committed = committed || req.GetResolve().GetOutcome().GetAt() != 0
					return 0, committed && req.GetResolve() != nil
				}
				rewind, err := l.client(machines[0]).StartRewind(ctx, client.RewindPlan{Spans: []client.Span{client.All()}, To: before})
				l.must(err)
				l.asSoonAs(func() bool { return committed })
				l.abandon(c, machines, dead.Voters[:lost])
				l.network.Divert = nil
				l.passesCheck(c, "can never be read")
				l.driver.Sleep(10 * time.Second) // a rewind counts as stuck only after a while
				l.passesCheck(c, "can never be read")
				rewind, err = c.WaitRewind(ctx, rewind.ID, nil)
				l.refused(err, client.ErrUnknownOutcome)
				l.check(rewind.Phase == client.Done && rewind.Committed(), "the rewind is %+v", rewind)
				l.expect(c, string(sound.Span.Start), string(sound.Span.Start))
			})
		})
	}
}

// While a leader is not ready to serve, only its followers could show that the range is sound.
func TestCensusListsFollowersToo(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, alphabet()...)
		l.healthy(c, active(3)...)
		var resp *pb.Response
		survey := &pb.Control{Op: &pb.Control_Survey_{Survey: &pb.Control_Survey{EveryReplica: true}}}
		machines[0].node.Handle(&pb.Request{Op: &pb.Request_Control{Control: survey}}, func(r *pb.Response) { resp = r })
		l.asSoonAs(func() bool { return resp != nil })
		listed := map[uint64]bool{}
		for _, state := range resp.GetControl().GetSurvey().GetRanges() {
			listed[state.Route.Range.Id] = true
		}
		l.check(len(listed) == len(l.ranges(c)), "the node lists %d ranges", len(listed))
	})
}
