//go:build integration && long

package operations

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/transport"
)

// Each node gets one core, so that one machine can offer three times what the cluster serves.
func TestOverload(t *testing.T) {
	const memory = 512 << 20
	s := newSite(t, devcluster.Options{
		Wrap:     func(int) []string { return []string{"env", "GOMAXPROCS=1"} },
		NodeArgs: func(int) []string { return []string{"--memory", fmt.Sprint(memory)} },
	})
	data := []string{"--invoices", "200000", "--ranges", "30", "--record", t.TempDir() + "/record"}
	// offer counts only what is served while the rate is offered, after a second's warm-up, and not the backlog afterwards.
	offer := func(rate float64, seconds int) (served float64, r *report.Report) {
		r = s.load(slices.Concat(data, []string{"--rate", fmt.Sprint(rate), "--duration", fmt.Sprint(seconds, "s")})...).wait()
		for _, second := range r.Timeline[1 : 1+seconds] {
			served += float64(second.Ops) / float64(seconds)
		}
		return served, r
	}
	// The peak is the most that is served at any rate, whatever the latency.
	var peak float64
	for rate := 40_000.0; rate < 2*peak || peak == 0; rate *= 1.25 {
		served, _ := offer(rate, 4)
		t.Logf("offered %.0f a second, served %.0f", rate, served)
		peak = max(peak, served)
	}
	served, r := offer(3*peak, 30)
	t.Logf("the peak is %.0f operations a second; offered %.0f, the cluster served %.0f (%.0f%%)", peak, 3*peak, served, 100*served/peak)
	if served < 0.8*peak {
		t.Error("that is under 80%")
	} else if served > 1.1*peak {
		t.Error("so the peak was underestimated, and the load was not three times too much")
	}
	for _, n := range r.Nodes {
		t.Logf("node %d peaked at %d MiB", n.ID, n.PeakMemory>>20)
		if n.PeakMemory > memory {
			t.Errorf("that is over its %d MiB", memory>>20)
		}
	}
}

// metaMajority returns three of the meta range's five nodes, no two of which share another range.
func (s *site) metaMajority() []uint32 {
	pool := transport.NewPool(transport.Config{})
	defer pool.Close()
	found, _, err := route.New(route.Config{Runtime: sched.Real, Network: pool, Seeds: s.Endpoints()}).Survey(s.ctx)
	s.must(err)
	shared := map[[2]uint32]bool{}
	for r, err := range s.client.Ranges(s.ctx, client.All()) {
		s.must(err)
		for i, id := range r.Voters {
			next := r.Voters[(i+1)%len(r.Voters)]
			shared[[2]uint32{id, next}], shared[[2]uint32{next, id}] = true, true
		}
	}
	members := found.Meta.Range.Members
	for i, a := range members {
		for j, b := range members[:i] {
			for _, c := range members[:j] {
				if !shared[[2]uint32{a.Node, b.Node}] && !shared[[2]uint32{a.Node, c.Node}] && !shared[[2]uint32{b.Node, c.Node}] {
					return []uint32{a.Node, b.Node, c.Node}
				}
			}
		}
	}
	s.t.Fatalf("no three of the meta range's nodes %v can stop without another range stopping", found.Meta.Range.Voters())
	return nil
}

func TestMetaDownForAMinute(t *testing.T) {
	// In a cluster of this size the founding keeps the meta range's nodes apart. Ranges that are split off later spread by chance.
	const nodes = 20
	data := drill.Default()
	data.Invoices, data.Corrupt, data.Ranges, data.Seed = 20_000, 0, 4, 1
	splits, err := data.SplitKeys()
	if err != nil {
		t.Fatal(err)
	}
	s := newSite(t, devcluster.Options{Nodes: nodes, NodeArgs: smallNodes, SplitKeys: splits})
	traffic := s.load("--invoices", fmt.Sprint(data.Invoices), "--ranges", fmt.Sprint(data.Ranges), "--rate", "2000")
	time.Sleep(20 * time.Second) // for the ranges to settle
	down := s.metaMajority()
	for _, id := range down {
		s.Kill(int(id) - 1)
	}
	var slowest time.Duration
	for began, i := time.Now(), 0; time.Since(began) < time.Minute; i++ {
		time.Sleep(time.Second)
		if door := i % nodes; !slices.Contains(down, uint32(door+1)) {
			fresh, start := s.connect(10*time.Second, s.Endpoints()[door]), time.Now()
			_, err := fresh.Put(s.ctx, fmt.Appendf(nil, "new/%d", i), nil)
			s.must(err)
			_, _, err = fresh.Count(s.ctx, []client.Span{client.All()}, client.AsOfNow)
			s.must(err)
			slowest = max(slowest, time.Since(start))
		}
	}
	t.Logf("a new client's first write and count took at most %v", slowest.Round(time.Millisecond))
	status, err := s.client.Status(s.ctx)
	if s.must(err); !strings.Contains(status.Problems[0].Message, "meta range") {
		t.Errorf("status begins with %v", status.Problems[0])
	}
	for _, id := range down {
		s.must(s.Restart(int(id) - 1))
	}
	s.await(30*time.Second, healthy(nodes))
	if r := traffic.finish(); r.Failed > 0 {
		t.Fatalf("%d requests failed, the first with: %s", r.Failed, r.FirstError)
	}
}

