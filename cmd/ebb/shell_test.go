//go:build integration

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/creack/pty"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

// shell runs command lines as a person would, with the real program on its PATH and a folder of its own.
type shell struct {
	t   testing.TB
	dir string
	env []string
}

func newShell(t testing.TB) *shell {
	t.Helper()
	if testing.Short() {
		t.Skip("it only drives other processes")
	}
	s := &shell{t: t, dir: t.TempDir()}
	bin := t.TempDir()
	if err := os.Symlink(devtest.Binary(t), filepath.Join(bin, "ebb")); err != nil {
		t.Fatal(err)
	}
	s.env = []string{"PATH=" + bin + ":" + os.Getenv("PATH"), "TZ=UTC"}
	return s
}

// startCluster starts three nodes with a range at each of splits.
func startCluster(t testing.TB, splits ...string) (*shell, *devcluster.Cluster) {
	t.Helper()
	var options devcluster.Options
	for _, key := range splits {
		options.SplitKeys = append(options.SplitKeys, []byte(key))
	}
	return startWith(t, options)
}

func startWith(t testing.TB, options devcluster.Options) (*shell, *devcluster.Cluster) {
	t.Helper()
	s := newShell(t)
	cluster := devtest.Start(t, options)
	s.use(cluster.Endpoints()...)
	return s, cluster
}

func (s *shell) use(endpoints ...string) {
	s.env = append(s.env, "EBB_ENDPOINTS="+strings.Join(endpoints, ","))
}

func (s *shell) command(line string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), "bash", "-o", "pipefail", "-ec", line)
	cmd.Dir, cmd.Env = s.dir, s.env
	return cmd
}

type result struct {
	t              testing.TB
	line           string
	stdout, stderr string
}

// exits runs a line, checks its exit code, and checks that it printed nothing that a terminal would obey.
func (s *shell) exits(code int, format string, args ...any) result {
	s.t.Helper()
	line := fmt.Sprintf(format, args...)
	cmd := s.command(line)
	var stdout, stderr bytes.Buffer
	cmd.Stdout, cmd.Stderr = &stdout, &stderr
	err := cmd.Run()
	r := result{s.t, line, stdout.String(), stderr.String()}
	if cmd.ProcessState.ExitCode() != code {
		s.t.Fatalf("%s: %v, want exit code %d\n%s%s", line, err, code, r.stdout, r.stderr)
	}
	unsafe := func(c rune) bool { return !strconv.IsPrint(c) && !strings.ContainsRune("\n\t\ufeff", c) }
	if all := r.stdout + r.stderr; !utf8.ValidString(all) || strings.ContainsFunc(all, unsafe) {
		s.t.Fatalf("%s printed %q", line, all)
	}
	return r
}

func (s *shell) run(format string, args ...any) result {
	s.t.Helper()
	return s.exits(0, format, args...)
}

func (s *shell) now() string { return strings.TrimSpace(s.run("ebb now").stdout) }

func (s *shell) write(name, content string) {
	s.t.Helper()
	if err := os.WriteFile(filepath.Join(s.dir, name), []byte(content), 0o600); err != nil {
		s.t.Fatal(err)
	}
}

// eventually repeats a line until it succeeds. It is for what the cluster does in the background.
func (s *shell) eventually(line string) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if s.command(line).Run() == nil {
			return
		}
	}
	s.run("%s", line)
}

// nodeWasSilent matches a timeout that names no reason, or has a node's silence among its reasons.
var nodeWasSilent = regexp.MustCompile(`(?m)did not answer in time$|: no answer|:\d+ did not answer in time`)

// timesOutSaying is for a line that only its timeout ends. A node need not answer in so short a time, so the line is repeated if one was silent.
func (s *shell) timesOutSaying(phrase, line string) {
	s.t.Helper()
	for deadline := time.Now().Add(time.Minute); ; {
		if r := s.exits(5, "%s", line); strings.Contains(r.stderr, phrase) || !nodeWasSilent.MatchString(r.stderr) || time.Now().After(deadline) {
			r.says(phrase)
			return
		}
	}
}

