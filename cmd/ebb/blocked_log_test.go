//go:build integration

package main

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestNodeWhoseLogIsNotRead(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "pipe")
	if err := syscall.Mkfifo(path, 0o600); err != nil {
		t.Fatal(err)
	}
	pipe, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer pipe.Close()
	for n := 0; n == 0; { // on a busy machine the deadline can pass before the write begins
		if err := pipe.SetWriteDeadline(time.Now().Add(500 * time.Millisecond)); err != nil {
			t.Skip(err)
		}
		if n, err = pipe.Write(make([]byte, 4<<20)); !os.IsTimeout(err) {
			t.Fatalf("the pipe took %d bytes: %v", n, err)
		}
	}

	s, cluster := startWith(t, devcluster.Options{Nodes: 1, Wrap: func(i int) []string {
		if i > 0 {
			return nil
		}
		return []string{"sh", "-c", `exec "$@" 2>"$0"`, path}
	}})
	for range 2 { // which takes the meta range's leader
		if _, err := cluster.Add(); err != nil {
			t.Fatal(err)
		}
	}
	s.eventually("ebb status --check")
	cluster.Terminate(0)
	if _, err := os.Stat(filepath.Join(cluster.DataDir(0), "stopped")); err != nil {
		t.Errorf("the node did not stop cleanly: %v", err)
	}
}
