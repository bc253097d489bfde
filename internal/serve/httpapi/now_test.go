//go:build integration

package httpapi_test

import (
	"net/http"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestEveryIntervalMayEndNow(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	from := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)).At
	for _, path := range []string{"transactions", "diff", "diff/summary", "diff/aggregate", "activity"} {
		a.want(a.do("GET", "/v1/"+path+"?all=true&to=now&from="+from, ""), http.StatusOK)
	}
}
