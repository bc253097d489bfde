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

func TestInitHappensOnce(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		c := l.client(machines[1])
		l.refused(c.Init(ctx, client.InitOptions{SplitKeys: [][]byte{{}}}), client.ErrInvalid)
		l.stop(machines[2])
		l.refused(c.Init(ctx, client.InitOptions{}), client.ErrUnavailable)
		l.start(machines[2])
		l.must(c.Init(ctx, client.InitOptions{SplitKeys: [][]byte{[]byte("m")}}))
		status := l.status(c)
		l.check(len(status.Nodes) == 3 && status.Ranges == 2 && len(status.Problems) == 0, "after init: %+v", status)
		l.put(c, "k", "v")
		l.refused(c.Init(ctx, client.InitOptions{}), client.ErrConflict)

		// Nor can a wiped node found a second cluster beside the one that its join list reaches.
		l.stop(machines[2])
		machines[2].disk = vfs.NewMem()
		l.start(machines[2])
		l.refused(l.client(machines[2]).Init(ctx, client.InitOptions{}), client.ErrConflict)
		l.expect(c, "k", "v")
	})
}

func TestInterruptedInitIsFinishedAtAnotherNode(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		options := client.InitOptions{SplitKeys: [][]byte{[]byte("m")}}
		l.network.Divert = func(_, to string, message any) (time.Duration, bool) {
			req, _ := message.(*pb.Request)
			return 0, req.GetBootstrap().GetMeta() != nil && to == machines[2].address
		}
		l.check(l.client(machines[0]).Init(ctx, options) != nil, "init succeeded without one founder")
		l.stop(machines[0])
		l.start(machines[0])
		l.network.Divert = nil
		l.driver.Sleep(3 * time.Second) // time enough for the empty founder to join, if it could

		c := l.client(machines[2])
		l.refused(c.Init(ctx, client.InitOptions{}), client.ErrConflict)
		l.must(c.Init(ctx, options))
		for _, n := range l.status(c).Nodes {
			l.check(n.Live && n.Replicas >= 2, "founder %+v", n)
		}
	})
}

// The node that leads the work dies as it sends a message: before it has begun, midway, and when only its answer is left.
func TestInitOutlivesItsNode(t *testing.T) {
	for name, fatal := range map[string]func(*pb.Request) bool{
		"greeting":      func(req *pb.Request) bool { return req.GetHello() != nil },
		"bootstrapping": func(req *pb.Request) bool { return req.GetBootstrap().GetNode() == 3 },
		"seeding":       func(req *pb.Request) bool { return req.GetReport() != nil },
	} {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, struck, asked := l.add(5), false, map[string]int{}
				l.network.Divert = func(from, to string, message any) (time.Duration, bool) {
					req, _ := message.(*pb.Request)
					if req.GetInit() != nil {
						asked[to]++
					}
					if from == machines[0].address && len(asked) > 0 && !struck && fatal(req) {
						struck = true
						l.driver.Go(func() {
							l.stop(machines[0])
							l.driver.Sleep(time.Second)
							l.start(machines[0])
						})
						return 0, true
					}
					return 0, false
				}
				c := l.client(machines...)
				l.must(c.Init(ctx, client.InitOptions{SplitKeys: [][]byte{[]byte("m")}}))
				l.check(len(asked) == 1 && asked[machines[0].address] > 1, "the tries went to %v", asked)
				l.healthy(c, active(5)...)
				l.put(c, "k", "v")
			})
		})
	}
}

// A try whose answer is lost makes the next succeed only if it was the one that started the cluster.
func TestInitKnowsItsOwnCluster(t *testing.T) {
	inLab(t, func(l *lab) {
		machines := l.add(3)
		for _, want := range []error{nil, client.ErrConflict} {
			c, tries := l.client(machines...), 0
			l.network.Divert = func(_, to string, message any) (time.Duration, bool) {
				if req, _ := message.(*pb.Request); req.GetInit() != nil {
					tries++
				}
				return 0, tries == 1 && strings.HasPrefix(to, "client")
			}
			l.refused(c.Init(ctx, client.InitOptions{}), want)
			l.check(tries > 1, "no answer was lost")
		}
	})
}

