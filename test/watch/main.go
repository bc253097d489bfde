// Command watch samples where a Linux machine's time goes, for scripts/fleet. It prints a line of column names, and then a line
// at each interval: the Unix time in milliseconds, and how much each counter has grown. It runs until it is stopped.
//
//	watch [-every 50ms] [-interface eth0] [-disk vda] [NAME=PIDFILE...]
//
// Times are in milliseconds, summed over the cores. Each NAME adds how long that process ran, and how long its threads waited for a core.
package main

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

var (
	every   = flag.Duration("every", 50*time.Millisecond, "the interval")
	network = flag.String("interface", "eth0", "the network interface whose packets to count")
	disk    = flag.String("disk", "vda", "the block device whose work to count")
)

type counter struct {
	name  string
	value int64
}

func main() {
	flag.Parse()
	last := sample()
	fmt.Print("at")
	for _, c := range last {
		fmt.Print(" ", c.name)
	}
	fmt.Println()
	for range time.Tick(*every) {
		now, line := sample(), fmt.Sprint(time.Now().UnixMilli())
		for i, c := range now {
			line += fmt.Sprint(" ", max(c.value-last[i].value, 0)) // a process may have been restarted
		}
		fmt.Println(line)
		last = now
	}
}

func sample() []counter {
	const tickMs, sectorsInKiB = 10, 2
	cpu, io := numbers("/proc/stat", "cpu "), numbers("/sys/class/block/"+*disk+"/stat", "")
	net, tcp := numbers("/proc/net/dev", *network+":"), numbers("/proc/net/snmp", "Tcp: 1 ")
	counters := []counter{
		{"user", (cpu[0] + cpu[1]) * tickMs}, {"system", cpu[2] * tickMs}, {"interrupts", (cpu[5] + cpu[6]) * tickMs},
		{"idle", cpu[3] * tickMs}, {"iowait", cpu[4] * tickMs}, {"stolen", cpu[7] * tickMs},
		{"disk_ops", io[0] + io[4]}, {"disk_read_kib", io[2] / sectorsInKiB}, {"disk_written_kib", io[6] / sectorsInKiB}, {"disk_busy", io[9]},
		{"packets_in", net[1]}, {"packets_out", net[9]}, {"kib_in", net[0] >> 10}, {"kib_out", net[8] >> 10}, {"retransmits", tcp[10]},
	}
	for _, arg := range flag.Args() {
		name, pidFile, _ := strings.Cut(arg, "=")
		threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", numbers(pidFile, "")[0]))
		var ran, waited int64
		for _, thread := range threads {
			n := numbers(thread, "")
			ran, waited = ran+n[0], waited+n[1]
		}
		counters = append(counters, counter{name + "_ran", ran / 1e6}, counter{name + "_waited", waited / 1e6})
	}
	return counters
}

// numbers returns those that follow a prefix in a file. Any that are missing are 0.
func numbers(file, prefix string) (found [16]int64) {
	data, _ := os.ReadFile(file)
	_, rest, _ := strings.Cut(string(data), prefix)
	line, _, _ := strings.Cut(rest, "\n")
	for i, field := range strings.Fields(line) {
		if i < len(found) {
			found[i], _ = strconv.ParseInt(field, 10, 64)
		}
	}
	return found
}
