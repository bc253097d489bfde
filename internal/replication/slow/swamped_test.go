package slow

import (
	"strings"
	"testing"
	"time"
)

func TestANodeThatAloneHoldsUpWritesIsSlow(t *testing.T) {
	c := three()
	c.nodes[1].swamped = true
	if slow := c.run(7 * time.Second); slow != "1" || !strings.HasPrefix(c.nodes[1].Why(), "writes wait for its storage") {
		t.Errorf("the slow nodes are %q, because %q", slow, c.nodes[1].Why())
	}
}

// Leaders write again whenever it has caught up a little, so it is swamped only for a part of the time.
func TestANodeThatIsSwampedAgainAndAgainIsSlow(t *testing.T) {
	c, slow := three(), ""
	for second := range 20 {
		c.nodes[1].swamped = second%5 < 2
		slow = c.run(time.Second)
	}
	if slow != "1" {
		t.Errorf("the slow nodes are %q", slow)
	}
}

func TestOneShortSpellOfBeingSwampedMakesNoNodeSlow(t *testing.T) {
	c := three()
	c.nodes[1].swamped = true
	slow := c.run(5 * time.Second)
	if c.nodes[1].swamped = false; slow+c.run(time.Minute) != "" {
		t.Error("it was slow")
	}
}

func TestALoadThatTwoNodesCannotTakeMakesNeitherSlow(t *testing.T) {
	c := three()
	c.nodes[1].swamped, c.nodes[2].overloaded = true, true
	if slow := c.run(time.Minute); slow != "" {
		t.Errorf("the slow nodes are %q", slow)
	}
}

func TestASwampedNodeStaysSlowWhileItHearsNobody(t *testing.T) {
	c := three()
	c.nodes[1].swamped = true
	c.run(7 * time.Second)
	c.nodes[0].loseEvery, c.nodes[2].loseEvery = 1, 1
	if c.run(time.Minute); c.nodes[1].Why() == "" {
		t.Error("it has recovered")
	}
}
