//go:build integration

package main

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestConsoleTakesAFormOnAConnectionFromBeforeAPause(t *testing.T) {
	t.Parallel()
	s, cluster := startWith(t, devcluster.Options{Nodes: 1})
	origin, browser := "http://"+cluster.Endpoints()[0], &http.Client{Transport: new(http.Transport)}
	defer browser.CloseIdleConnections()
	visit := func(method, page string) string {
		req, err := http.NewRequestWithContext(t.Context(), method, origin+"/console/"+page, nil)
		if err != nil {
			t.Fatal(err)
		}
		req.Header.Set("Origin", origin)
		resp, err := browser.Do(req)
		if err != nil {
			t.Fatal(err)
		}
		defer resp.Body.Close()
		text, _ := io.ReadAll(resp.Body) // a page that is cut short lacks what is looked for
		return string(text)
	}
	visit(http.MethodGet, "lookup")
	cluster.Pause(0)
	time.Sleep(6 * time.Second) // a shorter pause ends no connection
	cluster.Resume(0)
	s.eventually("ebb put k 1 && sleep 1") // connections that come just after a pause count as older than it
	if page := visit(http.MethodPost, "indexes?name=by_n&over=doc/&on=value.n"); !strings.Contains(page, "Drop this index") {
		t.Fatalf("the form was answered with %s", page)
	}
}
