package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
)

const (
	// trustWidth is how many nodes are asked at once.
	trustWidth = 32
	// downPatience is how long a node that is listed as down has to show that it is not.
	downPatience = 3 * time.Second
)

// trustAll trusts every node that waits for nodes that are down, on one confirmation.
func (a adminCommands) trustAll(ctx context.Context, yes bool) error {
	waiting, stopped, err := a.findWaiting(ctx)
	if err != nil {
		return err
	}
	if len(waiting) == 0 {
		a.notef("No node waits for one that is down, so nothing was done.")
		return nil
	}
	var ids []uint32
	for _, n := range waiting {
		ids = append(ids, n.ID)
	}
	word := fmt.Sprintf("no folder of %s has been restored from a copy since its node last caught up, and %s", text.Nodes(ids), haveStopped(stopped))
	if err := a.attest(ctx, yes, word, "Trust "+text.Count(len(waiting), "node")+"?"); err != nil {
		return err
	}
	failures := make([]error, len(waiting))
	sched.Parallel(sched.Real, len(waiting), trustWidth, func(i int) { failures[i] = a.client.Trust(ctx, *waiting[i].Waiting) })
	trusted := 0
	for i, n := range waiting {
		if failures[i] == nil {
			trusted++
			a.done()
			failures[i] = a.printTrusted(n.Node, *n.Waiting)
		}
	}
	if err = errors.Join(failures...); err != nil && trusted > 0 {
		return unfinished("%d of %d nodes are trusted; repeat the command for the rest: %w", trusted, len(waiting), err)
	}
	return err
}

// askRunning returns each running node's own status, since the cluster's may be seconds old.
// It also asks those that are listed as down, as any is that has yet to report to a new leader of the meta range.
func askRunning(ctx context.Context, listed []client.NodeStatus, ask func(context.Context, uint32) (client.NodeStatus, error)) ([]client.NodeStatus, error) {
	own, failures := make([]client.NodeStatus, len(listed)), make([]error, len(listed))
	sched.Parallel(sched.Real, len(listed), trustWidth, func(i int) {
		if n := listed[i]; n.Live {
			own[i], failures[i] = ask(ctx, n.ID)
		} else if n.State != client.Lost && n.State != client.Removed {
			ctx, cancel := context.WithTimeout(ctx, downPatience)
			defer cancel()
			own[i], _ = ask(ctx, n.ID) // then it is down
		}
	})
	return slices.DeleteFunc(own, func(n client.NodeStatus) bool { return !n.Live }), errors.Join(failures...)
}

// findWaiting returns the running nodes that cannot reach others, and those others.
func (a adminCommands) findWaiting(ctx context.Context) (waiting []client.NodeStatus, stopped []uint32, err error) {
	status, err := a.client.Status(ctx)
	if err != nil {
		return nil, nil, err
	}
	up, err := askRunning(ctx, status.Nodes, a.client.NodeStatus)
	if err != nil {
		return nil, nil, err
	}
	for _, n := range up {
		if n.Waiting == nil || len(n.Waiting.Unreachable) == 0 {
			continue
		}
		if i := slices.IndexFunc(up, func(other client.NodeStatus) bool { return slices.Contains(n.Waiting.Unreachable, other.ID) }); i >= 0 {
			return nil, nil, exitf(exitFailure, "node %d cannot reach node %d, which is running, so no node was trusted; "+
				"wait until it has started, mend the network, or stop it", n.ID, up[i].ID)
		}
		waiting, stopped = append(waiting, n), append(stopped, n.Waiting.Unreachable...)
	}
	slices.Sort(stopped)
	return waiting, slices.Compact(stopped), nil
}
