//go:build integration

package server_test

import (
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/serve/auth"
)

func TestConsoleShowsAFixAndOffersItsUndo(t *testing.T) {
	b := startConsole(t)
	_, err := b.root.Put(t.Context(), []byte("doc/1"), []byte(`{"n":1}`))
	check(t, err)
	_, err = b.root.Fixes().Run(t.Context(), client.FixPlan{Spans: []client.Span{client.Prefix([]byte("doc/"))}, Set: &client.Set{Assignments: []string{`n="<b>"`}}})
	check(t, err)
	wantText(t, b.visit(t, auth.Root, "GET rewinds"), "Fix 1")
	for _, want := range []string{"It changed 1 row", "&lt;b&gt;", "Undo…"} {
		wantText(t, b.visit(t, auth.Root, "GET rewinds/1"), want)
	}
	wantText(t, b.visit(t, auth.Root, "GET rewind?undo=1"), "puts back the one transaction")
}
