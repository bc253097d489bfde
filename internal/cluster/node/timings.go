package node

import (
	"github.com/prometheus/client_golang/prometheus"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/kv/store"
)

// Timings returns the node's histograms of latency, its engine's metrics and the state of its budget. They are blank until it is a member.
func (n *Node) Timings() ([]prometheus.Collector, *budget.Report) {
	m, err := n.active()
	if err != nil {
		return store.BlankTimings(), new(budget.Report)
	}
	return m.store.Timings(), new(m.store.Budget().Report())
}
