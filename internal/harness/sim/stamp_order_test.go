package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// The last check of every run compares the timestamps. These scenarios only bring about the pairs.

// writers returns two clients that know the routes, and share nothing from here on.
func (c *cluster) writers() (first, second *actor) {
	first, second = c.newActor(), c.newActor()
	first.scan(0, 0)
	second.scan(0, 0)
	c.driver.Sleep(time.Second)
	return first, second
}

func (c *cluster) mustPut(a *actor, key string) *check.Txn {
	t := a.put("", key)
	c.require("a write", &t.Call, check.OK)
	return t
}

func TestLaterWriteIsStampedLater(t *testing.T) {
	for _, nodes := range []int{4, 5, 6, 12} {
		t.Run(fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			playSkewedOn(t, nodes, func(k *skew) {
				first, second := k.writers()
				k.dragAhead()
				k.mustPut(first, k.fastKey)
				k.mustPut(second, k.slowKey)
			})
		})
	}
}

// One side's clock is dragged ahead long after the two have lost touch.
func TestLaterWriteIsStampedLaterAcrossAPartition(t *testing.T) {
	playSkewedOn(t, 5, func(k *skew) {
		first, second := k.writers()
		defer k.separate(k.deaf, k.others(k.at(k.deaf[0]), k.at(k.deaf[1])))()
		k.mustPut(first, k.fastKey)
		k.dragAhead()
		k.mustPut(first, k.fastKey)
		k.mustPut(second, k.slowKey)
	})
}

// wakeToAWrite pauses machines with their clocks for less than a lease. Meanwhile a write is acknowledged elsewhere. As they wake,
// the first of them gets a write of its own before any news.
func (k *skew) wakeToAWrite(paused ...*machine) (a, b *check.Txn) {
	first, second := k.writers()
	var addresses []string
	for _, m := range paused {
		addresses = append(addresses, m.address)
	}
	thaw, mend := k.onAll(paused, k.freezeMachine), k.separate(addresses, k.others(paused...))
	k.driver.Sleep(100 * time.Millisecond)
	a = k.mustPut(first, k.fastKey)
	thaw()
	k.driver.After(20*time.Millisecond, mend)
	return a, k.mustPut(second, k.slowKey)
}

func TestPausedLeaderStampsAboveWhatItMissed(t *testing.T) {
	playSkewed(t, func(k *skew) { k.wakeToAWrite(k.slow) })
}

// Two of a range's three machines wake together, and nothing that they can see says that time has passed.
func TestPausedMajorityStampsBelowWhatItMissed(t *testing.T) {
	playSkewed(t, func(k *skew) {
		var verdict error
		if a, b := k.wakeToAWrite(k.slow, k.at(k.deaf[1])); b.At <= a.At {
			verdict = fmt.Errorf("the second write is stamped %d µs before the first", a.At-b.At)
		}
		knownbug.Shows(t, "before the first", verdict)
	})
}

// The first nodes to die are the hubs, and the meta range goes with the third.
func TestWritesGoOnBesideDeadNodes(t *testing.T) {
	for _, test := range []struct {
		nodes, dead  int
		first, later time.Duration
	}{
		{5, 1, 40 * time.Millisecond, 40 * time.Millisecond},
		{5, 2, 300 * time.Millisecond, 50 * time.Millisecond},
		{12, 1, 40 * time.Millisecond, 40 * time.Millisecond},
		{12, 2, 600 * time.Millisecond, 150 * time.Millisecond},
		{12, 5, 600 * time.Millisecond, 150 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test.dead, " of ", test.nodes), func(t *testing.T) {
			s := calm(test.nodes)
			s.splitKeys = keySpace[1:]
			play(t, s, func(c *cluster) {
				a, _ := c.writers()
				dead := slices.SortedFunc(slices.Values(c.machines), func(a, b *machine) int { return int(a.id) - int(b.id) })[:test.dead]
				i := slices.IndexFunc(keySpace, func(key string) bool {
					r := c.replicasOf(key)
					return !slices.Contains(dead, r[0]) && (!slices.Contains(dead, r[1]) || !slices.Contains(dead, r[2]))
				})
				defer c.onAll(dead, c.powerOff)()
				for n, limit := 0, test.first; n < 40; n, limit = n+1, test.later {
					if w := c.mustPut(a, keySpace[i]); w.Returned-w.Invoked > limit {
						c.fail("scenario", "write %d took %v", n, w.Returned-w.Invoked)
					}
				}
			})
		})
	}
}

// However many nodes write, each of the others hears only from the two hubs.
func TestAnnouncementsGoThroughTwoHubs(t *testing.T) {
	s := calm(12)
	s.splitKeys = keySpace[1:]
	play(t, s, func(c *cluster) {
		a, _ := c.writers()
		c.driver.Sleep(6 * time.Second) // until the relays of the start are given up
		c.mustPut(a, "a")
		tellers := map[string]bool{}
		c.ambush = func(from, _ string, message any) {
			if req, _ := message.(*pb.Request); req.GetAnnounce() != nil && !req.GetAnnounce().Onward {
				tellers[from] = true
			}
		}
		for _, key := range keySpace {
			c.mustPut(a, key)
		}
		if len(tellers) != 2 {
			c.fail("scenario", "these told every node: %v", tellers)
		}
	})
}
