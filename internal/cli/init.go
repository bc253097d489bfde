package cli

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/ui/bulk"
)

func init() { register(groupCluster, initCommand) }

func initCommand(a *app) *cobra.Command {
	var f settingsFlags
	var splitKeys, splitsFrom []string
	var input bulk.ReadOptions
	var backup string
	var at timeFlag
	var ifNeeded bool
	var size uint32
	var counters counterFlags
	cmd := &cobra.Command{
		Use:   "init",
		Short: "Start a new cluster on empty nodes, once",
		Long: `Start a new cluster on the empty nodes at --endpoints, and those that the first was told to --join.
Ranges split by themselves as they grow. Split keys only spread a large first load from the start.

A host name counts for all its addresses, and every node must answer. If one belongs to a cluster already,
nothing is changed. That counts as a failure, so that a script does not go on to load its first data again.

A job that may run again needs --if-needed, which makes that a success. Such a job could meet only nodes whose disks
have been replaced, while the others are off. So it starts a cluster only if it finds as many nodes as --nodes says.

A cluster of one node waits for ebb nodes trust whenever it restarts, unless it is marked with --single-node.

With --restore, the cluster starts with the data, history, users, rewinds and settings of the backups at a URL, on any
number of nodes. That goes on if the command is interrupted, and the same command follows it again.`,
		Example: `  ebb init --endpoints 10.0.0.1:7100,10.0.0.2:7100,10.0.0.3:7100
  ebb init --split account/ --split invoice/ --retention 48h --counters counter/
  ebb init --single-node
  ebb init --if-needed --nodes 3
  ebb init --restore s3://backups/billing --at 14:00`,
		Args: arguments(0, 0),
		PreRun: func(cmd *cobra.Command, _ []string) {
			if !cmd.Flags().Changed("timeout") {
				a.timeout = time.Minute
			}
		},
		RunE: a.connected(func(ctx context.Context, _ []string) error {
			keys, err := a.keysAndFiles(splitKeys, splitsFrom, input)
			if err != nil {
				return err
			}
			declared, err := a.counterChange(counters)
			if err != nil {
				return err
			}
			opts := client.InitOptions{SplitKeys: keys, Settings: f.settings(), Counters: declared.Add, NoCounters: declared.None}
			if ifNeeded && f.singleNode {
				size = max(size, 1)
			}
			if ifNeeded || size > 0 {
				opts.Nodes = &size
			}
			if backup != "" && ifNeeded {
				return usagef("--if-needed does not go with --restore, since it would succeed with nothing restored")
			} else if backup != "" {
				return a.admin().restore(ctx, backup, at, opts)
			} else if at.given() {
				return usagef("--at goes with --restore")
			}
			progress := a.busy("Starting the cluster")
			err = a.client.Init(ctx, opts)
			progress.stop()
			if ifNeeded && errors.Is(err, client.ErrConflict) {
				return a.admin().confirmInitialized(ctx, err)
			}
			if err != nil {
				return err
			}
			a.done()
			nodes, err := a.client.Nodes(ctx)
			if err != nil {
				return err
			}
			if len(nodes) == 1 {
				defer a.admin().explainOneNode(f.singleNode)
			}
			if a.json {
				return a.printJSON(object{"nodes": len(nodes)})
			}
			a.printf("The cluster is ready, with %s.", text.Count(len(nodes), "node"))
			return nil
		}),
	}
	f.add(cmd)
	f.addSingleNode(cmd)
	counters.declare(cmd)
	cmd.Flags().StringArrayVar(&splitKeys, "split", nil, "start a range at `KEY`; may be repeated")
	filesFlag(cmd, &splitsFrom, "splits-from", "a `file` of split keys, one a line")
	addInputFlags(cmd, &input)
	cmd.Flags().StringVar(&backup, "restore", "", "start with the data of the backups at `URL`")
	cmd.MarkFlagsMutuallyExclusive("restore", "counters", "no-counters")
	at.add(cmd, "at", "with --restore, the moment `T` to restore (default the latest)")
	cmd.Flags().BoolVar(&ifNeeded, "if-needed", false, "succeed, and change nothing, if the nodes have a cluster already")
	cmd.Flags().Uint32Var(&size, "nodes", 0, "start a cluster only on exactly `N` nodes; --if-needed starts none without it")
	return cmd
}

// confirmInitialized follows a refused Init. Runs that have clashed and left no cluster are refused alike, so the cluster must answer.
func (a adminCommands) confirmInitialized(ctx context.Context, refusal error) error {
	nodes, err := a.client.Nodes(ctx)
	if err == nil {
		err = a.awaitFirstRecords(ctx)
	}
	if err != nil {
		a.notef("%v", refusal)
		return err
	}
	a.done()
	if a.json {
		return a.printJSON(object{"nodes": len(nodes), "already_initialized": true})
	}
	a.printf("The cluster is already initialized, with %s. Its settings and ranges were left as they are.", text.Count(len(nodes), "node"))
	return nil
}

// awaitFirstRecords waits for the last step of a start or a restore, which another run may be about to take. Its founders answer before that.
func (a adminCommands) awaitFirstRecords(ctx context.Context) error {
	for began := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		if policy, err := a.client.Policy(ctx); err != nil || policy.Horizon != 0 {
			return err
		} else if time.Since(began) > a.timeout/2 {
			return errors.New("an earlier `ebb init` began this cluster and has not finished, so it takes no writes; repeat that command, with any --restore that it had")
		}
	}
}

func (a adminCommands) explainOneNode(marked bool) {
	if marked {
		a.notef("It is a single node for good: it restarts by itself, and no other node can join it.")
		return
	}
	a.notef("Until others have joined, the node serves after each restart only once you run: %s\n"+
		"If it will never have others, this lets it restart by itself: %s", a.command("nodes", "trust", "1"), a.command("settings", "--single-node"))
}
