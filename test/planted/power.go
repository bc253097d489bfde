package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

// syncFaults lose nothing that the kernel has been given, or only for an instant, so killing a process does not show them.
var syncFaults = []fault{
	{name: "acknowledging without fdatasync", leavesHoles: true, edits: []edit{
		{"storage/blocking/write.go", "return w.File.SyncData()", "return nil"},
		{"storage/blocking/thread_linux.go", "Trap: unix.SYS_FDATASYNC", "Trap: unix.SYS_SCHED_YIELD"},
	}},
	ackBeforeSync,
}

// powerRuns is how many runs a fault may take to lose a write. Often it first leaves a range that cannot start or elect.
const powerRuns = 8

var (
	lostWrite = regexp.MustCompile(`(?m)^FAIL: round (\d+): lost write`)
	// lostLog is a node's own finding that a loss of power took what it had synced. That ends the run before any record is checked.
	lostLog = regexp.MustCompile(`(?m)^FAIL: round (\d+): .*power loss.*the Raft log is damaged`)
)

// cutPower runs the black-box test on a build with the fault in it, and returns where that found a lost write, or "".
func (f fault) cutPower(root, scratch string) (string, error) {
	overlay, err := f.overlay(root, scratch)
	if err != nil {
		return "", err
	}
	ebb, dir := filepath.Join(scratch, "ebb"), filepath.Join(scratch, "run")
	if _, err := goCommand(root, "build", "-overlay="+overlay, "-o", ebb, "./cmd/ebb"); err != nil {
		return "", err
	}
	for run := 1; run <= powerRuns; run++ {
		var out string
		out, err = goCommand(root, "run", "./test/blackbox", "--power-loss", "--duration=10m", "--patience=30s", "--ebb", ebb, "--dir", dir)
		if err := os.RemoveAll(dir); err != nil {
			return "", err
		}
		if match := lostWrite.FindStringSubmatch(out); match != nil {
			return fmt.Sprintf("lost write (run %d, round %s)", run, match[1]), nil
		}
		if match := lostLog.FindStringSubmatch(out); match != nil && f.leavesHoles {
			return fmt.Sprintf("lost part of a log (run %d, round %s)", run, match[1]), nil
		}
		if !strings.Contains(out, "FAIL: round") {
			break
		}
	}
	return "", err
}
