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

func TestInitsAtOnceDropNoSettings(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		retentions, outcomes := []time.Duration{time.Hour, 72 * time.Hour}, make([]error, 2)
		sched.Parallel(l.driver, 2, 2, func(i int) {
			outcomes[i] = l.client(machines...).Init(ctx, client.InitOptions{Settings: client.Settings{Retention: retentions[i]}})
		})
		won := slices.Index(outcomes, nil)
		l.check(won >= 0, "both failed: %v", outcomes)
		l.refused(outcomes[1-won], client.ErrConflict)
		retention := l.status(l.client(machines...)).Policy.Retention
		l.check(retention == retentions[won], "the retention is %v, want %v", retention, retentions[won])
	})
}

// The runs share two founders, and each reaches one of those first.
func TestInitsWithDifferentFoundersSplitNothing(t *testing.T) {
	for _, ends := range [][2]int{{0, 3}, {3, 0}, {1, 2}} {
		t.Run(fmt.Sprint(ends), func(t *testing.T) {
			inLab(t, func(l *lab) {
				var all []*machine
				for range 4 {
					all = append(all, l.add(1)...)
				}
				shared := slices.DeleteFunc(slices.Clone(all), func(m *machine) bool { return m == all[ends[0]] || m == all[ends[1]] })
				runs := [][]*machine{{all[ends[0]], shared[0], shared[1]}, {all[ends[1]], shared[1], shared[0]}}
				l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
					req, _ := message.(*pb.Request)
					if req.GetBootstrap() != nil && slices.ContainsFunc(runs, func(run []*machine) bool { return from == run[0].address && to == run[2].address }) {
						return 50 * time.Millisecond, false
					}
					return 0, false
				}
				outcomes := make([]error, 2)
				sched.Parallel(l.driver, 2, 2, func(i int) { outcomes[i] = l.client(runs[i]...).Init(ctx, client.InitOptions{}) })
				won := slices.Index(outcomes, nil)
				l.check(won >= 0, "both failed: %v", outcomes)
				l.refused(outcomes[1-won], client.ErrConflict)
				l.healthy(l.client(runs[won]...), active(3)...)
				l.check(runs[1-won][0].node.Router() == nil, "the run that failed has left a node in a cluster")
			})
		})
	}
}

// The first run gets no further than its own node. The founders wait for it while that belongs to the cluster, and no longer.
func TestFoundersOfAnInterruptedInitAreKeptForIt(t *testing.T) {
	inLab(t, func(l *lab) {
		first, rest := l.add(1)[0], l.add(3)
		l.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetBootstrap().GetMeta() != nil && to != first.address
		}
		l.check(l.client(first, rest[0], rest[1]).Init(ctx, client.InitOptions{}) != nil, "init succeeded without its founders")
		l.stop(first)
		l.network.Divert = nil
		l.refused(l.client(rest...).Init(ctx, client.InitOptions{}), client.ErrConflict)
		l.start(first)
		l.refused(l.client(rest...).Init(ctx, client.InitOptions{}), client.ErrConflict)
		l.stop(first)
		first.disk = vfs.NewMem()
		l.start(first)
		l.must(l.client(rest...).Init(ctx, client.InitOptions{}))
	})
}

