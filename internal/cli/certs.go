package cli

import (
	"errors"
	"net"
	"os"
	"path/filepath"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/serve/auth"
)

func init() { register(groupCluster, certsCommand) }

var hostPattern = regexp.MustCompile(`^(\*\.)?[[:alnum:]_]([[:alnum:]_.-]*[[:alnum:]])?$`)

func certsCommand(a *app) *cobra.Command {
	var (
		dir             string
		hosts           []string
		renew, newToken bool
		gateway         bool
	)
	cmd := &cobra.Command{
		Use:   "certs",
		Short: "Make a cluster's certificates and its first administrator's token",
		Long: `Make a cluster's certificate authority, its nodes' certificate, and the token of the user root.

  DIR/node/       copy this to every node, for ebb node --certs
  DIR/ca.crt      give this to every client, for --ca
  DIR/root.token  the first administrator's secret, for --token-file
  DIR/ca.key      needed only for --renew and --gateway; keep it off the nodes

Ebb's own nodes and clients accept the certificate at any address. Browsers, Prometheus and
etcd's clients check the address, so name those they will use in --hosts.`,
		Example: `  ebb certs --dir ebb-certs --hosts '*.db.example.com,10.0.0.1'
  ebb certs --dir ebb-certs --renew`,
		Args: arguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			for _, host := range hosts {
				if !hostPattern.MatchString(host) && net.ParseIP(host) == nil {
					return usagef("%q in --hosts is not a host name or an IP address; leave out any port", host)
				}
			}
			if gateway {
				return issueGatewayCerts(a, dir, hosts)
			}
			if renew || newToken {
				return a.admin().replaceCerts(dir, hosts, renew, newToken)
			}
			return a.admin().issueCerts(dir, hosts)
		},
	}
	flags := cmd.Flags()
	flags.StringVar(&dir, "dir", "ebb-certs", "the `folder` to write")
	flags.StringSliceVar(&hosts, "hosts", nil, "the nodes' host `names` and IP addresses, with commas")
	flags.BoolVar(&renew, "renew", false, "replace the nodes' key and certificate, adding any --hosts")
	flags.BoolVar(&newToken, "new-token", false, "replace root's token")
	flags.BoolVar(&gateway, "gateway", false, "make or renew DIR/gateway/, for ebb gateway --certs; it is valid on loopback, and at any --hosts")
	cmd.MarkFlagsMutuallyExclusive("gateway", "renew")
	cmd.MarkFlagsMutuallyExclusive("gateway", "new-token")
	_ = cmd.MarkFlagDirname("dir")
	return cmd
}

func (a adminCommands) issueCerts(dir string, hosts []string) error {
	if err := auth.Issue(dir, hosts); errors.Is(err, os.ErrExist) {
		return usagef("%s is not empty, and nothing was changed; use another --dir, or --renew or --new-token", dir)
	} else if err != nil {
		return err
	}
	a.done()
	node, ca, token := filepath.Join(dir, auth.NodeDir), filepath.Join(dir, auth.CAFile), filepath.Join(dir, auth.TokenFile)
	if a.json {
		return a.printJSON(map[string]string{"node": node, "ca": ca, "token_file": token})
	}
	a.printf("Made a cluster's credentials in %s.", dir)
	a.printf("Copy %s to every node, and start each with:\n  %s ...", node, text.Command("ebb", "node", "--certs", node))
	a.printf("Then, as root:\n  export EBB_CA=%s EBB_TOKEN_FILE=%s", text.Command(ca), text.Command(token))
	return nil
}

func (a adminCommands) replaceCerts(dir string, hosts []string, renew, newToken bool) (err error) {
	if len(hosts) > 0 && !renew {
		return usagef("--hosts needs --renew")
	}
	node := filepath.Join(dir, auth.NodeDir)
	if _, err := os.Stat(node); err != nil {
		return usagef("%s does not hold a cluster's credentials: %w", dir, err)
	}
	if renew {
		err = auth.Renew(dir, hosts)
	}
	if err == nil && newToken {
		err = auth.NewRootToken(dir)
	}
	if err != nil {
		return err
	}
	a.done()
	if a.json {
		return a.printJSON(map[string]string{"node": node})
	}
	a.printf("Copy %s to every node. Running nodes take it up within seconds.", node)
	return nil
}

func issueGatewayCerts(a *app, dir string, hosts []string) error {
	if _, err := os.Stat(filepath.Join(dir, auth.CAKeyFile)); err != nil {
		return usagef("%s does not hold a cluster's authority: %w", dir, err)
	}
	if err := auth.IssueGateway(dir, hosts); err != nil {
		return err
	}
	a.done()
	folder := filepath.Join(dir, auth.GatewayDir)
	if a.json {
		return a.printJSON(map[string]string{"gateway": folder})
	}
	a.printf("Copy %s to every gateway's host. Running gateways take it up within seconds.", folder)
	return nil
}
