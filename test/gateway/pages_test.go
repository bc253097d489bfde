//go:build integration

package gateway

import (
	"net/http"
	"testing"

	"github.com/ebbkv/ebb/client"
)

// The gateway answers these itself, so no node checks the token on the way.
func TestOwnPagesAreRefusedOnceTheirUserIsRemoved(t *testing.T) {
	h := start(t)
	for name, page := range map[string]string{"profiler": "/debug/pprof/goroutine", "scraper": "/metrics"} {
		token := client.NewToken()
		check(t, h.root.AddUser(t.Context(), client.User{Name: name, Grants: []client.Grant{{Rights: []client.Right{client.CanAdmin}}}}, token))
		eventually(t, "an answer from "+page, func() bool {
			status, _ := h.curl(t, token, h.gateway.Address, page, "")
			return status == http.StatusOK
		})
		check(t, h.root.DropUser(t.Context(), name))
		if status, _ := h.curl(t, token, h.gateway.Address, page, ""); status == http.StatusOK {
			t.Errorf("a removed user was given %s", page)
		}
	}
}
