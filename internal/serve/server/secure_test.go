//go:build integration

package server_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/transport"
)

// TestSecureCluster follows docs/security.md.
func TestSecureCluster(t *testing.T) {
	usesProcesses(t)
	certs := filepath.Join(t.TempDir(), "certs")
	ebb(t, nil, 0, "certs", "--dir", certs)
	ebb(t, nil, 2, "certs", "--dir", certs)
	trust, err := transport.ClientTLS(filepath.Join(certs, "ca.crt"))
	check(t, err)
	rootToken, err := os.ReadFile(filepath.Join(certs, "root.token"))
	check(t, err)
	tokens := map[string]string{"root": strings.TrimSpace(string(rootToken))}
	cluster := devtest.Start(t, devcluster.Options{
		SplitKeys: [][]byte{[]byte("a/2"), []byte("a/3")},
		NodeArgs:  func(int) []string { return []string{"--certs", filepath.Join(certs, "node"), "--log-level", "debug"} },
		Admin:     transport.Config{TLS: trust, Token: tokens["root"]},
	})
	as := func(user string, code int, args ...string) string {
		t.Helper()
		stdout, stderr := ebb(t, []string{
			"EBB_ENDPOINTS=" + strings.Join(cluster.Endpoints(), ","), "EBB_CA=" + filepath.Join(certs, "ca.crt"), "EBB_TOKEN=" + tokens[user],
		}, code, args...)
		if code != 0 {
			return stderr
		}
		return strings.TrimSpace(stdout)
	}
	for user, rights := range map[string]string{"billing": "read,write", "support": "history,rewind"} {
		tokens[user] = as("root", 0, "users", "add", user)
		as("root", 0, "users", "grant", user, rights, "--prefix", "a/")
	}
	as("root", 2, "users", "add", "billing")
	as("root", 2, "users", "revoke", "billing", "read", "--prefix", "a/1")
	wantText(t, as("root", 0, "users", "--json"), `{"grants":[{"prefix":"a/","rights":["read","write"]}],"name":"billing"}`)
	wantText(t, as("nobody", 1, "get", "a/1"), "needs a token")

	for _, key := range []string{"a/1", "a/2", "a/3"} {
		as("billing", 0, "put", key, "good")
	}
	_, before, _ := strings.Cut(strings.TrimSuffix(as("billing", 0, "now", "--json"), `"}`), `"at":"`)
	before, _, _ = strings.Cut(before, `"`)
	as("billing", 0, "put", "a/2", "bad")

	t.Log("reading across ranges needs no right to history, and gives none")
	for _, args := range [][]string{{"scan", "--prefix", "a/"}, {"get", "a/1", "a/2", "a/3"}, {"export", "--prefix", "a/"}} {
		wantText(t, as("billing", 0, args...), "bad")
	}
	for _, args := range [][]string{
		{"get", "a/2", "--as-of", before}, {"history", "a/2"}, {"rewind", "--prefix", "a/", "--to", before, "--yes"},
		{"put", "b/1", "x"}, {"scan", "--prefix", "a"}, {"status"}, {"users"},
	} {
		wantText(t, as("billing", 1, args...), `user "billing" does not have`)
	}

	t.Log("support rewinds within its prefix, under its own name")
	for _, args := range [][]string{
		{"put", "a/1", "x"}, {"diff", "--range", "a/..b/", "--from", before}, {"rewind", "--prefix", "a/", "--prefix", "b/", "--to", before, "--yes"},
	} {
		wantText(t, as("support", 1, args...), `user "support" does not have`)
	}
	as("support", 0, "rewind", "--prefix", "a/", "--to", before, "--yes")
	wantText(t, as("billing", 0, "get", "a/2"), "good")
	wantText(t, as("support", 0, "rewinds", "--json"), `"user":"support"`)
	if seen := as("billing", 0, "rewinds", "--json"); seen != "" {
		t.Errorf("billing sees the rewind: %s", seen)
	}
	as("billing", 1, "undo", "1", "--yes")
	as("support", 0, "undo", "1", "--yes")

	t.Log("a restarted node knows the users, and a revocation reaches an open connection")
	billing := open(t, client.Options{Endpoints: cluster.Endpoints(), TLS: trust, Token: tokens["billing"]})
	check(t, cluster.Restart(1))
	read, err := billing.Txn(t.Context(), client.Txn{Then: []client.Write{client.Put([]byte("a/1"), nil)}, Reads: []client.Span{client.Prefix([]byte("a/"))}})
	check(t, err)
	if rows, err := read.Reads.Collect(); err != nil || len(rows) != 3 {
		t.Errorf("a transaction's reads: %v, %v", rows, err)
	}
	t.Log("an update may lose races for a key that its user can only read")
	tokens["clerk"] = as("root", 0, "users", "add", "clerk")
	as("root", 0, "users", "grant", "clerk", "read", "--prefix", "a/")
	as("root", 0, "users", "grant", "clerk", "write", "--prefix", "c/")
	clerk, runs := open(t, client.Options{Endpoints: cluster.Endpoints(), TLS: trust, Token: tokens["clerk"]}), 0
	_, err = clerk.Update(t.Context(), [][]byte{[]byte("a/1")}, func([]client.Version) ([]client.Write, error) {
		if runs++; runs == 1 {
			as("billing", 0, "put", "a/1", "changed")
		}
		return []client.Write{client.Put([]byte("c/1"), nil)}, nil
	})
	if err != nil || runs != 2 {
		t.Errorf("after %d runs: %v", runs, err)
	}

	as("root", 0, "users", "remove", "billing")
	for deadline := time.Now().Add(20 * time.Second); !errors.Is(err, client.ErrUnauthenticated); time.Sleep(20 * time.Millisecond) {
		if _, err = billing.Get(t.Context(), []byte("a/1")); time.Now().After(deadline) {
			t.Fatalf("a removed user still gets %v", err)
		}
	}

	for i := range cluster.Endpoints() {
		log, err := os.ReadFile(cluster.LogFile(i))
		check(t, err)
		for user, token := range tokens {
			if strings.Contains(string(log), token) {
				t.Errorf("node %d logged the token of %s", i, user)
			}
		}
	}
}

// Two nodes restart under a new authority. They serve only once they have heard from the third, which started under the old one.
func TestRunningNodeDialsPeersOfARenewedAuthority(t *testing.T) {
	usesProcesses(t)
	folder := t.TempDir()
	issue := func(name string) transport.Config {
		certs := filepath.Join(folder, name)
		ebb(t, nil, 0, "certs", "--dir", certs)
		trust, err := transport.ClientTLS(filepath.Join(certs, "ca.crt"))
		check(t, err)
		token, err := os.ReadFile(filepath.Join(certs, "root.token"))
		check(t, err)
		return transport.Config{TLS: trust, Token: strings.TrimSpace(string(token))}
	}
	old, next, live := issue("old"), issue("next"), filepath.Join(folder, "old", "node")
	cluster := devtest.Start(t, devcluster.Options{NodeArgs: func(int) []string { return []string{"--certs", live} }, Admin: old})
	check(t, os.RemoveAll(live))
	check(t, os.Rename(filepath.Join(folder, "next", "node"), live))
	check(t, cluster.Restart(1))
	check(t, cluster.Restart(2))
	c := open(t, client.Options{Endpoints: cluster.Endpoints(), TLS: next.TLS, Token: next.Token, Timeout: 30 * time.Second})
	_, err := c.Put(t.Context(), []byte("k"), nil)
	check(t, err)
}
