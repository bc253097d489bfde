//go:build integration

package server_test

import (
	"net/http"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// Whoever watches a node's replicas fall in a decommission reads its metrics to the end.
func TestRemovedNodeWithoutLoginsServesItsMetrics(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devcluster.Options{Nodes: 4})
	code := func(path string) int {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.Endpoints()[3]+path, nil)
		check(t, err)
		resp, err := http.DefaultClient.Do(req)
		check(t, err)
		check(t, resp.Body.Close())
		return resp.StatusCode
	}
	c, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	check(t, err)
	defer c.Close()
	check(t, c.SetNodeState(t.Context(), 4, client.Decommissioning))
	for end := time.Now().Add(time.Minute); code("/readyz") == http.StatusOK; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("the node was not removed")
		}
	}
	if got := code("/metrics"); got != http.StatusOK {
		t.Errorf("/metrics answers %d", got)
	}
}
