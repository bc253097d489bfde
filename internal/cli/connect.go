package cli

import (
	"cmp"
	"context"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/transport"
)

// clientOptions returns what the shared flags and the environment say about the cluster.
func (a *app) clientOptions() (client.Options, error) {
	opts := client.Options{
		Endpoints: a.endpoints(), Timeout: a.timeout, Force: a.force,
		Tag: cmp.Or(a.tag, os.Getenv("EBB_TAG")), Token: os.Getenv("EBB_TOKEN"),
	}
	if a.timeout <= 0 {
		return opts, usagef("--timeout must be more than zero, such as 30s")
	}
	if len(opts.Endpoints) == 0 {
		return opts, usagef("--endpoints names no node; type addresses such as %s", defaultEndpoint)
	}
	if id := os.Getenv("EBB_CLUSTER"); id != "" {
		var err error
		if opts.Cluster, err = strconv.ParseUint(id, 16, 64); err != nil || opts.Cluster == 0 {
			return opts, usagef("EBB_CLUSTER is %q, which is not a cluster's id; ebb settings shows it", id)
		}
	}
	if path := a.ca(); path != "" {
		var err error
		if opts.TLS, err = transport.ClientTLS(path); err != nil {
			return opts, usagef("%w", err)
		}
	}
	if path := cmp.Or(a.tokenFile, os.Getenv("EBB_TOKEN_FILE")); path != "" {
		token, err := os.ReadFile(path)
		if err != nil {
			return opts, usagef("reading the token: %w", err)
		}
		if opts.Token = strings.TrimSpace(string(token)); opts.Token == "" {
			return opts, usagef("the token file %q is empty; an administrator makes a new token with ebb users token NAME", path)
		}
	}
	if opts.Token != "" && opts.TLS == nil {
		return opts, usagef("a token is sent only over TLS: give the cluster's ca.crt with --ca or EBB_CA")
	}
	return opts, nil
}

// ca returns the file of the cluster's CA certificate, or "" without TLS.
func (a *app) ca() string { return cmp.Or(a.caFile, os.Getenv("EBB_CA")) }

// connect returns a client, which dials when it is first used.
func (a *app) connect() (*client.Client, error) {
	opts, err := a.clientOptions()
	if err != nil {
		return nil, err
	}
	return client.Open(opts)
}

// connected adapts a command that uses a.client.
func (a *app) connected(run func(ctx context.Context, args []string) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, args []string) (err error) {
		if a.client, err = a.connect(); err != nil {
			return err
		}
		defer func() { _ = a.client.Close() }()
		ctx, erased := client.WatchErased(cmd.Context())
		defer func() { a.noteErased(erased()) }()
		return run(ctx, args)
	}
}

// command returns an ebb command line for the person to copy, aimed at the same cluster as this one.
func (a *app) command(args ...string) string {
	words := append([]string{"ebb"}, args...)
	for _, flag := range [][]string{{"--endpoints", a.endpointList}, {"--ca", a.caFile}, {"--token-file", a.tokenFile}} {
		if flag[1] != "" {
			words = append(words, flag...)
		}
	}
	return text.Command(words...)
}

// commandOn is command with a last argument that a user has named, and that may look like a flag.
func (a *app) commandOn(name string, args ...string) string {
	if strings.HasPrefix(name, "-") {
		return a.command(args...) + " -- " + text.Command(name)
	}
	return a.command(append(args, name)...)
}
