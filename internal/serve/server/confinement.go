package server

import (
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/ebbkv/ebb/internal/base/text"
)

// fitMemory returns what a node may use of the memory that it was given. Past what its machine or container has,
// the kernel would kill it. An eighth of that is left for the kernel, which charges sockets and unwritten files to it.
func fitMemory(given int64, root fs.FS, logger *slog.Logger) int64 {
	limit := memoryLimit(root)
	fitted := min(given, max(MinMemory, limit-limit/8))
	if fitted < given || limit < given {
		logger.Warn("the machine or container has too little memory for --memory", "has", text.Bytes(uint64(limit)), "using", text.Bytes(uint64(fitted)))
	}
	return fitted
}

// memoryLimit returns the least of a Linux machine's memory and the limits of the process's control groups.
// What cannot be read is no limit.
func memoryLimit(root fs.FS) int64 {
	read := func(name string) string {
		data, _ := fs.ReadFile(root, name)
		return string(data)
	}
	limit := int64(math.MaxInt64)
	var kib int64
	if _, err := fmt.Sscanf(read("proc/meminfo"), "MemTotal: %d kB", &kib); err == nil {
		limit = kib << 10
	}
	for line := range strings.Lines(read("proc/self/cgroup")) {
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		mount, files := "sys/fs/cgroup", []string{"memory.max", "memory.high"}
		switch {
		case len(fields) < 3:
			continue
		case slices.Contains(strings.Split(fields[1], ","), "memory"): // the first version has a tree for each resource
			mount, files = "sys/fs/cgroup/memory", []string{"memory.limit_in_bytes"}
		case fields[1] != "":
			continue
		}
		// A container may see its own group at the top, under whatever name.
		for group, top := path.Join("/", fields[2]), false; !top; group, top = path.Dir(group), group == "/" {
			for _, file := range files {
				if n, err := strconv.ParseInt(strings.TrimSpace(read(path.Join(mount, group, file))), 10, 64); err == nil {
					limit = min(limit, n)
				}
			}
		}
	}
	return limit
}
