//go:build integration

package main

import (
	"fmt"
	"testing"
)

// Once the later write has been purged, a new plan would take back the transaction that was kept for it.
func TestARewindsListsAreRefusedOnceAPurgeHasChangedThem(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb pin add kept; ebb txn --tag bad put a bad put t/1/z 1; ebb put t/1/z 2; ebb put b bad --tag bad")
	s.run("ebb txn --tag worse put c worse put t/1/y 1; ebb put t/1/x 1 --tag worse")
	s.run("for tag in bad worse; do ebb rewind --all --only-tag $tag --no-counters --yes; done")
	s.run("ebb erase --prefix t/1/ --reason r --yes --timeout 1m; ebb settings --retention 2s --yes")
	s.eventually("ebb erasures --json | grep -q purged_at")
	for _, list := range []string{"--taken-back", "--transactions"} {
		s.exits(4, "ebb rewinds 1 %s", list).says("cannot be listed").prints("")
	}
	s.run("ebb rewinds 1 --conflicts --json").has("key", "a")
	s.run("ebb rewinds 2 --taken-back --json").has("writes.0.key", "c")
}

func TestAnErasureChangesNoFateInWhatWasTakenBack(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb pin add kept")
	rewinds := []struct{ alsoWritten, then, flags, fate string }{
		{"", "", "--only-tag bad --dependents cut --no-counters", "undone"},
		{"", "ebb put 2/erased good", "--only-tag bad --dependents cut --no-counters", "cut"},
		{"put outside/3 bad", "", "--only-tag bad --dependents cut --no-counters", "cut"},
		{"", "", "", "undone"},
		{"put outside/5 bad", "", "", "cut"},
	}
	erase := "ebb erase --reason r --yes --timeout 1m"
	for i, r := range rewinds {
		s.run(`before=$(ebb now); ebb txn --tag bad put %[1]d/kept bad put %[1]d/erased bad %s
			%s
			ebb rewind --prefix %[1]d/ --to $before %[4]s --yes`, i+1, r.alsoWritten, r.then, r.flags)
		erase += fmt.Sprintf(" --prefix %d/erased", i+1)
	}
	fateHolds := func(id int) { s.run("ebb rewinds %d --taken-back --json", id).has("fate", rewinds[id-1].fate) }
	s.run("%s", erase)
	for i := range rewinds {
		fateHolds(i + 1)
	}
	s.run("ebb settings --retention 2s --yes")
	s.eventually("ebb erasures --json | grep -q purged_at")
	for _, id := range []int{1, 3, 5} {
		fateHolds(id)
	}
	s.exits(4, "ebb rewinds 4 --taken-back").says("cannot be listed") // its lost write may have been in the erased keys outside its spans
}
