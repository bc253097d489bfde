package drill

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
)

// usage follows the counters in the nodes' own status, across restarts. A node that does not
// answer in time is counted at the next sample.
type usage struct {
	client *client.Client
	active bool // only the leader asks

	mu     sync.Mutex
	total  report.Usage
	latest map[uint32]client.NodeStatus // with the peak memory of all the node's processes
}

func newUsage(c *client.Client, active bool) *usage {
	return &usage{client: c, active: active, latest: map[uint32]client.NodeStatus{}}
}

// sample asks every node, and returns the totals so far.
func (u *usage) sample(ctx context.Context) report.Usage {
	if !u.active {
		return report.Usage{}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	answers, _ := u.ask(ctx)
	for _, now := range answers {
		before := u.latest[now.ID]
		now.PeakMemory = max(now.PeakMemory, before.PeakMemory)
		if now.CPUSeconds < before.CPUSeconds { // restarted
			before = client.NodeStatus{}
		}
		grown := since(countersOf(before), countersOf(now))
		u.total.CPUSeconds += grown.CPUSeconds
		u.total.Elections += grown.Elections
		u.total.Handovers += grown.Handovers
		u.total.Packets += grown.Packets
		u.total.LogSyncs += grown.LogSyncs
		u.latest[now.ID] = now
	}
	return u.total
}

// ask returns the answers, and whether every node has given one.
func (u *usage) ask(ctx context.Context) (_ []client.NodeStatus, all bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	nodes, _ := u.client.Nodes(ctx)
	nodes = slices.DeleteFunc(nodes, func(n client.Node) bool { return n.State == client.Lost || n.State == client.Removed })
	answers := make([]client.NodeStatus, len(nodes))
	var asking sync.WaitGroup
	for i, n := range nodes {
		asking.Go(func() { answers[i], _ = u.client.NodeStatus(ctx, n.ID) })
	}
	asking.Wait()
	answers = slices.DeleteFunc(answers, func(s client.NodeStatus) bool { return s.ID == 0 })
	return answers, len(answers) > 0 && len(answers) == len(nodes)
}

// settled reports whether every replica has replaced its markers with versions.
func (u *usage) settled(ctx context.Context) bool {
	answers, all := u.ask(ctx)
	return all && !slices.ContainsFunc(answers, func(s client.NodeStatus) bool { return s.Markers > 0 })
}

func (u *usage) nodes() []report.Node {
	u.mu.Lock()
	defer u.mu.Unlock()
	var nodes []report.Node
	for _, s := range u.latest {
		nodes = append(nodes, report.Node{ID: s.ID, PeakMemory: s.PeakMemory, DiskBytes: s.DiskBytes})
	}
	slices.SortFunc(nodes, func(a, b report.Node) int { return cmp.Compare(a.ID, b.ID) })
	return nodes
}

func countersOf(s client.NodeStatus) report.Usage {
	return report.Usage{
		CPUSeconds: s.CPUSeconds, Elections: float64(s.Elections), Handovers: float64(s.Handovers),
		Packets: float64(s.PacketsSent), LogSyncs: float64(s.LogSyncs),
	}
}

func since(before, now report.Usage) report.Usage {
	return report.Usage{
		CPUSeconds: max(0, now.CPUSeconds-before.CPUSeconds), Elections: max(0, now.Elections-before.Elections), Handovers: max(0, now.Handovers-before.Handovers),
		Packets: max(0, now.Packets-before.Packets), LogSyncs: max(0, now.LogSyncs-before.LogSyncs),
	}
}
