package kernel

import (
	"fmt"
	"os"
	"reflect"
	"strings"

	"golang.org/x/sys/unix"
)

// UseHugePagesForCode asks for the program's code and constants to be mapped in huge pages, which takes up to their size in memory.
// A node runs a little of much code at each wake-up, and misses in the processor's table of pages. They stay the file's pages, shared with
// other processes, and are all read now, so no later touch stalls. A kernel or a file system that cannot do it changes nothing.
// journal/fresh-memory.md has the gain, and why the heap is left alone.
func UseHugePagesForCode() {
	maps, _ := os.ReadFile("/proc/self/maps")
	code, program := reflect.ValueOf(UseHugePagesForCode).Pointer(), ""
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		var mode, offset, device, inode string
		if _, err := fmt.Sscanf(line, "%x-%x %s %s %s %s", &from, &to, &mode, &offset, &device, &inode); err != nil {
			return
		}
		if from <= code && code < to {
			program = device + " " + inode
		}
		if program == device+" "+inode && !strings.Contains(mode, "w") {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
		}
	}
}
