package node_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// returnAsLost starts folders that the cluster has forgotten. They must serve nothing, and do the members no harm.
func (l *lab) returnAsLost(c *client.Client, forgotten []*machine, members ...*machine) {
	l.t.Helper()
	l.network.Divert = func(from, _ string, message any) (time.Duration, bool) { // so that their packets come before any news of their loss
		_, isRequest := message.(*pb.Request)
		return 0, isRequest && slices.Contains(addresses(forgotten), from)
	}
	l.start(forgotten...)
	l.driver.Sleep(20 * time.Second)
	l.put(c, "a", "meanwhile")
	l.network.Divert = nil
	l.driver.Sleep(30 * time.Second)
	for _, m := range members {
		l.must(m.fatal)
	}
	for _, m := range forgotten {
		_, err := l.client(m).Get(ctx, []byte("a"))
		l.check(err != nil && strings.Contains(err.Error(), "is lost and serves nothing"), "%s gave %v", m.address, err)
	}
	var live []string
	for _, n := range l.status(c).Nodes {
		if n.State != client.Lost {
			live = append(live, n.Address)
		}
	}
	l.check(slices.Equal(slices.Sorted(slices.Values(live)), slices.Sorted(slices.Values(addresses(members)))), "the members are %v", live)
	l.stop(forgotten...)
	l.driver.Sleep(10 * time.Second)
	l.put(c, "a", "last")
}

// forgetTwoJoins recovers a cluster from its third node, which has missed two joins. Those nodes are off.
func (l *lab) forgetTwoJoins() (c *client.Client, forgotten []*machine) {
	machines, _ := l.cluster(3, client.Settings{}, "a")
	l.missedByTheSurvivor(func() {
		forgotten = l.add(2, addresses(machines)...)
		l.driver.Sleep(20 * time.Second)
	})
	c = l.client(machines[2])
	l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}})
	return c, forgotten
}

func TestRecoveryGivesNoIDOfAJoinThatItLost(t *testing.T) {
	inLab(t, func(l *lab) {
		c, forgotten := l.forgetTwoJoins()
		joined := l.add(2, l.machines[2].address)
		l.driver.Sleep(30 * time.Second)
		l.put(c, "a", "after")
		for _, m := range joined {
			l.check(m.node.Router().Self() > 5, "a new node has the id %d", m.node.Router().Self())
		}
		l.returnAsLost(c, forgotten, append(joined, l.machines[2])...)
	})
}

// The survivor's disk is put back to before the first recovery, so the second gives the same ids.
func TestFolderFromALostRecoveryDoesNotPassForItsNamesake(t *testing.T) {
	inLab(t, func(l *lab) {
		l.cluster(3, client.Settings{}, "a")
		survivor := l.machines[2]
		l.driver.Sleep(2 * time.Second)
		l.stop(l.machines...)
		old := l.copyDisk(survivor)
		c := l.client(survivor)
		recoverAndGrow := func() []*machine {
			l.start(survivor)
			l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}})
			joined := l.add(2, survivor.address)
			l.driver.Sleep(30 * time.Second)
			return joined
		}
		first := recoverAndGrow()
		l.stop(append(first, survivor)...)
		survivor.disk, c = old, l.client(survivor)
		l.returnAsLost(c, first, append(recoverAndGrow(), survivor)...)
	})
}

// A node that kept running out of reach asks for no time, and learns of its loss from the news.
func TestForgottenNodeThatKeptRunningLearnsThatItIsLost(t *testing.T) {
	inLab(t, func(l *lab) {
		machines, _ := l.cluster(3, client.Settings{}, "a")
		l.driver.Sleep(2 * time.Second)
		l.stop(machines[2])
		forgotten := l.add(1, addresses(machines)...)[0]
		l.driver.Sleep(20 * time.Second)
		l.network.Divert = func(from, to string, _ any) (time.Duration, bool) {
			return 0, from == forgotten.address || to == forgotten.address
		}
		l.stop(machines[:2]...)
		l.start(machines[2])
		c := l.client(machines[2])
		l.recover(c, client.RecoverOptions{Lost: []uint32{1, 2}})
		l.network.Divert = nil
		l.driver.Sleep(30 * time.Second)
		_, err := l.client(forgotten).Get(ctx, []byte("a"))
		l.check(err != nil && strings.Contains(err.Error(), "is lost and serves nothing"), "it gave %v", err)
		l.check(len(l.status(c).Nodes) == 3, "the nodes are %+v", l.status(c).Nodes)
	})
}
