//go:build integration && long

package main

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestRestoreMissesAnotherClustersNumbersBeyondAGap(t *testing.T) {
	root := t.TempDir()
	lost, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	lost.run("ebb settings --counters n/ --retention 3s --yes; ebb txn add n/inv 5 put inv/5 good")
	restore := fmt.Sprintf("ebb restore $ROOT/b --prefix inv/ --at %s --yes", lost.now())
	lost.run("ebb backup run $ROOT/b; ebb add n/inv 4")
	time.Sleep(30 * time.Second) // so the next chain cannot go on from the first
	lost.run("ebb backup run $ROOT/b --full")

	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb settings --counters n/; ebb add n/inv 5")
	var verdict error
	if strings.Contains(s.run("if %s >&2; then echo passed; fi", restore).stdout, "passed") {
		verdict = errors.New("the restore passed with the counter at 5, and the backups have 9")
	}
	knownbug.Shows(t, "passed with the counter at 5", verdict)
}
