package cli

import (
	"context"
	"fmt"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/hlc"
)

func init() { register(groupCluster, clockCommand) }

func clockCommand(a *app) *cobra.Command {
	cmd := &cobra.Command{
		Use:   "clock",
		Short: "Compare cluster time with the nodes' wall clocks",
		Example: `  ebb clock
  ebb clock step`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error { return a.admin().showClocks(ctx) }),
	}
	var yes bool
	step := &cobra.Command{
		Use:   "step",
		Short: "Move cluster time forward to the wall clocks",
		Long: `Move cluster time forward to the time that most nodes' wall clocks show, as after all the machines were paused.
Check first that they are right. Cluster time never steps back: it gives up one second in twenty.`,
		Example: "  ebb clock step",
		Args:    arguments(0, 0),
		RunE:    a.connected(func(ctx context.Context, _ []string) error { return a.admin().stepClock(ctx, yes) }),
	}
	step.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	cmd.AddCommand(step, attestCommand(a))
	return cmd
}

func attestCommand(a *app) *cobra.Command {
	var yes bool
	cmd := &cobra.Command{
		Use:   "attest FROM TO",
		Short: "Have dates in a span that is in doubt accepted again",
		Long: `Have dates in a span that is in doubt accepted again. FROM and TO are timestamps, as "ebb clock" lists them.

Do this only if you know that cluster time was right throughout, and that it was the wall clocks that were wrong.
Otherwise a read or a rewind to one of those dates will go to the wrong moment. It cannot be undone.`,
		Example: "  ebb clock attest 1772366400000000 1772366520000000",
		Args:    arguments(2, 2),
		RunE: a.connected(func(ctx context.Context, args []string) error {
			var bounds [2]client.Timestamp
			for i, arg := range args {
				n, err := strconv.ParseInt(arg, 10, 64)
				if err != nil {
					return usagef("%q is not a timestamp; `ebb clock` lists those of each span that is in doubt", arg)
				}
				bounds[i] = client.Timestamp(n)
			}
			span := client.Doubt{From: bounds[0], To: bounds[1]}
			if err := a.admin().takeWord(ctx, yes, fmt.Sprintf("dates may name the wrong moment unless cluster time was right %v", span), "Attest it?"); err != nil {
				return err
			}
			if err := a.client.AttestDates(ctx, span); err != nil {
				return err
			}
			a.done()
			return a.admin().showClocks(ctx)
		}),
	}
	cmd.Flags().BoolVarP(&yes, "yes", "y", false, "do not ask")
	return cmd
}

func (a adminCommands) showClocks(ctx context.Context) error {
	clocks, err := a.client.Clocks(ctx)
	if err != nil {
		return err
	}
	return a.printClocks(clocks)
}

func (a adminCommands) stepClock(ctx context.Context, yes bool) error {
	clocks, err := a.client.Clocks(ctx)
	if err != nil {
		return err
	}
	by := clocks.Ahead()
	if by < -hlc.Tolerance {
		return fmt.Errorf("cluster time cannot step back: %w", clocks.Check())
	}
	if !yes {
		warning := fmt.Sprintf("cluster time would move forward by %v, to %s, and can never be stepped back",
			max(by, 0).Round(time.Millisecond), a.showSecond(clocks.Now.Add(max(by, 0))))
		if !isTerminal(a.stdin) {
			return usagef("%s; add --yes to go ahead", warning)
		}
		if err := a.confirm(ctx, "This cannot be undone: "+warning+". Step it?"); err != nil {
			return err
		}
	}
	if clocks, err = a.client.StepClock(ctx, by); err != nil {
		return err
	}
	a.done()
	return a.printClocks(clocks)
}

func (a adminCommands) printClocks(clocks client.Clocks) error {
	disagreement := clocks.Check()
	if a.json {
		nodes := make([]object, len(clocks.Nodes))
		for i, n := range clocks.Nodes {
			nodes[i] = object{"id": n.Node, "ahead_seconds": n.Ahead.Seconds()}
		}
		doubts := make([]object, len(clocks.Doubts))
		for i, d := range clocks.Doubts {
			doubts[i] = object{"from": d.From, "to": d.To}
		}
		return a.printJSON(object{"doubts": doubts, "now": clocks.Now, "agree": disagreement == nil, "asked": clocks.Asked, "nodes": nodes})
	}
	a.printf("Cluster time is %s. %d of %d nodes answer.", a.showTime(clocks.Now), len(clocks.Nodes), clocks.Asked)
	t := a.table("NODE", "WALL CLOCK", "AHEAD BY")
	for _, n := range clocks.Nodes {
		t.row(n.Node, a.showSecond(clocks.Now.Add(n.Ahead)), n.Ahead.Round(time.Millisecond))
	}
	t.flush()
	if disagreement != nil {
		a.notef("Dates and times of day are refused: %v.", disagreement)
	}
	for _, d := range clocks.Doubts {
		a.notef("Cluster time is in doubt %v, and dates there are refused.", d)
	}
	return nil
}
