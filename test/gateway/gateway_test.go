//go:build integration

package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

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

// host is a secure cluster and a gateway to it.
type host struct {
	*devcluster.Cluster
	gateway   *devcluster.Gateway
	certs     string
	trust     *tls.Config
	root      *client.Client
	rootToken string
}

func start(t testing.TB) *host {
	options := devcluster.Options{SplitKeys: [][]byte{[]byte("a/3"), []byte("a/6"), []byte("b")}}
	h := &host{certs: filepath.Dir(devtest.Secure(t, &options))}
	h.Cluster, h.trust, h.rootToken = devtest.Start(t, options), options.Admin.TLS, options.Admin.Token
	h.root = h.open(t, h.rootToken, h.Endpoints()...)
	check(t, auth.IssueGateway(h.certs, nil))
	h.gateway = h.addGateway(t, h.addUser(t, "gateway"))
	check(t, h.gateway.AwaitReady(t.Context()))
	return h
}

func (h *host) addGateway(t testing.TB, token string) *devcluster.Gateway {
	file := filepath.Join(t.TempDir(), "token")
	check(t, os.WriteFile(file, []byte(token), 0o600))
	return must(h.AddGateway("--certs", filepath.Join(h.certs, auth.GatewayDir), "--token-file", file))
}

// addUser returns the token of a new user with some rights over a/.
func (h *host) addUser(t testing.TB, name string, rights ...client.Right) string {
	user, token := client.User{Name: name}, client.NewToken()
	if len(rights) > 0 {
		user.Grants = []client.Grant{{Prefix: []byte("a/"), Rights: rights}}
	}
	check(t, h.root.AddUser(t.Context(), user, token))
	return token
}

func (h *host) open(t testing.TB, token string, endpoints ...string) *client.Client {
	db := must(client.Open(client.Options{Endpoints: endpoints, TLS: h.trust, Token: token, Timeout: time.Minute}))
	t.Cleanup(func() { _ = db.Close() })
	return db
}

func (h *host) curl(t testing.TB, token, address, path, body string) (status int, answer string) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	req := must(http.NewRequestWithContext(t.Context(), method, "https://"+address+path, strings.NewReader(body)))
	req.Header.Set("Authorization", "Bearer "+token)
	resp, err := (&http.Transport{TLSClientConfig: &tls.Config{RootCAs: h.trust.RootCAs}, DisableKeepAlives: true}).RoundTrip(req)
	check(t, err)
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
}

func (h *host) metric(t testing.TB, address, name string) float64 {
	_, page := h.curl(t, h.rootToken, address, "/metrics", "")
	return must(strconv.ParseFloat(regexp.MustCompile(`(?m)^` + name + ` (\S+)`).FindStringSubmatch(page)[1], 64))
}

func (h *host) nodesConnections(t testing.TB) (n float64) {
	for _, address := range h.Endpoints() {
		n += h.metric(t, address, "ebb_connections")
	}
	return n
}

// writeAll makes one call to each range of a/, and one across them.
func writeAll(ctx context.Context, db *client.Client, value []byte) (err error) {
	var all []client.Write
	for _, key := range []string{"a/1", "a/4", "a/7"} {
		_, failure := db.Put(ctx, []byte(key), value)
		all, err = append(all, client.Put([]byte(key), value)), errors.Join(err, failure)
	}
	_, failure := db.Batch(ctx, all)
	return errors.Join(err, failure)
}

func eventually(t testing.TB, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("%s never happened", what)
		}
	}
}

var everyA = []client.Span{client.Prefix([]byte("a/"))}

func TestGateway(t *testing.T) {
	h := start(t)
	for _, test := range []struct {
		name string
		run  func(*testing.T)
	}{
		{"callers share its connections", h.testSharing},
		{"each caller has its own rights", h.testRights},
		{"HTTP", h.testHTTP},
		{"feeds and large writes", h.testFeed},
		{"its credentials are no node's", h.testCredentials},
		{"Go clients go round it while it is away", h.testAbsence},
	} {
		t.Run(test.name, test.run)
	}
}

func (h *host) testSharing(t *testing.T) {
	const clients = 40
	tokens := []string{h.addUser(t, "one", client.CanWrite), h.addUser(t, "two", client.CanWrite)}
	before := h.nodesConnections(t)
	for i := range clients {
		check(t, writeAll(t.Context(), h.open(t, tokens[i%2], h.gateway.Address), nil))
	}
	if more := h.nodesConnections(t) - before; more >= clients/2 { // nodes also dial each other for transactions
		t.Errorf("%d clients cost the nodes %v connections", clients, more)
	}
}

func (h *host) testRights(t *testing.T) {
	ctx, key := t.Context(), []byte("a/1")
	clerk, reader := h.open(t, h.addUser(t, "clerk", client.CanWrite), h.gateway.Address), h.open(t, h.addUser(t, "reader", client.CanRead), h.gateway.Address)
	check(t, writeAll(ctx, clerk, []byte("v")))
	v, err := reader.Get(ctx, key)
	if n, _, countErr := reader.Count(ctx, everyA, client.Current); v.User != "clerk" || n != 3 || errors.Join(err, countErr) != nil {
		t.Errorf("read %+v and %d keys: %v, %v", v, n, err, countErr)
	}
	_, past := reader.GetAt(ctx, key, v.At-1)
	_, write := reader.Put(ctx, key, nil)
	_, read := clerk.Get(ctx, key)
	for _, err := range []error{past, write, read} {
		if !errors.Is(err, client.ErrDenied) {
			t.Errorf("got %v, and not a denial", err)
		}
	}
	check(t, h.root.DropUser(ctx, "clerk"))
	_, revoked := clerk.Put(ctx, key, nil)
	_, stranger := h.open(t, client.NewToken(), h.gateway.Address).Get(ctx, key)
	if !errors.Is(revoked, client.ErrUnauthenticated) || !errors.Is(stranger, client.ErrUnauthenticated) {
		t.Errorf("a removed user got %v, and a stranger %v", revoked, stranger)
	}
}

