//go:build integration

package main

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

func holdPreview(t *testing.T, endpoints []string, plan client.RewindPlan) {
	c, err := client.Open(client.Options{Endpoints: endpoints})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	p, err := c.Preview(t.Context(), plan)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
}

func holdConsolePreview(t *testing.T, endpoints []string, query string) {
	resp, err := http.Get("http://" + endpoints[0] + "/console/rewind?" + query)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if page, err := io.ReadAll(resp.Body); !strings.Contains(string(page), "pinned until") {
		t.Fatalf("the page says nothing of a pin (%v):\n%s", err, page)
	}
}

// Only the damage is pinned, so the left key has lost its history. The pin is released while a preview waits to be confirmed.
func TestAPreviewHoldsAPinnedRepairThatLeavesKeys(t *testing.T) {
	t.Parallel()
	for name, preview := range map[string]func(t *testing.T, endpoints []string, to string){
		"client": func(t *testing.T, endpoints []string, to string) {
			at, _ := strconv.ParseInt(to, 10, 64)
			holdPreview(t, endpoints, client.RewindPlan{
				Spans: []client.Span{client.Prefix([]byte("inv/"))}, Leave: []client.Span{client.Prefix([]byte("log/"))}, To: client.Timestamp(at), OnlyTag: "bad",
			})
		},
		"console": func(t *testing.T, endpoints []string, to string) {
			holdConsolePreview(t, endpoints, "prefix=inv/&tag=bad&leave=log/&nocounters=1&at="+to)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, cluster := startCluster(t)
			s.run("ebb put inv/1 good; ebb pin add damage --prefix inv/")
			to := s.now()
			s.run("ebb txn --tag bad put inv/1 bad put log/1 sent")
			after := s.now()
			s.run("ebb retention 3s --yes")
			s.awaitExpiry(after)
			preview(t, cluster.Endpoints(), to)
			s.run("ebb pin release damage; ebb put inv/2 later")
			s.awaitExpiry(s.now())
			s.run("ebb rewind --prefix inv/ --leave log/ --no-counters --only-tag bad --to %s --yes; ebb get inv/1 | grep -x good", to)
		})
	}
}

// These previews need the history of pinned keys that are not their own. The pin is released while they wait to be confirmed.
func TestAPreviewHoldsThePinsThatItSearches(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"client", "console"} {
		preview := func(t *testing.T, endpoints []string, plan client.RewindPlan, query string) {
			if how == "client" {
				holdPreview(t, endpoints, plan)
			} else {
				holdConsolePreview(t, endpoints, query)
			}
		}
		t.Run(how+" undo", func(t *testing.T) {
			t.Parallel()
			s, cluster := startCluster(t)
			before, commit := s.rewindBesideATenant()
			s.run("ebb pin add damage --prefix a/ --at $((%s - 1))", commit)
			s.outliveOtherTenant(before)
			preview(t, cluster.Endpoints(), client.RewindPlan{Undo: 1}, "undo=1")
			s.run("ebb pin release damage")
			if err := s.undoOnceCollected(); err != nil {
				t.Error(err)
			}
		})
		t.Run(how+" leave", func(t *testing.T) {
			t.Parallel()
			s, cluster := startCluster(t)
			s.run("ebb put inv/1 good; ebb pin add damage --prefix inv/ --prefix pay/")
			to := s.now()
			s.run("ebb txn --tag bad put inv/1 bad put log/1 sent; ebb retention 3s --yes")
			s.awaitExpiry(s.now())
			at, _ := strconv.ParseInt(to, 10, 64)
			preview(t, cluster.Endpoints(), client.RewindPlan{
				Spans: []client.Span{client.Prefix([]byte("inv/"))}, Leave: []client.Span{client.Prefix([]byte("log/"))}, To: client.Timestamp(at), OnlyTag: "bad",
			}, "prefix=inv/&tag=bad&leave=log/&nocounters=1&at="+to)
			s.run("ebb pin release damage; ebb put pay/1 later")
			s.awaitExpiry(s.now())
			s.run("ebb scan --prefix pay/ --as-of %s", to)
		})
	}
}