// Five nodes of 12,000 replicas share one core, so that one message to each replica takes longer than a lease lasts.
func TestElectionsEndOnLittleCPU(t *testing.T) {
	const nodes, splits = 5, 20_000
	if _, err := exec.LookPath("taskset"); err != nil {
		t.Skip("it needs taskset")
	}
	options := devcluster.Options{
		Nodes: nodes,
		Wrap: func(int) []string {
			return []string{"env", "GOMAXPROCS=1", "taskset", "-c", lastCore(t)}
		},
		NodeArgs: func(int) []string { return []string{"--memory", "1GiB"} },
	}
	for i := range splits {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "k%05d", i))
	}
	began := time.Now()
	s := newSite(t, options)
	t.Logf("the cluster was founded in %v", time.Since(began).Round(time.Second))
	everyRangeServes := func(after string) {
		t.Helper()
		took := s.await(2*time.Minute, func(client.Status) error {
			_, _, err := s.client.Count(s.ctx, []client.Span{client.All()}, client.AsOfNow)
			return err
		})
		t.Logf("every range served %v after %s", took, after)
	}
	for i := range nodes {
		s.Pause(i)
	}
	time.Sleep(2 * time.Second)
	for i := range nodes {
		s.Resume(i)
	}
	everyRangeServes("every lease had run out")
	s.Kill(nodes - 1)
	everyRangeServes("a node had died")
}

// rewindOnOneCore puts five nodes on one core, and gives a rewind of all their ranges 90 s to commit.
func rewindOnOneCore(t *testing.T, splits int) (*site, error) {
	const nodes = 5
	if _, err := exec.LookPath("taskset"); err != nil {
		t.Skip("it needs taskset")
	}
	options := devcluster.Options{Nodes: nodes, Wrap: func(int) []string { return []string{"env", "GOMAXPROCS=1"} }}
	for i := range splits {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "k%05d", i))
	}
	s := newSite(t, options)
	good, err := s.client.Now(s.ctx)
	s.must(err)
	for keys := range slices.Chunk(options.SplitKeys, 100) {
		var writes []client.Write
		for _, key := range keys {
			writes = append(writes, client.Put(key, nil))
		}
		_, err := s.client.Txn(s.ctx, client.Txn{Then: writes})
		s.must(err)
	}
	for i := range nodes {
		s.must(exec.Command("taskset", "-apc", lastCore(t), fmt.Sprint(s.Pid(i))).Run())
	}
	ctx, cancel := context.WithTimeout(s.ctx, 90*time.Second)
	defer cancel()
	_, err = s.client.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.All()}, To: good})
	return s, err
}

// A node that loses its leases sets off more work than the rewind itself, but only in some runs.
func TestWiderRewindAlwaysCommitsOnLittleCPU(t *testing.T) {
	if _, err := exec.LookPath("taskset"); err != nil {
		t.Skip("it needs taskset")
	}
	var err error
	for run := 0; run < 10 && err == nil; run++ {
		if !t.Run(fmt.Sprint(run), func(t *testing.T) { _, err = rewindOnOneCore(t, 60_000) }) {
			return
		}
	}
	if err != nil {
		t.Fatal(err)
	}
}

// The nodes take longer to fence every range than an attempt is given at first.
func TestWideRewindCommitsOnLittleCPU(t *testing.T) {
	s, err := rewindOnOneCore(t, 30_000)
	s.must(err)
	s.await(2*time.Minute, func(client.Status) error {
		left, _, err := s.client.Count(s.ctx, []client.Span{client.All()}, client.AsOfNow)
		if err == nil && left > 0 {
			t.Fatalf("%d keys are left", left)
		}
		return err
	})
}

// lastCore returns the highest of those that the test may use, so that tests under different masks keep apart.
func lastCore(t *testing.T) string {
	mask, err := exec.Command("taskset", "-pc", fmt.Sprint(os.Getpid())).Output()
	if err != nil {
		t.Fatal(err)
	}
	cores := strings.TrimSpace(string(mask))
	return cores[strings.LastIndexAny(cores, " ,-")+1:]
}
