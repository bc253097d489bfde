//go:build integration

package httpapi_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestHeadOfAStreamIsRefused(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1})
	a.want(a.do("HEAD", "/v1/feed?all=true", ""), http.StatusNotFound)
	a.want(a.do("GET", "/v1/get?key=k", ""), http.StatusOK) // on the same connection
}

// A quiet feed's watermarks fit the socket's buffer for hours, so no write of them ever blocks.
func TestFeedsOfADeadHostGiveUpTheirPlaces(t *testing.T) {
	t.Parallel()
	a := start(t, false, devcluster.Options{Nodes: 1, NodeArgs: func(int) []string { return []string{"--memory", "256MiB"} }})
	startsFeed := func() bool {
		conn := a.dial()
		_, err := fmt.Fprint(conn, "GET /v1/feed?all=true HTTP/1.1\r\nHost: localhost\r\n\r\n")
		check(t, err)
		status := make([]byte, len("HTTP/1.1 200"))
		_, err = io.ReadFull(conn, status)
		check(t, err)
		if !strings.HasSuffix(string(status), "200") {
			check(t, conn.Close())
			return false
		}
		setDeaf(t, conn, true)
		return true
	}
	for startsFeed() {
	}
	for deadline := time.Now().Add(5 * time.Minute); !startsFeed(); time.Sleep(time.Second) {
		if time.Now().After(deadline) {
			t.Fatal("the node still serves as many feeds as it can")
		}
	}
}
