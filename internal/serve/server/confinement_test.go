package server

import (
	"log/slog"
	"testing"
	"testing/fstest"
)

func TestMemoryFitsTheMachineAndTheContainer(t *testing.T) {
	const own, top, gib = "proc/self/cgroup", "sys/fs/cgroup/", "1073741824\n"
	for name, c := range map[string]struct {
		files map[string]string
		mib   int64
	}{
		"nothing to read":    {nil, 2048},
		"a large machine":    {map[string]string{"proc/meminfo": "MemTotal:       16777216 kB\nMemFree: 1 kB\n", own: "0::/\n", top + "memory.max": "max\n"}, 2048},
		"a small machine":    {map[string]string{"proc/meminfo": "MemTotal:        1048576 kB\n"}, 896},
		"a container":        {map[string]string{own: "0::/\n", top + "memory.max": gib}, 896},
		"a unit in a slice":  {map[string]string{own: "0::/db.slice/ebb.service\n", top + "db.slice/ebb.service/memory.max": "max\n", top + "db.slice/memory.high": gib}, 896},
		"another's limit":    {map[string]string{own: "0::/ebb\n", top + "web/memory.max": gib}, 2048},
		"the first version":  {map[string]string{own: "5:cpu:/x\n4:memory:/docker/1f\n0::/\n", top + "memory/memory.limit_in_bytes": gib}, 896},
		"and without limits": {map[string]string{own: "4:memory:/\n", top + "memory/memory.limit_in_bytes": "9223372036854771712\n"}, 2048},
		"below the least":    {map[string]string{own: "0::/\n", top + "memory.max": "200000000\n"}, 256},
	} {
		root := fstest.MapFS{}
		for file, data := range c.files {
			root[file] = &fstest.MapFile{Data: []byte(data)}
		}
		if got := fitMemory(DefaultMemory, root, slog.New(slog.DiscardHandler)) >> 20; got != c.mib {
			t.Errorf("%s: the node takes %d MiB, not %d", name, got, c.mib)
		}
	}
}
