//go:build integration

package server_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/transport"
)

// tunnel reaches one node, under another name, and nothing else.
type tunnel struct {
	pool *transport.Pool
	to   string
}

const tunnelEnd = "tunnel:7100"

func (t tunnel) Send(address string, req *pb.Request, done func(*pb.Response)) {
	if address != tunnelEnd {
		done(pb.Failure(pb.Errorf(pb.Code_UNREACHABLE, "there is no route to %s", address)))
		return
	}
	t.pool.Send(t.to, req, done)
}

func TestOneForwardedPortServesWithTheUsersRights(t *testing.T) {
	usesProcesses(t)
	certs := filepath.Join(t.TempDir(), "certs")
	ebb(t, nil, 0, "certs", "--dir", certs)
	trust, err := transport.ClientTLS(filepath.Join(certs, "ca.crt"))
	check(t, err)
	rootToken, err := os.ReadFile(filepath.Join(certs, "root.token"))
	check(t, err)
	key := func(i int) []byte { return fmt.Appendf(nil, "a/%d", i) }
	cluster := devtest.Start(t, devcluster.Options{
		Nodes: 4, SplitKeys: [][]byte{key(1), key(2), key(3), key(4), key(5), key(6), key(7)},
		NodeArgs: func(int) []string { return []string{"--certs", filepath.Join(certs, "node")} },
		Admin:    transport.Config{TLS: trust, Token: strings.TrimSpace(string(rootToken))},
	})
	through := func(token string) *client.Client {
		pool := transport.NewPool(transport.Config{TLS: trust, Token: token})
		t.Cleanup(pool.Close)
		return client.Over(sched.Real, tunnel{pool, cluster.Endpoints()[3]}, client.Options{Endpoints: []string{tunnelEnd}})
	}
	denied := func(what string, err error) {
		t.Helper()
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("%s: got %v", what, err)
		}
	}
	ctx, root, token, all := t.Context(), through(strings.TrimSpace(string(rootToken))), client.NewToken(), []client.Span{client.Prefix([]byte("a/"))}
	writing := client.Grant{Prefix: []byte("a/"), Rights: []client.Right{client.CanWrite}}
	check(t, root.AddUser(ctx, client.User{Name: "billing", Grants: []client.Grant{writing, {Prefix: []byte("a/"), Rights: []client.Right{client.CanRead}}}}, token))
	before, err := root.Now(ctx)
	check(t, err)

	billing := through(token)
	for i := range 8 {
		_, err := billing.Put(ctx, key(i), make([]byte, 100<<10*i))
		check(t, err)
		if v, err := root.Get(ctx, key(i)); err != nil || v.User != "billing" {
			t.Errorf("%s was written by %q: %v", key(i), v.User, err)
		}
		_, err = billing.GetAt(ctx, key(i), before)
		denied("reading the past", err)
	}
	if rows, err := billing.Scan(ctx, all, client.ScanOptions{}).Collect(); len(rows) != 8 {
		t.Errorf("a scan under a permit found %d rows: %v", len(rows), err)
	}
	_, err = root.Pin(ctx, "hold", all, before, time.Hour)
	check(t, err)
	denied("releasing another's pin", billing.Unpin(ctx, "hold"))
	supportToken := client.NewToken()
	check(t, root.AddUser(ctx, client.User{Name: "support", Grants: []client.Grant{{Prefix: []byte("a/"), Rights: []client.Right{client.CanReadHistory}}}}, supportToken))
	support := through(supportToken)
	_, err = support.Pin(ctx, "own", all, before, time.Hour)
	check(t, err)
	_, err = support.Pin(ctx, "hold", all, before, 2*time.Hour)
	denied("renewing another's pin", err)
	_, err = root.Revoke(ctx, "billing", writing)
	check(t, err)
	for i := range 8 {
		_, err := billing.Put(ctx, key(i), nil)
		denied("writing after the revocation", err)
	}
	// The front door of the relay looks into some requests itself, before and after it passes them on.
	pool := transport.NewPool(transport.Config{TLS: trust, Token: strings.TrimSpace(string(rootToken))})
	defer pool.Close()
	ask := func(req *pb.Request) *pb.Response {
		answer := make(chan *pb.Response, 1)
		req.TimeoutMs = 10_000
		pool.Send(cluster.Endpoints()[3], req, func(resp *pb.Response) { answer <- resp })
		return <-answer
	}
	hello := ask(&pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}).GetHello()
	other := hello.GetNode().GetId()%4 + 1
	if resp := ask(&pb.Request{Relay: true, Cluster: hello.GetCluster(), Node: other, Op: &pb.Request_GetRewind{GetRewind: &pb.GetRewind{Id: 9}}}); resp.Error.GetCode() != pb.Code_NOT_FOUND {
		t.Errorf("a relayed question about a rewind got %v", resp)
	}
	_, err = root.Rewind(ctx, client.RewindPlan{Spans: all, To: before})
	check(t, err)
	if n, _, err := root.Count(ctx, all, client.Current); n != 0 || err != nil {
		t.Errorf("the rewind left %d keys: %v", n, err)
	}
}
