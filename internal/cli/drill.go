package cli

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
)

func init() { register(groupStart, drillCommand) }

// drillFlags holds the flags that are not fields of the configuration as they stand.
type drillFlags struct {
	drill.Config
	worker, plot                    string
	noIncident, ladder, printSplits bool
	fixes                           bool
	step, retention                 durationFlag
	valueSize, filler, memory       sizeFlag
}

func drillCommand(a *app) *cobra.Command {
	f := &drillFlags{Config: drill.Default()}
	cmd := &cobra.Command{
		Use:   "drill",
		Short: "Rehearse recovering from a bad deploy, and check every answer",
		Long: `Starts a cluster, loads invoices and runs billing traffic. A bad deploy then damages invoices. The drill
reads them as they were, rewinds, undoes the rewind and rewinds again, while the traffic goes on. It checks
every answer against its own record, and exits with 1 if any is wrong.

With --endpoints it uses that cluster instead, and writes only under --prefix. It ignores EBB_ENDPOINTS.`,
		Example: `  ebb drill
  ebb drill --filtered                     # undo only the bad deploy's writes
  ebb drill --ledger                       # repair a ledger, and audit its books
  ebb drill --fixes                        # fix a blanked field and a wrong tax, in an ordinary service
  ebb drill --nodes 5 --invoices 6000000 --corrupt 3000000 --kill
  ebb drill --no-incident --mix plain --invoices 1000000 --ranges 30 --ladder
  ebb drill --endpoints db1:7100 --seed 7 --worker 0/30 --rate 1250000`,
		Args: cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			if err := f.resolve(cmd.Flags(), a.endpointList != ""); err != nil {
				return err
			}
			if f.printSplits {
				return a.printSplits(f.Config)
			}
			return a.drill(cmd.Context(), f)
		},
	}
	f.define(cmd)
	return cmd
}

