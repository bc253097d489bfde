//go:build integration

package main

import (
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestActivityNamesANewWriterWithoutATag(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	from := s.now()
	s.run("ebb put invoice/1 a --tag invoicer; sleep 0.2; ebb put invoice/1 b --tag payments; ebb put invoice/1 blank")
	activity := "ebb activity --bucket 100ms --from " + from
	advice := s.run("%s", activity).says("appeared last has no tag").lacks("--only-tag payments").suggested("ebb rewind")
	s.run("%s", strings.Replace(advice, "--dry-run", "--yes", 1))
	s.run("ebb get invoice/1").prints("b\n")
	s.run("ebb put invoice/2 a --tag newer; ebb put invoice/2 blank; %s", activity).says("appeared last is newer", "without a tag since then")
}

func TestARepairSaysHowToListWhatReliedOnTheDamage(t *testing.T) {
	t.Parallel()
	s, _ := startWith(t, devcluster.Options{Nodes: 1})
	before := s.now()
	s.run("ebb put invoice/1 9900 --tag bad; ebb txn --tag ledger if-value invoice/1 9900 put posting/1 9900")
	const repair = "ebb rewind --all --only-tag bad"
	s.run("%s --dry-run --json", repair).says(`"not_looked_for"`)
	for _, line := range []string{repair + " --dry-run", "ebb rewind --prefix invoice/ --dry-run --to " + before, repair + " --yes"} {
		_, advice, _ := strings.Cut(s.run("%s", line).says("were not looked for").stdout, "checked a condition:")
		command, _, _ := strings.Cut(strings.TrimSpace(advice), "\n")
		s.run("%s", command).says("posting/1")
	}
}
