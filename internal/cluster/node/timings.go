package node

import "github.com/prometheus/client_golang/prometheus"

// Timings returns the node's histograms of latency. It has none until it is a member.
func (n *Node) Timings() []prometheus.Collector {
	if m, err := n.active(); err == nil {
		return m.store.Timings()
	}
	return nil
}
