package node_test

import (
	"errors"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/node"
)

// move restarts a node at a new address, and returns the machine that it has left, which is off and has its folder still.
func (l *lab) move(m *machine, join []string) *machine {
	l.stop(m)
	left := &machine{address: m.address, disk: l.copyDisk(m), join: join}
	m.address, m.join = "new-"+m.address, join
	l.start(m)
	return left
}

// endsAsCopy waits until a running machine has been refused.
func (l *lab) endsAsCopy(m *machine) {
	l.t.Helper()
	l.asSoonAs(func() bool { return m.fatal != nil })
	l.check(errors.Is(m.fatal, node.ErrCopy), "%s ended with %v", m.address, m.fatal)
	l.stop(m)
}

// The backup names an address at which nothing runs any more.
func TestBackupFromBeforeAMoveLeavesTheNodeRunning(t *testing.T) {
	for name, cutOff := range map[string]time.Duration{"in reach": 0, "out of reach at first": 15 * time.Second} {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(3, client.Settings{}, "k")
				backup := l.move(machines[1], addresses(machines))
				l.healthy(c, active(3)...)
				backup.address = "trial:7100"
				heal := l.isolate(backup)
				if cutOff == 0 {
					heal()
				}
				l.start(backup)
				if l.driver.Sleep(cutOff); cutOff > 0 {
					heal()
				}
				l.endsAsCopy(backup)
				l.healthy(c, active(3)...)
				l.expect(c, "k", "k")
			})
		})
	}
}

// One --join list for every machine names the copy too, and not by the address that it advertises.
func TestCopyTakesNoAnswerOfItsOwnForAPeers(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		l.stop(machines[1])
		twin := &machine{address: "twin:7100", disk: l.copyDisk(machines[1]), join: append(addresses(machines), "alias:7100")}
		l.start(machines[1])
		l.healthy(c, active(3)...)
		heal := l.isolate(twin)
		l.start(twin)
		alias := l.network.Attach("alias:7100", l.world.NewProcess(&twin.clock))
		alias.Listen(twin.node)
		l.driver.Sleep(15 * time.Second)
		alias.Close()
		heal()
		l.endsAsCopy(twin)
		l.healthy(c, active(3)...)
	})
}

func TestCopyThatCannotReachTheNodeLeavesItRunning(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		l.stop(machines[1])
		twin := &machine{address: "twin:7100", disk: l.copyDisk(machines[1])}
		l.start(machines[1])
		l.healthy(c, active(3)...)
		l.network.Cut(twin.address, machines[1].address)
		l.start(twin)
		l.endsAsCopy(twin)
		l.healthy(c, active(3)...)
	})
}

// hangingUp is a node whose connections break.
type hangingUp struct{ *node.Node }

func (hangingUp) Handle(req *pb.Request, done func(*pb.Response)) {
	done(&pb.Response{Id: req.Id, Error: pb.Errorf(pb.Code_INTERRUPTED, "the connection broke")})
}

func TestCopyTakesNoBrokenConnectionForSilence(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		original := machines[1]
		l.stop(original)
		twin := &machine{address: "twin:7100", disk: l.copyDisk(original)}
		l.start(original)
		l.healthy(c, active(3)...)
		original.endpoint.Listen(hangingUp{original.node})
		l.start(twin)
		l.driver.Sleep(time.Second)
		original.endpoint.Listen(original.node)
		l.driver.Sleep(5 * time.Second)
		l.must(original.fatal)
		l.endsAsCopy(twin)
		l.healthy(c, active(3)...)
	})
}

// A greeting that the stop cuts short is no sign that the node is off.
func TestCopyThatIsStoppedAtOnceClaimsNothing(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, "k")
		l.stop(machines[1])
		twin := &machine{address: "twin:7100", disk: l.copyDisk(machines[1])}
		l.start(machines[1])
		l.healthy(c, active(3)...)
		l.network.Slow(machines[1].address, 1500*time.Millisecond)
		for _, after := range []time.Duration{time.Second, 2 * time.Second} { // in the call to its peers, and in the greeting
			l.start(twin)
			l.driver.Sleep(after)
			l.stop(twin)
		}
		l.network.Slow(machines[1].address, 0)
		l.start(twin)
		l.endsAsCopy(twin)
		l.healthy(c, active(3)...)
	})
}

