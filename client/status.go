package client

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// Status is the state of the whole cluster.
type Status struct {
	// Problems has the worst first, and a bounded number of each kind.
	Problems []Problem
	Nodes    []NodeStatus
	Policy   Policy
	// Earliest is the start of the window that is really available, or 0 if Init has not finished.
	Now, Earliest                        Timestamp
	Ranges, Unavailable, UnderReplicated int
	// ToCopy is the bytes yet to be copied in place of replicas that are missing, or on nodes that are dead or leaving.
	// CopyTimeLeft is how long that should take, or 0 if that is not known.
	ToCopy       uint64
	CopyTimeLeft time.Duration
	// ClusterVersion rises once every node runs a build that has the next. Problems say what holds it back.
	ClusterVersion int
	Timekeepers    Timekeepers
}

// Problem is something wrong with the cluster.
type Problem struct {
	// Kind is range_unavailable, node_down, disk_full, under_replicated, node_slow, rewind_stuck, closed_lag,
	// clock_offset, collection_held, version_held, copy_failing, decommission_stuck, freeze_unfinished, fragile,
	// link_failing, backup_late, certificate_expiring, range_abandoned, counters_held, users_suspended, backups_unconfirmed, checks_unconfirmed or timekeepers_unavailable.
	Kind    string
	Message string
	// Range and Node are 0 unless the problem is with one.
	Range uint64
	Node  uint32
}

// NodeStatus is what a node last said of itself. Counters run from the start of its process.
type NodeStatus struct {
	Node
	// Maintenance is how much is left of the time given to Maintain. It is set only in a Status.
	Maintenance time.Duration
	Live        bool
	// Stopping is set while it hands its leaderships over to shut down.
	Stopping bool
	// Waiting is nil unless some of its replicas wait to hear from others after a restart.
	Waiting    *Waiting
	Version    string
	CPUSeconds float64
	PeakMemory uint64

	Replicas, Leaders, Neighbours int
	// Load is in operations a second.
	Load int
	// Leaderless and CollectionBacklog count replicas. The rest count what its replicas hold of rewinds
	// not yet settled, of prepared transactions, and of decisions not yet delivered.
	Leaderless, CollectionBacklog, Markers, Locks, Decisions int
	// Bytes is the size of its replicas' versions, and DiskBytes what they take on disk.
	Bytes, DiskBytes, DiskFree uint64

	// ClockOffset is its wall clock minus the cluster's time.
	ClockOffset time.Duration
	// ClosedLag is the worst lag of a closed timestamp among its replicas.
	ClosedLag      time.Duration
	ClosedLagRange uint64
	ClosedLagCause string
	// Earliest is the earliest timestamp that it serves without a pin.
	Earliest Timestamp
	Problems []Problem

	Reads, Writes, Elections, PacketsSent, LogSyncs, Refused, Snapshots, CollectedBytes uint64
	// Handovers counts those of Elections that the previous leader asked for.
	Handovers uint64
}

func problemOf(p *pb.Problem) Problem {
	return Problem{Kind: strings.ToLower(p.GetKind().String()), Message: p.GetMessage(), Range: p.GetRange(), Node: p.GetNode()}
}

func nodeStatusOf(n *pb.NodeStatus) NodeStatus {
	s := cmp.Or(n.GetStore(), &pb.StoreState{})
	return NodeStatus{
		Node: nodeOf(n.GetNode()), Live: n.GetLive(), Stopping: n.GetStopping(), Waiting: waitingOf(n), Version: n.GetVersion(),
		CPUSeconds: n.GetCpuSeconds(), PeakMemory: n.GetPeakMemory(),
		Replicas: int(s.Replicas), Leaders: int(s.Leaders), Neighbours: int(s.Neighbours), Load: int(s.Load),
		Leaderless: int(s.Leaderless), CollectionBacklog: int(s.CollectionBacklog),
		Markers: int(s.Markers), Locks: int(s.Locks), Decisions: int(s.Decisions),
		Bytes: s.Bytes, DiskBytes: s.DiskBytes, DiskFree: s.DiskFree,
		ClockOffset: micros(s.ClockOffset), ClosedLag: micros(s.ClosedLag), ClosedLagRange: s.ClosedLagRange, ClosedLagCause: s.ClosedLagCause,
		Earliest: Timestamp(s.Earliest), Problems: each(s.Problems, problemOf),
		Reads: s.Reads, Writes: s.Writes, Elections: s.Elections, Handovers: s.Handovers, PacketsSent: s.PacketsSent, LogSyncs: s.LogSyncs,
		Refused: s.Refused, Snapshots: s.Snapshots, CollectedBytes: s.CollectedBytes,
	}
}

// Status returns the state of the cluster, from the reports that nodes make every moment or so.
func (c *Client) Status(ctx context.Context) (Status, error) { return c.status(ctx, &pb.GetStatus{}) }

// statusTry is longer than other tries, since a verdict takes about ten round trips between nodes that may be far apart.
const statusTry = 9 * time.Second

func (c *Client) status(ctx context.Context, get *pb.GetStatus) (Status, error) {
	resp, err := c.ask(ctx, &pb.Request{TimeoutMs: uint32(statusTry.Milliseconds()), Op: &pb.Request_GetStatus{GetStatus: get}})
	s := resp.GetStatus()
	status := Status{
		Problems: each(s.GetProblems(), problemOf), Nodes: each(s.GetNodes(), nodeStatusOf), Policy: policyOf(s.GetPolicy()),
		Now: Timestamp(s.GetNow()), Earliest: Timestamp(s.GetEarliest()),
		Ranges: int(s.GetRanges()), Unavailable: int(s.GetUnavailable()), UnderReplicated: int(s.GetUnderReplicated()),
		ToCopy: s.GetToCopy(), CopyTimeLeft: micros(s.GetCopyTimeLeft()),
		ClusterVersion: int(s.GetPolicy().ClusterVersion()), Timekeepers: timekeepersOf(s.GetEpoch()),
	}
	for i, n := range s.GetNodes() {
		status.Nodes[i].Maintenance = micros(max(0, n.GetNode().GetMaintainedUntil()-s.Now))
	}
	if status.MayBeStale() {
		c.router.MoveOn()
	}
	return status, err
}

// MayBeStale reports whether the node that answered could not reach the meta range, and so went by the nodes and
// settings that it last knew of. The client's next call starts afresh at any node.
func (s Status) MayBeStale() bool {
	return slices.ContainsFunc(s.Problems, func(p Problem) bool { return p.Kind == "range_unavailable" && p.Range == pb.MetaRange })
}

// NodeStatus asks one node for its status as of now, once.
func (c *Client) NodeStatus(ctx context.Context, id uint32) (NodeStatus, error) {
	resp, err := c.router.Node(ctx, id, &pb.Request{Op: &pb.Request_GetNodeStatus{GetNodeStatus: &pb.GetNodeStatus{}}})
	return nodeStatusOf(resp.GetNodeStatus()), failure(ctx, err)
}

// Harmless reports whether it is safe to stop or restore a node beside the problem, as beside a pin.
func (p Problem) Harmless() bool {
	return pb.Problem_Kind(pb.Problem_Kind_value[strings.ToUpper(p.Kind)]).Harmless()
}
