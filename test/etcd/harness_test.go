// Package etcd_test runs unchanged etcd clients against clusters of real processes, and compares
// Ebb's answers with etcd's. It is a module of its own so that Ebb does not depend on them.
package etcd_test

import (
	"context"
	"crypto/tls"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

// splitKeys put a/1 to a/9 in four ranges, and the keys from b on in two more.
var splitKeys = [][]byte{[]byte("a/3"), []byte("a/5"), []byte("a/7"), []byte("b"), []byte("c")}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// patient returns a context that only a hang exhausts. etcd's client waits for ever without one.
func patient(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	t.Cleanup(cancel)
	return ctx
}

type cluster struct {
	*devcluster.Cluster
	gateway *devcluster.Gateway
	// These are set if the cluster has logins.
	caFile, rootToken string
	trust             *tls.Config
}

func start(t testing.TB, args ...string) *cluster {
	return &cluster{Cluster: devtest.Start(t, devcluster.Options{SplitKeys: splitKeys, NodeArgs: func(int) []string { return args }})}
}

// issue makes the credentials of a cluster, and returns the folder that its nodes need.
func issue(t testing.TB) (*cluster, string) {
	dir := filepath.Join(t.TempDir(), "certs")
	check(t, auth.Issue(dir, []string{"127.0.0.1", "localhost"}))
	c := &cluster{caFile: filepath.Join(dir, auth.CAFile)}
	c.rootToken = strings.TrimSpace(string(must(os.ReadFile(filepath.Join(dir, auth.TokenFile)))))
	c.trust = must(transport.ClientTLS(c.caFile))
	return c, filepath.Join(dir, auth.NodeDir)
}

func startSecure(t testing.TB) *cluster {
	c, certs := issue(t)
	c.Cluster = devtest.Start(t, devcluster.Options{
		SplitKeys: splitKeys,
		NodeArgs:  func(int) []string { return []string{"--certs", certs} },
		Admin:     transport.Config{TLS: c.trust, Token: c.rootToken},
	})
	return c
}

// native returns Ebb's own client, as root.
func (c *cluster) native(t testing.TB) *client.Client {
	db := must(client.Open(client.Options{Endpoints: c.Endpoints(), TLS: c.trust, Token: c.rootToken}))
	t.Cleanup(func() { _ = db.Close() })
	return db
}

// connect returns etcd's client. It uses every node unless config names some.
func (c *cluster) connect(t testing.TB, config clientv3.Config) *clientv3.Client {
	t.Helper()
	if config.Endpoints == nil {
		config.Endpoints = c.Endpoints()
	}
	config.TLS, config.Logger = c.trust, zap.NewNop()
	kv, err := clientv3.New(config)
	check(t, err)
	t.Cleanup(func() { _ = kv.Close() })
	return kv
}

// dial returns a bare connection, which retries nothing and leaves errors as they come.
func dial(t testing.TB, address string, options ...grpc.DialOption) *grpc.ClientConn {
	conn := must(grpc.NewClient(address, append([]grpc.DialOption{grpc.WithTransportCredentials(insecure.NewCredentials())}, options...)...))
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}
