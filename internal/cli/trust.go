package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

func trustCommand(a *app) *cobra.Command {
	var yes, all bool
	cmd := &cobra.Command{
		Use:   "trust (NODE | --all)",
		Short: "Let a restarted node vote without hearing from neighbours that are down",
		Long: `Let a restarted node vote without hearing from neighbours that are down. NODE is its id or its address.
With --all, it trusts every node that waits for one that is down, as after a power cut from which some machines do not return.

A node cannot tell its own disk from an old copy, so after its machine has crashed its replicas wait for all their fellows.
If you can start those, do that instead. Otherwise give your word for two things:

  1. The node's folder has not been restored from a backup or snapshot since it last caught up.
  2. Every neighbour that it cannot reach has stopped, and is not merely paused or cut off.

A cluster of one also waits whenever it restarts, unless ebb settings --single-node has marked it.
Trust it if its folder is not a copy from before other nodes joined.

If this is untrue, acknowledged writes may be lost. The nodes that are down may still return with their disks.`,
		Example: "  ebb nodes trust 2\n  ebb nodes trust --all",
		Args:    arguments(0, 1),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			if all == (len(args) == 1) {
				return usagef("name one node, or give --all")
			} else if all {
				return a.admin().trustAll(ctx, yes)
			}
			node, err := a.admin().findNode(ctx, args[0])
			if err != nil {
				return err
			}
			status, err := a.client.NodeStatus(ctx, node.ID)
			if err != nil {
				return err
			}
			var w client.Waiting
			if status.Waiting != nil {
				w = *status.Waiting
				if err := a.admin().trust(ctx, w, yes); err != nil {
					return err
				}
				a.done()
			}
			return a.admin().printTrusted(node, w)
		}),
	}
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	cmd.Flags().BoolVar(&all, "all", false, "trust every node that waits for one that is down")
	return cmd
}

// attestation is what trusting a node gives one's word for.
func attestation(w client.Waiting) string {
	word := fmt.Sprintf("the folder of node %d has not been restored from a copy since the node last caught up", w.Node)
	if len(w.Unreachable) == 0 {
		return word + " (or the cluster has never had another node)"
	}
	return word + ", and " + haveStopped(w.Unreachable)
}

func haveStopped(nodes []uint32) string {
	if len(nodes) == 1 {
		return text.Nodes(nodes) + " has stopped, and is not merely paused or cut off"
	}
	return text.Nodes(nodes) + " have stopped, and are not merely paused or cut off"
}

// attest gets the operator's word for something.
func (a adminCommands) attest(ctx context.Context, yes bool, word, question string) error {
	return a.takeWord(ctx, yes, "acknowledged writes may be lost unless "+word, question)
}

// takeWord has the operator confirm the condition that a warning ends with.
func (a adminCommands) takeWord(ctx context.Context, yes bool, warning, question string) error {
	switch {
	case yes:
		return nil
	case !isTerminal(a.stdin):
		return usagef("%s; if that is so, add --yes", warning)
	}
	return a.confirm(ctx, fmt.Sprintf("Take care: %s. %s", warning, question))
}

func (a adminCommands) trust(ctx context.Context, w client.Waiting, yes bool) error {
	if err := a.attest(ctx, yes, attestation(w), fmt.Sprintf("Trust node %d?", w.Node)); err != nil {
		return err
	}
	return a.client.Trust(ctx, w)
}

func (a adminCommands) printTrusted(node client.Node, w client.Waiting) error {
	switch {
	case a.json:
		return a.printJSON(object{"id": node.ID, "address": node.Address, "replicas": w.Replicas, "stopped": append([]uint32{}, w.Unreachable...)})
	case w.Replicas == 0:
		a.printf("Node %d at %s waits for nobody, so nothing was done.", node.ID, node.Address)
	default:
		a.printf("Node %d at %s is trusted, and %s may vote.", node.ID, node.Address, text.Count(w.Replicas, "replica"))
	}
	return nil
}

// waitingFor returns the running nodes that wait after a restart, and cannot reach one node.
func (a adminCommands) waitingFor(ctx context.Context, id uint32) (waiting []client.Waiting, err error) {
	status, err := a.client.Status(ctx)
	for _, n := range status.Nodes {
		if w := n.Waiting; n.Live && w != nil && slices.Contains(w.Unreachable, id) {
			waiting = append(waiting, *w)
		}
	}
	return waiting, err
}

// declareLost gives a node up, and then asks for the operator's word for each node that waits for it.
// That is about another node's folder, so --yes does not give it.
func (a adminCommands) declareLost(ctx context.Context, node client.Node, yes, abandon bool) error {
	waiting, err := a.waitingFor(ctx, node.ID)
	if err != nil {
		return err
	}
	warning := fmt.Sprintf("node %d at %s can then never return with its disk, and any write that only it still holds is lost", node.ID, node.Address)
	if abandon {
		warning += "; a range that needs it for a majority stops, and may leave keys in other ranges locked for good, unless you run `ebb ranges recover`"
	}
	switch {
	case yes:
	case isTerminal(a.stdin):
		err = a.confirm(ctx, "This cannot be undone: "+warning+". Declare it lost?")
	default:
		err = usagef("%s; add --yes to go ahead", warning)
	}
	if err != nil {
		return err
	}
	if abandon {
		err = a.client.AbandonNode(ctx, node.ID)
	} else {
		err = a.client.SetNodeState(ctx, node.ID, client.Lost)
	}
	if errors.Is(err, client.ErrUnavailable) && len(waiting) > 0 {
		return fmt.Errorf("%w. Node %d waits for node %d: %s, and then repeat this", err, waiting[0].Node, node.ID, text.TrustAdvice(waiting[0].Node))
	} else if err != nil {
		return err
	}
	a.done()
	for _, w := range waiting {
		if yes {
			a.notef("Node %d cannot reach %s: %s.", w.Node, text.Nodes(w.Unreachable), text.TrustAdvice(w.Node))
		} else if err := a.trust(ctx, w, false); err != nil {
			a.notef("Node %d still waits (%v): %s.", w.Node, err, text.TrustAdvice(w.Node))
		} else {
			a.notef("Node %d is trusted, on your word that %s.", w.Node, attestation(w))
		}
	}
	return nil
}
