package server

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/cluster/audit"
	"github.com/ebbkv/ebb/internal/cluster/node"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/serve/etcdapi"
	"github.com/ebbkv/ebb/internal/transport"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// stubNode leads the meta range, has one user whose token is "reader", and answers with the asker's name.
type stubNode struct{}

func (stubNode) Handle(req *pb.Request, done func(*pb.Response)) {
	resp := &pb.Response{Id: req.Id, Clock: 2, Result: &pb.Response_Job{Job: &pb.Job{User: req.User}}}
	switch req.Op.(type) {
	case *pb.Request_Lookup:
		resp.Result = &pb.Response_Lookup{Lookup: &pb.LookupResult{Cluster: 1, Meta: &pb.Route{Leader: 1}, Retention: 1}}
	case *pb.Request_GetStatus:
		resp.Result = &pb.Response_Status{Status: new(pb.Status)}
	case *pb.Request_ListChecks:
		resp.Result = &pb.Response_Checks{Checks: &pb.CheckList{Checks: []*pb.CheckStatus{{Check: &pb.Check{Name: "tax"}}}}}
	case *pb.Request_ListFeeds:
		resp.Result = &pb.Response_Feeds{Feeds: &pb.FeedList{Feeds: []*pb.Feed{{Name: "warehouse"}}}}
	case *pb.Request_ListBackupJobs:
		resp.Result = &pb.Response_BackupJobs{BackupJobs: &pb.BackupJobs{Jobs: []*pb.BackupJob{{Url: "file:///backups"}}}}
	}
	done(resp)
}

func (stubNode) DeliverLarge(context.Context, *pb.Packet) {}

func (stubNode) Deliver(*pb.Packet)                   {}
func (stubNode) Router() *route.Router                { return nil }
func (stubNode) Policy() *pb.Policy                   { return nil }
func (stubNode) Erasures() keys.Erasures              { return keys.Erasures{} }
func (stubNode) HearKeepers(context.Context)          {}
func (stubNode) AuditLog() *audit.Log                 { return nil }
func (stubNode) Left() error                          { return nil }
func (stubNode) RecordsReadAt() int64                 { return 0 }
func (stubNode) CutOff() bool                         { return false }
func (stubNode) UsersStanding() (grants, denies bool) { return true, true }
func (stubNode) Ready() bool                          { return true }
func (stubNode) CaughtUp() bool                       { return true }

func (stubNode) Users() []*pb.User {
	hash := sha256.Sum256([]byte("reader"))
	return []*pb.User{{Name: "ann", TokenHash: hash[:], Grants: []*pb.Grant{{Prefix: []byte("a/"), Rights: []pb.Grant_Right{pb.Grant_READ}}}}}
}

func (stubNode) Status(context.Context) (*pb.NodeStatus, error) {
	return &pb.NodeStatus{Node: &pb.Node{Id: 1}, Store: &pb.StoreState{Earliest: 1}}, nil
}

func (stubNode) Timings() ([]prometheus.Collector, *budget.Report) { return new(node.Node).Timings() }

// credentialSet is the output of `ebb certs`.
type credentialSet struct {
	dir    string
	certs  *auth.Certs
	client *tls.Config
}

func issue(t *testing.T) credentialSet {
	dir := filepath.Join(t.TempDir(), "certs")
	if err := auth.Issue(dir, nil); err != nil {
		t.Fatal(err)
	}
	return credentialSet{dir, must(auth.LoadCerts(filepath.Join(dir, auth.NodeDir))), must(transport.ClientTLS(filepath.Join(dir, auth.CAFile)))}
}

func (c credentialSet) rootToken() string {
	return strings.TrimSpace(string(must(os.ReadFile(filepath.Join(c.dir, auth.TokenFile)))))
}

func startFront(t *testing.T, certs *auth.Certs) *front {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	peers := transport.Config{Node: true}
	if certs != nil {
		peers.TLS = certs.ClientTLS()
	}
	pool := transport.NewPool(peers)
	t.Cleanup(pool.Close)
	f := openFront(listener, frontConfig{
		node: stubNode{}, peers: pool, address: listener.Addr().String(), certs: certs,
		memory: 64 << 20, loopback: true, logger: slog.New(slog.DiscardHandler),
	})
	t.Cleanup(f.close)
	return f
}

// caller is some credentials, and the narrowest audience that they are in.
type caller struct {
	name   string
	config transport.Config
	rank   audience
}

// nobody is the rank of a caller whose TLS handshake fails.
const nobody = anyone + 1

