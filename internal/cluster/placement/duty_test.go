package placement

import (
	"testing"
	"time"
)

func TestNodesOnDutyInALargeClusterLeadNothing(t *testing.T) {
	const nodes, each = 300, 40
	c := newCluster(t, nodes, []string{"a", "b", "c"}, nodes*each)
	for i := 0; i < nodes; i += 13 {
		c.nodes[i].OnDuty = true
	}
	c.settle(time.Minute)
	led := map[uint32]int{}
	for _, r := range c.ranges[1:] {
		led[r.Route.Leader]++
	}
	for _, n := range c.nodes {
		if n.OnDuty && led[n.Id] > 0 || led[n.Id] > each*6/5 {
			t.Errorf("node %d leads %d ranges; on duty: %v", n.Id, led[n.Id], n.OnDuty)
		}
	}
	if c.copies > 0 {
		t.Errorf("%d replicas were copied", c.copies)
	}
}
