//go:build integration

package main

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// Such a declaration would guard no counter, and yet stop repairs from asking about them.
func TestAPatternIsNotTakenForThePrefixOfCounters(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1, Unformed: true})
	s.exits(2, "ebb init --counters 'tenant/*/counter'").says("not a pattern")
	s.run("ebb init; ebb add tenant/7/counter 1")
	s.exits(2, "ebb settings --counters 'tenant/*/counter'").says("not a pattern")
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
