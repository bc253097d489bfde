//go:build integration

package httpapi_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestDraftInPiecesIsTheSameAsWhole(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	post := func(path string, status int, form string, args ...any) string {
		t.Helper()
		return a.want(a.do("POST", path, fmt.Sprintf(form, args...)), status).body
	}
	at := member(post("/v1/txn", http.StatusOK, `{"then":[{"put":"a","value":"1"}]}`), "at")
	first := fmt.Sprintf(`{"read_at":%s,"reads":["a"],"writes":[{"put":"a","value":"2"}]}`, at)
	second := fmt.Sprintf(`{"read_at":%s,"reads":["a"],"writes":[{"add":"z","amount":"2"}]}`, at)
	outline := member(post("/v1/draft_outlines", http.StatusOK, `{"draft":[%s]}`, first), "outline")
	outline = member(post("/v1/draft_outlines", http.StatusOK, `{"draft":[%s],"outline":%s}`, second, outline), "outline")

	const piece = `{"outline":%s,"piece":%d,"draft":[%s]}`
	post("/v1/drafts", http.StatusConflict, piece, outline, 1, second)
	for _, position := range []int{-1, 1, 2} {
		post("/v1/drafts", http.StatusBadRequest, piece, outline, position, first)
	}
	for _, junk := range []string{`""`, `"e30"`, outline[:len(outline)/2] + `"`} {
		post("/v1/drafts", http.StatusBadRequest, piece, junk, 0, first)
	}
	for range 2 {
		if plan := member(post("/v1/drafts", http.StatusOK, piece, outline, 0, first), "plan"); plan != "" {
			t.Errorf("half a draft has the plan %s", plan)
		}
	}
	plan := member(post("/v1/drafts", http.StatusOK, piece, outline, 1, second), "plan")
	a.want(a.do("POST", "/v1/fixes", plan), http.StatusOK, `"fixed":2`)
	a.want(a.do("POST", "/v1/fixes", fmt.Sprintf(`{"draft":[%s,%s]}`, first, second)), http.StatusOK, `"fixed":0`, member(plan, "stored_draft"))
	a.want(a.do("GET", "/v1/get?key=z", ""), http.StatusOK, `"value":"2"`)
}