func (f *drillFlags) define(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.SortFlags = false
	f.valueSize, f.step = sizeFlag(f.ValueSize), durationFlag(3*time.Second)
	flags.IntVar(&f.Invoices, "invoices", f.Invoices, "invoices to load, ten to an account")
	flags.IntVar(&f.Corrupt, "corrupt", 0, "invoices that the bad deploy damages (default half of them, or with --fixes a hundredth)")
	flags.IntVar(&f.Ranges, "ranges", f.Ranges, "ranges that hold the damage, or all the data if there is no incident")
	flags.IntVar(&f.OtherRanges, "other-ranges", 0, "ranges for the rest of the data (default as many as make all ranges alike)")
	flags.IntVar(&f.Spans, "spans", f.Spans, "separate spans that hold the damage")
	flags.Var(&f.valueSize, "value-size", "size of each value")
	flags.Var(&f.filler, "filler", "how much of each value is zeros, which compress")
	flags.Uint64Var(&f.Seed, "seed", 0, "determines the data and the requests (default random)")

	flags.StringVar(&f.Mix, "mix", f.Mix, "billing or plain")
	flags.Float64Var(&f.Rate, "rate", f.Rate, "operations offered a second, by all workers together")
	flags.DurationVar(&f.Warmup, "warmup", f.Warmup, "length of the traffic before the calm")
	flags.DurationVar(&f.Duration, "duration", f.Duration, "length of the calm traffic before the incident")
	flags.Float64Var(&f.HotKeyCap, "hot-key-cap", 0, "most operations a second for one key (default no cap)")
	flags.IntVar(&f.Clients, "clients", f.Clients, "independent clients that send the traffic; with more than one, requests arrive at random")
	flags.DurationVar(&f.NewClients, "restart-clients", 0, "after the calm, replace all the clients at once, and measure for this long")
	flags.BoolVar(&f.ladder, "ladder", false, "first find the peak rate within --p99, starting from --rate")
	flags.DurationVar(&f.LadderLimit, "p99", f.LadderLimit, "the highest p99 at which the ladder counts a rate as served")
	flags.Var(&f.step, "step", "how long the ladder measures each rate")
	flags.Float64Var(&f.OfPeak, "of-peak", f.OfPeak, "after the ladder, run at this share of the peak")

	flags.BoolVar(&f.noIncident, "no-incident", false, "run only checked traffic, for --duration or until interrupted")
	flags.Float64Var(&f.DeployRate, "deploy-rate", f.DeployRate, "invoices damaged a second; 0 for no limit")
	flags.BoolVar(&f.Filtered, "filtered", false, "find the bad deploy by its tag, and undo only its writes")
	flags.BoolVar(&f.RepairOnly, "repair-only", false, "leave out the undo and the second rewind")
	flags.BoolVar(&f.Kill, "kill", false, "kill a node during the as-of read, and the coordinator during the rewind")
	addChoice(cmd, &f.KillIn, "kill-in", "with --kill, the phase in which the coordinator dies", client.Arming, client.Fencing, client.Resolving)
	flags.BoolVar(&f.Split, "split", false, "split damaged ranges during the rewind")
	flags.TimeVar(&f.RewindAt, "rewind-at", time.Time{}, []string{time.RFC3339}, "hold the rewind until this RFC 3339 `time`, to meet a fault from outside")
	flags.DurationVar(&f.SettleWait, "settle-wait", 0, "the longest wait for the rewind to settle (default 100 s for each million damaged invoices)")
	flags.BoolVar(&f.Checksum, "checksum", false, "under traffic, read all the data as of one time from each replica")

	flags.BoolVar(&f.Hard, "hard", false, "overwrite every invoice, repair older scattered damage by tag, then rewind and undo while all workers scan the past")
	flags.IntVar(&f.Scattered, "scattered", 0, "with --hard, invoices in the scattered damage (default one in 400)")
	flags.BoolVar(&f.fixes, "fixes", false, "run a service that keeps everything by put, repair a blanked field and a wrong tax with fixes, and audit its books")
	flags.BoolVar(&f.Ledger, "ledger", false, "run a billing service with JSON invoices and real balances, repair it by tag, and audit its books")
	flags.StringVar(&f.Transfers, "transfers", f.Transfers, "how transfers change balances: add or update")
	addDependents(cmd, &f.Dependents, client.KeepDependents, client.UndoDependents)
	flags.Float64Var(&f.Paid, "paid", f.Paid, "the share of a ledger's bad invoices that are paid at once")
	flags.IntVar(&f.DeployWidth, "deploy-width", f.DeployWidth, "transactions that a ledger's bad deploy has in flight, on each worker")
	flags.IntVar(&f.DeployRun, "deploy-run", f.DeployRun, "neighbouring tenants that a ledger's bad deploy bills together; long runs stage large damage sooner")
	flags.BoolVar(&f.Untagged, "untagged", false, "give a ledger's bad deploy no tag of its own: choose its damage by a predicate, and audit the preview")
	flags.BoolVar(&f.Chained, "chained", false, "make each of a ledger's invoices build on its tenant's last")

	flags.IntVar(&f.Cluster.Nodes, "nodes", f.Cluster.Nodes, "nodes to start")
	flags.BoolVar(&f.Gateway, "gateway", false, "also start a gateway, and send everything through it")
	flags.Var(&f.memory, "node-memory", "the --memory of each node")
	flags.Var(&f.retention, "retention", "the retention window of the cluster that the drill starts")
	flags.StringVar(&f.Cluster.Dir, "dir", "", "keep the nodes' data and logs in this `folder`")

	flags.StringVar(&f.Prefix, "prefix", f.Prefix, "start of every key that the drill writes")
	flags.StringVar(&f.worker, "worker", "0/1", "run as load machine `I/N`, counting from 0; all need the same --seed")
	flags.StringVar(&f.RecordFile, "record", "", "save the drill's record in this `file`; if it exists, carry on from it instead of loading")
	flags.BoolVar(&f.printSplits, "print-splits", false, "print the keys at which to split a new cluster, and do nothing else")
	flags.StringVar(&f.plot, "plot", "", "write an SVG plot of throughput and p99 to this `file`")
}

// resolve completes the configuration, and refuses flags that would have no effect.
func (f *drillFlags) resolve(flags *pflag.FlagSet, running bool) error {
	worker, workers, _ := strings.Cut(f.worker, "/")
	var workerErr, workersErr error
	f.Worker, workerErr = strconv.Atoi(worker)
	if f.Workers, workersErr = strconv.Atoi(workers); workerErr != nil || workersErr != nil {
		return usagef("--worker takes I/N, such as 0/30")
	}
	for _, name := range []string{"nodes", "gateway", "node-memory", "retention", "dir"} {
		if running && flags.Changed(name) {
			return usagef("--%s is for a cluster that the drill starts: leave out it or --endpoints", name)
		}
	}
	for _, name := range []string{"dependents", "paid", "chained", "untagged", "deploy-width", "deploy-run"} {
		if !f.Ledger && flags.Changed(name) {
			return usagef("--%s needs --ledger", name)
		}
	}
	switch {
	case flags.Changed("kill-in") && !f.Kill:
		return usagef("--kill-in needs --kill")
	case f.noIncident && f.Corrupt > 0:
		return usagef("--no-incident damages nothing: leave out it or --corrupt")
	case !f.ladder && (flags.Changed("step") || flags.Changed("p99") || flags.Changed("of-peak")):
		return usagef("--step, --p99 and --of-peak need --ladder")
	case !flags.Changed("seed") && !f.printSplits && (f.Workers > 1 || f.RecordFile != ""):
		return usagef("--worker and --record need a --seed, the same every time")
	case !flags.Changed("seed"):
		f.Seed = rand.Uint64N(1_000_000_000)
	}
	if f.fixes {
		if err := f.resolveFixes(flags); err != nil {
			return err
		}
	} else if f.Hard && !f.noIncident {
		f.Corrupt = cmp.Or(f.Corrupt, f.Invoices)
		f.Scattered = cmp.Or(f.Scattered, max(1, f.Corrupt/400))
	} else if !f.noIncident && !flags.Changed("corrupt") {
		f.Corrupt = f.Invoices / 2
	}
	if f.ladder {
		f.LadderStep = time.Duration(f.step)
	}
	f.ValueSize, f.Filler = int(min(f.valueSize, 1<<30)), int(min(f.filler, 1<<30))
	f.Cluster.Settings = &pb.Settings{Retention: time.Duration(f.retention).Microseconds()}
	if f.memory > 0 {
		f.Cluster.NodeArgs = func(int) []string { return []string{"--memory", fmt.Sprint(uint64(f.memory))} }
	}
	return nil
}

