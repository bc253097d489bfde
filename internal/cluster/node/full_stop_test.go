package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// startByTrust ends the wait that follows a full stop, by trusting one node that is not among some.
func (l *lab) startByTrust(not []uint32) {
	l.t.Helper()
	c := l.client(l.machines...)
	if _, err := c.Clock(ctx); err == nil { // some node kept the time
		return
	}
	l.asSoonAs(func() bool {
		for _, n := range l.status(c).Nodes {
			if n.Waiting != nil && !slices.Contains(not, n.ID) {
				l.trust(c, n.ID)
				return true
			}
		}
		return false
	})
	l.driver.Sleep(3 * time.Second)
}

func TestLostNodesNeverAnswerHoweverManyReturn(t *testing.T) {
	for _, lost := range []int{4, 5, 6} {
		t.Run(fmt.Sprint(lost, " of 9"), func(t *testing.T) { inLab(t, func(l *lab) { l.must(l.staleAnswer(lost, true)) }) })
	}
}

// For all that the others know, the dead node has come back and given them up.
func TestFullStopBesideALongDeadNodeEndsWithTrust(t *testing.T) {
	for _, living := range []int{3, 6} {
		t.Run(fmt.Sprint(living), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(living+1, client.Settings{}, alphabet()...)
				dead := uint32(living + 1)
				l.stop(machines[living])
				l.isRebuilt(c, dead, 10*time.Minute)
				l.driver.Sleep(10 * time.Second)
				l.stop(machines[:living]...)
				l.start(machines[:living]...)
				l.driver.Sleep(10 * time.Second)
				w := l.waiting(c, 1)
				l.check(slices.Contains(w.Unreachable, dead), "node 1 waits for %v", w.Unreachable)
				l.trust(c, 1)
				l.expectAlphabet(c)
				l.put(c, "a", "new")
			})
		})
	}
}

// The joiners are in the registry, but cannot become members until the others have started.
func TestFullStopNeedsNoOperatorThoughNodesAreHalfJoined(t *testing.T) {
	for _, joiners := range []struct{ all, moved int }{{1, 0}, {4, 0}, {1, 1}, {4, 3}} {
		t.Run(fmt.Sprintf("%+v", joiners), func(t *testing.T) {
			inLab(t, func(l *lab) {
				machines, c := l.cluster(3, client.Settings{}, "k")
				l.network.Divert = func(_, to string, message any) (time.Duration, bool) {
					resp, _ := message.(*pb.Response)
					return 0, resp.GetJoin() != nil && !slices.Contains(addresses(machines), to)
				}
				l.add(joiners.all, addresses(machines)...)
				l.asSoonAs(func() bool { return len(l.status(c).Nodes) == len(l.machines) })
				l.driver.Sleep(2 * time.Second)
				l.stop(l.machines...)
				l.network.Divert = nil
				for i, m := range l.machines[3:][:joiners.moved] {
					m.address, m.join = "new-"+m.address, []string{machines[i].address}
				}
				l.start(l.machines...)
				l.driver.Sleep(10 * time.Second)
				l.healthy(c, active(len(l.machines))...)
				l.expect(c, "k", "k")
			})
		})
	}
}