// Two of a range's three nodes are off, and no range has a leader. Each command is sent to a node of its own.
func TestLossesAtOnceWithoutTheMetaRangeLeaveAMajority(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(7, client.Settings{})
		two := l.ranges(c)[0].Voters[:2]
		l.stop(machines[two[0]-1], machines[two[1]-1])
		running := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.node == nil })
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); req.GetControl().GetMeet() != nil {
				return 30 * time.Millisecond, false
			} else if p, _ := message.(*pb.Packet); p != nil {
				return 0, true
			}
			return 0, false
		}
		l.driver.Sleep(5 * time.Second)
		outcomes := make([]error, 2)
		sched.Parallel(l.driver, 2, 2, func(i int) {
			patient, cancel := l.driver.WithTimeout(ctx, 30*time.Second)
			defer cancel()
			outcomes[i] = l.client(running[i]).SetNodeState(patient, two[i], client.Lost)
		})
		l.refused(outcomes[0], client.ErrConflict)
		l.refused(outcomes[1], client.ErrConflict)

		l.start(machines[two[1]-1])
		l.driver.Sleep(2 * time.Second)
		l.must(l.lose(running[0], two[0]))
		l.network.Divert = nil
		l.driver.Sleep(2 * time.Second)
		status, err := c.NodeStatus(ctx, two[1])
		if l.must(err); status.Waiting != nil { // unless its clean stop chose the range's third node to vouch for it
			l.trust(c, two[1])
		}
		l.within(30*time.Second, func() error {
			_, err := c.Put(ctx, []byte("k"), nil)
			return err
		})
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
		l.startByTrust(voters)
		err := c.SetNodeState(ctx, voters[0], client.Lost)
		l.check(strings.Contains(fmt.Sprint(err), "may have the last copy"), "giving up node %d: %v", voters[0], err)
	})
}

// cutShort starts a loss whose node is cut off just as it tells the others, and which its client does not repeat.
func (l *lab) cutShort(at *machine, id uint32) (call *sched.Group) {
	var told bool
	l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
		req, _ := message.(*pb.Request)
		told = told || slices.ContainsFunc(req.GetControl().GetMeet().GetNodes(), (*pb.Node).Gone)
		if told && (from == at.address || to == at.address || req.GetSetNode().GetNode() == id) {
			return 0, true
		}
		return dropPackets(from, to, message)
	}
	call = sched.NewGroup(l.driver)
	call.Go(func() { _ = l.lose(at, id) })
	l.asSoonAs(func() bool { return told })
	return call
}

// Only a node that stays cut off knows of the first loss. The voter that it gave up returns, and another stops.
func TestLossThatWasCutShortStillCounts(t *testing.T) {
	for _, then := range []string{"a minute", "a restart", "leaders"} {
		t.Run(then, func(t *testing.T) {
			inLab(t, func(l *lab) {
				voters, running := l.oneOffAndNoLeaders()
				l.cutShort(running[0], voters[0]).Wait()
				l.start(l.machines[voters[0]-1])
				switch then {
				case "a restart":
					l.restartWithoutLeaders(running[1:])
					l.startByTrust(voters)
				case "leaders":
					l.network.Divert = func(from, to string, _ any) (time.Duration, bool) {
						return 0, from == running[0].address || to == running[0].address
					}
				}
				l.driver.Sleep(time.Minute)
				l.stop(l.machines[voters[1]-1])
				err := l.lose(l.machines[voters[2]-1], voters[1])
				l.check(strings.Contains(fmt.Sprint(err), "an unfinished `ebb nodes lost`"), "the second loss gave %v", err)
			})
		})
	}
}

// The first call gives its notice to too few nodes.
func TestLossThatFailedHoldsNoOtherBack(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		l.stop(machines[2])
		l.network.Divert = func(_, _ string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetControl().GetMeet().GetNotice().GetNode() != 0
		}
		var resp *pb.Response
		lose := &pb.Request{TimeoutMs: 30_000, Op: &pb.Request_SetNode{SetNode: &pb.SetNode{Node: 3, State: pb.Node_LOST}}}
		machines[0].node.Handle(lose, func(r *pb.Response) { resp = r })
		l.asSoonAs(func() bool { return resp != nil })
		l.check(resp.Error.GetCode() == pb.Code_UNAVAILABLE, "the first loss gave %v", resp)
		l.network.Divert = nil
		l.start(machines[2])
		l.healthy(c, active(3)...)
		l.stop(machines[1])
		l.must(l.lose(machines[0], 2))
	})
}

