package cli

import (
	"context"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/base/when"
	"github.com/ebbkv/ebb/internal/ui/view"
)

func maintainCommand(a *app) *cobra.Command {
	var (
		zone   string
		end    bool
		length = durationFlag(time.Hour)
	)
	cmd := &cobra.Command{
		Use:   "maintain (NODE | --zone NAME)",
		Short: "Leave a node's replicas in place while it is down for a time",
		Long: `Leave the replicas of a node, or of every node in a zone, in place while it is down for a time. NODE is its id or its address.

Otherwise they are rebuilt elsewhere after the setting --repair-after, and copied back when the node returns.
This stops nothing: run ebb status --check, with the same --zone, and then stop the nodes yourself.`,
		Example: `  ebb nodes maintain 3
  ebb nodes maintain --zone a --for 90m
  ebb nodes maintain --zone a --end`,
		Args: arguments(0, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			if end {
				length = 0
			}
			ids, err := a.admin().nodeOrZone(ctx, args, zone)
			if err == nil {
				err = a.client.Maintain(ctx, ids, time.Duration(length))
			}
			if err != nil {
				return err
			}
			switch a.done(); {
			case a.json:
				return a.printJSON(object{"nodes": ids, "maintenance_s": time.Duration(length).Seconds()})
			case end:
				a.printf("The maintenance of %s has ended.", text.Nodes(ids))
			default:
				a.printf("For %s, the replicas of %s stay in place.", when.Duration(time.Duration(length)), text.Nodes(ids))
			}
			return nil
		}),
	}
	cmd.Flags().StringVar(&zone, "zone", "", "every node in the zone of this `name`")
	cmd.Flags().Var(&length, "for", "how long it lasts, up to 24h")
	cmd.Flags().BoolVar(&end, "end", false, "end it now")
	cmd.MarkFlagsMutuallyExclusive("for", "end")
	return cmd
}

func rebuildCommand(a *app) *cobra.Command {
	var zone string
	cmd := &cobra.Command{
		Use:   "rebuild (NODE | --zone NAME)",
		Short: "Rebuild elsewhere, now, the replicas of nodes that are down",
		Long: `Rebuild elsewhere, now, the replicas of a node or zone that is down. NODE is its id or its address.

A zone that is down is not rebuilt unasked if fewer than three others are left, since their disks must then hold all of its data.
The nodes remain members, and are filled again if they return. A node that is up is left alone.`,
		Example: "  ebb nodes rebuild --zone a",
		Args:    arguments(0, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			ids, err := a.admin().nodeOrZone(ctx, args, zone)
			if err == nil {
				err = a.client.Rebuild(ctx, ids)
			}
			if err != nil {
				return err
			}
			if a.done(); a.json {
				return a.printJSON(object{"nodes": ids})
			}
			a.printf("The cluster no longer waits for %s. `ebb status` counts the ranges that are left to rebuild.", text.Nodes(ids))
			return nil
		}),
	}
	cmd.Flags().StringVar(&zone, "zone", "", "every node in the zone of this `name`")
	return cmd
}

// nodeOrZone returns the node that args names, or the members of a zone.
func (a adminCommands) nodeOrZone(ctx context.Context, args []string, zone string) (ids []uint32, err error) {
	if (zone != "") == (len(args) == 1) {
		return nil, usagef("name one node, or give --zone")
	} else if zone == "" {
		node, err := a.findNode(ctx, args[0])
		return []uint32{node.ID}, err
	}
	status, err := a.client.Status(ctx)
	for _, n := range slices.DeleteFunc(status.Nodes, func(n client.NodeStatus) bool { return n.Zone != zone || view.Gone(n.Node) }) {
		ids = append(ids, n.ID)
	}
	if err == nil && len(ids) == 0 {
		err = exitf(exitNotFound, "no node is in the zone %q; `ebb nodes` lists their zones", zone)
	}
	return ids, err
}
