//go:build integration

package httpapi_test

import (
	"bytes"
	"fmt"
	"net/http"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestScanOfLargeRowsFitsASmallNode(t *testing.T) {
	t.Parallel()
	const rows = 12
	a := start(t, false, devcluster.Options{Nodes: 1, NodeArgs: func(int) []string { return []string{"--memory", "256MiB"} }})
	for i := range rows {
		key := fmt.Appendf(nil, "pdf/%02d", i)
		check(t, a.db.Split(t.Context(), key))
		_, err := a.db.Put(t.Context(), key, bytes.Repeat([]byte("x"), client.MaxValue))
		check(t, err)
	}
	if items, _ := a.list("/v1/scan?prefix=pdf/"); len(items) != rows {
		t.Errorf("the scan listed %d rows", len(items))
	}
}

func TestFailedConditionSaysThatItOmitsLargeReads(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	for _, key := range []string{"a", "b"} {
		_, err := a.db.Put(t.Context(), []byte(key), bytes.Repeat([]byte("x"), client.MaxValue))
		check(t, err)
	}
	a.want(a.do("POST", "/v1/txn", `{"if":[{"absent":"a"}],"reads":[{"all":true}]}`), http.StatusPreconditionFailed, `"reads_omitted":"`)
}
