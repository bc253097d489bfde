//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/bench/rates"
)

const (
	nodes        = 3
	coresPerNode = 2
	maxCores     = 1024
)

// claimCores moves this process off the cores in list, and divides those among the nodes.
func claimCores(list string) (nodeCores []string, err error) {
	all, err := ownCores()
	if err != nil {
		return nil, err
	}
	servers := all[:min(len(all), nodes*coresPerNode)]
	if list != "" {
		if servers, err = parseCores(list); err != nil {
			return nil, err
		}
	}
	rest := slices.DeleteFunc(slices.Clone(all), func(core string) bool { return slices.Contains(servers, core) })
	if len(servers) != nodes*coresPerNode || len(rest) != len(all)-len(servers) || len(rest) < 2 {
		return nil, fmt.Errorf("the nodes need six different cores, and the generator two more, out of %s", strings.Join(all, ","))
	}
	for pair := range slices.Chunk(servers, coresPerNode) {
		nodeCores = append(nodeCores, strings.Join(pair, ","))
	}
	return nodeCores, keepTo(rest)
}

// ownCores returns the cores that this process may use.
func ownCores() ([]string, error) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return nil, err
	}
	var all []string
	for core := range maxCores {
		if allowed.IsSet(core) {
			all = append(all, strconv.Itoa(core))
		}
	}
	return all, nil
}

// keepTo makes this process use only some cores.
func keepTo(cores []string) error {
	if out, err := exec.Command("taskset", "--all-tasks", "--pid", "--cpu-list", strings.Join(cores, ","), strconv.Itoa(os.Getpid())).CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	runtime.GOMAXPROCS(len(cores))
	return nil
}

// parseCores reads a list such as 0-3,8,9.
func parseCores(list string) (cores []string, err error) {
	for part := range strings.SplitSeq(list, ",") {
		from, to, isRange := strings.Cut(part, "-")
		if !isRange {
			to = from
		}
		first, firstErr := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if firstErr != nil || lastErr != nil || last >= maxCores {
			return nil, fmt.Errorf("%q is not a list of cores such as 0-3,8,9", list)
		}
		for core := first; core <= last; core++ {
			cores = append(cores, strconv.Itoa(core))
		}
	}
	return cores, nil
}

func (o *options) pinned(node int) []string {
	return []string{"taskset", "--cpu-list", o.nodeCores[node]}
}

// cpuSeconds returns the CPU time of a cluster's processes, as the kernel counts it.
func cpuSeconds(c processes) (float64, error) { return rates.CPUSeconds(pids(c)) }

func sumProcesses[N uint64 | float64](c processes, read func(procfs.Proc) (N, error)) (total N, err error) {
	for node := range nodes {
		process, err := procfs.NewProc(c.Pid(node))
		if err != nil {
			return 0, err
		}
		n, err := read(process)
		if err != nil {
			return 0, err
		}
		total += n
	}
	return total, nil
}

// machineTime returns how the machine's processors have spent their time, or zeros if the kernel does not say.
func machineTime() (total procfs.CPUStat) {
	if fs, err := procfs.NewDefaultFS(); err == nil {
		stat, _ := fs.Stat()
		total = stat.CPUTotal
	}
	return total
}

// kernelSeconds returns the CPU time of the kernel's own threads, to which a process can leave work such as the end of a direct write.
func kernelSeconds() (total float64) {
	const threadStarter = 2
	all, _ := procfs.AllProcs()
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && stat.PPID == threadStarter {
			total += stat.CPUTime()
		}
	}
	return total
}

// reportSteal says how long a virtual machine's host kept it waiting, which can double every latency.
func (t *trial) reportSteal(before procfs.CPUStat) {
	used := func(s procfs.CPUStat) float64 { return s.User + s.Nice + s.System + s.IRQ + s.SoftIRQ }
	if after := machineTime(); slices.Contains(t.results.systems, t.system.name) {
		t.report("Waiting for the host, % of CPU time used", 100*(after.Steal-before.Steal)/(used(after)-used(before)))
	}
}

// conditions says what the table's figures were measured on.
func (o *options) conditions() string {
	model := runtime.GOARCH
	if fs, err := procfs.NewDefaultFS(); err == nil {
		if cpus, err := fs.CPUInfo(); err == nil && len(cpus) > 0 {
			model = cpus[0].ModelName
		}
	}
	return fmt.Sprintf("Median (lowest to highest) of %d runs at scale %g. %s; nodes on cores %s; generator on %d others.",
		o.runs, o.scale, model, strings.Join(o.nodeCores, " / "), runtime.GOMAXPROCS(0))
}
