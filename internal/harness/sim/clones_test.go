package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
	"github.com/ebbkv/ebb/internal/harness/sim/simnet"
)

// cloneUnseen clones a machine, and lets the clone catch up while the original is cut off from everyone.
// It returns what shows the original to some machines and the administrator, in place of the clone.
func (c *cluster) cloneUnseen(m *machine) (reveal func(to ...*machine)) {
	var reaching []string
	c.clone(m, &simnet.Sharing{Apart: true, Reaches: func(from string) bool { return slices.Contains(reaching, from) }})
	c.driver.Sleep(5 * time.Second)
	return func(to ...*machine) {
		reaching = []string{c.admin.address}
		for _, other := range to {
			reaching = append(reaching, other.address)
		}
	}
}

// neverLacks asks some machines for a key for a while, and fails the run if one answers without the write at a timestamp.
func (c *cluster) neverLacks(key string, written int64, machines ...*machine) {
	for end := c.world.Now() + 5*time.Second; c.world.Now() < end; c.driver.Sleep(50 * time.Millisecond) {
		for _, m := range machines {
			if r := c.admin.probe(m, key, 0); r.Outcome == check.OK && r.Rows[0].At < written {
				c.fail("wrong answer", "%v lacks the write at %d", r, written)
			}
		}
	}
}

// The clone and one replica commit a write. The original and the third have the rest of the network to themselves.
func TestOriginalOfACloneMakesNoSecondMajority(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(c *cluster, third *machine){
		"at once":           func(*cluster, *machine) {},
		"the third crashes": func(c *cluster, third *machine) { c.powerOff(third)(); c.driver.Sleep(4 * time.Second) },
	} {
		t.Run(name, func(t *testing.T) {
			play(t, calm(3), func(c *cluster) {
				r := c.replicasOf("a")
				reveal := c.cloneUnseen(r[1])
				meanwhile(c, r[2])
				c.isolate(r[2])
				written := c.write("a")
				c.network.Heal()
				c.separate([]string{r[0].address}, []string{r[2].address})
				reveal(r[2])
				c.neverLacks("a", written, r[1], r[2])
				c.endOriginal(r[1])
			})
		})
	}
}

// The third replica restarts and meets the original first, so only its disk can tell it of the clone.
func TestRestartedNeighbourStillRefusesTheOriginal(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		reveal := c.cloneUnseen(r[1])
		start := c.powerOff(r[2])
		written := c.write("a")
		c.crash(r[0])
		reveal(r[2])
		start()
		c.driver.Sleep(3 * time.Second)
		c.trust(r[2], func(uint32) bool { return true })
		c.neverLacks("a", written, r[1], r[2])
		c.endOriginal(r[1])
	})
}

// The leader is frozen while the clone helps to replace it. It wakes beside the original, which knows of no later term.
func TestOriginalOfACloneConfirmsNoRead(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		c.drain(r[1]) // so that the clone does not lead
		reveal := c.cloneUnseen(r[1])
		if c.replicasOf("a")[0] == r[2] {
			r[0], r[2] = r[2], r[0]
		}
		thaw := c.freezeMachine(r[0])
		c.separate([]string{r[0].address}, []string{r[2].address})
		mend := c.separate([]string{r[0].address}, []string{r[1].address})
		written := c.write("a")
		reveal(r[0])
		mend()
		thaw()
		c.neverLacks("a", written, r[0], r[1])
		c.endOriginal(r[1])
	})
}

// Each neighbour reaches another copy. The original stops, and the clone takes its place without an operator.
func TestOriginalOfACloneStops(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		defer c.transfers()()
		r := c.replicasOf("a")
		c.clone(r[0], &simnet.Sharing{Reaches: func(from string) bool { return from == r[1].address }})
		clone := r[0].incarnation
		c.within(10*time.Second, "the original to stop", func() error {
			if r[0].original != nil || r[0].incarnation != clone {
				return errors.New("the clone is not the only copy")
			}
			return nil
		})
		c.driver.Sleep(3 * time.Second)
		c.crash(r[2])
		c.within(3*time.Second, "a write to every range", c.admin.writeEverywhere)
	})
}

// The clone is thrown away before the original has heard of it. The original rejoins as an old disk, without an operator.
func TestOriginalOutlivesItsClone(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		c.cloneUnseen(r[1])
		original := r[1].original
		c.write("a")
		c.endClone(r[1])
		c.driver.Sleep(5 * time.Second)
		c.crash(r[0])
		c.succeed(3*time.Second, "a read", func() *check.Call { return &c.admin.get(0, "a").Call })
		if r[1].incarnation != original {
			c.fail("scenario", "the original has stopped")
		}
	})
}

// A neighbour's answer to the clone would be a promise that its disk could not keep.
func TestCloneWaitsUntilItIsOnRecord(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		resume := c.stall(r[2])
		c.ambush = func(from, _ string, message any) {
			p, _ := message.(*pb.Packet)
			if from == r[2].address && slices.ContainsFunc(p.GetMessages(), func(m *pb.RangeMessage) bool { return m.Kind == pb.RangeMessage_WITNESS }) {
				c.world.Fail(&check.Violation{Rule: "scenario", Detail: "the resync is answered while the log is stalled"})
			}
		}
		c.clone(r[1], &simnet.Sharing{Reaches: func(string) bool { return false }})
		c.driver.Sleep(2900 * time.Millisecond) // a little longer, and the stalled node would stand aside
		if c.waiting(r[1]) == nil {
			c.fail("scenario", "the clone does not wait")
		}
		c.ambush = nil
		resume()
		c.endOriginal(r[1])
	})
}

// A node that joins the range after the clone was admitted has only ever reached the original.
func TestNewVoterRefusesTheOriginalOfAClone(t *testing.T) {
	play(t, calm(3), func(c *cluster) {
		r := c.replicasOf("a")
		c.drain(r[1]) // so that the clone does not lead
		reveal := c.cloneUnseen(r[1])
		added := c.addMachine()
		mend := c.separate([]string{added.address}, []string{r[1].address})
		c.start(added)
		c.eventually("a decommission", func() error { return c.setState(r[2].id, client.Decommissioning) })
		c.leaving = append(c.leaving, r[2])
		c.awaitEmptied(r[2].id, r[0])
		c.separate([]string{added.address}, []string{r[0].address, r[2].address})
		written := c.write("a")
		reveal(added)
		mend()
		c.neverLacks("a", written, added, r[1])
		c.endOriginal(r[1])
	})
}