func TestRefusedCopyLeavesStatusAlone(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, c := l.cluster(3, client.Settings{}, alphabet()...)
		left := l.move(machines[1], addresses(machines))
		l.within(time.Minute, func() error {
			if l.status(c).Nodes[1].Leaders == 0 {
				return errors.New("the node leads nothing")
			}
			return nil
		})
		l.driver.Sleep(25 * time.Second)
		l.healthy(c, active(3)...)
		l.start(left)
		l.endsAsCopy(left)
		problems := l.status(c).Problems
		l.check(len(problems) == 0, "status has %v", problems)
	})
}

func TestRefusedCopiesDoNotBecomeTheClusterInAnOutage(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{}, "k")
		var left []*machine
		for _, m := range machines {
			left = append(left, l.move(m, addresses(machines)))
			l.healthy(l.client(machines...), active(3)...)
		}
		c := l.client(machines...)
		l.put(c, "k", "after the move")
		for _, m := range left {
			m.join = addresses(machines)
			l.start(m)
			l.endsAsCopy(m)
		}
		l.stop(machines...)
		for _, m := range left {
			l.refused(l.boot(m), node.ErrCopy)
		}
		l.start(machines...)
		l.healthy(c, active(3)...)
		l.expect(c, "k", "after the move")

		// An operator can still go back to one of them.
		l.stop(machines[1])
		l.must(left[1].disk.Remove("data/refused"))
		l.machines[1] = left[1]
		l.start(left[1])
		c = l.client(left[1])
		l.healthy(c, active(3)...)
		l.expect(c, "k", "after the move")
	})
}

func TestBackupFromBeforeAMoveIsRestored(t *testing.T) {
	for _, address := range []string{"m1:7100", "new-m1:7100", "third:7100"} {
		t.Run(address, func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(3, client.Settings{}, "k")
				m := machines[1]
				backup := l.move(m, nil)
				l.healthy(c, active(3)...)
				l.put(c, "k", "after the move")
				l.stop(m)
				m.address, m.disk = address, backup.disk
				l.start(m)
				l.healthy(c, active(3)...)
				l.check(l.status(c).Nodes[1].Address == address, "the node is registered at %s", l.status(c).Nodes[1].Address)
				l.expect(l.client(m), "k", "after the move")
			})
		})
	}
}

func TestSmallClustersChangeEveryAddress(t *testing.T) {
	for name, size := range map[string]int{"one": 1, "two": 2} {
		t.Run(name, func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, _ := l.cluster(size, client.Settings{SingleNode: size == 1}, "k")
				l.stop(machines...)
				for _, m := range machines {
					l.move(m, []string{"new-m0:7100"})
				}
				c := l.client(machines...)
				l.expect(c, "k", "k")
				l.put(c, "k", "after the move")
			})
		})
	}
}

// The folder knows of no other node, and only --join leads to the one that runs.
func TestBackupOfASoleNodeFromBeforeAMoveLeavesItRunning(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(1, client.Settings{SingleNode: true}, "k")
		m := machines[0]
		backup := l.move(m, nil)
		l.put(l.client(m), "k", "after the move")
		backup.address, backup.join = "trial:7100", []string{m.address}
		l.start(backup)
		l.endsAsCopy(backup)
		l.expect(l.client(m), "k", "after the move")
	})
}

// The backup has forgotten the first move, and at first can reach only a node that missed it too. Counting moves would give both the same revision.
func TestBackupMovesAgainBesideANodeThatMissedTheFirstMove(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(5, client.Settings{}, "k")
		m, unaware, rest := machines[3], machines[4], machines[:3]
		c := l.client(rest...)
		l.stop(unaware)
		backup := l.move(m, nil)
		l.driver.Sleep(10 * time.Second)
		l.check(l.status(c).Nodes[3].Address == m.address, "the first move is not registered")
		l.stop(machines...) // so that the meta range needs every node, and cannot settle the matter
		m.address, m.disk = "third:7100", backup.disk
		heal := l.part([]*machine{m, unaware}, rest)
		l.start(machines...)
		l.driver.Sleep(20 * time.Second)
		heal()
		l.healthy(c, active(5)...)
		l.check(l.status(c).Nodes[3].Address == m.address, "the node is registered at %s", l.status(c).Nodes[3].Address)
	})
}
