//go:build integration

package main

import "testing"

func TestInitIfNeededSucceedsEveryTime(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	defer interrupt(emptyNodes(s))
	s.run("seq 3 | xargs -P 3 -I _ ebb init --if-needed --nodes 3 --retention 2d").says("is ready")
	s.run("ebb put k v")
	s.run("ebb init --if-needed --retention 1h --json").has("nodes", "3").has("already_initialized", "true")
	s.run("ebb retention --json").has("retention", "48h")
	s.run("ebb get k").prints("v\n")
	s.exits(2, "ebb init --if-needed --restore backups").says("nothing restored")
}

// The three may have new disks, in a cluster whose other nodes are off.
func TestInitIfNeededStartsNoClusterOnSomeOfTheNodes(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	defer interrupt(emptyNodes(s))
	s.exits(2, "ebb init --if-needed").says("others may be off")
	s.exits(2, "ebb init --if-needed --nodes 5").says("lead to 3 nodes")
	s.run("ebb init --nodes 3").says("is ready")
}