func callers(t *testing.T, ours credentialSet) []caller {
	theirs := issue(t)
	foreignNode := theirs.certs.ClientTLS()
	foreignNode.RootCAs = ours.client.RootCAs
	return []caller{
		{"a node", transport.Config{TLS: ours.certs.ClientTLS()}, nodes},
		{"root", transport.Config{TLS: ours.client, Token: ours.rootToken()}, administrators},
		{"root, claiming to be a node", transport.Config{TLS: ours.client, Token: ours.rootToken(), Node: true}, administrators},
		{"a reader", transport.Config{TLS: ours.client, Token: "reader"}, users},
		{"no token", transport.Config{TLS: ours.client}, anyoneOverTLS},
		{"another cluster's root", transport.Config{TLS: ours.client, Token: theirs.rootToken()}, anyoneOverTLS},
		{"root without TLS", transport.Config{Token: ours.rootToken()}, anyone},
		{"another cluster's node", transport.Config{TLS: foreignNode}, nobody},
	}
}

// tryRPC sends one empty message, and reports whether the method's own code was reached.
func (c caller) tryRPC(t *testing.T, address, method string) bool {
	security := insecure.NewCredentials()
	if c.config.TLS != nil {
		security = credentials.NewTLS(c.config.TLS)
	}
	conn := must(grpc.NewClient(address, grpc.WithTransportCredentials(security)))
	defer conn.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "token", c.config.Token)
	stream, err := conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, method)
	if err != nil {
		return false
	}
	_ = stream.SendMsg(new(emptypb.Empty))
	err = stream.RecvMsg(new(emptypb.Empty))
	if code := status.Code(err); c.rank == nobody {
		return code != codes.Unavailable
	}
	for _, refusal := range []error{auth.ErrNoTLS, auth.ErrNoToken, auth.ErrBadToken, auth.ErrNotANode} {
		if want := status.Convert(etcdapi.Refusal(refusal)); status.Code(err) == want.Code() && status.Convert(err).Message() == want.Message() {
			return false
		}
	}
	return true
}

func TestEveryRPCRefusesWhoItShould(t *testing.T) {
	want := map[string]audience{
		etcd.KV_Range_FullMethodName:           users,
		etcd.KV_Put_FullMethodName:             users,
		etcd.KV_DeleteRange_FullMethodName:     users,
		etcd.KV_Txn_FullMethodName:             users,
		etcd.KV_Compact_FullMethodName:         administrators,
		etcd.Watch_Watch_FullMethodName:        users,
		etcd.Cluster_MemberList_FullMethodName: users,
		etcd.Maintenance_Status_FullMethodName: users,
		etcd.Maintenance_Alarm_FullMethodName:  users,
		etcd.Auth_Authenticate_FullMethodName:  anyoneOverTLS,
	}
	ours := issue(t)
	f, everyone := startFront(t, ours.certs), callers(t, ours)
	for service, info := range f.rpc.GetServiceInfo() {
		for _, m := range info.Methods {
			method := "/" + service + "/" + m.Name
			audience, listed := want[method]
			if _, ruled := rpcRules[method]; !ruled || !listed {
				t.Errorf("%s needs a rule, and a line in this test", method)
				continue
			}
			for _, c := range everyone {
				if got := c.tryRPC(t, f.address, method); got != (c.rank <= audience) {
					t.Errorf("%s by %s: admitted=%v", method, c.name, got)
				}
			}
		}
	}
}

// fetch returns the status and body of a request, or 0 if there is no answer.
func (c caller) fetch(method, address, path string, change func(*http.Request)) (int, string) {
	scheme := "http://"
	if c.config.TLS != nil {
		scheme = "https://"
	}
	req := must(http.NewRequest(method, scheme+address+path, nil))
	req.Header.Set("Authorization", "Bearer "+c.config.Token)
	if change != nil {
		change(req)
	}
	client := http.Client{Transport: &http.Transport{TLSClientConfig: c.config.TLS.Clone(), ForceAttemptHTTP2: true, DisableKeepAlives: true}}
	resp, err := client.Do(req)
	if err != nil {
		return 0, ""
	}
	defer resp.Body.Close()
	return resp.StatusCode, string(must(io.ReadAll(resp.Body)))
}

