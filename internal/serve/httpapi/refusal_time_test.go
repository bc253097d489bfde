//go:build integration

package httpapi_test

import (
	"net/http"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// Of five nodes, some have had no part in the rewind, and learn of its time only from the range's refusal.
func TestRefusalAfterARewindTellsATimeAfterIt(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 5})
	for node := range a.Endpoints() {
		good := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)).At
		bad := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/txn", addOne), http.StatusOK)).At
		rewound := decode[struct{ At string }](t, a.want(a.do("POST", "/v1/rewinds", `{"spans":[{"all":true}],"to":"`+good+`"}`), http.StatusOK)).At
		refusal, err := a.try(node, "POST", "/v1/txn", strings.NewReader(addOne), "Ebb-Sent: "+bad)
		check(t, err)
		if told := refusal.Header.Get("Ebb-Time"); refusal.StatusCode != http.StatusServiceUnavailable || rewound <= bad || told < rewound {
			t.Errorf("after a rewind at %s, node %d answers %d and tells the time %s", rewound, node, refusal.StatusCode, told)
		}
	}
}
