package devcluster

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
)

// processAttributes keeps the terminal's Ctrl-C from reaching a node, and ends it with its parent even if it is paused.
func processAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}

// runs reports whether a process is there, and none of its threads has stopped. The first that does stops the rest.
func runs(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	return len(threads) > 0 && !slices.ContainsFunc(threads, func(name string) bool {
		status, _ := os.ReadFile(name)
		return bytes.Contains(bytes.ToLower(status), []byte("\nstate:\tt"))
	})
}