func TestEveryRouteRefusesWhoItShould(t *testing.T) {
	want := map[string]audience{
		"GET /healthz":             anyone,
		"GET /readyz":              anyone,
		"GET /metrics":             users,
		"GET /debug/pprof/":        administrators,
		"GET /debug/pprof/profile": administrators,
		"GET /debug/pprof/trace":   administrators,

		"GET /{$}":                           users,
		"GET /console/{$}":                   users,
		"GET /console/data":                  users,
		"GET /console/key":                   users,
		"GET /console/diff":                  users,
		"GET /console/totals":                users,
		"GET /console/transactions":          users,
		"GET /console/rewind":                users,
		"GET /console/rewind/keys":           users,
		"GET /console/rewind/ticked":         users,
		"POST /console/rewind/file":          users,
		"POST /console/rewinds":              users,
		"GET /console/rewinds":               users,
		"GET /console/rewinds/{id}":          users,
		"GET /console/rewinds/{id}/progress": users,
		"POST /console/rewinds/{id}/cancel":  users,
		"GET /console/rewind/transactions":   users,
		"GET /console/lookup":                users,
		"POST /console/indexes":              users,
		"POST /console/indexes/drop":         users,
		"GET /console/checks":                users,
		"POST /console/checks/clear":         users,
		"GET /console/checks/new":            users,
		"GET /console/checks/repair":         users,
		"POST /console/checks":               users,
		"POST /console/checks/remove":        users,
		"GET /console/counters":              users,
		"POST /console/counters":             users,
		"GET /console/fix":                   users,
		"GET /console/fix/keys":              users,
		"POST /console/fixes":                users,
		"GET /console/freezes":               users,
		"POST /console/freezes":              users,
		"POST /console/freezes/release":      users,
		"GET /console/health":                users,
		"GET /console/static/{file}":         users,
	}
	ours := issue(t)
	f, everyone := startFront(t, ours.certs), callers(t, ours)
	for _, route := range f.webRoutes() {
		audience, listed := want[route.pattern]
		if !listed {
			t.Errorf("%s needs a line in this test", route.pattern)
			continue
		}
		method, path, _ := strings.Cut(route.pattern, " ")
		// The stub has no data, so the console gets parameters that it turns down at once.
		path = strings.NewReplacer("{$}", "", "{id}", "x", "{file}", "console.js").Replace(path) + "?seconds=1&at=x&from=x&counter=+"
		for _, c := range everyone {
			code, body := c.fetch(method, f.address, path, nil)
			// A page that names a missing right was reached. TestConsoleHasTheUsersRights covers those.
			refused := code == 0 || code == http.StatusUnauthorized || code == http.StatusForbidden && !strings.HasPrefix(body, "<!doctype html>")
			if refused == (c.rank <= audience) {
				t.Errorf("%s by %s: status %d", route.pattern, c.name, code)
			}
		}
	}
	browser := caller{config: transport.Config{TLS: ours.client}}
	for name, want := range map[string]int{"ann": http.StatusOK, auth.Root: http.StatusUnauthorized} {
		if code, _ := browser.fetch(http.MethodGet, f.address, "/metrics", func(r *http.Request) { r.SetBasicAuth(name, "reader") }); code != want {
			t.Errorf("as %s with ann's token: status %d", name, code)
		}
	}
}

func TestLoopbackNodeRefusesOtherHostNames(t *testing.T) {
	f := startFront(t, nil)
	for host, want := range map[string]int{f.address: http.StatusOK, "localhost:1": http.StatusOK, "site.example": http.StatusForbidden} {
		if code, _ := (caller{}).fetch(http.MethodGet, f.address, "/metrics", func(r *http.Request) { r.Host = host }); code != want {
			t.Errorf("for the host %s: status %d", host, code)
		}
	}
}

func TestConsoleWithoutLoginsRefusesOtherHostNamesEvenBeyondLoopback(t *testing.T) {
	f := &front{frontConfig: frontConfig{address: "db1:7100"}, guard: auth.NewGuard(nil, nil)}
	for _, route := range f.consoleRoutes() {
		answer := httptest.NewRecorder()
		route.handler.ServeHTTP(answer, httptest.NewRequest(http.MethodGet, "http://site.example:7100/", nil))
		if answer.Code != http.StatusForbidden {
			t.Errorf("%s: status %d", route.pattern, answer.Code)
		}
	}
	if err := f.checkHost("db1:7100"); err != nil {
		t.Error(err)
	}
}

// get reads a key through a network, in the name "forged", waiting out a machine too busy to connect at once.
func get(network route.Network, address, key string) *pb.Response {
	answer := make(chan *pb.Response, 1)
	for deadline := time.Now().Add(10 * time.Second); ; time.Sleep(10 * time.Millisecond) {
		req := &pb.Request{User: "forged", Op: &pb.Request_Get{Get: &pb.Get{Keys: [][]byte{[]byte(key)}}}}
		network.Send(address, req, func(resp *pb.Response) { answer <- resp })
		if resp := <-answer; resp.Error.GetCode() != pb.Code_UNREACHABLE || time.Now().After(deadline) {
			return resp
		}
	}
}

func getWith(config transport.Config, address, key string) *pb.Response {
	pool := transport.NewPool(config)
	defer pool.Close()
	return get(pool, address, key)
}

