// Seeds runs the simulator on one seed or on many.
//
//	go run ./internal/harness/sim/seeds -n 100000      many, on every core
//	go run ./internal/harness/sim/seeds -seed 42 -v    one, with its faults, calls and node logs
//
// It exits with 1 if a seed fails.
package main

import (
	"bufio"
	"flag"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/pprof"
	"time"

	"github.com/ebbkv/ebb/internal/harness/sim"
)

var (
	first       = flag.Uint64("seed", 1, "the first seed")
	count       = flag.Uint64("n", 1, "how many seeds to run")
	nodes       = flag.Int("nodes", 0, "how many nodes to start with, as a rule (default 2 to 7, by the seed)")
	workers     = flag.Int("workers", runtime.GOMAXPROCS(0), "how many processes to run them in")
	maxFailures = flag.Int("failures", 20, "stop after this many seeds have failed")
	twice       = flag.Bool("twice", false, "run each seed twice, and fail unless it replays exactly")
	verbose     = flag.Bool("v", false, "show faults, calls and node logs")
	messages    = flag.Bool("messages", false, "show every message too")
	profile     = flag.String("cpuprofile", "", "run in one process, and write its profile to this file")
	worker      = flag.Bool("worker", false, "read seeds and write reports (how this command calls itself)")
)

func main() {
	flag.Parse()
	debug.SetGCPercent(400)
	var t tally
	var err error
	switch {
	case *worker:
		err = serve()
	case *count == 1 || *verbose || *messages || *profile != "":
		err = runHere(&t)
	default:
		err = runWorkers(&t)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "seeds:", err)
		os.Exit(2)
	}
	if !*worker {
		t.print()
	}
	if t.failed > 0 {
		os.Exit(1)
	}
}

func runHere(t *tally) error {
	runtime.GOMAXPROCS(1)
	if *profile != "" {
		f, err := os.Create(*profile)
		if err != nil {
			return err
		}
		if err := pprof.StartCPUProfile(f); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
	}
	out := bufio.NewWriter(os.Stdout)
	for seed := *first; seed < *first+*count && t.failed < *maxFailures; seed++ {
		opts := sim.Options{Seed: seed, Nodes: *nodes, Messages: *messages}
		if *verbose || *messages {
			opts.Log = out
		}
		r := runSeed(opts)
		if err := out.Flush(); err != nil {
			return err
		}
		t.add(r)
	}
	return nil
}

// report is a sim.Result that can cross a pipe.
type report struct {
	Seed    uint64
	Failure string
	Counts  map[string]int
}

// hangLimit is how long one seed may take in real time. A loop that never yields is invisible in virtual time.
const hangLimit = 2 * time.Minute

func runSeed(opts sim.Options) report {
	defer time.AfterFunc(hangLimit, func() {
		debug.SetTraceback("all")
		panic(fmt.Sprintf("seed %d hangs", opts.Seed))
	}).Stop()
	result := sim.Run(opts)
	r := report{Seed: opts.Seed, Counts: result.Counts}
	if result.Err != nil {
		r.Failure = result.Err.Error()
	} else if *twice && sim.Run(opts).Trace != result.Trace {
		r.Failure = "not repeatable: a second run went differently"
	}
	return r
}
