package server

import (
	"fmt"
	"math/big"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/cluster/node"
)

// cpuMeter follows who gets the cores on which the process may run. Without /proc/stat, it finds that nobody else does.
type cpuMeter struct {
	last atomic.Pointer[cpuSecond]

	mu     sync.Mutex
	sample cpuSample
}

// cpuSecond is what happened between two samples, scaled to a second.
type cpuSecond struct {
	withheld time.Duration
	cores    node.Cores
}

type cpuSample struct {
	at time.Time
	// used is the process's seconds of CPU, and procs how many cores it may use at once.
	used  float64
	procs int
	// The kernel's ticks are summed over so many cores.
	cores               int
	idle, stolen, total int64
}

// withheld returns the time that the hypervisor kept in each second between the two calls before this.
// It never blocks, and the file is slow on large machines.
func (m *cpuMeter) withheld() time.Duration {
	go func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		stat, _ := os.ReadFile("/proc/stat")
		status, _ := os.ReadFile("/proc/self/status")
		s := parseTicks(string(stat), string(status))
		s.at, s.procs = time.Now(), runtime.GOMAXPROCS(0)
		s.used, _ = usage()
		m.take(s)
	}()
	return m.second().withheld
}

// cores is for the same time.
func (m *cpuMeter) cores() node.Cores { return m.second().cores }

func (m *cpuMeter) second() cpuSecond {
	if last := m.last.Load(); last != nil {
		return *last
	}
	return cpuSecond{}
}

// parseTicks sums the lines of /proc/stat for the cores that /proc/self/status allows.
func parseTicks(stat, status string) (s cpuSample) {
	_, line, _ := strings.Cut(status, "Cpus_allowed:")
	line, _, _ = strings.Cut(line, "\n")
	allowed, limited := new(big.Int).SetString(strings.ReplaceAll(strings.TrimSpace(line), ",", ""), 16)
	for line := range strings.Lines(stat) {
		var core uint16
		var user, nice, system, idle, iowait, irq, softirq, stolen int64
		if !strings.HasPrefix(line, "cpu") || strings.HasPrefix(line, "cpu ") {
			continue
		}
		_, err := fmt.Sscanf(line, "cpu%d %d %d %d %d %d %d %d %d", &core, &user, &nice, &system, &idle, &iowait, &irq, &softirq, &stolen)
		if err == nil && (!limited || allowed.Bit(int(core)) == 1) {
			s.cores, s.idle, s.stolen = s.cores+1, s.idle+idle+iowait, s.stolen+stolen
			s.total += user + nice + system + idle + iowait + irq + softirq + stolen
		}
	}
	return s
}

func (m *cpuMeter) take(s cpuSample) {
	was := m.sample
	if m.sample = s; was.at.IsZero() || !s.at.After(was.at) {
		return
	}
	var second cpuSecond
	c := &second.cores
	c.All = float64(s.procs)
	c.Used = min((s.used-was.used)/s.at.Sub(was.at).Seconds(), c.All)
	if c.Idle = c.All - c.Used; s.cores == was.cores && s.total > was.total {
		// A count can go back when a machine migrates.
		share := func(ticks int64) float64 { return min(max(float64(ticks)/float64(s.total-was.total), 0), 1) }
		second.withheld = time.Duration(share(s.stolen-was.stolen) * float64(time.Second))
		c.All = min(c.All, float64(s.cores))
		c.Idle = min(c.Idle, share(s.idle-was.idle)*float64(s.cores))
	}
	m.last.Store(&second)
}
