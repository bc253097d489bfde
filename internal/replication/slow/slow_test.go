package slow

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/replication/lease"
)

const ms = time.Millisecond

// node is a judge, and how its machine behaves.
type node struct {
	Judge
	sync, delay, steal time.Duration
	// loseEvery loses one in so many of the heartbeats that it sends.
	loseEvery int
	// losePerSecond loses so many in a row each second.
	losePerSecond int
	bytes         int64
	// A node that is swamped is overloaded too.
	overloaded, swamped bool
}

type cluster struct {
	nodes []*node
	now   time.Duration
	beats int
}

// three returns a cluster that has run well for a while.
func three() *cluster {
	c := &cluster{now: time.Hour, nodes: []*node{{sync: ms, delay: ms / 2}, {sync: ms, delay: ms / 2}, {sync: ms, delay: ms / 2}}}
	c.run(10 * time.Second)
	return c
}

// run returns the nodes that were slow at any time, by number.
func (c *cluster) run(d time.Duration) (slow string) {
	for end := c.now + d; c.now < end; c.now += lease.Interval {
		c.beats++
		for from, a := range c.nodes {
			at := c.now + time.Duration(from)*lease.Interval/3
			for to, b := range c.nodes {
				if a != b && c.beats%10 >= a.losePerSecond && (a.loseEvery == 0 || c.beats%a.loseEvery != 0) {
					b.Hear(uint32(from), 1, &pb.Heartbeat{Sent: int64(at), Reluctant: a.Why() != "", Overloaded: a.overloaded || a.swamped, Pace: a.Tell(uint32(to), at)}, at+a.delay)
				}
			}
			if a.Synced(a.sync, a.bytes); c.beats%10 == 0 {
				if a.swamped {
					a.NoteSwamped()
				}
				a.Tick(at, a.steal)
			}
			if name := string(rune('0' + from)); a.Why() != "" && !strings.Contains(slow, name) {
				slow += name
			}
		}
	}
	return slow
}

func TestOnlyANodeThatIsSlowerThanTheRestIsSlow(t *testing.T) {
	for words, harm := range map[string]func(*node){
		"its disk takes 100ms to sync, against 1ms": func(n *node) { n.sync = 100 * ms },
		"a round trip to its neighbours takes 3":    func(n *node) { n.delay = 30 * ms },
		"its network stalls":                        func(n *node) { n.loseEvery = 4 },
	} {
		c := three()
		harm(c.nodes[1])
		if slow := c.run(5 * time.Second); slow != "1" || !strings.HasPrefix(c.nodes[1].Why(), words) {
			t.Errorf("%s: the slow nodes are %q, because %q", words, slow, c.nodes[1].Why())
		}
		c = three()
		for _, n := range c.nodes {
			harm(n)
		}
		if slow := c.run(time.Minute); slow != "" {
			t.Errorf("%s on every node: the slow nodes are %q", words, slow)
		}
	}
}

// After an outage, one node may have timed its links through a full network before the others have.
func TestNeighboursThatHaveMeasuredNothingAreNoStandard(t *testing.T) {
	c := three()
	n := c.nodes[0]
	for range 100 {
		c.now, c.beats = c.now+lease.Interval, c.beats+1
		for _, from := range []uint32{1, 2} {
			n.Hear(from, 1, &pb.Heartbeat{Sent: int64(c.now), Pace: &pb.Pace{Returned: int64(c.now - 120*ms), Figures: make([]int64, measures)}}, c.now)
		}
		if c.beats%10 == 0 {
			n.Tick(c.now, 0)
		}
	}
	if n.Why() != "" {
		t.Errorf("it is slow: %s", n.Why())
	}
}

func TestTwoOutagesMakeNoNodeSlow(t *testing.T) {
	for length := time.Second / 2; length <= 5*time.Second; length += time.Second / 2 {
		c := three()
		var slow string
		for range 2 {
			c.nodes[1].loseEvery = 1
			slow += c.run(length)
			c.nodes[1].loseEvery = 0
			slow += c.run(2 * time.Second)
		}
		if slow+c.run(10*time.Second) != "" {
			t.Errorf("two outages of %v make a node slow", length)
		}
	}
}

func TestLossyNodeStandsOutAmongBusyOnes(t *testing.T) {
	c := three()
	for _, n := range c.nodes {
		n.losePerSecond = 1
	}
	if slow := c.run(20 * time.Second); slow != "" {
		t.Fatalf("with even stalls, the slow nodes are %q", slow)
	}
	c.nodes[1].losePerSecond = 6
	if slow := c.run(10 * time.Second); slow != "1" {
		t.Errorf("the slow nodes are %q", slow)
	}
}