// Three of seven nodes have the meta range's majority, and move what they can onto themselves. The other four hear nothing of it.
func TestNoLossIsJudgedByStaleRoutes(t *testing.T) {
	for _, far := range [][]uint32{{1, 2, 5}, {5, 1, 2}, {3, 4, 1}, {4, 2, 5}} {
		t.Run(fmt.Sprint(far), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(7, client.Settings{RepairAfter: 3 * time.Second}, "a", "b", "c")
				l.healthy(c, active(7)...)
				beyond := addresses([]*machine{machines[far[0]-1], machines[far[1]-1], machines[far[2]-1]})
				l.network.Divert = func(from, to string, _ any) (time.Duration, bool) {
					return 0, slices.Contains(beyond, from) != slices.Contains(beyond, to)
				}
				l.driver.Sleep(30 * time.Second)
				for _, id := range far {
					_ = l.lose(machines[6], id) // whatever passes must leave every majority
				}
				l.network.Divert = nil
				l.driver.Sleep(30 * time.Second)
				for _, key := range []string{"a", "b", "c"} {
					l.expect(c, key, key)
				}
				l.must(c.SetNodeState(ctx, 7, client.Draining))
			})
		})
	}
}

// Two of the meta range's five stay off after a full stop, so no range has a leader until the rest are trusted.
func TestLossesAfterAFullStopFollowTrust(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(7, client.Settings{})
		l.check(slices.Min(l.ranges(c)[0].Voters) > 2, "the range is on %v", l.ranges(c)[0].Voters)
		l.stop(machines...)
		l.start(machines[2:]...)
		l.driver.Sleep(5 * time.Second)
		err := l.lose(machines[6], 1)
		l.check(strings.Contains(fmt.Sprint(err), "`ebb nodes trust`"), "the loss gave %v", err)
		l.trust(c, 3, 4, 5)
		l.must(l.lose(machines[6], 1))
		l.must(l.lose(machines[6], 2))
	})
}

// Four nodes are cut in half, with an operator on each side who takes the other for dead.
func TestHalvesGiveUpNoneOfEachOther(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(4, client.Settings{})
		two := l.ranges(c)[0].Voters[:2]
		rest := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m == machines[two[0]-1] || m == machines[two[1]-1] })
		sides := [][]string{{rest[0].address, machines[two[0]-1].address}, {rest[1].address, machines[two[1]-1].address}}
		for i, side := range sides {
			sides[i] = append(side, fmt.Sprint("client", l.clients+1+i))
		}
		l.network.Divert = func(from, to string, _ any) (time.Duration, bool) {
			return 0, slices.Contains(sides[0], from) != slices.Contains(sides[0], to)
		}
		l.driver.Sleep(5 * time.Second)
		first, second := l.lose(rest[0], two[1]), l.lose(rest[1], two[0])
		l.check(first != nil || second != nil, "both nodes are lost")
	})
}

// The first loss is over, and the node that declared it is off.
func TestLossWithoutTheMetaRangeOutlastsARestart(t *testing.T) {
	inLab(t, func(l *lab) {
		voters, running := l.oneOffAndNoLeaders()
		l.must(l.lose(running[0], voters[0]))
		var disks []*vfs.MemFS
		for _, m := range running { // as a crash would leave them
			disks = append(disks, vfs.NewMem())
			_, err := vfs.Clone(m.disk, disks[len(disks)-1], "data", "data")
			l.must(err)
		}
		l.stop(running...)
		for i, m := range running {
			m.disk = disks[i]
		}
		l.restartWithoutLeaders(running[1:])
		l.startByTrust(voters)
		l.stop(l.machines[voters[1]-1])
		err := l.lose(l.machines[voters[2]-1], voters[1])
		l.refused(err, client.ErrConflict)
		l.check(strings.Contains(err.Error(), "could never serve again"), "the second loss gave %v", err)
	})
}

func dropPackets(_, _ string, message any) (time.Duration, bool) {
	_, packet := message.(*pb.Packet)
	return 0, packet
}