func TestGrowFromOneNodeAndShrink(t *testing.T) {
	inLab(t, func(l *lab) {
		first, c := l.cluster(1, client.Settings{}, alphabet()...)
		for range 4 {
			l.add(1, first[0].address)
		}
		l.healthy(c, active(5)...)
		for _, id := range []uint32{1, 2} {
			l.must(c.SetNodeState(ctx, id, client.Decommissioning))
		}
		l.refused(c.SetNodeState(ctx, 3, client.Decommissioning), client.ErrConflict)
		l.healthy(c, client.Removed, client.Removed, client.Active, client.Active, client.Active)
		for _, key := range alphabet() {
			l.expect(c, key, key)
		}

		l.driver.Sleep(2 * time.Second)
		l.stop(first[0])
		l.start(first[0])
		_, err := l.client(first[0]).Get(ctx, []byte("a"))
		l.check(!first[0].node.Ready() && strings.Contains(fmt.Sprint(err), "is removed"), "a removed node answers %v", err)
	})
}

func TestIdleClientOutlivesEveryNodeThatItKnew(t *testing.T) {
	inLab(t, func(l *lab) {
		old, idle := l.cluster(3, client.Settings{}, "k")
		c := l.client(l.add(3, old[0].address)...)
		l.healthy(c, active(6)...)
		for id := range uint32(3) {
			l.must(c.SetNodeState(ctx, id+1, client.Decommissioning))
		}
		l.healthy(c, append(slices.Repeat([]client.NodeState{client.Removed}, 3), active(3)...)...)
		l.driver.Sleep(2 * time.Second)
		l.status(l.client(old...)) // one that has never looked anything up
		l.status(idle)
		l.expect(idle, "k", "k")
	})
}

// Its --join is the list of founders, and all of those have left.
func TestEmptyNodeThatKnowsOnlyRemovedNodes(t *testing.T) {
	inLab(t, func(l *lab) {
		old, _ := l.cluster(3, client.Settings{}, "k")
		c := l.client(l.add(3, old[0].address)...)
		l.healthy(c, active(6)...)
		for id := range uint32(3) {
			l.must(c.SetNodeState(ctx, id+1, client.Decommissioning))
		}
		removed := slices.Repeat([]client.NodeState{client.Removed}, 3)
		l.healthy(c, append(removed, active(3)...)...)
		l.driver.Sleep(2 * time.Second)
		l.add(1, addresses(old)...)
		l.healthy(c, append(removed, active(4)...)...)

		// Once they have stopped, there is nobody to ask, and it must say so.
		l.stop(old...)
		l.start(old[0])
		stranded := l.add(1, addresses(old)...)[0]
		l.driver.Sleep(30 * time.Second)
		_, err := l.client(stranded).Status(ctx)
		for _, want := range append(addresses(old), "has left its cluster", "--join must name a running member") {
			l.check(strings.Contains(fmt.Sprint(err), want), "it does not say %q: %v", want, err)
		}
	})
}

// The only other holder of the newest write is away when a node returns without it.
func TestForgetfulNodeServesNothingStale(t *testing.T) {
	for _, wiped := range []bool{true, false} {
		t.Run(fmt.Sprint("wiped=", wiped), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(3, client.Settings{}, "k")
				a, b, third := machines[0], machines[1], machines[2]
				disk, states := vfs.NewMem(), []client.NodeState{client.Active, client.Lost, client.Active, client.Active}
				if !wiped {
					l.stop(b)
					disk, states = l.copyDisk(b), active(3)
					l.start(b)
					l.driver.Sleep(3 * time.Second)
				}
				heal := l.isolate(third)
				l.put(c, "k", "newest")
				l.stop(a, b)
				b.disk = disk
				l.start(b)
				heal()
				pair := l.client(b, third)
				_, err := pair.Get(ctx, []byte("k"))
				l.refused(err, client.ErrUnavailable)
				l.check(pair.Init(ctx, client.InitOptions{}) != nil, "the pair started a new cluster")
				l.check(l.status(pair).Unavailable == 2, "status does not show the outage")

				if l.start(a); wiped {
					l.trust(c, 1)
					l.must(c.SetNodeState(ctx, 2, client.Lost))
				}
				l.healthy(c, states...)
				l.expect(c, "k", "newest")
			})
		})
	}
}

// An operator may trust either a clean status or readiness before stopping the next node.
func TestRollingRestart(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, alphabet()...)
		for i := range 6 {
			m, next := machines[i%3], machines[(i+1)%3]
			back := func(m *machine) {
				l.asSoonAs(func() bool { return i < 3 && len(l.status(c).Problems) == 0 || i >= 3 && m.node.Ready() })
			}
			l.stop(m)
			l.start(m)
			back(m)
			l.stop(next)
			for _, key := range alphabet() {
				l.put(c, key, "v")
			}
			l.start(next)
			back(next)
		}
	})
}

