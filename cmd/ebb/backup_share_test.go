//go:build integration

package main

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// Package backup tries each moment in turn. This test has the whole path, and leaves the moments to chance.
func TestAShareThatComesAndGoesGetsWholeBackups(t *testing.T) {
	t.Parallel()
	root := t.TempDir()
	s, _ := startWithRoot(t, root, devcluster.Options{Nodes: 1})
	s.run("ebb put k 1; ebb backup run $ROOT/b; mv $ROOT/b $ROOT/share; mkdir $ROOT/bare; ln -s share $ROOT/b")

	var flapping sync.WaitGroup
	var enough atomic.Bool
	stop := func() { enough.Store(true); flapping.Wait() }
	defer stop()
	flapping.Go(func() {
		for link := filepath.Join(root, "link"); !enough.Load(); {
			for _, folder := range []string{"bare", "share", "share", "share"} {
				if err := errors.Join(os.Symlink(folder, link), os.Rename(link, filepath.Join(root, "b"))); err != nil {
					t.Error(err)
				}
				time.Sleep(rand.N(20 * time.Millisecond))
			}
		}
	})
	s.run("for i in $(seq 20); do ebb put k $i; ebb backup run $ROOT/b || true; done")
	stop()
	s.run("find $ROOT/bare; rmdir $ROOT/bare; ebb backup run $ROOT/b; ebb backup verify $ROOT/b")
}

func TestOnlyAFirstBackupNeedsTheRootsMark(t *testing.T) {
	t.Parallel()
	s, _ := startWithRoot(t, t.TempDir(), devcluster.Options{})
	s.run("rm $ROOT/.ebb-backups")
	for _, command := range []string{"run $ROOT", "run $ROOT/b", "start $ROOT/b"} {
		s.exits(1, "ebb backup %s", command).says("may not be mounted").says("/.ebb-backups")
	}
	s.run("ls -A $ROOT").prints("")
	s.run("touch $ROOT/.ebb-backups; ebb backup run $ROOT/b; rm $ROOT/.ebb-backups; ebb backup run $ROOT/b --full; ebb backup verify $ROOT/b")
}
