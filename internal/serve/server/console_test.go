//go:build integration

package server_test

import (
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
	"github.com/ebbkv/ebb/internal/ui/console"
)

// browser logs in to the console of a secure cluster, whose keys a/1 and b/1 went from "good" to "bad" after before.
type browser struct {
	root   *client.Client
	before string
	tokens map[string]string
	url    string
	http   *http.Client
	// endpoints has every node's. url is at the first.
	endpoints []string
}

func startConsole(t *testing.T, users ...client.User) *browser {
	usesProcesses(t)
	certs := filepath.Join(t.TempDir(), "certs")
	check(t, auth.Issue(certs, nil))
	trust, err := transport.ClientTLS(filepath.Join(certs, auth.CAFile))
	check(t, err)
	token, err := os.ReadFile(filepath.Join(certs, auth.TokenFile))
	check(t, err)
	b := &browser{tokens: map[string]string{auth.Root: strings.TrimSpace(string(token))}}
	cluster := devtest.Start(t, devcluster.Options{
		NodeArgs: func(int) []string { return []string{"--certs", filepath.Join(certs, auth.NodeDir)} },
		Admin:    transport.Config{TLS: trust, Token: b.tokens[auth.Root]},
	})
	b.url, b.http = "https://"+cluster.Endpoints()[0]+console.Path, &http.Client{Transport: &http.Transport{TLSClientConfig: trust.Clone(), ForceAttemptHTTP2: true}}
	b.endpoints = cluster.Endpoints()
	t.Cleanup(b.http.CloseIdleConnections)
	b.root = open(t, client.Options{Endpoints: cluster.Endpoints(), TLS: trust, Token: b.tokens[auth.Root]})
	for _, u := range users {
		b.tokens[u.Name] = client.NewToken()
		check(t, b.root.PutUser(t.Context(), u, b.tokens[u.Name]))
	}
	for _, value := range []string{"good", "bad"} {
		result, err := b.root.Txn(t.Context(), client.Txn{Then: []client.Write{client.Put([]byte("a/1"), []byte(value+"-a")), client.Put([]byte("b/1"), []byte(value+"-b"))}})
		check(t, err)
		b.before = (result.At - 1).String()
	}
	return b
}

// visit returns the page for a method and an address, in which T stands for the time before the damage.
func (b *browser) visit(t *testing.T, user, request string, headers ...string) string {
	t.Helper()
	method, address, _ := strings.Cut(request, " ")
	req, err := http.NewRequest(method, b.url+strings.ReplaceAll(address, "=T", "="+b.before), nil)
	check(t, err)
	req.SetBasicAuth(user, b.tokens[user])
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := b.http.Do(req)
	check(t, err)
	defer resp.Body.Close()
	wantText(t, resp.Header.Get("Content-Security-Policy"), "frame-ancestors 'none'")
	page, err := io.ReadAll(resp.Body)
	check(t, err)
	return string(page)
}

func (b *browser) wantRewinds(t *testing.T, want int) {
	t.Helper()
	got := 0
	for _, err := range b.root.Rewinds(t.Context()) {
		check(t, err)
		got++
	}
	if got != want {
		t.Fatalf("there are %d rewinds, want %d", got, want)
	}
}

const startRewind = "POST rewinds?prefix=a/&at=T&nonce=1&reason=secret&confirm=a/"

func userWith(name, prefix string, rights ...client.Right) client.User {
	return client.User{Name: name, Grants: []client.Grant{{Prefix: []byte(prefix), Rights: rights}}}
}

