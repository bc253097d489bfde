// Package metrics shows a node's state to Prometheus. No metric has a label for a range, a key or
// a user, so the number of series does not grow with the data.
package metrics

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// readTimeout bounds the wait for the node's state, well within Prometheus's usual 10 s.
const readTimeout = 3 * time.Second

// State is what a scrape finds. What the node cannot say just now is left zero, and not reported.
type State struct {
	Version     string
	Ready       bool
	Store       *pb.StoreState
	Now         int64          // the cluster's clock
	Retention   int64          // microseconds
	Cluster     *pb.Status     // only on the meta range's leader
	Feeds       *pb.FeedList   // likewise
	Backups     *pb.BackupJobs // likewise
	Checks      *pb.CheckList  // likewise
	Connections int64
	HeldBytes   int64
	Refused     uint64
	Shortcuts   uint64
	CertExpires time.Time
	Budget      *budget.Report
	Timings     []prometheus.Collector
}

// Handler serves the metrics, calling read for each scrape.
func Handler(read func(context.Context) State) http.Handler {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collector(read), collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 8})
}

type collector func(context.Context) State

// Describe names nothing, since which metrics exist depends on the node's state.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (read collector) Collect(metrics chan<- prometheus.Metric) {
	ctx, cancel := context.WithTimeout(context.Background(), readTimeout)
	defer cancel()
	s, out := read(ctx), sink(metrics)
	out.process(s)
	for _, c := range s.Timings {
		c.Collect(metrics)
	}
	if s.Budget != nil {
		out.budget(s.Budget)
	}
	if s.Store != nil {
		out.store(s.Store)
		if s.Store.Earliest > 0 && s.Now > 0 {
			out.add("window_seconds", "How far back this node can read without a pin.", seconds(s.Now-s.Store.Earliest))
		}
	}
	if s.Retention > 0 {
		out.add("retention_seconds", "How far back reads are promised to work.", seconds(s.Retention))
	}
	if s.Cluster != nil {
		out.cluster(s.Cluster)
	}
	out.backups(s.Backups)
	out.checks(s.Checks)
	for _, f := range s.Feeds.GetFeeds() {
		out.add("cluster_feed_lag_seconds", "How far a named feed's slowest saved cursor trails the clock.", seconds(max(s.Feeds.At-f.Resolved, 0)), "feed", f.Name)
		out.add("cluster_feed_max_lag_seconds", "The lag past which a named feed stops holding history.", seconds(f.MaxLag), "feed", f.Name)
	}
}

type sink chan<- prometheus.Metric

// add reports a gauge, or a counter if the name says so. label is a name and a value, or nothing.
func (out sink) add(name, help string, value float64, label ...string) {
	kind := prometheus.GaugeValue
	if strings.HasSuffix(name, "_total") {
		kind = prometheus.CounterValue
	}
	half := len(label) / 2
	out <- prometheus.MustNewConstMetric(prometheus.NewDesc("ebb_"+name, help, label[:half], nil), kind, value, label[half:]...)
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}

func seconds(microseconds int64) float64 { return float64(microseconds) / 1e6 }

func (out sink) process(s State) {
	out.add("build_info", "The version of Ebb that runs.", 1, "version", s.Version)
	out.add("ready", "1 if the node has joined a cluster and serves.", oneIf(s.Ready))
	out.add("connections", "Open connections from clients and nodes.", float64(s.Connections))
	out.add("request_memory_bytes", "Memory held by requests in progress and responses not yet sent.", float64(s.HeldBytes))
	out.add("busy_total", "Times that the node had so much waiting that it told clients to hold requests back.", float64(s.Store.GetBusy()))
	out.add("http_shortcut_total", "HTTP gets, scans and transactions that were served by the cheaper way, for open connections.", float64(s.Shortcuts))
	out.add("refused_total", "Requests refused because the node was overloaded.", float64(s.Refused+s.Store.GetRefused()))
	if !s.CertExpires.IsZero() {
		out.add("certificate_expiry_timestamp_seconds", "When the node's certificate runs out.", float64(s.CertExpires.Unix()))
	}
}

