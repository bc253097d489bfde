package server

import (
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/cluster/node"
)

func TestTheCoresThatTheProcessMayUseAreMeasuredSinceTheLastLook(t *testing.T) {
	const status = "Name:\tebb\nCpus_allowed:\t00000000,00000006\nCpus_allowed_list:\t1-2\n"
	const others = "cpu  9 9 9 9 9 9 9 9 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n"
	var m cpuMeter
	for i, step := range []struct {
		stat string
		used float64
		want cpuSecond
	}{
		{"cpu1 100 0 100 100 0 0 0 9000 0 0\ncpu2 0 0 0 0 0 0 0 0 0 0\ncpu3 0 0 0 0 0 0 0 0 0 0\n", 10, cpuSecond{}},
		{"cpu1 125 0 100 100 0 0 0 9075 0 0\ncpu2 10 2 8 40 10 2 3 25 0 0\ncpu3 0 0 0 100 0 0 0 0 0 0\n", 10.5,
			cpuSecond{500 * time.Millisecond, node.Cores{All: 2, Used: 0.5, Idle: 0.5}}},
		{"cpu1 900 0 100 100 0 0 0 9000 0 0\ncpu2 10 2 8 40 10 2 3 25 0 0\n", 10.75, cpuSecond{0, node.Cores{All: 2, Used: 0.25}}},
		{"", 11.25, cpuSecond{0, node.Cores{All: 2, Used: 0.5, Idle: 1.5}}},
		{"cpu1 900 0 100 100 0 0 0 9900 0 0\ncpu2 10 2 8 40 10 2 3 25 0 0\n", 11.25, cpuSecond{0, node.Cores{All: 2, Idle: 2}}},
	} {
		s := parseTicks(others+step.stat, status)
		s.at, s.used, s.procs = time.Unix(int64(i), 0), step.used, 2
		if m.take(s); m.second() != step.want {
			t.Errorf("after %q it is %+v, want %+v", step.stat, m.second(), step.want)
		}
	}
}
