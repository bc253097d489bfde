//go:build integration

package main

import (
	"strings"
	"testing"
)

func TestThePromptAsksAboutCountersUntilSomeoneHasAnswered(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	const question = "only if none of these keys is a counter"
	s.run("ebb put number INV-1")
	rewinds := []string{"ebb rewind --all --only-tag bad", "ebb rewind --all --to " + s.now()}
	s.run("ebb put number INV-2 --tag bad")
	prompt := func(line string) result {
		term := s.onTerminal("%s", line)
		term.answer("[y/N]", "n\n")
		return term.exits(1)
	}
	for _, rewind := range rewinds {
		prompt(rewind).says(question)
		prompt(rewind + " --no-counters").lacks(question)
	}
	s.run("ebb settings --always-leave counter/")
	prompt(rewinds[0]).lacks(question)
	prompt(rewinds[1] + " --ignore-always-leave").says(question)
}

func TestTheAdviceLeavesACounterAndNotItsInvoices(t *testing.T) {
	t.Parallel()
	s, _ := startCluster(t)
	s.run("for i in 1 2; do ebb txn --tag bad add invoice/next 1 put invoice/$i due put note/$i sent; done")
	advice := s.exits(2, "ebb rewind --all --only-tag bad --yes | grep -e --leave").suggested("ebb rewind")
	s.run("%s", strings.Replace(advice, "--dry-run", "--yes", 1))
	s.run("ebb scan --all").prints("invoice/next\t2\n")
}
