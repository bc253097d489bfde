//go:build integration && long

package main

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// Five nodes, their callers and two busy loops share two cores.
func TestCallersThatHangUpStarveBusyKeys(t *testing.T) {
	cores := fmt.Sprint(max(runtime.NumCPU()-2, 0), "-", runtime.NumCPU()-1)
	blackBox, ebb := filepath.Join(t.TempDir(), "blackbox"), devtest.Binary(t)
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", blackBox, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	for range 2 {
		loop := exec.CommandContext(t.Context(), "taskset", "-c", cores, "sh", "-c", "while :; do :; done")
		if err := loop.Start(); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = loop.Wait() })
	}
	out, err := exec.CommandContext(t.Context(), "taskset", "-c", cores, blackBox, "--ebb", ebb, "--dir", filepath.Join(t.TempDir(), "run"),
		"--seed", "2008", "--duration", "1s", "--round", "8s", "--retention", "4s", "--http", "--secure", "--ranges", "30", "--rate", "1000").CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w: %s", err, out)
	}
	knownbug.Shows(t, `FAIL: .*(demanding progress: .*(outcome unknown|deadline|in time)|the cluster did not)`, err)
}
