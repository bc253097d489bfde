package cli

import (
	"context"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/result"
)

func init() { register(groupCluster, rangesCommand) }

func rangesCommand(a *app) *cobra.Command {
	var selected spanFlags
	cmd := &cobra.Command{
		Use:   "ranges [SPANS]",
		Short: "List ranges with their replicas, size and load",
		Long:  "List ranges in key order, as their leaders last reported them. A replica in brackets is still catching up.\n\n" + spansHelp,
		Example: `  ebb ranges
  ebb ranges --key invoice/42`,
		Args: arguments(0, 0),
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			spans, err := a.spansOrAll(&selected)
			if err != nil {
				return err
			}
			ranges, err := a.admin().rangesIn(ctx, spans)
			if err != nil {
				return err
			}
			return printAll(a, ranges, rangeJSON, []any{"RANGE", "START", "END", "LEADER", "REPLICAS", "SIZE", "OPS/S"}, rangeRow)
		}),
	}
	selected.add(cmd)
	cmd.AddCommand(recoverCommand(a), recoveriesCommand(a), confirmRecoveryCommand(a))
	return cmd
}

func (a adminCommands) rangesIn(ctx context.Context, spans []client.Span) ([]client.Range, error) {
	var set []*pb.Span
	for _, s := range spans {
		set = append(set, &pb.Span{Start: s.Start, End: s.End})
	}
	set = keys.Normalize(set)
	hull := client.Span{Start: set[0].Start, End: set[len(set)-1].End}
	if len(hull.Start)+len(hull.End) == 0 {
		hull = client.All()
	}
	var ranges []client.Range
	for r, err := range a.client.Ranges(ctx, hull) {
		if err != nil {
			return nil, err
		}
		if keys.Meet(set, []*pb.Span{{Start: r.Span.Start, End: r.Span.End}}) {
			ranges = append(ranges, r)
		}
	}
	return ranges, nil
}

func rangeJSON(r client.Range) object {
	return object{
		"id": r.ID, "span": result.SpanOf(r.Span), "generation": r.Generation, "leader": r.Leader, "term": r.Term,
		"voters": append([]uint32{}, r.Voters...), "learners": append([]uint32{}, r.Learners...),
		"bytes": r.Bytes, "ops_per_s": r.Load, "closed": r.Closed, "threshold": r.Threshold, "markers": r.Markers, "locks": r.Locks,
	}
}

func rangeRow(r client.Range) []any {
	bound := func(key []byte, open string) string {
		if len(key) == 0 {
			return open
		}
		return text.Short(key, 60)
	}
	replicas := strings.Trim(fmt.Sprint(r.Voters), "[]")
	if len(r.Learners) > 0 {
		replicas += fmt.Sprint(" ", r.Learners)
	}
	var leader any = r.Leader
	if r.Leader == 0 {
		leader = "none"
	}
	return []any{r.ID, bound(r.Span.Start, "(first)"), bound(r.Span.End, "(last)"), leader, replicas, text.Bytes(r.Bytes), text.Number(r.Load)}
}
