package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func init() { register(groupCluster, nodesCommand) }

// nodeAction is a subcommand that changes a node's state.
type nodeAction struct {
	verb, short string
	state       client.NodeState
	finished    func(client.NodeStatus) bool // for --wait; nil if there is nothing to wait for
}

var nodeActions = []nodeAction{
	{"drain", "Move leaderships off a node, before maintenance", client.Draining,
		func(n client.NodeStatus) bool { return n.State == client.Draining && n.Leaders == 0 }},
	{"resume", "Return a drained or decommissioning node to service", client.Active, nil},
	{"decommission", "Move every replica off a node, and then remove it", client.Decommissioning,
		func(n client.NodeStatus) bool { return n.State == client.Removed }},
	{"lost", "Declare a node's disk gone for good", client.Lost, nil},
}

func nodesCommand(a *app) *cobra.Command {
	listNodes := a.connected(func(ctx context.Context, _ []string) error {
		status, err := a.client.Status(ctx)
		if err != nil {
			return err
		}
		return a.admin().printNodes(status.Nodes)
	})
	cmd := &cobra.Command{
		Use:   "nodes",
		Short: "List nodes, or drain, maintain, decommission, trust or give up on one",
		Example: `  ebb nodes
  ebb nodes drain 3 --wait
  ebb nodes decommission 10.0.0.7:7100`,
		Args: arguments(0, 0),
		RunE: listNodes,
	}
	cmd.AddCommand(&cobra.Command{Use: "list", Short: "List nodes", Example: "  ebb nodes list --json", Args: arguments(0, 0), RunE: listNodes})
	for _, action := range nodeActions {
		cmd.AddCommand(nodeActionCommand(a, action))
	}
	cmd.AddCommand(trustCommand(a), maintainCommand(a), rebuildCommand(a))
	return cmd
}

func nodeActionCommand(a *app, action nodeAction) *cobra.Command {
	var wait, yes, abandon bool
	cmd := &cobra.Command{
		Use:     action.verb + " NODE",
		Short:   action.short,
		Long:    action.short + ". NODE is its id or its address.",
		Example: "  ebb nodes " + action.verb + " 3",
		Args:    arguments(1, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			node, err := a.admin().findNode(ctx, args[0])
			if err == nil && action.state == client.Lost {
				err = a.admin().declareLost(ctx, node, yes, abandon)
			} else if err == nil {
				err = a.client.SetNodeState(ctx, node.ID, action.state)
			}
			if node.State = action.state; err == nil && wait {
				node, err = a.admin().awaitNode(ctx, node, action.finished)
			}
			if err != nil {
				return err
			}
			a.done()
			if a.json {
				return a.printJSON(object{"id": node.ID, "address": node.Address, "state": node.State.String()})
			}
			a.printf("Node %d at %s is %s.", node.ID, node.Address, node.State)
			return nil
		}),
	}
	if action.finished != nil {
		cmd.Flags().BoolVar(&wait, "wait", false, "wait until it is done, however long that takes")
	}
	if action.state == client.Lost {
		cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
		cmd.Flags().BoolVar(&abandon, "abandon-ranges", false, "even if ranges are left without a majority, and cannot serve until ebb ranges recover rebuilds them")
	}
	return cmd
}

