//go:build integration

package main

import (
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// restarted reports whether the shipped unit, which restarts on failure, starts a node again that ended so.
func restarted(t *testing.T, state *os.ProcessState) bool {
	unit, err := os.ReadFile("../../deploy/ebb.service")
	if err != nil || !strings.Contains(string(unit), "\nRestart=on-failure\n") {
		t.Fatalf("the unit has another rule: %v", err)
	}
	status := state.Sys().(syscall.WaitStatus)
	if status.Signaled() { // systemd takes these for a clean end
		return !slices.Contains([]syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM, syscall.SIGPIPE}, status.Signal())
	}
	prevented := strings.Fields(regexp.MustCompile(`(?m)^RestartPreventExitStatus=(.*)`).FindStringSubmatch(string(unit))[1])
	return status.ExitStatus() != 0 && !slices.Contains(prevented, strconv.Itoa(status.ExitStatus()))
}

func TestUnitRestartsACrashAndNotAMistake(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	// Go's runtime ends the process on this signal as it does on a panic.
	crashed := s.onTerminal("ebb node --data n --listen 127.0.0.1:0").answer("tls=false", "")
	s.run("kill -QUIT %d", crashed.cmd.Process.Pid)
	if _ = crashed.cmd.Wait(); !restarted(t, crashed.cmd.ProcessState) {
		t.Errorf("a node that crashes with %v stays down", crashed.cmd.ProcessState)
	}
	mistaken := s.onTerminal("ebb node --data n --memory lots")
	if mistaken.exits(2); restarted(t, mistaken.cmd.ProcessState) {
		t.Error("a mistake in the flags is tried again")
	}
}

func TestHangupLeavesANodeRunning(t *testing.T) {
	t.Parallel()
	s := newShell(t)
	nodes := emptyNodes(s)
	defer interrupt(nodes)
	for _, node := range nodes {
		s.run("kill -HUP %d", node.cmd.Process.Pid)
	}
	s.run("ebb init; ebb put k v")
}