// prints checks the whole of standard output.
func (r result) prints(want string) {
	r.t.Helper()
	if r.stdout != want {
		r.t.Fatalf("%s printed %q, want %q", r.line, r.stdout, want)
	}
}

// says checks that each of phrases is in one of the two outputs.
func (r result) says(phrases ...string) result {
	r.t.Helper()
	for _, phrase := range phrases {
		if !strings.Contains(r.stdout+r.stderr, phrase) {
			r.t.Fatalf("%s did not say %q:\n%s%s", r.line, phrase, r.stdout, r.stderr)
		}
	}
	return r
}

// field returns a member of each JSON line, joined by spaces. Dots lead into nested objects and arrays.
func (r result) field(path string) string {
	r.t.Helper()
	var values []string
	for line := range strings.Lines(r.stdout) {
		var v any
		if err := json.Unmarshal([]byte(line), &v); err != nil {
			r.t.Fatalf("%s printed %q: %v", r.line, line, err)
		}
		for name := range strings.SplitSeq(path, ".") {
			object, _ := v.(map[string]any)
			array, _ := v.([]any)
			v = object[name]
			if i, err := strconv.Atoi(name); err == nil && i < len(array) {
				v = array[i]
			}
		}
		values = append(values, fmt.Sprint(v))
	}
	return strings.Join(values, " ")
}

func (r result) has(path, want string) result {
	r.t.Helper()
	if got := r.field(path); got != want {
		r.t.Fatalf("%s: %s is %q, want %q\n%s", r.line, path, got, want, r.stdout)
	}
	return r
}

// suggested returns the last printed command that starts with prefix.
func (r result) suggested(prefix string) string {
	r.t.Helper()
	for _, line := range slices.Backward(strings.Split(r.stdout+r.stderr, "\n")) {
		if i := strings.Index(line, prefix); i >= 0 {
			return line[i:]
		}
	}
	r.t.Fatalf("%s did not suggest %s:\n%s%s", r.line, prefix, r.stdout, r.stderr)
	return ""
}

// terminal is a command running on a pseudo-terminal.
type terminal struct {
	t      testing.TB
	cmd    *exec.Cmd
	keys   *os.File
	closed chan struct{}

	mu     sync.Mutex
	screen strings.Builder
}

func (s *shell) onTerminal(format string, args ...any) *terminal {
	s.t.Helper()
	term := &terminal{t: s.t, cmd: s.command("exec " + fmt.Sprintf(format, args...)), closed: make(chan struct{})}
	var err error
	if term.keys, err = pty.StartWithSize(term.cmd, &pty.Winsize{Rows: 40, Cols: 160}); err != nil {
		s.t.Fatal(err)
	}
	go func() {
		defer close(term.closed)
		for buf := make([]byte, 4096); ; {
			n, err := term.keys.Read(buf)
			term.mu.Lock()
			term.screen.Write(buf[:n])
			term.mu.Unlock()
			if err != nil {
				return
			}
		}
	}()
	return term
}

func (term *terminal) shown() string {
	term.mu.Lock()
	defer term.mu.Unlock()
	return strings.ReplaceAll(term.screen.String(), "\r\n", "\n")
}

// answer waits for a phrase to appear, and then types keys.
func (term *terminal) answer(phrase, keys string) *terminal {
	term.t.Helper()
	for deadline := time.Now().Add(time.Minute); !strings.Contains(term.shown(), phrase); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			term.t.Fatalf("%s never showed %q:\n%s", term.cmd, phrase, term.shown())
		}
	}
	_, _ = term.keys.WriteString(keys)
	return term
}

func (term *terminal) exits(code int) result {
	term.t.Helper()
	err := term.cmd.Wait()
	<-term.closed
	_ = term.keys.Close()
	if term.cmd.ProcessState.ExitCode() != code {
		term.t.Fatalf("%s: %v, want exit code %d\n%s", term.cmd, err, code, term.shown())
	}
	return result{t: term.t, line: term.cmd.String(), stdout: term.shown()}
}
