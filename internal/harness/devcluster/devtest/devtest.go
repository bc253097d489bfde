// Package devtest gives tests the ebb program and clusters of it.
package devtest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

var findRoot = sync.OnceValues(func() (string, error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "github.com/ebbkv/ebb").Output()
	if err != nil {
		return "", fmt.Errorf("finding the module: %w", err)
	}
	return strings.TrimSpace(string(out)), nil
})

// Binary returns the path of an ebb program built from the working tree, or $EBB_TEST_BINARY if that is set.
func Binary(t testing.TB) string {
	t.Helper()
	if path := os.Getenv("EBB_TEST_BINARY"); path != "" {
		return path
	}
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// build keeps the program in bin/test, where go build finds it current and every test package shares it.
var build = sync.OnceValues(func() (string, error) {
	root, err := findRoot()
	if err != nil {
		return "", err
	}
	if err := noteSources(root); err != nil {
		return "", err
	}
	dir := filepath.Join(root, "bin", "test")
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	path := filepath.Join(dir, "ebb")
	cmd := exec.Command("go", "build", "-buildvcs=false", "-o", path, "./cmd/ebb")
	cmd.Dir = root
	if out, err := cmd.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building ebb: %w\n%s", err, out)
	}
	return path, nil
})

// noteSources looks at the program's files, so that go test does not reuse a result after one changes.
func noteSources(root string) error {
	for _, dir := range []string{"client", "cmd", "internal"} {
		if err := filepath.Walk(filepath.Join(root, dir), func(_ string, _ os.FileInfo, err error) error { return err }); err != nil {
			return err
		}
	}
	return nil
}

// Start starts a cluster that ends with the test. Binary and Dir may be left empty. The test fails
// if a node crashes, and a failed test shows the end of each node's log.
func Start(t testing.TB, options devcluster.Options) *devcluster.Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = Binary(t)
	}
	if options.Dir == "" {
		options.Dir = t.TempDir()
	}
	cluster, err := devcluster.Start(context.Background(), options)
	if err != nil {
		showLogs(t, options.Dir)
		t.Fatal(err)
	}
	t.Cleanup(func() {
		cluster.Stop()
		for len(cluster.Crashes()) > 0 {
			t.Error(<-cluster.Crashes())
		}
		if t.Failed() {
			showLogs(t, options.Dir)
		}
	})
	return cluster
}

func showLogs(t testing.TB, dir string) {
	paths, _ := filepath.Glob(filepath.Join(dir, "*.log"))
	for _, path := range paths {
		log, _ := os.ReadFile(path)
		t.Logf("the end of %s:\n%s", filepath.Base(path), log[max(0, len(log)-6000):])
	}
}
