//go:build integration

package httpapi_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestGroupsThatDoNotFitANodeAreRefused(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1, NodeArgs: func(int) []string { return []string{"--memory", "256MiB"} }})
	for i := range 20 {
		var writes []client.Write
		for j := range 1000 {
			writes = append(writes, client.Put(fmt.Appendf(nil, "i/%d/%d", i, j), fmt.Appendf(nil, `{"note":"%900d/%d"}`, i, j)))
		}
		_, err := a.db.Txn(t.Context(), client.Txn{Then: writes})
		check(t, err)
	}
	const refusal = "that this node has for one answer"
	if r := a.do("GET", "/v1/aggregate?prefix=i/&group_by=value.note", ""); !strings.Contains(r.body, refusal) {
		t.Errorf("the API answered %.200s", r.body)
	}
	a.want(a.do("GET", "/v1/aggregate?prefix=i/1/&group_by=value.note", ""), http.StatusOK, `"complete":true`)
	page, err := a.open(0, "GET", "/console/totals?prefix=i/&count=1&groupby=value.note", nil)
	check(t, err)
	defer page.Body.Close()
	if body, _ := io.ReadAll(page.Body); !strings.Contains(string(body), refusal) {
		t.Errorf("the console answered %.5000s", body)
	}
}
