//go:build integration

package upgrade

import (
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"sync"
	"testing"
)

// release is a build that users have run.
type release struct {
	name, commit string
	// build returns a folder with the release's ebb, and any programs from testdata, linked with its client.
	build func() (string, error)
}

var (
	release2 = newRelease("0.2.0", "07d86dc", "mislay")
	release3 = newRelease("0.3.0", "32b9b05b")
	release4 = newRelease("0.4.0", "92e4fd0d")
	release5 = newRelease("0.5.0", "8a50ef5f", "updater", "load")
	release6 = newRelease("0.6.0", "8fa4fda2", "updater", "load")
)

// builds holds what the tests build, each thing once.
var builds string

func TestMain(m *testing.M) {
	var err error
	if builds, err = os.MkdirTemp("", "ebb-builds"); err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(builds)
	m.Run()
}

func newRelease(name, commit string, programs ...string) release {
	return release{name, commit, sync.OnceValues(func() (string, error) {
		dir := filepath.Join(builds, name)
		build := []string{"-C", dir, "build", "-trimpath", "-o", ".", "./cmd/ebb"} // -trimpath lets the build cache serve any folder
		err := os.Mkdir(dir, 0o755)
		for _, program := range programs {
			err = errors.Join(err, os.CopyFS(filepath.Join(dir, "cmd", program), os.DirFS(filepath.Join("testdata", program))))
			build = append(build, "./cmd/"+program)
		}
		if err != nil {
			return "", err
		}
		return dir, runAll(
			exec.Command("git", "-C", "../..", "archive", "--output", dir+".tar", commit),
			exec.Command("tar", "-C", dir, "-xf", dir+".tar"),
			exec.Command("go", build...),
		)
	})}
}

// path returns that of one of the release's programs.
func (r release) path(t *testing.T, program string) string {
	t.Helper()
	if err := exec.Command("git", "cat-file", "-e", r.commit+"^{commit}").Run(); err != nil {
		t.Skipf("this copy of the source lacks the history of release %s: %v", r.name, err)
	}
	dir, err := r.build()
	check(t, err)
	return filepath.Join(dir, program)
}

// eachRelease runs a test for each release that takes a full stop to leave, and whose nodes speak today's protocol.
func eachRelease(t *testing.T, test func(*testing.T, release)) {
	t.Parallel()
	for _, r := range []release{release2, release3, release4} {
		t.Run(r.name, func(t *testing.T) { test(t, r) })
	}
}

// buildNext returns the path of this build with one more cluster version.
func buildNext(t *testing.T) string {
	original, err := filepath.Abs("../../internal/base/pb/version.go")
	check(t, err)
	source, err := os.ReadFile(original)
	check(t, err)
	dir := t.TempDir()
	altered, overlay, program := filepath.Join(dir, "version.go"), filepath.Join(dir, "overlay.json"), filepath.Join(dir, "ebb")
	replace, err := json.Marshal(map[string]any{"Replace": map[string]string{original: altered}})
	source = regexp.MustCompile(`Newest: Version\d+`).ReplaceAll(source, []byte("$0 + 1"))
	check(t, errors.Join(err, os.WriteFile(altered, source, 0o600), os.WriteFile(overlay, replace, 0o600)))
	check(t, runAll(exec.Command("go", "build", "-buildvcs=false", "-overlay", overlay, "-o", program, "../../cmd/ebb")))
	return program
}

// buildProgram returns the path of a program from testdata, linked with this build's client.
func buildProgram(t *testing.T, name string) string {
	path := filepath.Join(t.TempDir(), name)
	check(t, runAll(exec.Command("go", "build", "-buildvcs=false", "-o", path, "./testdata/"+name)))
	return path
}

func runAll(commands ...*exec.Cmd) error {
	for _, cmd := range commands {
		if out, err := cmd.CombinedOutput(); err != nil {
			return fmt.Errorf("%v: %w\n%s", cmd, err, out)
		}
	}
	return nil
}
