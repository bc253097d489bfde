package devcluster

import "syscall"

// processAttributes keeps the terminal's Ctrl-C from reaching a node, and ends it with its parent even if it is paused.
func processAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
}
