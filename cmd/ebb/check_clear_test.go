//go:build integration

package main

import (
	"errors"
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// The caller looks at a check, another writer breaks it, and the caller clears it.
func TestClearWithoutATimeEndsBreaksThatWereNotSeen(t *testing.T) {
	t.Parallel()
	s, cluster := startWith(t, devcluster.Options{Nodes: 1})
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	db, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	must(err)
	defer db.Close()
	checks := client.ChecksOf(db)
	for name, clearBreaks := range map[string]func(){
		"go": func() { _ = checks.Clear(t.Context(), "go") },
		"http": func() {
			s.run(`curl -s -H 'Content-Type: application/json' -d '{"name":"http"}' 'http://%s/v1/checks/clear'`, cluster.Endpoints()[0])
		},
	} {
		s.run("ebb check add %[1]s --term %[1]s/=value; ebb put %[1]s/1 5 --tag v5; %[2]s", name, awaitCheck(name, "v5"))
		_, err := checks.Get(t.Context(), name)
		must(err)
		s.run("ebb put %s/2 5 --tag v6; %s", name, awaitCheck(name, "v6"))
		clearBreaks()
		check, err := checks.Get(t.Context(), name)
		must(err)
		verdict := errors.New("the breaks of v6 are forgotten")
		for _, w := range check.Writers {
			if w.Tag == "v6" && w.Breaks > 0 {
				verdict = nil
			}
		}
		knownbug.Shows(t, "are forgotten", verdict)
	}
}
