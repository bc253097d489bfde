package cli

import (
	"cmp"
	"log/slog"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/serve/server"
)

func init() { register(groupCluster, gatewayCommand) }

func gatewayCommand(a *app) *cobra.Command {
	var (
		config   server.GatewayConfig
		memory   = sizeFlag(server.DefaultGatewayMemory)
		level    slog.Level
		lifeline bool
	)
	cmd := &cobra.Command{
		Use:   "gateway --endpoints ADDRESSES",
		Short: "Serve this host's programs over one connection to each node",
		Long: `Run a gateway in the foreground. It holds no data, and serves Go clients, HTTP and etcd's protocol on one port.
Each caller logs in with its own token, and the nodes check its rights.

A secure cluster's gateway needs --certs, from ebb certs --gateway, and the token of a user who has no rights.
SIGTERM lets the requests in progress finish, then stops it. It logs to standard error, as JSON with --json.`,
		Example: `  ebb gateway --endpoints 127.0.0.1:7100 --listen 127.0.0.1:7200
  ebb gateway --endpoints 10.0.0.1:7100,10.0.0.2:7100 --certs /etc/ebb/gateway --token-file /etc/ebb/gateway.token`,
		Args: arguments(0, 0),
		RunE: func(cmd *cobra.Command, _ []string) error {
			if config.Certs != "" {
				a.caFile = cmp.Or(a.caFile, filepath.Join(config.Certs, auth.CAFile))
			}
			opts, err := a.clientOptions()
			if err != nil {
				return err
			}
			config.Endpoints, config.Cluster, config.Token = opts.Endpoints, opts.Cluster, opts.Token
			config.Memory, config.Version, config.Logger = int64(memory), version(), a.logger(a.queueLog(), level)
			expectSupervisor()
			g, err := server.StartGateway(config)
			if err != nil {
				return err
			}
			return serveUntilStopped(cmd.Context(), g, a.stdin, lifeline)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&config.Listen, "listen", defaultEndpoint, "the `address` to listen on")
	flags.StringVar(&config.Certs, "certs", "", "the gateways' `folder` from ebb certs --gateway; turns on TLS and logins")
	flags.BoolVar(&config.Insecure, "insecure", false, "listen beyond loopback without TLS or logins")
	flags.Var(&memory, "memory", "the memory that the process aims to stay within")
	flags.TextVar(&level, "log-level", slog.LevelInfo, "the least `level` to log: debug, info, warn or error")
	flags.BoolVar(&lifeline, devcluster.LifelineFlag, false, "stop when standard input ends")
	_ = flags.MarkHidden(devcluster.LifelineFlag)
	_ = cmd.MarkFlagDirname("certs")
	return cmd
}
