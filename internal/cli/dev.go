package cli

import (
	"context"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	objects "github.com/ebbkv/ebb/internal/storage/object"
	"github.com/ebbkv/ebb/internal/ui/console"
)

func init() { register(groupStart, devCommand) }

// devCounters is the prefix that a new cluster has for its counters.
const devCounters = "counter/"

func devCommand(a *app) *cobra.Command {
	var (
		options     = devcluster.Options{Dir: "ebb-data", Undeclared: true}
		nodes, port = countFlag(3), countFlag(7100)
		settings    settingsFlags
		memory      sizeFlag
		yes         bool
		roots       backupRootsFlag
	)
	cmd := &cobra.Command{
		Use:   "dev",
		Short: "Run a cluster on this machine",
		Long: `Run a cluster on this machine, one process for each node, until Ctrl-C.

Node i listens on 127.0.0.1 at --port plus i, keeps its data in DIR/n<i> and logs to DIR/n<i>.log.
The same --dir resumes the cluster, with its nodes, ports and settings. A new one declares the keys
that start with ` + devCounters + ` its counters, which ebb settings can change.`,
		Example: `  ebb dev
  ebb dev --nodes 5 --dir /tmp/ebb --port 7200 --retention 1h`,
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			saved, err := devcluster.Saved(options.Dir)
			if err != nil {
				return err
			}
			options.Nodes, options.Port = int(nodes), int(port)
			switch given := cmd.Flags().Changed; {
			case options.Port+options.Nodes-1 > math.MaxUint16:
				return usagef("--port %d leaves no room for %s below port 65536", options.Port, text.Count(options.Nodes, "node"))
			case given("nodes") && options.Nodes < len(saved):
				return usagef("%s holds a cluster of %d nodes; leave out --nodes, or use another --dir", options.Dir, len(saved))
			case len(saved) > 0 && !given("nodes"):
				options.Nodes = len(saved)
			}
			if len(saved) > 0 && !cmd.Flags().Changed("port") {
				options.Port = devcluster.PortOf(saved[0])
			}
			s := settings.settings()
			if len(saved) == 0 {
				options.Settings = &pb.Settings{Retention: s.Retention.Microseconds(), RangeBytes: s.RangeBytes, RepairAfter: s.RepairAfter.Microseconds(), CopyRate: s.CopyRate}
				options.Settings.Counters, s = [][]byte{[]byte(devCounters)}, client.Settings{}
			}
			if _, err := roots.opener(); err != nil {
				return err
			}
			var nodeArgs []string
			for _, root := range roots {
				nodeArgs = append(nodeArgs, "--backup-root", root)
				if dir, isFolder := strings.CutPrefix(pb.BackupURL(root), "file://"); isFolder {
					if err := objects.MarkRoot(dir); err != nil { // it may be read-only, and only to be restored from
						a.notef("No first backup can go to %s: %v", dir, err)
					}
				}
			}
			if memory > 0 {
				nodeArgs = append(nodeArgs, "--memory", strconv.FormatUint(uint64(memory), 10))
			}
			options.NodeArgs = func(int) []string { return nodeArgs }
			return a.runDev(cmd.Context(), options, s, yes)
		},
	}
	flags := cmd.Flags()
	flags.Var(&nodes, "nodes", "how many nodes to run")
	flags.StringVar(&options.Dir, "dir", options.Dir, "the `folder` for the nodes' data and logs")
	flags.Var(&port, "port", "the first node's port")
	settings.add(cmd)
	addShorten(cmd, &yes)
	roots.add(cmd)
	flags.Var(&memory, "memory", "the memory that each node aims to stay within (default 2GiB)")
	_ = cmd.MarkFlagDirname("dir")
	return cmd
}

// changeDevSettings is `ebb settings` for a cluster that has been resumed.
func (a *app) changeDevSettings(ctx context.Context, endpoints []string, changes client.Settings, yes bool) (err error) {
	if a.client, err = client.Open(client.Options{Endpoints: endpoints}); err != nil {
		return err
	}
	defer func() { _ = a.client.Close() }()
	policy, err := a.client.Policy(ctx)
	if err == nil {
		_, err = a.admin().changeSettings(ctx, changes, policy.Retention, yes)
	}
	a.changed = false // the exit code describes how the cluster ended
	return err
}

func (a *app) runDev(ctx context.Context, options devcluster.Options, changes client.Settings, yes bool) error {
	options.Waiting = func(problem string) { a.notef("Still starting: %s", problem) }
	cluster, err := devcluster.Start(ctx, options)
	if ctx.Err() != nil && err != nil {
		return nil
	} else if saved, _ := devcluster.Saved(options.Dir); len(saved) == 0 && errors.Is(err, syscall.EADDRINUSE) {
		return fmt.Errorf("%w; choose another --port", err)
	} else if err != nil {
		return err
	}
	defer cluster.Stop()
	endpoints := cluster.Members()
	if changes != (client.Settings{}) {
		if err := a.changeDevSettings(ctx, endpoints, changes, yes); err != nil {
			return err
		}
	}
	a.printf("ready: %s at %s, with data in %s", text.Count(len(endpoints), "node"), strings.Join(endpoints, ","), options.Dir)
	a.printf("console: http://%s%s", endpoints[0], console.Path)
	if endpoints[0] != defaultEndpoint {
		a.notef("In another terminal: export EBB_ENDPOINTS=%s", strings.Join(endpoints, ","))
	}
	a.notef("Try: ebb put greeting hello. Ctrl-C stops the cluster.")

	// A node that dies is left dead, since killing one is a thing to try.
	for running := len(cluster.Endpoints()); running > 0; running-- {
		select {
		case <-ctx.Done():
			return nil
		case err := <-cluster.Crashes():
			a.notef("%v", err)
		}
	}
	return exitf(exitFailure, "every node has ended")
}
