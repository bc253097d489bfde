//go:build integration

package main

import (
	"testing"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// The pin is added after the full backup, under the cover of a feed's. So it holds history that the backup lacks.
func TestRestoredPinClaimsNoMoreThanTheBackupHas(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb feeds add slow --prefix a; ebb put a 1")
	early := s.now()
	s.run("ebb put a 2")
	s.passHorizon(s.now())
	s.run("ebb backup start $ROOT/b --every 1h; ebb backup run $ROOT/b; ebb pin add late --prefix a --at %s", early)
	s.run("ebb backup run $ROOT/b").says("an increment")

	s, _ = startWithRoot(t, root, devcluster.Options{Nodes: 1, Unformed: true})
	s.run("ebb init --restore $ROOT/b; ebb backup run $ROOT/next")
}

// The undo reads the transaction's write to a/account, which is older than the pin.
func TestRestoredPinKeepsItsUndo(t *testing.T) {
	t.Parallel()
	for _, pinned := range []string{"--prefix a/", "--all"} {
		t.Run(pinned, func(t *testing.T) {
			t.Parallel()
			root := t.TempDir()
			s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
			before, commit := s.rewindBesideATenant()
			s.run("ebb pin add late %s --at $((%s - 1))", pinned, commit)
			s.run("ebb rewind --prefix b/ --to %s --yes", before)
			s.passHorizon(s.now())
			s.run("ebb backup run $ROOT/b")

			s, _ = startWithRoot(t, root, devcluster.Options{Nodes: 1, Unformed: true})
			s.run("ebb init --restore $ROOT/b; ebb backup run $ROOT/next; ebb undo 1 --yes; ebb get a/invoice | grep -x 30")
		})
	}
}

func TestBackupCopesWithAPinThatCameTooLateForItsUndo(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{Nodes: 1})
	before, commit := s.rewindBesideATenant()
	s.pinTooLate(commit, before)
	s.run("ebb backup run $ROOT/b")
}

// passHorizon moves the horizon past a timestamp. Each shortening of the retention moves it at once.
func (s *shell) passHorizon(at string) {
	s.eventually("test $(ebb now) -gt $((" + at + " + 1000000))")
	s.run("ebb retention 1s --yes")
}

func TestStatusDatesTheRestoredPinAsTheListDoes(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb put a 1; ebb backup run $ROOT/b")
	s, cluster := startWithRoot(t, root, devcluster.Options{Nodes: 1, Unformed: true})
	s.run("ebb init --restore $ROOT/b")
	s.passHorizon(s.now())
	db, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	s.eventually("ebb status | grep -q 'holds history from'")
	status, err := db.Status(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	s.eventually("ebb status | grep -qF 'holds history from " + hlc.Format(int64(status.Policy.Began)) + "'")
}
