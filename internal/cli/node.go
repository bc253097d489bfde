package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"log/slog"
	"os"
	"os/signal"
	"runtime/debug"
	"strconv"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/internal/cluster/node"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/serve/server"
)

func init() { register(groupCluster, nodeCommand) }

func nodeCommand(a *app) *cobra.Command {
	var (
		config   server.Config
		memory   = sizeFlag(server.DefaultMemory)
		level    slog.Level
		lifeline bool
		roots    backupRootsFlag
	)
	cmd := &cobra.Command{
		Use:   "node --data DIR --listen ADDRESS",
		Short: "Run one node",
		Long: `Run one node in the foreground. One port serves clients, other nodes, health checks and metrics.

A node with an empty folder joins the cluster of the nodes in --join, or waits for ebb init to start one.
Beyond loopback it needs --certs, from ebb certs. SIGTERM hands its leaderships over, then stops it. SIGHUP is ignored.
It logs to standard error, as JSON with --json.`,
		Example: `  ebb node --data n0 --listen 127.0.0.1:7100
  ebb node --data /var/lib/ebb --listen 10.0.0.4:7100 --join 10.0.0.1:7100 --zone a --certs /etc/ebb/node`,
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) (err error) {
			if config.Backups, err = roots.opener(); err != nil {
				return err
			}
			log := a.queueLog()
			config.Memory, config.Version, config.Logger = int64(memory), version(), a.logger(log, level)
			config.ThinSlices = os.Getenv(devcluster.ThinSlicesVariable) != ""
			config.Tuning.SmallChunks = os.Getenv(devcluster.SmallChunksVariable) != ""
			if delay := os.Getenv(devcluster.ReadDelayVariable); delay != "" {
				if config.Tuning.ReadDelay, err = time.ParseDuration(delay); err != nil {
					return usagef("%s: %w", devcluster.ReadDelayVariable, err)
				}
			}
			if rate := os.Getenv(devcluster.WriteRateVariable); rate != "" {
				if config.Tuning.WriteRate, err = strconv.ParseInt(rate, 10, 64); err != nil {
					return usagef("%s: %w", devcluster.WriteRateVariable, err)
				}
			}
			config.Fatal = func(err error) {
				var reason bytes.Buffer
				a.logger(&reason, slog.LevelError).Error("stopping at once", "error", err)
				log.End(reason.Bytes()) // other tasks run on until the exit
				if a.flushLog(); isSecondCopy(err) {
					os.Exit(exitUsage)
				}
				os.Exit(exitFailure)
			}
			return a.runNode(cmd.Context(), config, lifeline)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Dir, "data", "", "the `folder` for this node's data")
	flags.StringVar(&config.RunDir, "run-dir", "", "a `folder` on a tmpfs, by which the node rejoins after a crash (default: $RUNTIME_DIRECTORY, or one in /dev/shm)")
	flags.StringVar(&config.Listen, "listen", defaultEndpoint, "the `address` to listen on")
	flags.StringVar(&config.Advertise, "advertise", "", "the `address` that nodes and clients dial (default: the one listened on)")
	flags.StringSliceVar(&config.Join, "join", nil, "`addresses` of any other nodes, with commas")
	flags.StringVar(&config.Zone, "zone", "", "the `name` of what fails together, such as a rack; a range's replicas go in different zones")
	flags.StringVar(&config.Certs, "certs", "", "the nodes' `folder` from ebb certs; turns on TLS and logins")
	flags.BoolVar(&config.Insecure, "insecure", false, "listen beyond loopback without TLS or logins")
	roots.add(cmd)
	flags.Var(&memory, "memory", "the memory that the process aims to stay within")
	flags.BoolVar(&config.Tuning.Zstd, "zstd", false, "compress old data harder: less disk, and more CPU to read it")
	flags.TextVar(&level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	flags.BoolVar(&lifeline, devcluster.LifelineFlag, false, "stop when standard input ends")
	_ = flags.MarkHidden(devcluster.LifelineFlag)
	_ = cmd.MarkFlagDirname("data")
	_ = cmd.MarkFlagDirname("run-dir")
	_ = cmd.MarkFlagDirname("certs")
	return cmd
}

// isSecondCopy reports whether a node has given way to another copy of itself. It then ends with exitUsage, on which the shipped unit does not restart it.
func isSecondCopy(err error) bool {
	return errors.Is(err, node.ErrSuperseded) || errors.Is(err, node.ErrCopy)
}

func (a *app) runNode(ctx context.Context, config server.Config, lifeline bool) error {
	expectSupervisor()
	s, err := server.Start(config)
	if isSecondCopy(err) {
		return exitError{err, exitUsage}
	}
	if err != nil {
		return err
	}
	return serveUntilStopped(ctx, s, a.stdin, lifeline)
}

func expectSupervisor() {
	// A supervisor must tell a crash from a mistake in the flags, and Go's exit code for a panic is exitUsage. This makes it SIGABRT.
	debug.SetTraceback("crash")
	// It comes from a terminal that closes or a tool that rotates logs, and a supervisor would take it for a clean end.
	signal.Ignore(syscall.SIGHUP)
}

// process is a running node or gateway.
type process interface {
	Drain()
	Close() error
}

func serveUntilStopped(ctx context.Context, s process, stdin io.Reader, lifeline bool) error {
	cut := make(chan struct{})
	if lifeline {
		go func() {
			_, _ = io.Copy(io.Discard, stdin)
			close(cut)
		}()
	}
	select {
	case <-ctx.Done():
		s.Drain()
	case <-cut: // the whole cluster is stopping, so there is nobody to hand over to
	}
	return s.Close()
}
