//go:build integration

package main

import (
	"context"
	"os"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

func TestDevResumesWithoutANodeThatHasLeft(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Dir: t.TempDir(), Nodes: 4}
	s, cluster := startWith(t, options)
	s.run("ebb put k v; ebb nodes decommission %s --wait", cluster.Endpoints()[0])
	cluster.Stop()
	if members := devtest.Start(t, options).Members(); len(members) != 3 || members[0] != cluster.Endpoints()[1] {
		t.Errorf("the members are %v", members)
	}
	s.run("ebb get k").says("v")
}

// One folder is gone, and the others have crashed, so they wait for it and it cannot join.
func TestDevSaysWhyItsStartTakesLong(t *testing.T) {
	t.Parallel()
	options := devcluster.Options{Dir: t.TempDir()}
	_, cluster := startWith(t, options)
	for i := range cluster.Endpoints() {
		cluster.Kill(i)
	}
	cluster.Stop()
	if err := os.RemoveAll(cluster.DataDir(2)); err != nil {
		t.Fatal(err)
	}
	ctx, told := context.WithCancel(t.Context())
	defer told()
	options.Binary, options.Waiting = devtest.Binary(t), func(problem string) {
		if strings.Contains(problem, "ebb nodes trust") {
			told()
		}
	}
	resumed, err := devcluster.Start(ctx, options)
	if err == nil {
		resumed.Stop()
	}
	if ctx.Err() == nil {
		t.Errorf("the start ended with %v, and gave no advice", err)
	}
}
