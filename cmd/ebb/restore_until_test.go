//go:build integration

package main

import (
	"fmt"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestARestoreWithUntilKeepsOnlyTheLaterChangesThatStand(t *testing.T) {
	t.Parallel()
	for name, between := range map[string]string{
		"a restore and its undo":        "$RESTORE --until $ENDED; ebb undo 1 --yes",
		"one without --until, undone":   "$RESTORE; ebb undo 1 --yes",
		"undone, redone and undone":     "$RESTORE --until $ENDED; for id in 1 2 3; do ebb undo $id --yes; done",
		"a restore that is rewound":     "NOW=$(ebb now); $RESTORE; ebb rewind --prefix t/ --to $NOW --yes",
		"a repair and its undo":         "ebb rewind --prefix t/ --only-tag bad --yes; ebb undo 1 --yes",
		"a plain rewind and its undo":   "ebb rewind --prefix t/ --to $GOOD --yes; ebb undo 1 --yes",
		"a write that is taken back":    "ebb txn --tag worse put t/changed worse put t/deleted worse; ebb rewind --prefix t/ --only-tag worse --yes",
		"a deletion that is taken back": "ebb txn --tag worse del-prefix t/; ebb rewind --prefix t/ --only-tag worse --yes",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, restore := startDamaged(t)
			s.run("%s; %s; $RESTORE --until $ENDED", restore, between)
			s.run("ebb scan --all").prints(restoredUntil)
		})
	}
}

func TestARestoreWithUntilSeesAnUndoThatOnlyTheBackupsHave(t *testing.T) {
	t.Parallel()
	s, restore := startDamaged(t)
	s.run("%s; $RESTORE; ebb undo 1 --yes; ebb settings --retention 3s --yes", restore)
	s.eventually(fmt.Sprintf("ebb backup run $ROOT/b; ! ebb get t/kept --as-of %s", s.now()))
	s.run("sleep 3; ebb backup run $ROOT/b") // the ranges keep history a little longer than they serve it
	s.run("%s; $RESTORE --until $ENDED", restore)
	s.run("ebb scan --all").prints(restoredUntil)
}

const restoredUntil = "t/changed\tgood\nt/deleted\tgood\nt/kept\tlater\n"

// startDamaged returns a command that sets $GOOD, $ENDED and $RESTORE. After the damage, t/kept was written and t/closed deleted on purpose.
func startDamaged(t *testing.T) (s *shell, variables string) {
	t.Helper()
	s, _ = startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	s.run("ebb settings --no-counters; for k in changed closed deleted kept; do ebb put t/$k good; done; ebb backup start $ROOT/b --every 1h")
	good := s.now()
	s.run("ebb backup run $ROOT/b; ebb txn --tag bad put t/changed bad put t/kept bad put t/made bad del t/closed del-prefix t/deleted")
	ended := s.now()
	s.run("ebb txn put t/kept later put t/closed later; ebb del t/closed")
	return s, fmt.Sprintf(`GOOD=%s ENDED=%s; RESTORE="ebb restore $ROOT/b --prefix t/ --at $GOOD --yes"`, good, ended)
}
