//go:build integration

package server_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
	"github.com/ebbkv/ebb/internal/ui/console"
)

// Each caller has a loopback address of its own, which is no node's.
func TestAuditLogNamesTheCallerThroughEveryProtocol(t *testing.T) {
	usesProcesses(t)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	certs := filepath.Join(t.TempDir(), "certs")
	check(t, auth.Issue(certs, nil))
	trust, err := transport.ClientTLS(filepath.Join(certs, auth.CAFile))
	check(t, err)
	file, err := os.ReadFile(filepath.Join(certs, auth.TokenFile))
	check(t, err)
	rootToken, support, auditor := strings.TrimSpace(string(file)), client.NewToken(), client.NewToken()
	cluster := devtest.Start(t, devcluster.Options{
		Nodes:    3,
		NodeArgs: func(int) []string { return []string{"--certs", filepath.Join(certs, auth.NodeDir)} },
		Admin:    transport.Config{TLS: trust, Token: rootToken},
	})
	door := cluster.Endpoints()[2]
	as := func(token string) []string {
		return []string{"EBB_ENDPOINTS=" + door, "EBB_CA=" + filepath.Join(certs, auth.CAFile), "EBB_TOKEN=" + token}
	}
	root := open(t, client.Options{Endpoints: cluster.Endpoints(), TLS: trust, Token: rootToken})
	check(t, root.AddUser(ctx, userWith("support", "a/", client.CanAdmin), support))
	check(t, root.AddUser(ctx, client.User{Name: "auditor"}, auditor))
	ebb(t, as(rootToken), 0, "users", "grant", "auditor", "audit", "--all", "--reason", "by command")
	good, err := root.Txn(ctx, client.Txn{Then: []client.Write{client.Put([]byte("a/private"), []byte("private"))}})
	check(t, err)
	_, err = root.Put(ctx, []byte("a/private"), nil)
	check(t, err)

	// The native client reaches one node, which passes its calls on. It also lies about its address.
	pool := transport.NewPool(transport.Config{TLS: trust, Token: support, Source: net.IPv4(127, 0, 9, 1)})
	defer pool.Close()
	native := client.Over(sched.Real, tunnel{pool, door}, client.Options{Endpoints: []string{tunnelEnd}})
	lying := route.WithSource(client.WithReason(ctx, "by client"), &pb.Source{Address: "invented"})
	check(t, native.Split(lying, []byte("a/m")))
	_, err = native.GetAt(lying, []byte("a/private"), good.At)
	check(t, err)
	for _, err := range native.AuditLog(lying, client.AuditOptions{}) {
		if !errors.Is(err, client.ErrDenied) {
			t.Fatalf("an administrator of some keys listed the log: %v", err)
		}
	}
	ask := func(req *pb.Request) *pb.Response {
		answer := make(chan *pb.Response, 1)
		req.TimeoutMs = 60_000
		pool.Send(door, req, func(resp *pb.Response) { answer <- resp })
		return <-answer
	}
	hello := ask(&pb.Request{Op: &pb.Request_Hello{Hello: &pb.Hello{}}}).GetHello()
	pin := &pb.PutPin{Pin: &pb.Pin{Name: "relayed", At: int64(good.At), Spans: []*pb.Span{{Start: []byte("a/"), End: []byte("a0")}}}, NoWait: true}
	if resp := ask(&pb.Request{Relay: true, Cluster: hello.Cluster, Node: hello.Node.Id%3 + 1, User: "root", Reason: "by relay", Op: &pb.Request_PutPin{PutPin: pin}}); resp.Error != nil {
		t.Fatal(resp.Error)
	}

	dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 9, 2)}}
	browser := &http.Client{Transport: &http.Transport{TLSClientConfig: trust.Clone(), DialContext: dialer.DialContext}}
	defer browser.CloseIdleConnections()
	visit := func(token, method, path, body string, want int) []byte {
		req, err := http.NewRequestWithContext(ctx, method, "https://"+door+path, strings.NewReader(body))
		check(t, err)
		req.Header = http.Header{"Authorization": {"Bearer " + token}, "Content-Type": {"application/json"}, "X-Forwarded-For": {"invented"}, "Ebb-Reason": {"by header"}}
		resp, err := browser.Do(req)
		check(t, err)
		defer resp.Body.Close()
		answer, err := io.ReadAll(resp.Body)
		if err != nil || resp.StatusCode != want {
			t.Fatalf("%s %s: %s %s %v", method, path, resp.Status, answer, err)
		}
		return answer
	}
	visit(support, "GET", "/v1/history?key=a/private", "", http.StatusOK)
	visit(support, "GET", "/v1/history?key=b/private", "", http.StatusForbidden)
	visit("private", "GET", "/v1/audit", "", http.StatusUnauthorized)
	visit(support, "POST", console.Path+"rewinds?prefix=a/&nonce=1&reason=by+form&confirm=a/&at="+good.At.String(), "", http.StatusOK)
	_, err = root.WaitRewind(ctx, 1, nil)
	check(t, err)
	visit(support, "DELETE", "/v1/pins?name=relayed", "", http.StatusOK)

	conn, err := grpc.NewClient(door, grpc.WithTransportCredentials(credentials.NewTLS(trust)), grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
		return (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 9, 3)}}).DialContext(ctx, "tcp", address)
	}))
	check(t, err)
	defer conn.Close()
	kv, loggedIn := etcd.NewKVClient(conn), metadata.AppendToOutgoingContext(ctx, "token", support)
	_, err = kv.Range(loggedIn, &etcd.RangeRequest{Key: []byte("a/private"), Revision: int64(good.At)})
	check(t, err)
	if _, err = kv.Put(loggedIn, &etcd.PutRequest{Key: []byte("b/private")}); err == nil {
		t.Fatal("a put without the right succeeded")
	}
	visit(support, "POST", "/v1/erasures", `{"spans":[{"prefix":"a/"}],"reason":"by body"}`, http.StatusOK)

	wanted := []string{
		"root 127.0.0.1 native init ",
		"root 127.0.0.1 native user change by command",
		"support 127.0.9.1 native split by client",
		"support 127.0.9.1 native pin add by relay",
		"support 127.0.9.1 native read ",
		"support 127.0.9.1 native denied ",
		"support 127.0.9.2 http read ",
		"support 127.0.9.2 http denied ",
		" 127.0.9.2 http login refused ",
		"support 127.0.9.2 console rewind started by form",
		"support   rewind committed ",
		"support 127.0.9.2 http pin release by header",
		"support 127.0.9.2 http erase by body",
		"support 127.0.9.3 etcd read ",
		"support 127.0.9.3 etcd denied ",
	}
	for missing := wanted; len(missing) > 0; time.Sleep(200 * time.Millisecond) {
		missing = slices.Clone(wanted)
		for e, err := range root.AuditLog(ctx, client.AuditOptions{}) {
			if err != nil {
				t.Fatalf("still waiting for %q: %v", wanted, err)
			}
			missing = slices.DeleteFunc(missing, func(w string) bool {
				return w == strings.Join([]string{e.User, e.Address, e.Via, e.Action, e.Reason}, " ")
			})
		}
		wanted = missing
	}

	table, _ := ebb(t, as(auditor), 0, "audit", "--since", "-7d")
	t.Log("\n" + table)
	wantText(t, table, `"auditor", grant audit:""`)
	for _, secret := range []string{"private", "invented", support, auditor, rootToken} {
		if strings.Contains(table, secret) {
			t.Errorf("the log holds %q", secret)
		}
	}
	lines, _ := ebb(t, as(auditor), 0, "audit", "--json", "--changes", "--user", "support")
	var paged strings.Builder
	for cursor := ""; ; {
		var page struct {
			Items  []json.RawMessage
			Cursor string
		}
		check(t, json.Unmarshal(visit(auditor, "GET", "/v1/audit?since=-7d&changes_only=true&user=support&limit=4"+cursor, "", http.StatusOK), &page))
		for _, item := range page.Items {
			fmt.Fprintf(&paged, "%s\n", item)
		}
		if cursor = "&cursor=" + page.Cursor; page.Cursor == "" {
			break
		}
	}
	if paged.String() != lines || strings.Count(lines, "\n") != 6 {
		t.Errorf("the command lists\n%s\nand HTTP\n%s", lines, &paged)
	}
}
