//go:build integration

package httpapi_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestRequestForAnotherClusterIsRefused(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	id, err := a.db.ClusterID(t.Context())
	check(t, err)
	own := fmt.Sprintf("%016x", id)
	refusal := a.want(a.do("POST", "/v1/txn", addOne, fmt.Sprintf("Ebb-Cluster: %x", id+1)), http.StatusServiceUnavailable, `"outcome":"not_applied"`)
	if time := refusal.Header.Get("Ebb-Time"); time != "" {
		t.Errorf("another cluster's client was told the time %s", time)
	}
	a.want(a.do("POST", "/v1/txn", addOne, "Ebb-Cluster: billing"), http.StatusBadRequest, "ebb settings")
	served := a.want(a.do("POST", "/v1/txn", addOne, "Ebb-Cluster: "+own), http.StatusOK, `"value":"1"`)
	for _, r := range []response{refusal, served, a.do("GET", "/healthz", "")} {
		if named := r.Header.Get("Ebb-Cluster"); named != own {
			t.Errorf("the answer %q names cluster %q, not %s", r.body, named, own)
		}
	}
}