func TestMildSlownessMustLast(t *testing.T) {
	for name, harm := range map[string]func(*node){
		"disk":    func(n *node) { n.sync = 35 * ms },
		"network": func(n *node) { n.delay = 20 * ms },
	} {
		c := three()
		for range 5 {
			harm(c.nodes[1])
			slow := c.run(7 * time.Second)
			c.nodes[1].sync, c.nodes[1].delay = ms, ms/2
			if slow += c.run(5 * time.Second); slow != "" {
				t.Fatalf("%s: a short spell has made a node slow", name)
			}
		}
		if harm(c.nodes[1]); c.run(13*time.Second) != "1" {
			t.Errorf("%s: a node that stays slow has kept its leaderships", name)
		}
	}
}

func TestNodeWithMoreToWriteIsNotSlow(t *testing.T) {
	c := three()
	c.nodes[1].sync, c.nodes[1].bytes = 200*ms, 16<<20
	if slow := c.run(time.Minute); slow != "" {
		t.Errorf("the slow nodes are %q", slow)
	}
}

func TestNodeThatWasAlwaysFarAwayIsNotSlow(t *testing.T) {
	c := &cluster{now: time.Hour, nodes: []*node{{delay: ms}, {delay: 30 * ms}, {delay: ms}}}
	if slow := c.run(time.Minute); slow != "" {
		t.Errorf("the slow nodes are %q", slow)
	}
}

// A load that holds up its leader's heartbeats passes to the next node as soon as that one steps back.
func TestLoadThatIsPassedOnMakesOneNodeSlowAtATime(t *testing.T) {
	for name, harm := range map[string]func(*node){
		"round trips": func(n *node) { n.delay = 26 * ms },
		"stalls":      func(n *node) { n.loseEvery = 4 },
	} {
		c, leader, moves := three(), 0, 0
		for range 3600 {
			for _, n := range c.nodes {
				n.delay, n.loseEvery = ms/2, 0
			}
			harm(c.nodes[leader])
			c.run(time.Second)
			if well := slices.DeleteFunc(slices.Clone(c.nodes), func(n *node) bool { return n.Why() != "" }); len(well) < 2 {
				t.Fatalf("%s: only %d nodes will lead after %d moves", name, len(well), moves)
			}
			if c.nodes[leader].Why() != "" {
				leader, moves = (leader+1)%3, moves+1
			}
		}
		if moves == 0 || moves > 30 {
			t.Errorf("%s: the load moved %d times in an hour", name, moves)
		}
	}
}

func TestSlowDiskHidesNoNeighboursNetwork(t *testing.T) {
	c := three()
	c.nodes[0].sync = 100 * ms
	c.run(10 * time.Second)
	c.nodes[1].delay = 30 * ms
	if slow := c.run(5 * time.Second); slow != "01" {
		t.Errorf("the slow nodes are %q", slow)
	}
}

func TestEachRelapseDoublesTheProof(t *testing.T) {
	c := three()
	n := c.nodes[1]
	spell := func(proof time.Duration) {
		t.Helper()
		n.sync = 100 * ms
		c.run(5 * time.Second)
		n.sync = ms
		if c.run(proof); n.Why() == "" {
			t.Fatalf("it has recovered within %v", proof)
		}
		if c.run(5 * time.Second); n.Why() != "" {
			t.Fatalf("it has not recovered after %v", proof)
		}
	}
	spell(firstProof)
	spell(2 * firstProof)
	spell(4 * firstProof)
	c.run(longestProof)
	spell(firstProof)
}

func TestBacklogExcusesStallsForAWhileButNoDisk(t *testing.T) {
	c := three()
	stalling, syncing := c.nodes[1], c.nodes[2]
	stalling.loseEvery = 4
	behind := func(seconds int) (slow string) {
		for range seconds {
			stalling.NoteBacklog(c.now)
			syncing.NoteBacklog(c.now)
			slow = c.run(time.Second)
		}
		return slow
	}
	if slow := behind(20); slow != "" {
		t.Errorf("during a backlog, the slow nodes are %q", slow)
	}
	syncing.sync = 100 * ms
	if slow := behind(5); slow != "2" {
		t.Errorf("with a slow disk, the slow nodes are %q", slow)
	}
	syncing.sync = ms
	if slow := c.run(30 * time.Second); !strings.Contains(slow, "1") {
		t.Errorf("after the backlog, the slow nodes are %q", slow)
	}
}

func TestOnlyALongSpellOfWithheldCPUMakesANodeSlow(t *testing.T) {
	c := three()
	for _, n := range c.nodes {
		n.steal = 50 * ms
	}
	n := c.nodes[1]
	n.steal = 600 * ms
	if slow := c.run(20 * time.Second); slow != "" {
		t.Errorf("after a short spell the slow nodes are %q", slow)
	}
	if slow := c.run(15 * time.Second); slow != "1" || !strings.Contains(n.Why(), "withholds its CPU for 600ms a second, against 50ms") {
		t.Errorf("after a long one they are %q, because %q", slow, n.Why())
	}
	n.steal = 300 * ms
	if c.run(time.Minute); n.Why() == "" {
		t.Error("it has recovered, though much is still withheld")
	}
	n.steal = 50 * ms
	if c.run(20 * time.Second); n.Why() != "" {
		t.Errorf("it has not recovered: %s", n.Why())
	}
}
