package placement

import (
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// jsonRatio is what compression makes of invoices.
const jsonRatio = 2

// rebuild kills a node, and returns how long its replicas take to be rebuilt. It checks the time left that is told on the way.
func (c *cluster) rebuild(victim uint32, sendRate int) time.Duration {
	c.sendRate, c.receiveRate = sendRate, 250e6
	c.kill(func(n Node) bool { return n.Id == victim })
	began, had, copies := c.now, c.replicasOn(victim), c.copies
	var toldAt, told time.Duration
	for c.step(); c.planner.Progress().Bytes > 0 && c.now-began < 5*time.Hour; c.step() {
		if p := c.planner.Progress(); told == 0 && p.Bytes < uint64(had)*realRange/2 {
			toldAt, told = c.now, p.Left
		}
	}
	if left := c.now - toldAt; told < left/2 || told > 2*left {
		c.t.Errorf("half way, %v were said to be left, and %v were", told, left)
	}
	took := c.now - began
	for range 10 {
		c.step()
	}
	if left := c.replicasOn(victim); left > 0 {
		c.t.Errorf("%d replicas were not rebuilt", left)
	}
	c.t.Logf("%d replicas in %v, with %d copies and %d handovers", had, took, c.copies-copies, c.handovers)
	return took
}

func TestFullNodeIsRebuiltInTwelveMinutes(t *testing.T) {
	if took := withRealSizes(t, 30, 900).rebuild(20, jsonRatio*pb.DefaultCopyRate); took > 12*time.Minute {
		t.Errorf("it took %v", took)
	}
}

func TestNoMoveIsGivenUpAtTheSlowestRate(t *testing.T) {
	c := newCluster(t, 6, threeZones, 200)
	for i := 1; i < len(c.ranges); i++ {
		c.edit(i).Bytes = 60e6
	}
	c.settle(time.Hour)
	c.planner.CopyRate, c.sendRate, c.receiveRate = pb.SlowestCopyRate, pb.SlowestCopyRate, 250e6
	c.kill(func(n Node) bool { return n.Id == 6 })
	for c.replicasOn(6) > 0 {
		c.step()
		for _, s := range c.planner.ranges {
			if s.failures > 0 {
				t.Fatalf("a move of range %d was given up", s.id)
			}
		}
	}
}

// BenchmarkRebuild kills one of 300 nodes of 450 GB each.
func BenchmarkRebuild(b *testing.B) {
	for _, sendRate := range []int{64 << 20, pb.DefaultCopyRate, jsonRatio * pb.DefaultCopyRate, 250e6} {
		b.Run(fmt.Sprint(sendRate/1e6, "MBps"), func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(withRealSizes(b, 300, 900).rebuild(20, sendRate).Minutes(), "minutes")
			}
		})
	}
}

func TestClusterOfOneOrTwoHasNothingToRebuild(t *testing.T) {
	for nodes := 1; nodes <= 2; nodes++ {
		c := newCluster(t, nodes, threeZones, 4)
		c.edit(1).Bytes = 60e6
		c.step()
		if left := c.planner.Progress().Bytes; left != 0 {
			t.Errorf("with %d nodes, %d bytes are said to be left to copy", nodes, left)
		}
	}
}
