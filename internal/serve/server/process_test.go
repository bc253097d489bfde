//go:build integration

package server_test

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// usesProcesses starts a test of the real program.
func usesProcesses(t *testing.T) {
	t.Helper()
	if testing.Short() {
		t.Skip("runs node processes")
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func open(t *testing.T, options client.Options) *client.Client {
	t.Helper()
	options.Timeout = time.Minute
	c, err := client.Open(options)
	check(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// ebb runs a command, checks its exit code, and returns its standard output and error.
func ebb(t *testing.T, env []string, code int, args ...string) (string, string) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, devtest.Binary(t), args...)
	var stdout, stderr bytes.Buffer
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), env...), &stdout, &stderr
	if err := cmd.Run(); cmd.ProcessState.ExitCode() != code {
		t.Fatalf("ebb %s: %v, want exit code %d\n%s%s", strings.Join(args, " "), err, code, &stdout, &stderr)
	}
	return stdout.String(), stderr.String()
}

func wantText(t *testing.T, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) {
		t.Errorf("want %q in:\n%s", want, got)
	}
}

func TestNodeRefusesBadFlagsBeforeTouchingAnything(t *testing.T) {
	usesProcesses(t)
	data := filepath.Join(t.TempDir(), "data")
	for want, flags := range map[string][]string{
		"needs TLS":      {"--listen", ":0", "--advertise", "127.0.0.1:1"},
		"--advertise":    {"--listen", "127.0.0.1:0", "--advertise", "0.0.0.0:1"},
		"not an address": {"--listen", "127.0.0.1:0", "--join", "7100"},
		"contradict":     {"--listen", "127.0.0.1:0", "--certs", "x", "--insecure"},
		"at least":       {"--listen", "127.0.0.1:0", "--memory", "1MiB"},
		"invalid port":   {"--listen", "127.0.0.1:99999"},
	} {
		_, message := ebb(t, nil, 2, append([]string{"node", "--data", data}, flags...)...)
		wantText(t, message, want)
	}
	// These may pass, so a supervisor must try again.
	for want, flags := range map[string][]string{
		"`ebb certs`":  {"--listen", "127.0.0.1:0", "--certs", t.TempDir()},
		"no such host": {"--listen", "no..such:0"}, // no resolver is asked about such a name
	} {
		_, message := ebb(t, nil, 1, append([]string{"node", "--data", data}, flags...)...)
		wantText(t, message, want)
	}
	if _, err := os.Stat(data); err == nil {
		t.Error("the data folder was made")
	}
}

func TestTerminatedNodeHandsOverFirst(t *testing.T) {
	usesProcesses(t)
	cluster := devtest.Start(t, devcluster.Options{SplitKeys: [][]byte{{1}, {2}, {3}, {4}, {5}}})
	_, message := ebb(t, nil, 1, "node", "--data", cluster.DataDir(0), "--listen", "127.0.0.1:0")
	wantText(t, message, "another ebb process is using it")

	c := open(t, client.Options{Endpoints: cluster.Endpoints()})
	ctx, stop := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for i := range byte(6) {
		writers.Go(func() {
			key := []byte{i, 0}
			for n := 0; ctx.Err() == nil; n++ {
				_, err := c.Put(t.Context(), key, []byte(strconv.Itoa(n)))
				got, readErr := c.Get(t.Context(), key)
				if err != nil || readErr != nil || string(got.Value) != strconv.Itoa(n) {
					t.Errorf("write %d: %v, then read %q: %v", n, err, got.Value, readErr)
					return
				}
			}
		})
	}
	cluster.Terminate(0)
	stop()
	writers.Wait()
	log, err := os.ReadFile(cluster.LogFile(0))
	check(t, err)
	wantText(t, string(log), `msg="handed over every leadership"`)
	wantText(t, string(log), "msg=stopped")
}

// startDev runs `ebb dev` until it is ready.
func startDev(t *testing.T, args ...string) *exec.Cmd {
	t.Helper()
	cmd := exec.Command(devtest.Binary(t), append([]string{"dev"}, args...)...)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdout, err := cmd.StdoutPipe()
	check(t, err)
	check(t, cmd.Start())
	t.Cleanup(func() { _ = cmd.Process.Kill() })
	if line, _ := bufio.NewReader(stdout).ReadString('\n'); !strings.HasPrefix(line, "ready") {
		t.Fatalf("ebb dev printed %q, and ended with %v: %s", line, cmd.Wait(), &stderr)
	}
	return cmd
}

func listening(port int) bool {
	l, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
	if err == nil {
		l.Close()
	}
	return err != nil
}

func TestDevStopsResumesAndLeavesNothingBehind(t *testing.T) {
	usesProcesses(t)
	port := 8000 + os.Getpid()%500*3
	anyNode := func() bool { return listening(port) || listening(port+1) || listening(port+2) }
	for anyNode() {
		port += 3
	}
	dir, env := t.TempDir(), []string{fmt.Sprint("EBB_ENDPOINTS=127.0.0.1:", port+2)}
	dev := startDev(t, "--dir", dir, "--port", strconv.Itoa(port), "--retention", "2h")
	ebb(t, env, 0, "put", "k", "kept")
	_, message := ebb(t, nil, 1, "dev", "--dir", dir)
	wantText(t, message, "already running")
	check(t, dev.Process.Signal(syscall.SIGINT))
	check(t, dev.Wait())
	if anyNode() {
		t.Fatal("a node still runs")
	}

	ebb(t, nil, 2, "dev", "--dir", dir, "--nodes", "2")
	dev = startDev(t, "--dir", dir)
	value, _ := ebb(t, env, 0, "get", "k")
	retention, _ := ebb(t, env, 0, "retention")
	wantText(t, value, "kept")
	wantText(t, retention, "2h")

	check(t, dev.Process.Kill())
	for deadline := time.Now().Add(time.Minute); anyNode(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("a node has outlived ebb dev")
		}
	}
}
