//go:build integration

package main

import "testing"

func TestPromptRunsARewindThatChangesNoKey(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put user/7/card 4111; ebb del user/7/card --tag bad; ebb txn --tag erasure del-prefix user/7/")
	s.onTerminal("ebb rewind --prefix user/ --only-tag erasure").answer("Rewind 1 transaction?", "y\n").exits(0)
	s.onTerminal("ebb undo 1").answer("Rewind 1 transaction?", "y\n").exits(0)
	s.run("ebb rewinds 2; ebb rewind --prefix user/ --only-tag bad --yes")
	s.exits(3, "ebb get user/7/card")
}

func TestPlainRewindSwitchesASpanDeleteThatFoundNoKey(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put b/other 1")
	for _, p := range []string{"a/", "b/"} {
		s.run("ebb put %[1]sperson/1 secret; ebb del %[1]sperson/1 --tag bad; ebb now >before; ebb txn --tag erasure del-prefix %[1]sperson/; ebb now >after", p)
		for _, to := range []string{"before", "after"} { // off, and then back in force
			s.onTerminal("ebb rewind --prefix %s --to $(cat %s)", p, to).answer("Rewind the deletion of a span?", "y\n").exits(0)
		}
		s.run("ebb rewind --prefix %s --only-tag bad --yes", p)
		s.exits(3, "ebb get %sperson/1", p)
	}
	s.exits(3, "ebb rewind --prefix a/ --to $(ebb now) --yes")
}
