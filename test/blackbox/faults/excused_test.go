//go:build integration

package faults

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// The exit is a real process's, so that this fails if devcluster comes to tell of it in another way.
func TestExitIsLaidToItsNode(t *testing.T) {
	refused := filepath.Join(t.TempDir(), "refused")
	c := &Cluster{Cluster: devtest.Start(t, devcluster.Options{Nodes: 1, Wrap: func(int) []string {
		return []string{"sh", "-c", `if [ -e "$0" ]; then echo the folder is a copy; exit 2; fi; exec "$@"`, refused}
	}})}
	if err := os.WriteFile(refused, nil, 0o644); err != nil {
		t.Fatal(err)
	}
	if c.Restart(0) == nil {
		t.Fatal("the node has started")
	}
	if !c.awaitExit(0, namesTheCopy, time.Minute) {
		t.Error("its exit was not noticed")
	}
	if err := c.Crashed(); err != nil {
		t.Errorf("its exit was held against it: %v", err)
	}
}
