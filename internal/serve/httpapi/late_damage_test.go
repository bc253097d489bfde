//go:build integration

package httpapi_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// The Python and TypeScript clients poll a fix until it is done, and only then wait for it.
func TestWaitingForAFixThatIsDoneWarnsOfLateDamage(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	damage := func(key string) {
		a.want(a.do("POST", "/v1/txn", fmt.Sprintf(`{"tag":"bad","then":[{"put":%q,"value":"{}"}]}`, key)), http.StatusOK)
	}
	damage("invoice/1")
	preview := a.want(a.do("POST", "/v1/fix_previews", `{"spans":[{"prefix":"invoice/"}],"only_tags":["bad"],"revert":true}`), http.StatusOK)
	damage("invoice/2")
	a.want(a.do("POST", "/v1/fixes", string(decode[struct{ Plan json.RawMessage }](t, preview).Plan)), http.StatusOK, "late_matches")
	a.want(a.do("GET", "/v1/rewinds/1?wait=true", ""), http.StatusOK, "late_matches")
}
