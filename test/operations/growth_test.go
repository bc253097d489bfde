//go:build integration && long

package operations

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func smallNodes(int) []string { return []string{"--memory", "256MiB"} }

// unevenness returns how far the furthest node is from the mean, as a share of it.
func unevenness(status client.Status, figure func(client.NodeStatus) int) (worst float64) {
	nodes, mean := present(status), 0.0
	for _, n := range nodes {
		mean += float64(figure(n)) / float64(len(nodes))
	}
	for _, n := range nodes {
		worst = max(worst, math.Abs(float64(figure(n))/mean-1))
	}
	return worst
}

// awaitEven waits for replicas and leaders to be within 15% of even, and to stay so.
func (s *site) awaitEven(nodes int) {
	s.t.Helper()
	const stay = 10 * time.Second
	var summary string
	var since time.Time
	took := s.await(3*time.Minute, func(status client.Status) error {
		replicas := unevenness(status, func(n client.NodeStatus) int { return n.Replicas })
		leaders := unevenness(status, func(n client.NodeStatus) int { return n.Leaders })
		summary = fmt.Sprintf("%d ranges, replicas within %.1f%% of even, leaders within %.1f%%", status.Ranges, 100*replicas, 100*leaders)
		err := healthy(nodes)(status)
		if err != nil || replicas > 0.15 || leaders > 0.15 || since.IsZero() {
			since = time.Now()
		}
		if time.Since(since) < stay {
			return errors.Join(err, errors.New(summary))
		}
		return nil
	})
	s.t.Logf("%d nodes after %v: %s", nodes, took-stay, summary)
}

func TestGrowAndShrink(t *testing.T) {
	s := newSite(t, devcluster.Options{Settings: &pb.Settings{RangeBytes: 256 << 10}, NodeArgs: smallNodes})
	traffic := s.load("--invoices", "200000", "--ranges", "1", "--rate", "5000")
	for range 9 {
		_, err := s.Add()
		s.must(err)
	}
	s.awaitEven(12)
	for id := range uint32(7) {
		s.must(s.client.SetNodeState(s.ctx, id+1, client.Decommissioning))
	}
	s.awaitEven(5)
	if r := traffic.finish(); r.Failed > 0 {
		t.Fatalf("%d requests failed, the first with: %s", r.Failed, r.FirstError)
	}
}

func TestLoseAZone(t *testing.T) {
	settings := &pb.Settings{RangeBytes: 1 << 20, RepairAfter: 10e6}
	s := newSite(t, devcluster.Options{Zones: 3, Settings: settings, NodeArgs: smallNodes})
	traffic := s.load("--invoices", "200000", "--ranges", "1", "--rate", "5000")
	for range 6 {
		_, err := s.Add()
		s.must(err)
	}
	s.awaitEven(9)
	for i := 0; i < 9; i += 3 {
		s.Kill(i)
	}
	time.Sleep(5 * time.Second)
	s.must(s.command("nodes", "rebuild", "--zone", "z0").Run())
	t.Logf("rebuilt in the other zones %v after the loss", 5*time.Second+s.await(2*time.Minute, func(status client.Status) error {
		// With two zones left, one of them has two of each range's three replicas.
		if slices.ContainsFunc(status.Problems, func(p client.Problem) bool { return p.Kind != "node_down" && p.Kind != "fragile" }) {
			return fmt.Errorf("problems %v", status.Problems)
		}
		return nil
	}))
	r := traffic.finish()
	t.Logf("the slowest request took %.0f ms", r.Phases[len(r.Phases)-1].Max)
	if r.Failed > 0 {
		t.Fatalf("%d requests failed, the first with: %s", r.Failed, r.FirstError)
	}
}

func TestEmptyDiskBesideAMajority(t *testing.T) { testForgetting(t, 0, false) }
func TestOldDiskBesideAMajority(t *testing.T)   { testForgetting(t, time.Minute, false) }
func TestOldDisk(t *testing.T)                  { testForgetting(t, time.Minute, true) }
