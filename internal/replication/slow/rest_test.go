package slow

import (
	"strings"
	"testing"
	"time"
)

// partOfLarge returns eleven neighbours in a cluster of 300, of which the first has just had a slow disk.
func partOfLarge(t *testing.T) *cluster {
	c := &cluster{now: time.Hour}
	for range 11 {
		n := &node{sync: ms, delay: ms / 2}
		n.NoteClusterSize(300)
		c.nodes = append(c.nodes, n)
	}
	c.run(10 * time.Second)
	c.nodes[0].sync = 100 * ms
	if slow := c.run(5 * time.Second); slow != "0" {
		t.Fatalf("the slow nodes are %q", slow)
	}
	c.nodes[0].sync = ms
	return c
}

func TestNodeOfALargeClusterRests(t *testing.T) {
	c := partOfLarge(t)
	if c.run(longestRest); c.nodes[0].Why() == "" {
		t.Error("it has come back early")
	}
	if c.run(10 * time.Second); c.nodes[0].Why() != "" {
		t.Error("it has not come back")
	}
}

func TestRestEndsOnceAFifthOfTheNeighboursLeadNothing(t *testing.T) {
	c := partOfLarge(t)
	c.nodes[1].sync = 100 * ms
	if c.run(time.Minute); c.nodes[0].Why() == "" {
		t.Error("it has come back for one neighbour of ten")
	}
	c.nodes[2].sync = 100 * ms
	if c.run(10 * time.Second); c.nodes[0].Why() != "" {
		t.Error("it has not come back for two")
	}
}

func TestRestingNodeHidesNoNeighboursNetwork(t *testing.T) {
	c := partOfLarge(t)
	c.nodes[0].loseEvery = 4
	c.run(15 * time.Second)
	c.nodes[0].loseEvery = 0
	c.run(time.Minute)
	c.nodes[1].loseEvery = 4
	if slow := c.run(10 * time.Second); slow != "01" {
		t.Errorf("the slow nodes are %q", slow)
	}
}

func TestStallsThatWithheldCPUExplainsMustLastInALargeCluster(t *testing.T) {
	c := partOfLarge(t)
	n := c.nodes[1]
	n.steal, n.losePerSecond = 400*ms, 4
	c.run(7 * time.Second)
	n.steal, n.losePerSecond = 0, 0
	if c.run(15 * time.Second); n.Why() != "" {
		t.Errorf("after a short spell, %s", n.Why())
	}
	n.steal, n.losePerSecond = 200*ms, 2
	if c.run(30 * time.Second); !strings.HasPrefix(n.Why(), "its network stalls") {
		t.Errorf("after a long one, the verdict is %q", n.Why())
	}
	n = c.nodes[2]
	n.steal, n.sync = 200*ms, 400*ms
	if c.run(5 * time.Second); n.Why() == "" {
		t.Error("a little withheld CPU has excused a very slow disk")
	}
}
