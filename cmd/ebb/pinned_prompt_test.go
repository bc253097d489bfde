package main

import (
	"io"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// Only the damage is pinned, so the left key has lost its history. The pin is released while a preview waits to be confirmed.
func TestAPreviewHoldsAPinnedRepairThatLeavesKeys(t *testing.T) {
	t.Parallel()
	for name, preview := range map[string]func(t *testing.T, endpoints []string, to string){
		"client": func(t *testing.T, endpoints []string, to string) {
			c, err := client.Open(client.Options{Endpoints: endpoints})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { c.Close() })
			at, _ := strconv.ParseInt(to, 10, 64)
			p, err := c.Preview(t.Context(), client.RewindPlan{
				Spans: []client.Span{client.Prefix([]byte("inv/"))}, Leave: []client.Span{client.Prefix([]byte("log/"))}, To: client.Timestamp(at), OnlyTag: "bad",
			})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(p.Close)
		},
		"console": func(t *testing.T, endpoints []string, to string) {
			resp, err := http.Get("http://" + endpoints[0] + "/console/rewind?prefix=inv/&tag=bad&leave=log/&at=" + to)
			if err != nil {
				t.Fatal(err)
			}
			defer resp.Body.Close()
			if page, err := io.ReadAll(resp.Body); !strings.Contains(string(page), "pinned until") {
				t.Fatalf("the page says nothing of a pin (%v):\n%s", err, page)
			}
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
			s.run("ebb rewind --prefix inv/ --leave log/ --only-tag bad --to %s --yes; ebb get inv/1 | grep -x good", to)
		})
	}
}
