package upgrade

import (
	"os/exec"
	"path/filepath"
	"testing"
)

// lastRelease is the commit of the second release.
const lastRelease = "07d86dc"

// buildRelease returns the path of the last release's program.
func buildRelease(t *testing.T) string {
	t.Helper()
	if err := exec.Command("git", "cat-file", "-e", lastRelease+"^{commit}").Run(); err != nil {
		t.Skipf("this copy of the source lacks the history of the last release: %v", err)
	}
	dir := t.TempDir()
	archive, program := filepath.Join(dir, "source.tar"), filepath.Join(dir, "ebb")
	for _, args := range [][]string{
		{"git", "-C", "../..", "archive", "--output", archive, lastRelease},
		{"tar", "-C", dir, "-xf", archive},
		{"go", "-C", dir, "build", "-trimpath", "-o", program, "./cmd/ebb"}, // -trimpath lets the build cache serve any folder
	} {
		if out, err := exec.Command(args[0], args[1:]...).CombinedOutput(); err != nil {
			t.Fatalf("%v: %v\n%s", args, err, out)
		}
	}
	return program
}