func (h *host) testHTTP(t *testing.T) {
	token := h.addUser(t, "web", client.CanRead, client.CanWrite)
	for _, c := range []struct {
		token, path, body string
		status            int
		want              string
	}{
		{token, "/v1/txn", `{"then": [{"put": "a/2", "value": "by web"}]}`, 200, `"at"`},
		{token, "/v1/scan?prefix=a/", "", 200, "by web"},
		{token, "/v1/get?key=b", "", 403, `\"web\"`},
		{client.NewToken(), "/v1/get?key=a/2", "", 401, "unauthenticated"},
		{token, "/debug/pprof/", "", 403, "admin"},
	} {
		if status, answer := h.curl(t, c.token, h.gateway.Address, c.path, c.body); status != c.status || !strings.Contains(answer, c.want) {
			t.Errorf("%s: %d %s", c.path, status, answer)
		}
	}
}

func (h *host) testFeed(t *testing.T) {
	ctx, db := t.Context(), h.open(t, h.addUser(t, "archive", client.CanReadHistory, client.CanWrite), h.gateway.Address)
	from, value := must(db.Now(ctx)), bytes.Repeat([]byte("0123456789"), 100_000)
	var writes []client.Write
	for i := range 9 {
		writes = append(writes, client.Put(fmt.Appendf(nil, "a/%d/large", i), value))
	}
	whole := 0
	for event, err := range db.Feed(ctx, everyA, client.FeedOptions{From: from, Until: must(db.Batch(ctx, writes))}) {
		check(t, err)
		for _, w := range event.Writes {
			if bytes.Equal(w.After.Value, value) {
				whole++
			}
		}
	}
	if whole != len(writes) {
		t.Errorf("the feed had %d of %d values", whole, len(writes))
	}
}

func (h *host) testCredentials(t *testing.T) {
	folder := filepath.Join(h.certs, auth.GatewayDir)
	cert := must(tls.LoadX509KeyPair(filepath.Join(folder, "gateway.crt"), filepath.Join(folder, "gateway.key")))
	hello := func(config transport.Config, address string) *pb.Error {
		pool, answer := transport.NewPool(config), make(chan *pb.Response, 1)
		defer pool.Close()
		pool.Send(address, &pb.Request{TimeoutMs: 30_000, Op: &pb.Request_Hello{Hello: new(pb.Hello)}}, func(resp *pb.Response) { answer <- resp })
		return (<-answer).Error
	}
	posing := h.trust.Clone()
	posing.Certificates = []tls.Certificate{cert}
	if hello(transport.Config{TLS: posing, Node: true}, h.Endpoints()[0]) == nil {
		t.Error("a node took the gateway's certificate for a node's")
	}
	if e := hello(transport.Config{TLS: h.trust, Node: true, Token: h.rootToken}, h.gateway.Address); !strings.Contains(e.GetMessage(), "certificate") {
		t.Errorf("a node that dialled the gateway got %v", e)
	}

	elsewhere := tls.NewListener(must(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.2:0")), &tls.Config{Certificates: []tls.Certificate{cert}})
	defer elsewhere.Close()
	go func() {
		for conn, err := elsewhere.Accept(); err == nil; conn, err = elsewhere.Accept() {
			_, _ = conn.Read(make([]byte, 1))
			_ = conn.Close()
		}
	}()
	if e := hello(transport.Config{TLS: h.trust, Token: h.rootToken}, elsewhere.Addr().String()); !strings.Contains(e.GetMessage(), "certificate") {
		t.Errorf("a client that met the gateway's certificate on another host got %v", e)
	}

	mighty := h.addGateway(t, h.rootToken)
	eventually(t, "the refusal of a token with rights", func() bool { return bytes.Contains(must(os.ReadFile(mighty.LogFile)), []byte("who has rights")) })
	if status, _ := h.curl(t, "", mighty.Address, "/readyz", ""); status != http.StatusServiceUnavailable {
		t.Errorf("a gateway with root's token answers /readyz with %d", status)
	}
}

func (h *host) testAbsence(t *testing.T) {
	ctx, db := t.Context(), h.open(t, h.rootToken, h.gateway.Address)
	adds := int64(0)
	add := func() {
		t.Helper()
		sum, _, err := db.Add(ctx, []byte("a/count"), 1)
		if adds++; err != nil || sum != adds {
			t.Fatalf("add %d made %d: %v", adds, sum, err)
		}
	}
	restart := func() { check(t, h.gateway.Restart()) }
	for _, away := range [][2]func(){{h.gateway.Kill, restart}, {h.gateway.Pause, h.gateway.Resume}, {h.gateway.Terminate, restart}} {
		add()
		away[0]()
		add()
		away[1]()
		check(t, h.gateway.AwaitReady(ctx))
		eventually(t, "the client's return to the gateway", func() bool {
			const calls = 100
			before := h.metric(t, h.gateway.Address, "ebb_gateway_requests_total")
			for range calls {
				add()
			}
			return h.metric(t, h.gateway.Address, "ebb_gateway_requests_total") >= before+calls
		})
	}
}
