//go:build integration

package main

import "testing"

func TestNamedFeedIsRefusedWhereNothingAcknowledges(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "m")
	s.run("ebb feeds add mail --all; ebb put a 1; ebb put b 2")
	// The first reader would take both lines, and act on one.
	for _, output := range []string{"| sed -n 1p", "| cat", "> /dev/null"} {
		s.exits(2, "set -o pipefail; ebb feed --name mail --until now %s", output).says(">> FILE", "--exec", "--no-save").prints("")
	}
	for range 2 {
		s.run("ebb feed --name mail --no-save --until now | cut -f 1").prints("a\nb\n")
	}
	s.run(`ebb feeds save mail "$(ebb feed --name mail --no-save --json --until now | sed -n '/"key":"a"/s/.*"cursor":"\([^"]*\)".*/\1/p')"`)
	s.run("ebb feed --name mail --until now >> out; ebb feed --name mail --until now >> out; cut -f 1 out").prints("b\n")
}

func TestNamedFeedMovesOnlyWhenItsCommandSucceeds(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "m")
	s.run("ebb feeds add mail --all; ebb put a 1; ebb put b 2")
	for _, failing := range []string{"cat; exit 3", "cat; kill -KILL $$", "no-such-program"} {
		s.exits(1, "ebb feed --name mail --until now --exec '%s'", failing).says("has not moved")
	}
	s.exits(1, "ebb feed --name mail --exec 'echo >> runs; false'")
	s.run("wc -l < runs").prints("1\n")
	s.run("ebb feed --name mail --until now --exec 'cut -f 1'").prints("a\nb\n")
	s.run("ebb feed --name mail --json --until now --exec false") // watermarks alone run nothing

	// Each batch has only its own lines.
	s.run(`touch got; ebb feed --name mail --exec 'cut -f 1 >> got' &
		for key in a-long-key c; do ebb put $key 1 >&2; until grep -qx $key got; do sleep 0.05; done; done; kill -TERM $!; wait $!; cat got`).prints("a-long-key\nc\n")
	s.run("ebb feed --name mail --no-save --until now").prints("")
}

// A program that a command starts, such as a shared connection of ssh, may inherit its input and outlive it.
func TestWhatACommandLeavesRunningCannotTakeTheNextBatch(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "m")
	s.write("handle", `await() { until [ -e $1 ] || [ ! -e handle ]; do sleep 0.05; done; }
		if [ -s got ]; then touch second; await drained; cut -f 1 >> got; touch handled; exit; fi
		cut -f 1 >> got; exec 3<&0
		(await second; cat <&3; touch drained) > /dev/null 2>&1 &`)
	s.run(`ebb feeds add mail --all >&2; ebb feed --name mail --exec 'sh handle' &
		ebb put a 1 >&2; until [ -s got ]; do sleep 0.05; done
		ebb put b 2 >&2; until [ -e handled ]; do sleep 0.05; done; kill -TERM $!; wait $!; cat got`).prints("a\nb\n")
}
