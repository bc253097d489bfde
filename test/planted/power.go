package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

// syncFaults lose nothing that the kernel has been given, or only for an instant, so killing a process does not show them.
var syncFaults = []fault{
	{name: "fdatasync does nothing", edits: []edit{
		{"blocking/linux.go", "call(unix.SYS_FDATASYNC,", "call(unix.SYS_GETPID,"},
	}},
	{name: "the log is never synced", edits: []edit{
		{"raftlog/writer.go", "err := s.file.SyncData();", "err := error(nil);"},
	}},
	ackBeforeSync,
}

var failedRound = regexp.MustCompile(`(?m)^FAIL: round (\d+): (.{1,100})`)

// cutPower runs the black-box test on a build with the fault in it, and returns how that failed, or "".
func (f fault) cutPower(root, scratch string) (string, error) {
	overlay, err := f.overlay(root, scratch)
	if err != nil {
		return "", err
	}
	ebb, dir := filepath.Join(scratch, "ebb"), filepath.Join(scratch, "run")
	if _, err := goCommand(root, "build", "-overlay="+overlay, "-o", ebb, "./cmd/ebb"); err != nil {
		return "", err
	}
	defer os.RemoveAll(dir)
	out, err := goCommand(root, "run", "./test/blackbox", "--power-loss", "--duration=10m", "--ebb", ebb, "--dir", dir)
	if match := failedRound.FindStringSubmatch(out); match != nil {
		return fmt.Sprintf("%s (round %s)", match[2], match[1]), nil
	}
	return "", err
}
