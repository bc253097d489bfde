//go:build integration

package main

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestChangesToOneUserAtOnceAllCount(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb users add u")
	for range 10 {
		s.run("ebb users grant u write --prefix old/")
		s.run("ebb users revoke u write --prefix old/ & ebb users grant u read --prefix new/ && wait $!")
		if out := s.run("ebb users").says("new/").stdout; strings.Contains(out, "old/") {
			t.Fatalf("a revoked right is back:\n%s", out)
		}
		s.run("ebb users revoke u read --prefix new/; ebb users add leaver")
		s.run("ebb users token leaver & ebb users remove leaver; wait")
		s.exits(3, "ebb users remove leaver")
	}
	s.exits(2, "ebb users revoke u read --all").says("was not granted", "nothing was changed")
	s.exits(3, "ebb users grant nobody read --all")
}

func TestRenewingAPinKeepsWhatItHolds(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put a/1 old")
	then := s.now()
	s.run("ebb put a/1 new")
	first := s.run("ebb pin add INC --prefix a/ --at %s --for 2d --json", then)
	s.run("ebb settings --retention 1s --yes")
	s.eventually("code=0; ebb get b --as-of " + then + " || code=$?; test $code = 4")
	s.run("ebb pin add INC --for 1h --json").has("at", then).has("expires", first.field("expires")).has("spans.0.end", "a0")
	s.run("ebb pin add INC --key a/2 --at now --for 30d --json").has("at", then).has("spans.0.end", "a0")
	s.exits(1, "ebb pin add INC --prefix b").says("another name")
	s.run("ebb get a/1 --as-of %s", then).says("old")
}

func TestShorteningRetentionNeedsYes(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.exits(2, "ebb retention 1h").says("--yes")
	s.exits(2, "ebb settings --retention 1h --range-size 1GiB").says("--yes")
	s.run("ebb settings").says("24h", "512 MiB")

	asking := s.onTerminal("ebb retention 20h").answer("for good?", "")
	s.run("ebb retention 7d")
	asking.answer("", "y\n").exits(1).says("nothing was changed")
	s.run("ebb retention 1h --yes --json").has("retention", "1h")
}

func TestEndpointsOfTwoClusters(t *testing.T) {
	t.Parallel()
	s, ours := startWith(t, devcluster.Options{Nodes: 3})
	other, theirs := startWith(t, devcluster.Options{Nodes: 1})
	id, stray := s.run("ebb settings --json").field("cluster"), theirs.Endpoints()[0]

	s.use(ours.Endpoints()[0], ours.Endpoints()[1], stray)
	s.run("for i in $(seq 20); do EBB_CLUSTER=%s ebb put k$i v || exit; done", id)
	s.exits(2, "for i in $(seq 20); do ebb put k$i v || exit; done").says("different clusters", stray)
	s.use(ours.Endpoints()[0], stray)
	s.exits(2, "ebb put k v").says("different clusters", stray)
	s.run("EBB_CLUSTER=%s ebb put k v", id)
	s.use(stray)
	s.timesOutSaying("belongs to cluster", "EBB_CLUSTER="+id+" ebb put k v --timeout 1s")
	other.run("ebb scan --all --count").prints("0\n")
}

func TestRecordSaysWhetherARewindStands(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put k 1 --tag bad; ebb rewind --all --only-tag bad --yes; ebb undo 1 --yes; ebb undo 1 --yes; ebb undo 2 --yes")
	if said := s.run("ebb rewinds 1").says("Rewind 2 has since undone rewind 1", "Rewind 4 has since undone rewind 2").stdout; strings.Contains(said, "Rewind 3") {
		t.Errorf("an undo that changed nothing is named:\n%s", said)
	}
	s.run("ebb put k 2; ebb undo 4 --yes")
	if said := s.run("ebb rewinds 4").stdout; strings.Contains(said, "has since undone") {
		t.Errorf("an undo that put nothing back is named:\n%s", said)
	}
}