func (f *drillFlags) resolveFixes(flags *pflag.FlagSet) (err error) {
	taken := []string{"fixes", "invoices", "corrupt", "seed", "prefix", "nodes", "node-memory", "retention", "dir", "endpoints", "timeout", "json", "ca", "token-file", "tz"}
	flags.Visit(func(flag *pflag.Flag) {
		if !slices.Contains(taken, flag.Name) {
			err = usagef("--fixes takes no --%s", flag.Name)
		}
	})
	if !flags.Changed("corrupt") {
		f.Corrupt = max(1, f.Invoices/100)
	}
	if f.Invoices < 1 || f.Corrupt < 1 {
		return usagef("--fixes needs some --invoices, and some to --corrupt")
	}
	return err
}

func (a *app) drillFixes(ctx context.Context, config drill.Config) error {
	result, err := drill.RunFixes(ctx, config)
	if err != nil {
		return err
	} else if a.json {
		err = a.printJSON(result)
	} else {
		a.notef("")
		a.printf("%s", result)
	}
	if result.Wrong() > 0 {
		return fmt.Errorf("the repairs left %s in the books", text.Count(result.Wrong(), "fault"))
	}
	return err
}

func (a *app) printSplits(config drill.Config) error {
	keys, err := config.SplitKeys()
	if err != nil {
		return usagef("%w", err)
	}
	for _, key := range keys {
		a.printf("%s", text.Value(key))
	}
	return nil
}

func (a *app) drill(ctx context.Context, f *drillFlags) (err error) {
	if a.endpointList != "" {
		if f.Client, err = a.connect(); err != nil {
			return err
		}
		defer func() { _ = f.Client.Close() }()
		f.Open = a.connect
	}
	story := &story{app: a}
	if f.Timeout, f.Tell, f.Progress = a.timeout, story.tell, story.progress; f.fixes {
		return a.drillFixes(ctx, f.Config)
	}
	if err := f.Check(); err != nil {
		return usagef("%w", err)
	}
	if _, err := os.Stat(filepath.Dir(f.plot)); err != nil { // now, rather than after a long run
		return usagef("--plot: %w", err)
	}
	result, err := drill.Run(ctx, f.Config)
	if result == nil {
		return err
	}
	return cmp.Or(err, a.printDrill(result, f.plot))
}

func (a *app) printDrill(result *report.Report, plot string) error {
	if !a.json {
		a.notef("")
		a.printf("%s", result)
	} else if err := a.printJSON(result); err != nil {
		return err
	}
	if plot != "" {
		if err := os.WriteFile(plot, result.SVG(), 0o644); err != nil {
			return err
		}
	}
	if result.Wrong > 0 {
		return fmt.Errorf("the drill got %s", text.Count(result.Wrong, "wrong answer"))
	} else if result.UndoFailure != "" {
		return fmt.Errorf("the drill's undo failed: %s", result.UndoFailure)
	}
	return nil
}

// story prints the drill's lines to standard error, above the progress of the current step.
type story struct {
	*app
	step *progress // nil between steps
}

func (s *story) tell(line string) {
	if s.step != nil {
		s.step.note(line)
	} else {
		s.notef("%s", line)
	}
}

func (s *story) progress(status func() string) (stop func()) {
	s.step = s.startProgress(func(time.Duration) string { return "         " + status() })
	return func() {
		s.step.stop()
		s.step = nil
	}
}
