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
