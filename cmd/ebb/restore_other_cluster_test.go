//go:build integration

package main

import (
	"fmt"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// The new cluster can still read the time of the backups, but has seen none of the old one's draws.
func TestARestoreFromAnotherClustersBackupsRaisesNoCounter(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	lost, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	lost.run("ebb settings --counters n/; ebb add n/inv 2; ebb backup start $ROOT/b --every 1h")
	early := lost.now()
	lost.run("ebb txn add n/inv 3 put inv/5 good")
	restore := fmt.Sprintf("ebb restore $ROOT/b --prefix inv/ --at %s --yes --raise-counters", lost.now())
	lost.run("ebb add n/inv 4; ebb backup run $ROOT/b; ebb backup stop $ROOT/b")

	for name, setUp := range map[string]string{
		"empty":    "ebb init --counters n/; ebb add n/inv 2",
		"restored": fmt.Sprintf("ebb init --restore $ROOT/b --at %s; ebb ranges confirm counters", early),
	} {
		t.Run(name, func(t *testing.T) {
			s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1, Unformed: true})
			s.run("%s", setUp)
			s.exits(2, "%s", restore).says(`"n/inv" from at least 9 to 2`, "cannot know")
			s.run("ebb add n/inv 3") // as high as it was at the restore's moment
			s.exits(2, "%s", restore).says(`"n/inv" from at least 9 to 5`, "cannot know")
			s.run("ebb add n/inv 4; %s", restore)
			s.run("ebb scan --all").prints("inv/5\tgood\nn/inv\t9\n")
		})
	}
}

func TestARefusedRestoreRecordsNoCountersValue(t *testing.T) {
	t.Parallel()
	const number = "918273645"
	root := t.TempDir()
	lost, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	lost.run("ebb settings --counters n/; ebb txn add n/inv %s put inv/1 good; ebb backup run $ROOT/b", number)

	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb settings --counters n/")
	const restore = "ebb restore $ROOT/b --prefix inv/ --at latest --yes"
	s.exits(2, restore).says(number)
	s.exits(2, restore+" --no-preview").says(`"n/inv"`, "cannot know")
	if record := s.run("ebb rewinds --json").stdout; !strings.Contains(record, "cannot know") || strings.Contains(record, number) {
		t.Errorf("the record is %s", record)
	}
}