// An operator who has replaced a disk stops another node the moment that status is clean.
func TestCleanStatusMeansThatARepairIsOver(t *testing.T) {
	for _, second := range []int{0, 2} {
		t.Run(fmt.Sprint(second), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(3, client.Settings{}, alphabet()...)
				l.stop(machines[1])
				machines[1].disk = vfs.NewMem()
				l.start(machines[1])
				l.asSoonAs(func() bool {
					status := l.status(c)
					return len(status.Nodes) == 4 && len(status.Problems) == 0
				})
				l.stop(machines[second])
				for _, key := range alphabet() {
					l.expect(c, key, key)
					l.put(c, key, "v")
				}
			})
		})
	}
}

func TestDeclareLostWhileMetaIsDown(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		l.refused(c.SetNodeState(ctx, 3, client.Lost), client.ErrConflict)
		l.stop(machines...)
		l.start(machines[:2]...)
		_, err := c.Get(ctx, []byte("k"))
		l.refused(err, client.ErrUnavailable)

		l.must(c.SetNodeState(ctx, 3, client.Lost))
		l.trust(c, 1, 2)
		l.expect(c, "k", "k")
		l.add(1, machines[0].address)
		l.healthy(c, client.Active, client.Active, client.Lost, client.Active)

		l.start(machines[2])
		l.driver.Sleep(5 * time.Second)
		_, err = l.client(machines[2]).Get(ctx, []byte("k"))
		l.check(strings.Contains(fmt.Sprint(err), "is lost"), "a lost node answers %v", err)
	})
}

func TestEveryAddressChanges(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{}, "k")
		l.stop(machines...)
		for _, m := range machines {
			m.address = "new-" + m.address
		}
		for _, m := range machines {
			m.join = []string{machines[0].address}
		}
		l.start(machines...)
		c := l.client(machines[2])
		l.healthy(c, active(3)...)
		l.expect(c, "k", "k")
		for i, n := range l.status(c).Nodes {
			l.check(n.Address == machines[i].address, "node %d is registered at %s", n.ID, n.Address)
		}
	})
}

func TestWrongFoldersAreRefused(t *testing.T) {
	inLab(t, func(l *lab) {
		ours, c := l.cluster(3, client.Settings{}, "k")
		theirs, _ := l.cluster(1, client.Settings{})
		refuses := func(m *machine, want string) {
			t.Helper()
			err := l.boot(m)
			if l.driver.Sleep(time.Second); err == nil {
				err = m.fatal
			}
			l.check(strings.Contains(fmt.Sprint(err), want), "got %v, want %q", err, want)
			l.stop(m)
		}
		refuses(&machine{address: "second:7100", disk: ours[0].disk}, "in use by another process")
		l.stop(theirs[0])
		refuses(&machine{address: "foreign:7100", disk: theirs[0].disk, join: addresses(ours)}, "another cluster")

		l.stop(ours[0])
		twin, corrupt, headless := l.copyDisk(ours[0]), l.copyDisk(ours[0]), l.copyDisk(ours[0])
		l.start(ours[0])
		refuses(&machine{address: "twin:7100", disk: twin, join: addresses(ours)}, "is a copy")
		file, err := corrupt.OpenReadWrite("data/identity", vfs.WriteCategoryUnspecified)
		l.must(err)
		_, err = file.WriteAt([]byte("oops"), 6)
		l.must(err)
		refuses(&machine{address: "corrupt:7100", disk: corrupt}, "identity is corrupt")
		l.must(headless.Remove("data/identity"))
		refuses(&machine{address: "headless:7100", disk: headless}, "identity is missing")

		l.healthy(c, active(3)...)
		l.expect(c, "k", "k")
	})
}

// A node that missed the removal of its replicas must not hold back the closed timestamps that it publishes.
func TestIsolatedNodeReturnsAfterRepair(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(5, client.Settings{RepairAfter: 4 * time.Second}, alphabet()...)
		heal := l.isolate(machines[4])
		rest := l.client(machines[0])
		l.within(30*time.Second, func() error {
			for _, r := range l.ranges(rest) {
				if slices.Contains(r.Voters, 5) {
					return fmt.Errorf("range %d is still on node 5", r.ID)
				}
			}
			return nil
		})
		heal()
		l.driver.Sleep(10 * time.Second)
		status := l.status(c)
		l.check(len(status.Problems) == 0 && status.Nodes[4].ClosedLag < 2*time.Second, "10 s after healing: %+v", status)

		through := l.client(machines[4])
		before := l.put(through, "k", "good")
		l.put(through, "k", "bad")
		n, _, err := through.Count(ctx, []client.Span{client.All()}, before)
		l.check(err == nil && n == 26, "counted %d keys: %v", n, err)
		_, err = through.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.All()}, To: before})
		l.must(err)
		l.expect(through, "k", "good")
	})
}
