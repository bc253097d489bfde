package server

import (
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// stealMeter follows how much of this machine's CPU its hypervisor withholds. It finds none where there is no /proc/stat.
type stealMeter struct {
	perSecond atomic.Int64

	mu            sync.Mutex
	stolen, total int64
}

// withheld returns the time in each second between the two calls before this. It never blocks, and the file is slow on large machines.
func (m *stealMeter) withheld() time.Duration {
	go func() {
		m.mu.Lock()
		defer m.mu.Unlock()
		stat, _ := os.ReadFile("/proc/stat")
		m.take(string(stat))
	}()
	return time.Duration(m.perSecond.Load())
}

func (m *stealMeter) take(stat string) {
	var user, nice, system, idle, iowait, irq, softirq, stolen int64
	_, err := fmt.Sscanf(stat, "cpu %d %d %d %d %d %d %d %d", &user, &nice, &system, &idle, &iowait, &irq, &softirq, &stolen)
	total, share := user+nice+system+idle+iowait+irq+softirq+stolen, 0.0
	if err == nil && m.total > 0 && total > m.total {
		share = min(max(float64(stolen-m.stolen)/float64(total-m.total), 0), 1) // a count can go back when a machine migrates
	}
	m.stolen, m.total = stolen, total
	m.perSecond.Store(int64(share * float64(time.Second)))
}
