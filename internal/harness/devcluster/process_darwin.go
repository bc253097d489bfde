package devcluster

import "syscall"

// processAttributes keeps the terminal's Ctrl-C from reaching a node. If it is paused when its
// parent ends, the kernel hangs up on its orphaned group.
func processAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

// runs is always false, since here the signal itself suspends every thread.
func runs(int) bool { return false }
