package cli

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/ui/result"
	"github.com/ebbkv/ebb/internal/ui/view"
)

const exprHelp = `EXPR is in CEL, the Common Expression Language. Values are parsed as JSON, and numbers are exact decimals.`

// The variables of the expressions of a scan, and of those over changes.
const (
	overValues  = "key and value"
	overChanges = "key, before and after"
)

func addWhere(cmd *cobra.Command, where *string, skipUnjudged *bool, items, variables string) {
	cmd.Flags().StringVar(where, "where", "", "only the "+items+" for which `EXPR` is true; it may use "+variables)
	cmd.Flags().BoolVar(skipUnjudged, "skip-unjudged", false, "leave out what an expression cannot judge, such as a row that lacks a field, instead of failing")
}

// aggregateFlags filter and total a scan or a diff.
type aggregateFlags struct {
	client.Aggregate
	count bool
}

// add is given the command's flags that shape a listing, which it must have already.
func (f *aggregateFlags) add(cmd *cobra.Command, variables string, listingFlags ...string) {
	addWhere(cmd, &f.Where, &f.SkipUnjudged, "keys", variables)
	flags := cmd.Flags()
	flags.BoolVar(&f.count, "count", false, "print only how many keys there are")
	flags.StringVar(&f.Sum, "sum", "", "print the exact sum of `EXPR`")
	flags.StringVar(&f.Min, "min", "", "print the lowest number that `EXPR` gives")
	flags.StringVar(&f.Max, "max", "", "print the highest number that `EXPR` gives")
	flags.StringVar(&f.GroupBy, "group-by", "", "count and total apart for each value of `EXPR`")
	for _, total := range []string{"sum", "min", "max", "group-by"} {
		for _, listing := range listingFlags {
			cmd.MarkFlagsMutuallyExclusive(total, listing)
		}
	}
}

func (f *aggregateFlags) wanted() bool { return f.count || f.Sum+f.Min+f.Max+f.GroupBy != "" }

// aggregate prints totals. A limit caps a lone count. why explains a time that was not asked for.
func (a *app) aggregate(f *aggregateFlags, limit countFlag, why string, compute func() (client.Totals, error)) error {
	progress := a.busy("Counting")
	totals, err := compute()
	progress.stop()
	if err != nil && totals.Unjudged.Count > 0 {
		return fmt.Errorf("%w\nExclude such rows with --where, or add --skip-unjudged to total the others", err)
	} else if err != nil {
		return err
	}
	if limit > 0 {
		totals.Groups[0].Count = min(totals.Groups[0].Count, uint64(limit))
	}
	err = a.printTotals(f, totals)
	a.notef("Counted as of %s%s", a.describe(totals.At), why)
	return cmp.Or(err, a.checkUnjudged(totals.Unjudged, "row", f.SkipUnjudged))
}

func (a *app) printTotals(f *aggregateFlags, totals client.Totals) error {
	if a.json {
		for _, g := range result.GroupsOf(totals) {
			if err := a.printJSON(g); err != nil {
				return err
			}
		}
		return nil
	}
	header, lines := view.GroupTable(f.Aggregate, f.count, totals.Groups)
	if len(header) == 1 || !isTerminal(a.rawStdout) {
		for _, line := range lines {
			_, _ = a.stdout.WriteString(strings.Join(line, "\t") + "\n")
		}
		return nil
	}
	t := a.table(result.Each(header, func(name string) any { return strings.ToUpper(name) })...)
	for _, line := range lines {
		t.row(result.Each(line, func(cell string) any { return cell })...)
	}
	t.flush()
	return nil
}

// checkUnjudged fails an answer that may be short, unless that is allowed.
func (a *app) checkUnjudged(u client.Unjudged, noun string, allowed bool) error {
	if u.Count > 0 && !allowed {
		return usagef("%s\nThe answer may be short. Have --where exclude such %ss, or add --skip-unjudged to leave them out", u.Describe(noun), noun)
	} else if u.Count > 0 {
		a.notef("WARNING: %s. The answer leaves out what cannot be judged.", u.Describe(noun))
	}
	return nil
}
