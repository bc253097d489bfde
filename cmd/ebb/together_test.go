//go:build integration

package main

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestARestoredClusterStillSplitsBetweenTenants(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.exits(2, "ebb settings --together tenant/").says("is not a pattern", "'tenant/*/'")
	s.run("ebb settings --together 'tenant/*/' --together 'typo/*/'; ebb settings --stop-together 'typo/*/' --range-size 32KiB | tail -n 2").says("tenant/*/\nCluster")
	s.run("ebb put k v; ebb backup run $ROOT/b")

	s, _ = startWithRoot(t, root, devcluster.Options{Nodes: 1, Unformed: true})
	s.run("ebb init --restore $ROOT/b >&2; ebb settings").says("Keep together", "tenant/*/")
	s.run(`for t in $(seq 10 29); do ebb txn $(for n in $(seq 10); do echo put tenant/$t/invoice/$n $(printf %%0500d 0); done); done`)
	s.eventually("test $(ebb ranges --json | grep -c tenant/) -ge 4")
	s.run("ebb ranges --json").lacks("invoice")
}

// Such a declaration would guard no counter, and yet stop repairs from asking about them.
func TestAPatternIsNotTakenForThePrefixOfLeftKeys(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1, Unformed: true})
	s.exits(2, "ebb init --counters 'tenant/*/counter'").says("not a pattern")
	s.run("ebb init; ebb add tenant/7/counter 1; ebb settings --always-leave 'old*'; ebb settings --together 'tenant/*/'")
	for _, list := range []string{"--counters", "--always-leave"} {
		s.exits(2, "ebb settings %s 'tenant/*/counter'", list).says("not a pattern")
	}
	s.run("ebb add 'tenant/*/counter' 1; ebb settings --counters 'tenant/*/counter' --always-leave 'tenant/*/'; ebb del tenant/7/counter")
	s.exits(2, "ebb del 'tenant/*/counter'").says("is a counter")
}

func TestRepairOfOneKindOfKeyInEveryTenant(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	s.run("ebb txn put tenant/a/invoice/1 100 put tenant/b/invoice/1 200")
	before := s.now()
	s.run("ebb txn put tenant/a/invoice/1 0 del tenant/b/invoice/1 put tenant/c/invoice/1 0; ebb put tenant/a/note good")
	s.run(`ebb diff --prefix tenant/ --from %s --where 'key.matches("^tenant/[^/]*/invoice/")' --json >keys`, before)
	s.run("ebb rewind --keys-from keys --to %s --yes >&2; ebb scan --all", before).prints("tenant/a/invoice/1\t100\ntenant/a/note\tgood\ntenant/b/invoice/1\t200\n")
}
