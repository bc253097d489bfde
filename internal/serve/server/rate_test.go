//go:build integration

package server_test

import (
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/metadata"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/transport"
)

func TestAUsersRateHoldsInEveryProtocol(t *testing.T) {
	usesProcesses(t)
	certs := filepath.Join(t.TempDir(), "certs")
	ebb(t, nil, 0, "certs", "--dir", certs)
	trust, err := transport.ClientTLS(filepath.Join(certs, "ca.crt"))
	check(t, err)
	rootToken, err := os.ReadFile(filepath.Join(certs, "root.token"))
	check(t, err)
	admin := transport.Config{TLS: trust, Token: strings.TrimSpace(string(rootToken))}
	address := devtest.Start(t, devcluster.Options{
		Nodes: 1, Admin: admin, NodeArgs: func(int) []string { return []string{"--certs", filepath.Join(certs, "node")} },
	}).Endpoints()[0]
	users := func(code int, args ...string) string {
		t.Helper()
		env := []string{"EBB_ENDPOINTS=" + address, "EBB_CA=" + filepath.Join(certs, "ca.crt"), "EBB_TOKEN=" + admin.Token}
		stdout, stderr := ebb(t, env, code, append([]string{"users"}, args...)...)
		if code != 0 {
			return stderr
		}
		return strings.TrimSpace(stdout)
	}
	token := users(0, "add", "reports")
	for _, bad := range []string{"0", "1.5", "fast", "4294967296", ""} {
		wantText(t, users(2, "limit", "reports", bad), "is not a rate")
	}
	wantText(t, users(0, "limit", "reports", "10"), "at most 10 requests a second")
	wantText(t, users(0, "grant", "reports", "read,write", "--all", "--json"), `"rate":10`)

	db, key := open(t, client.Options{Endpoints: []string{address}, TLS: trust, Token: token}), []byte("k")
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(credentials.NewTLS(trust)))
	check(t, err)
	defer func() { _ = conn.Close() }()
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}
	defer web.CloseIdleConnections()
	// A slow machine only makes the calls take longer.
	isPaced := func(protocol string, call func() error) {
		began := time.Now()
		for range 8 {
			check(t, call())
		}
		if took := time.Since(began); took < 500*time.Millisecond {
			t.Errorf("by %s, eight calls took only %v", protocol, took)
		}
	}
	isPaced("Ebb's protocol", func() error {
		_, err := db.Put(t.Context(), key, nil)
		return err
	})
	isPaced("etcd's", func() error {
		_, err := etcd.NewKVClient(conn).Range(metadata.AppendToOutgoingContext(t.Context(), "token", token), &etcd.RangeRequest{Key: key})
		return err
	})
	isPaced("HTTP", func() error {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+address+"/v1/get?key=k", nil)
		check(t, err)
		req.Header.Set("Authorization", "Bearer "+token)
		resp, err := web.Do(req)
		check(t, err)
		if resp.StatusCode != http.StatusOK {
			err = errors.New(resp.Status)
		}
		return errors.Join(err, resp.Body.Close())
	})
	if shown := users(0, "limit", "reports", "none"); strings.Contains(shown, "at most") {
		t.Errorf("the limit is still there:\n%s", shown)
	}
}
