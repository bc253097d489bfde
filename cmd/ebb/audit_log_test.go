//go:build integration

package main

import "testing"

func TestAPinIsLoggedWhateverItsName(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb pin add scan/mine --for 1h; ebb pin add preview/mine; ebb pin release scan/mine; ebb pin release preview/mine")
	for _, action := range []string{"pin add", "pin release"} {
		s.run("ebb audit --action '%s'", action).says("scan/mine", "preview/mine")
	}
	s.run("ebb put a 1 --tag bad; ebb rewind --all --only-tag bad --no-counters --dry-run")
	s.run("ebb audit --action pin --json | grep -c .").prints("4\n")
}

func TestTheAuditLogNamesAllKeysInWords(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb pin add every --all; ebb audit --action pin").says("keys (all)")
}

func TestAReadersPinIsCounted(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("ebb put a 1 --tag bad; ebb rewind --all --only-tag bad --no-counters --dry-run")
	s.eventually(`ebb audit --action read | grep "reader's pin"`)
}
