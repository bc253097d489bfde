//go:build integration

package main

import (
	"errors"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

func TestNamedFeedLosesWhatItsPipesReaderHasOnlyBuffered(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t, "m")
	s.run("ebb feeds add mail --all; ebb put a 1; ebb put b 2")
	// The reader takes both lines, and acts on one.
	s.run("ebb feed --name mail --until now | sed -n 1p").says("a\tcreated")
	var verdict error
	if !strings.Contains(s.run("ebb feed --name mail --until now").stdout, "b\tcreated") {
		verdict = errors.New("the second change is skipped")
	}
	knownbug.Shows(t, "is skipped", verdict)
}
