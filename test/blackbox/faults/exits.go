package faults

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// These are the reasons that a node may give for ending by itself.
var (
	namesTheDisk = regexp.MustCompile(`input/output error|no space left on device|read-only file system|check the disk`)
	namesTheCopy = regexp.MustCompile(`is a copy`)
)

// Crashed returns an error if a node has ended unasked, other than with a message about a fault that it then had.
func (c *Cluster) Crashed() error {
	c.excuseExit(-1, nil)
	return c.unasked
}

// excuseExit reports whether a node has ended by itself, and holds that against it unless it gave the reason.
func (c *Cluster) excuseExit(node int, reason *regexp.Regexp) (ended bool) {
	for {
		select {
		case err := <-c.Crashes():
			var crash *devcluster.Crash
			if errors.As(err, &crash) && node >= 0 && crash.Address == c.Endpoints()[node] {
				ended = true
				log, _ := os.ReadFile(c.LogFile(node)) // without it there is no excuse
				if gaveReason(crash.State.ExitCode(), string(log), reason) {
					continue
				}
			}
			c.unasked = errors.Join(c.unasked, err)
		default:
			return ended
		}
	}
}

// awaitExit is excuseExit for a node that may be on its way out.
func (c *Cluster) awaitExit(node int, reason *regexp.Regexp, limit time.Duration) (ended bool) {
	for deadline := time.Now().Add(limit); !c.excuseExit(node, reason); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

// gaveReason reports whether a node ended with the reason's status, and its last words match. Other goroutines may log a few lines after those.
func gaveReason(exit int, log string, reason *regexp.Regexp) bool {
	lines := strings.Split(strings.TrimSpace(log), "\n")
	words := lines[len(lines)-1]
	for _, line := range slices.Backward(lines[max(0, len(lines)-10):]) {
		if strings.Contains(line, "stopping at once") {
			words = line
			break
		}
	}
	status := 1
	if reason == namesTheCopy {
		status = 2
	}
	return exit == status && reason.MatchString(words)
}