func TestConsoleHasTheUsersRights(t *testing.T) {
	b := startConsole(t,
		userWith("reader", "a/", client.CanRead), userWith("historian", "a/", client.CanReadHistory),
		userWith("support", "a/", client.CanReadHistory, client.CanRewind), userWith("stranger", "b/", client.CanAdmin))
	wantText(t, b.visit(t, "support", startRewind), "by <bdi>support")
	_, err := b.root.WaitRewind(t.Context(), 1, nil)
	check(t, err)

	ranks := []string{"stranger", "reader", "historian", "support", auth.Root}
	for _, test := range []struct{ request, least, want string }{
		{"GET data?prefix=a/", "reader", "good-a"},
		{"GET key?key=a/1", "reader", "good-a"},
		{"GET key?key=a/1", "historian", "bad-a"},
		{"GET data?prefix=a/&at=T", "historian", "good-a"},
		{"GET ?prefix=a/", "historian", "2 writes"},
		{"GET diff?prefix=a/&at=-1h", "historian", "good-a"},
		{"GET rewind?undo=1", "historian", "bad-a"},
		{"GET rewind?prefix=a/&at=-1h", "historian", "good-a"},
		{"GET rewind/keys?undo=1", "historian", "bad-a"},
		{"GET rewinds/1", "historian", "secret"},
		{"GET rewinds/1?keys=1", "historian", "bad-a"},
		{"GET rewinds/1/progress", "historian", `"running":false`},
		{"POST rewinds/1/cancel", "support", "That is not possible now"},
		{startRewind, "support", "secret"},
		{"POST rewinds?undo=1&nonce=1&reason=hidden&confirm=undo+1", "support", "hidden"},
		{"GET data", auth.Root, "bad-b"},
		{"GET health", auth.Root, "Closed lag"},
	} {
		allowed := false
		for _, user := range ranks {
			allowed = allowed || user == test.least
			page := b.visit(t, user, test.request)
			if strings.Contains(page, test.want) != allowed || !allowed && !strings.Contains(page, "You do not have the right") {
				t.Errorf("%s by %s: allowed is %v, and the page is\n%s", test.request, user, allowed, page)
			}
		}
	}
	for user, want := range map[string]bool{"stranger": false, "reader": false, "historian": true} {
		if got := strings.Contains(b.visit(t, user, "GET rewinds"), "secret"); got != want {
			t.Errorf("%s sees the rewind in the log: %v", user, got)
		}
	}
}

func TestConsoleStartsARewindOnlyWhenMeantAndOnlyOnce(t *testing.T) {
	b := startConsole(t)
	for _, test := range []struct{ from, to, want string }{
		{"confirm=a/", "confirm=a", "type a/ to confirm"},
		{"reason=secret", "reason=+", "give a reason"},
		{"nonce=1", "", "from its preview"},
		{"prefix=a/", "prefix=", "say which keys"},
		{"prefix=a/", "prefix=" + url.QueryEscape(`""`), "the prefix is empty"},
		{"prefix=a/", "prefix=a/&all=1", "not both"},
		{"prefix=a/", "prefix=a/&tag=" + url.QueryEscape(`""`), "without a tag"},
		{"at=T", "at=-5m", "what time"},
		{"at=T", "at=%zz", "damaged"},
		{"at=T", "at=1000000000000000", "before this cluster began"},
	} {
		wantText(t, b.visit(t, auth.Root, strings.Replace(startRewind, test.from, test.to, 1)), test.want)
	}
	wantText(t, b.visit(t, auth.Root, "GET data", "Sec-Fetch-Site", "same-site"), "may only link")
	b.wantRewinds(t, 0)
	for range 2 {
		wantText(t, b.visit(t, auth.Root, startRewind), "Rewind 1")
	}
	b.wantRewinds(t, 1)
}

func TestConsolePreviewPinsUntilItIsConfirmed(t *testing.T) {
	b := startConsole(t, userWith("support", "a/", client.CanReadHistory, client.CanRewind))
	wantPins := func(want ...string) {
		t.Helper()
		policy, err := b.root.Policy(t.Context())
		check(t, err)
		var got []string
		for _, pin := range policy.Pins {
			if strings.HasPrefix(pin.Name, "preview/console-") && pin.Expires != 0 {
				got = append(got, pin.At.String())
			}
		}
		if !slices.Equal(got, want) {
			t.Fatalf("previews pin %v, want %v", got, want)
		}
	}
	for range 2 {
		wantText(t, b.visit(t, "support", "GET rewind?prefix=a/&at=T&tag="), "is pinned until")
		wantPins(b.before)
	}
	wantText(t, b.visit(t, "support", startRewind), "Rewind 1")
	wantPins()
}

func TestConsoleOffersARewindThatChangesNoKey(t *testing.T) {
	b := startConsole(t)
	_, err := b.root.Txn(t.Context(), client.Txn{Tag: "erasure", Then: []client.Write{client.DeleteSpan(client.Prefix([]byte("a/none/")))}})
	check(t, err)
	wantText(t, b.visit(t, auth.Root, "GET rewind?prefix=a/&at=T&tag=erasure"), "Rewind 1 transaction</button>")
}