func TestClientsAreToldWhatIsWrong(t *testing.T) {
	ours := issue(t)
	secure, plain := startFront(t, ours.certs).address, startFront(t, nil).address
	for _, test := range []struct {
		address string
		config  transport.Config
		want    string
	}{
		{secure, transport.Config{Token: "reader"}, "needs TLS"},
		{secure, transport.Config{TLS: ours.client}, "needs a token"},
		{secure, transport.Config{TLS: ours.client, Token: "guess"}, "not valid"},
		{secure, transport.Config{TLS: issue(t).client, Token: "reader"}, "unknown authority"},
		{plain, transport.Config{TLS: ours.client, Token: "reader"}, "does not use TLS"},
	} {
		if err := getWith(test.config, test.address, "a/1").Error; err.GetCode() != pb.Code_UNAUTHENTICATED || !strings.Contains(err.Message, test.want) {
			t.Errorf("got %v %q, want %q", err.GetCode(), err.GetMessage(), test.want)
		}
	}
	if name := getWith(transport.Config{}, plain, "a/1").GetJob().GetUser(); name != "forged" {
		t.Errorf("without logins the client's own name became %q", name)
	}
}

func TestUsersRightsHoldOnTheWireAndInProcess(t *testing.T) {
	ours := issue(t)
	f := startFront(t, ours.certs)
	pool := transport.NewPool(transport.Config{TLS: ours.client, Token: "reader"})
	defer pool.Close()
	for _, network := range []route.Network{pool, f.networkFor(must(f.guard.Login(new(tls.ConnectionState), "reader")))} {
		for _, padding := range []string{"", strings.Repeat("x", 100<<10)} { // in a frame, and in chunks
			if resp := get(network, f.address, "a/"+padding); resp.GetJob().GetUser() != "ann" {
				t.Errorf("%T: got %v", network, resp)
			}
			if resp := get(network, f.address, "b/"+padding); resp.Error.GetCode() != pb.Code_DENIED {
				t.Errorf("%T: got %v", network, resp)
			}
		}
	}
}

func TestCredentialsAreReplacedWithoutARestart(t *testing.T) {
	ours := issue(t)
	f := startFront(t, ours.certs)
	pool := transport.NewPool(transport.Config{TLS: ours.client, Token: ours.rootToken()})
	defer pool.Close()
	if err := get(pool, f.address, "k").Error; err != nil {
		t.Fatal(err)
	}
	if auth.Renew(ours.dir, []string{"db.example"}) != nil || auth.NewRootToken(ours.dir) != nil {
		t.Fatal("cannot replace the credentials")
	}
	for deadline := time.Now().Add(20 * time.Second); get(pool, f.address, "k").Error.GetCode() != pb.Code_UNAUTHENTICATED; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the old token still works on its open stream")
		}
	}
	byName := ours.client.Clone()
	byName.ServerName = "db.example"
	if err := getWith(transport.Config{TLS: byName, Token: ours.rootToken()}, f.address, "k").Error; err != nil {
		t.Error(err)
	}
}

func TestAnAuthorityIsReplacedWithoutARestart(t *testing.T) {
	ours, next := issue(t), issue(t)
	f := startFront(t, ours.certs)
	asNode := transport.Config{TLS: ours.certs.ClientTLS(), Roots: ours.certs.Roots}
	for _, file := range must(os.ReadDir(filepath.Join(next.dir, auth.NodeDir))) {
		if err := os.Rename(filepath.Join(next.dir, auth.NodeDir, file.Name()), filepath.Join(ours.dir, auth.NodeDir, file.Name())); err != nil {
			t.Fatal(err)
		}
	}
	if err := ours.certs.Reload(); err != nil {
		t.Fatal(err)
	}
	for name, config := range map[string]transport.Config{"a client": {TLS: next.client, Token: next.rootToken()}, "a node": asNode} {
		if err := getWith(config, f.address, "k").Error; err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAlertsAndTheManualNameRealMetrics(t *testing.T) {
	ours := issue(t)
	reader := caller{config: transport.Config{TLS: ours.client, Token: "reader"}}
	_, page := reader.fetch(http.MethodGet, startFront(t, ours.certs).address, "/metrics", nil)
	metric := regexp.MustCompile(`\bebb_[a-z_]+`)
	manual := string(must(os.ReadFile("../../../docs/monitoring.md")))
	for _, name := range metric.FindAllString(manual+string(must(os.ReadFile("../../../deploy/alerts.yml"))), -1) {
		if !strings.Contains(page, "# TYPE "+name+" ") {
			t.Errorf("no node reports %s", name)
		}
	}
	for _, line := range regexp.MustCompile(`# TYPE (ebb_[a-z_]+)`).FindAllStringSubmatch(page, -1) {
		if name := line[1]; !strings.Contains(manual, name) {
			t.Errorf("docs/monitoring.md does not list %s", name)
		}
	}
}
