// Package release_test checks what users install: the archives, a build from a clone, and the Go client.
package release_test

import (
	"bufio"
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func checkout(t *testing.T) string {
	root, err := filepath.Abs("../..")
	check(t, err)
	return root
}

// run returns the standard output of a command that must succeed.
func run(t *testing.T, dir string, command ...string) string {
	t.Helper()
	cmd := exec.Command(command[0], command[1:]...)
	var stderr bytes.Buffer
	cmd.Dir, cmd.Stderr = dir, &stderr
	out, err := cmd.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", strings.Join(command, " "), err, out, &stderr)
	}
	return string(out)
}

// drill runs a small drill in an empty folder.
func drill(t *testing.T, ebb string) {
	t.Helper()
	var report struct {
		Checked int  `json:"answers_checked"`
		Wrong   *int `json:"wrong_answers"`
	}
	out := run(t, t.TempDir(), ebb, "drill", "--json", "--invoices", "20000", "--ranges", "10", "--rate", "500", "--duration", "1s")
	check(t, json.Unmarshal([]byte(out), &report))
	if report.Checked < 20000 || report.Wrong == nil || *report.Wrong != 0 {
		t.Errorf("the drill reported %s", out)
	}
}

func TestArchiveRunsTheDrill(t *testing.T) {
	dist, name := t.TempDir(), "ebb-v0.0.0-test-"+runtime.GOOS+"-"+runtime.GOARCH
	run(t, dist, filepath.Join(checkout(t), "scripts", "release"), "v0.0.0-test", dist, runtime.GOOS+"/"+runtime.GOARCH)
	run(t, dist, "tar", "-xzf", name+".tar.gz")
	for _, file := range []string{"SHA256SUMS", name + "/CHANGELOG.md", name + "/deploy/ebb.service", name + "/docs/security.md"} {
		_, err := os.Stat(filepath.Join(dist, file))
		check(t, err)
	}
	ebb := filepath.Join(dist, name, "ebb")
	if version := run(t, dist, ebb, "version"); !strings.HasPrefix(version, "ebb v0.0.0-test ") {
		t.Errorf("the version is %q", version)
	}
	drill(t, ebb)
}

// This one sees only what is committed.
func TestCloneRunsTheDrillAndServesAnotherModule(t *testing.T) {
	clone, user := filepath.Join(t.TempDir(), "ebb"), t.TempDir()
	run(t, user, "git", "clone", "--quiet", checkout(t), clone)
	run(t, clone, "go", "build", "./cmd/ebb")
	ebb := filepath.Join(clone, "ebb")
	drill(t, ebb)

	check(t, os.CopyFS(user, os.DirFS("testdata")))
	run(t, user, "go", "mod", "init", "example.com/user")
	run(t, user, "go", "mod", "edit", "-require=github.com/ebbkv/ebb@v0.0.0", "-replace=github.com/ebbkv/ebb="+clone)
	run(t, user, "go", "build", "-mod=mod", "-o", "user")
	linked := run(t, user, "go", "version", "-m", "user")
	if !strings.Contains(linked, "google.golang.org/protobuf") || strings.Contains(linked, "/grpc") || strings.Contains(linked, "/pebble") || strings.Contains(linked, "/raft") {
		t.Errorf("the client should link protobuf, and not gRPC, Pebble or Raft:\n%s", linked)
	}
	if got := run(t, user, "./user", startDev(t, ebb)); got != "hello\n" {
		t.Errorf("the program printed %q", got)
	}
}

// startDev runs one node until the test ends, and returns its address.
func startDev(t *testing.T, ebb string) string {
	// Neither the kernel nor a test's cluster chooses a port so low, so it stays free.
	listen := func() (net.Listener, error) { return net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(7600+rand.IntN(400))) }
	probe, err := listen()
	for tries := 1; err != nil && tries < 100; tries++ {
		probe, err = listen()
	}
	check(t, err)
	check(t, probe.Close())
	address := probe.Addr().(*net.TCPAddr)
	dev := exec.Command(ebb, "dev", "--nodes", "1", "--dir", t.TempDir(), "--port", strconv.Itoa(address.Port))
	stdout, err := dev.StdoutPipe()
	check(t, err)
	check(t, dev.Start())
	t.Cleanup(func() {
		check(t, dev.Process.Signal(os.Interrupt))
		check(t, dev.Wait())
	})
	if line, err := bufio.NewReader(stdout).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("ebb dev printed %q: %v", line, err)
	}
	return address.String()
}
