//go:build integration && cgo && linux

package main

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func TestANodeWithCgoTamesTheAllocator(t *testing.T) {
	t.Parallel()
	environment, err := os.ReadFile(fmt.Sprintf("/proc/%d/environ", devtest.Start(t, devcluster.Options{Nodes: 1}).Pid(0)))
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range []string{"MALLOC_MMAP_THRESHOLD_", "MALLOC_ARENA_MAX"} {
		if !strings.Contains(string(environment), name+"=") {
			t.Errorf("the node runs without %s", name)
		}
	}
}