// findNode refuses an address that two nodes have had, as after a disk is replaced.
func (a adminCommands) findNode(ctx context.Context, name string) (client.Node, error) {
	nodes, err := a.client.Nodes(ctx)
	if err != nil {
		return client.Node{}, err
	}
	other := func(n client.Node) bool {
		return strconv.Itoa(int(n.ID)) != name && (n.Address != name || view.Gone(n))
	}
	if nodes = slices.DeleteFunc(nodes, other); len(nodes) == 0 { // that list is one node's
		status, err := a.client.Status(ctx)
		if err != nil {
			return client.Node{}, err
		}
		for _, n := range status.Nodes {
			nodes = append(nodes, n.Node)
		}
		if nodes = slices.DeleteFunc(nodes, other); len(nodes) == 0 && status.MayBeStale() {
			return client.Node{}, exitf(exitUnavailable, "the node that answered knows of no node %q, and cannot reach the meta range", name)
		}
	}
	switch len(nodes) {
	case 0:
		return client.Node{}, exitf(exitNotFound, "there is no node %q; `ebb nodes` lists their ids and addresses", name)
	case 1:
		return nodes[0], nil
	default:
		return client.Node{}, usagef("nodes %d and %d both have the address %s; type the id", nodes[0].ID, nodes[1].ID, name)
	}
}

func (a adminCommands) awaitNode(ctx context.Context, node client.Node, finished func(client.NodeStatus) bool) (client.Node, error) {
	var replicas, leaders atomic.Int64
	progress := a.startProgress(func(time.Duration) string {
		return fmt.Sprintf("Node %d has %s and leads %s", node.ID, text.Count(replicas.Load(), "replica"), text.Number(leaders.Load()))
	})
	defer progress.stop()
	for {
		status, err := a.client.Status(ctx)
		if err != nil {
			return node, unfinished("node %d is still %s, but waiting for it failed: %w", node.ID, node.State, err)
		}
		switch n, known := nodeIn(status, node.ID); {
		case !known:
		case finished(n):
			return n.Node, nil
		case n.State != node.State:
			return node, fmt.Errorf("node %d has been made %s meanwhile", node.ID, n.State)
		default:
			replicas.Store(int64(n.Replicas))
			leaders.Store(int64(n.Leaders))
		}
		time.Sleep(200 * time.Millisecond)
	}
}

// nodeIn returns what a status says of a node, if that can be relied on. Having gone is final, so anyone's word for it will do.
func nodeIn(status client.Status, id uint32) (client.NodeStatus, bool) {
	i := slices.IndexFunc(status.Nodes, func(n client.NodeStatus) bool { return n.ID == id })
	if i < 0 {
		return client.NodeStatus{}, false
	}
	return status.Nodes[i], view.Gone(status.Nodes[i].Node) || !status.MayBeStale()
}

func nodeJSON(n client.NodeStatus) object {
	return object{
		"id": n.ID, "address": n.Address, "zone": n.Zone, "state": n.State.String(), "live": n.Live, "version": n.Version,
		"replicas": n.Replicas, "leaders": n.Leaders, "neighbours": n.Neighbours, "ops_per_s": n.Load,
		"bytes": n.Bytes, "disk_bytes": n.DiskBytes, "disk_free": n.DiskFree, "cpu_s": n.CPUSeconds, "peak_memory": n.PeakMemory,
		"clock_offset_s": n.ClockOffset.Seconds(), "closed_lag_s": n.ClosedLag.Seconds(),
		"markers": n.Markers, "locks": n.Locks, "collection_backlog": n.CollectionBacklog, "maintenance_s": n.Maintenance.Seconds(),
	}
}

func (a adminCommands) printNodes(nodes []client.NodeStatus) error {
	header := []any{"NODE", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEADERS", "DISK", "FREE", "OPS/S", "VERSION"}
	return printAll(a.app, nodes, nodeJSON, header, func(n client.NodeStatus) []any {
		state := n.State.String()
		if n.Maintenance > 0 {
			state += ", in maintenance"
		}
		row := []any{n.ID, n.Address, cmp.Or(n.Zone, "-"), state}
		if n.Live {
			return append(row, text.Number(n.Replicas), text.Number(n.Leaders), text.Bytes(n.DiskBytes), text.Bytes(n.DiskFree), text.Number(n.Load), n.Version)
		}
		if !view.Gone(n.Node) {
			row[3] = "DOWN, " + state
		}
		return append(row, "-", "-", "-", "-", "-", "-")
	})
}