// oneOffAndNoLeaders makes a cluster of seven, stops a range's first voter, and cuts Raft's links between the rest. The first of those has no replica.
func (l *lab) oneOffAndNoLeaders() (voters []uint32, running []*machine) {
	machines, c := l.cluster(7, client.Settings{})
	voters = l.ranges(c)[0].Voters
	l.stop(machines[voters[0]-1])
	l.network.Divert = dropPackets
	l.driver.Sleep(5 * time.Second)
	spare := machines[5]
	l.check(!slices.Contains(voters, 6), "the range is on %v", voters)
	return voters, append([]*machine{spare}, slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.node == nil || m == spare })...)
}

func (l *lab) restartWithoutLeaders(machines []*machine) {
	l.stop(machines...)
	l.start(machines...)
	l.driver.Sleep(5 * time.Second)
}

func (l *lab) lose(at *machine, id uint32) error {
	patient, cancel := l.driver.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	return l.client(at).SetNodeState(patient, id, client.Lost)
}

// The first run has got no further than its own node when the founder that it shares with another restarts.
func TestReservedFounderOutlastsARestart(t *testing.T) {
	inLab(t, func(l *lab) {
		var all []*machine
		for range 5 {
			all = append(all, l.add(1)...)
		}
		l.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetBootstrap().GetMeta() != nil && to != all[0].address
		}
		l.check(l.client(all[:3]...).Init(ctx, client.InitOptions{}) != nil, "init succeeded without its founders")
		l.driver.Sleep(time.Minute)
		l.network.Divert = nil
		l.stop(all[2])
		l.start(all[2])
		l.refused(l.client(all[2:]...).Init(ctx, client.InitOptions{}), client.ErrConflict)
		l.must(l.client(all[:3]...).Init(ctx, client.InitOptions{}))
		l.healthy(l.client(all[:3]...), active(3)...)
	})
}

// The loss is proven and announced, but the meta range is down, and the news of it reaches nobody.
func TestProvenLossIsNotAcknowledgedUntilMostHaveHeard(t *testing.T) {
	inLab(t, func(l *lab) {
		voters, running := l.oneOffAndNoLeaders()
		l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
			if req, _ := message.(*pb.Request); slices.ContainsFunc(req.GetControl().GetMeet().GetNodes(), (*pb.Node).Gone) {
				return 0, true
			}
			return dropPackets(from, to, message)
		}
		var resp *pb.Response
		lose := &pb.Request{TimeoutMs: 30_000, Op: &pb.Request_SetNode{SetNode: &pb.SetNode{Node: voters[0], State: pb.Node_LOST}}}
		running[0].node.Handle(lose, func(r *pb.Response) { resp = r })
		l.asSoonAs(func() bool { return resp != nil })
		l.check(resp.Error.GetCode() == pb.Code_INTERRUPTED, "the loss gave %v", resp)
	})
}

// Every range can spare the node, but the notice reaches only two nodes of four. Another call's could reach the other two.
func TestNoticeToHalfOfTheNodesIsTooFew(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(4, client.Settings{})
		id := l.ranges(c)[0].Voters[0]
		l.stop(machines[id-1])
		running := slices.DeleteFunc(slices.Clone(machines), func(m *machine) bool { return m.node == nil })
		l.driver.Sleep(5 * time.Second)
		l.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, to == running[2].address && req.GetControl().GetMeet().GetNotice().GetNode() != 0
		}
		var resp *pb.Response
		lose := &pb.Request{TimeoutMs: 30_000, Op: &pb.Request_SetNode{SetNode: &pb.SetNode{Node: id, State: pb.Node_LOST}}}
		running[0].node.Handle(lose, func(r *pb.Response) { resp = r })
		l.asSoonAs(func() bool { return resp != nil })
		l.check(resp.Error.GetCode() == pb.Code_UNAVAILABLE, "the loss gave %v", resp)
	})
}
