package etcd_test

import (
	"os"
	"path/filepath"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/serve/auth"
)

// throughGateway makes a new gateway the cluster's only endpoint.
func (c *cluster) throughGateway(t *testing.T) *cluster {
	var flags []string
	if c.trust != nil {
		dir, token, tokenFile := filepath.Dir(c.caFile), client.NewToken(), filepath.Join(t.TempDir(), "token")
		check(t, auth.IssueGateway(dir, nil))
		check(t, os.WriteFile(tokenFile, []byte(token), 0o600))
		check(t, c.native(t).AddUser(patient(t), client.User{Name: "gateway"}, token))
		flags, c.trust.ServerName = []string{"--certs", filepath.Join(dir, auth.GatewayDir), "--token-file", tokenFile}, "127.0.0.1"
	}
	c.gateway = must(c.AddGateway(flags...))
	check(t, c.gateway.AwaitReady(patient(t)))
	return c
}

// Endpoints returns the gateway's address if there is one, and otherwise the nodes'.
func (c *cluster) Endpoints() []string {
	if c.gateway != nil {
		return []string{c.gateway.Address}
	}
	return c.Cluster.Endpoints()
}

func TestGatewayKeepsEachCallersRights(t *testing.T) {
	c := startSecure(t).throughGateway(t)
	t.Run("watching", func(t *testing.T) { testWatchRights(t, c) })
	t.Run("strangers", func(t *testing.T) { testStrangers(t, c) })
	t.Run("each operation", func(t *testing.T) { testOperations(t, c) })
	t.Run("logging in", func(t *testing.T) { testLogin(t, c) })
	t.Run("a right holds as soon as it is granted", func(t *testing.T) {
		ctx, kv := patient(t), c.login(t, "newcomer", client.CanRead)
		must(kv.Get(ctx, "a/1"))
		must(c.native(t).Grant(ctx, "newcomer", client.Grant{Prefix: []byte("b"), Rights: []client.Right{client.CanWrite, client.CanReadHistory}}))
		watch := watching(t, kv, "b2")
		must(kv.Put(ctx, "b2", "v"))
		wantEvents(t, watch, "CREATE b2 >v")
	})
	t.Run("it lists only itself", func(t *testing.T) {
		members := must(c.connect(t, clientv3.Config{Username: "root", Password: c.rootToken}).MemberList(patient(t))).Members
		if len(members) != 1 || members[0].ClientURLs[0] != "https://"+c.gateway.Address {
			t.Errorf("got %v", members)
		}
	})
}

func TestGatewayCompactsARevisionFromBeforeAnErasure(t *testing.T) {
	testRevisionBeforeErasure(t, start(t).throughGateway(t))
}