func (out sink) store(s *pb.StoreState) {
	out.add("replicas", "Replicas on this node.", float64(s.Replicas))
	out.add("leaders", "Ranges that this node leads.", float64(s.Leaders))
	out.add("leaderless_replicas", "Replicas on this node that know of no leader.", float64(s.Leaderless))
	out.add("range_down", "1 if a replica of users' keys on this node has been without a leader for a while.", oneIf(slices.ContainsFunc(s.Problems, func(p *pb.Problem) bool {
		return p.Kind == pb.Problem_RANGE_UNAVAILABLE && p.Range != pb.MetaRange
	})))
	out.add("disk_full", "1 if the node takes no more data.", oneIf(s.Has(pb.Problem_DISK_FULL)))
	out.add("slow", "1 if the node's disk or network is much slower than its neighbours', so that it gives up its leaderships.", oneIf(s.Has(pb.Problem_NODE_SLOW)))
	out.add("neighbours", "Nodes that share a range with this one.", float64(s.Neighbours))
	out.add("data_bytes", "Size of the versions on this node, before compression.", float64(s.Bytes))
	out.add("disk_used_bytes", "Disk space that this node's data takes.", float64(s.DiskBytes))
	out.add("disk_free_bytes", "Free space on the data folder's disk.", float64(s.DiskFree))
	out.add("clock_offset_seconds", "This machine's wall clock minus the cluster's time.", seconds(s.ClockOffset))
	out.add("closed_lag_seconds", "How far the slowest replica's closed timestamp trails the clock.", seconds(s.ClosedLag))
	out.add("unsettled_markers", "Rewind markers not yet written out as versions.", float64(s.Markers))
	out.add("locks", "Transactions and rewinds prepared and not yet resolved.", float64(s.Locks))
	out.add("decisions", "Commit decisions kept for their participants.", float64(s.Decisions))
	out.add("collection_backlog_replicas", "Replicas with expired versions waiting to be collected.", float64(s.CollectionBacklog))
	out.add("reads_total", "Reads served.", float64(s.Reads))
	out.add("writes_total", "Writes committed as leader.", float64(s.Writes))
	out.add("elections_total", "Elections that this node won.", float64(s.Elections))
	out.add("handovers_total", "Those of its elections that the previous leader asked for.", float64(s.Handovers))
	out.add("packets_sent_total", "Replication packets sent.", float64(s.PacketsSent))
	out.add("log_syncs_total", "Syncs of the Raft log.", float64(s.LogSyncs))
	out.add("snapshots_total", "Snapshots installed on this node.", float64(s.Snapshots))
	out.add("collected_bytes_total", "Bytes of expired versions collected.", float64(s.CollectedBytes))
}

func (out sink) budget(r *budget.Report) {
	out.add("budget_cores", "Cores that requests can spare for background work and long reads.", r.Level)
	for c := range budget.Classes {
		out.add("budget_spent_seconds_total", "Time taken by each class of that work.", r.Spent[c].Seconds(), "class", c.String())
		out.add("budget_debt", "How far behind a class is. From 1 it has no limit, and above that writes are slowed.", r.Debt[c], "class", c.String())
	}
}

func (out sink) cluster(s *pb.Status) {
	var live, down float64
	for _, n := range s.Nodes {
		switch state := n.GetNode().GetState(); {
		case state == pb.Node_REMOVED || state == pb.Node_LOST:
		case n.Live:
			live++
		default:
			down++
		}
	}
	out.add("cluster_nodes", "Nodes in the cluster.", live, "state", "live")
	out.add("cluster_nodes", "Nodes in the cluster.", down, "state", "down")
	out.add("cluster_ranges", "Ranges in the cluster.", float64(s.Ranges))
	out.add("cluster_unavailable_ranges", "Ranges that cannot serve.", float64(s.Unavailable))
	out.add("cluster_under_replicated_ranges", "Ranges with too few live replicas.", float64(s.UnderReplicated))
	out.add("cluster_rebuild_bytes", "Bytes yet to be copied in place of replicas that are missing, or on nodes that are dead or leaving.", float64(s.ToCopy))
	out.timekeepers(s)

	oldest := s.Now
	for _, pin := range s.GetPolicy().GetPins() {
		oldest = min(oldest, pin.At)
	}
	out.add("cluster_oldest_pin_seconds", "How far back the oldest pin holds history; 0 with no pins.", seconds(s.Now-oldest))

	problems := map[int32]float64{}
	for _, p := range s.Problems {
		problems[int32(p.Kind)]++
	}
	for kind, name := range pb.Problem_Kind_name {
		out.add("cluster_problems", "Problems that ebb status lists.", problems[kind], "kind", strings.ToLower(name))
	}
}

func (out sink) timekeepers(s *pb.Status) {
	live := 0
	for _, n := range s.Nodes {
		if n.Live && s.Epoch.Keeper(n.GetNode().GetId()) != nil {
			live++
		}
	}
	const help = "Nodes that put writes in order."
	out.add("cluster_timekeepers", help, float64(live), "state", "live")
	out.add("cluster_timekeepers", help, float64(len(s.Epoch.GetKeepers())-live), "state", "down")
	out.add("cluster_epoch", "A number that rises whenever the timekeepers change.", float64(s.Epoch.GetNumber()))
	out.add("cluster_dated", "1 while the timekeepers check writes against their wall clocks, so that dates can name them.", oneIf(s.Epoch.GetDated()))
}
