// Planted shows that the simulator's checkers can fail. It plants faults in the store, one at a
// time, and runs seeds until each is caught.
//
//	go run ./test/planted              every fault
//	go run ./test/planted lease        those whose name contains "lease"
//	go run ./test/planted -sample 12   twelve that are always the same, and twelve drawn by the source, as CI does
//	go run ./test/planted -scripts     those in packages that have scripted tests, hunted by these alone
//	go run ./test/planted -power-loss  faults in syncing, hunted by the black-box test instead (needs root)
//
// A fault is a substitution in a copy of one source file, built with -overlay. The tree is never
// changed, and nothing of this is in the shipped binary. It exits with 1 if a fault is not caught,
// except that a sample may miss a few of those that it has drawn.
package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
)

var (
	seeds     = flag.Int("n", 20000, "how many random seeds a fault may survive")
	workers   = flag.Int("workers", runtime.GOMAXPROCS(0), "how many processes to run them in")
	sample    = flag.Int("sample", 0, "plant this many steady faults, and as many drawn by the source, of those that a directed test catches")
	scripts   = flag.Bool("scripts", false, "plant the faults in packages that have scripted tests, and run only those")
	powerLoss = flag.Bool("power-loss", false, "plant the faults in syncing, and run the black-box test with --power-loss")
)

// fault is a mistake that the store could have made.
type fault struct {
	name  string
	edits []edit
	// scenario names the directed test that catches it, where random seeds seldom do.
	scenario string
	// unit names the test that catches it, in the package unitIn or else in that of its first edit.
	unit, unitIn string
	// script says that only a scripted test is sure to catch it, as when it costs time and no right answer.
	script bool
	// takesPeers says that it shows only between nodes, so that no script can catch it.
	takesPeers bool
	// leavesHoles says that a node can notice the loss in its own log. Other faults in syncing must be caught by the checker.
	leavesHoles bool
	// drawn is set by sampleOf.
	drawn bool
}

func main() {
	flag.Parse()
	missed, err := plantAll(flag.Arg(0))
	if err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(2)
	}
	if missed > 0 {
		os.Exit(1)
	}
}

func plantAll(filter string) (missed int, err error) {
	out, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	if err != nil {
		return 0, fmt.Errorf("finding the module: %w", err)
	}
	root := strings.TrimSpace(string(out))
	scratch, err := os.MkdirTemp("", "ebb-planted-")
	if err != nil {
		return 0, err
	}
	defer os.RemoveAll(scratch)
	planted, list, hunt := 0, faults, fault.hunt
	if *powerLoss {
		list, hunt = syncFaults, fault.cutPower
	}
	var hunts errgroup.Group
	hunts.SetLimit(1)
	if *sample > 0 {
		src, err := readSource(root)
		if err != nil {
			return 0, err
		}
		list = sampleOf(list, *sample, src)
		hunts.SetLimit(max(1, *workers/8)) // these mostly compile, on few cores
	}
	var misses, drawnMisses atomic.Int64
	for _, f := range list {
		if !strings.Contains(f.name, filter) || *scripts && !f.inScriptedPackage() {
			continue
		}
		hunt := hunt
		if *scripts || f.script {
			hunt = fault.runScripts
		} else if f.unit != "" {
			hunt = fault.runUnit
		}
		planted++
		hunts.Go(func() error {
			own, err := os.MkdirTemp(scratch, "")
			if err != nil {
				return err
			}
			verdict, err := hunt(f, root, own)
			if verdict == "" {
				if misses.Add(1); f.drawn {
					drawnMisses.Add(1)
				}
				verdict = "NOT CAUGHT"
			}
			if err != nil {
				verdict = "ERROR: " + err.Error()
			}
			fmt.Printf("%-52s %s\n", f.name, verdict)
			return os.RemoveAll(own)
		})
	}
	if err := hunts.Wait(); err != nil {
		return 0, err
	}
	if missed = int(misses.Load()); planted == 0 {
		return 0, fmt.Errorf("no fault's name contains %q", filter)
	}
	fmt.Printf("%d of %d faults caught\n", planted-missed, planted)
	if n := int(drawnMisses.Load()); n > 0 && excusable(n, *sample) {
		fmt.Printf("%d of those missed were drawn, which does not fail this run. Their tests need mending all the same.\n", n)
		missed -= n
	}
	return missed, nil
}

// overlay writes the faulty files and the description that makes the go command use them.
func (f fault) overlay(root, scratch string) (path string, err error) {
	src, err := readSource(root)
	if err != nil {
		return "", err
	}
	texts, err := src.plant(f)
	replace := map[string]string{}
	for file, text := range texts {
		original := filepath.Join(root, "internal", file)
		replace[original] = filepath.Join(scratch, fmt.Sprintf("%d.go", len(replace)))
		err = errors.Join(err, os.WriteFile(replace[original], []byte(text), 0o600))
	}
	description, marshalErr := json.Marshal(map[string]any{"Replace": replace})
	path = filepath.Join(scratch, "overlay.json")
	return path, errors.Join(err, marshalErr, os.WriteFile(path, description, 0o600))
}

// A scenario runs with scenarioSeeds, and with moreScenarioSeeds before its fault counts as missed.
const scenarioSeeds, moreScenarioSeeds = 100, 1000

var (
	failedSeed     = regexp.MustCompile(`(?m)^seed (\d+): ([^:\n]+)`)
	failedScenario = regexp.MustCompile(`--- FAIL: \S+/(\d+).*\n\s+\S+\.go:\d+: ([^:\n]+)`)
)

// hunt runs the simulator with the fault in it, and returns by which rule and where it was caught, or "".
// The seed that catches it must pass without it.
func (f fault) hunt(root, scratch string) (string, error) {
	overlay, err := f.overlay(root, scratch)
	if err != nil {
		return "", err
	}
	out, err := f.simulate(root, overlay, "", scenarioSeeds)
	if err == nil && f.scenario != "" && !f.drawn {
		// Any change to the source changes what each seed does, so a fault that few seeds catch may slip through by chance.
		out, err = f.simulate(root, overlay, "", moreScenarioSeeds)
	}
	failure, where := failedSeed, "seed"
	if f.scenario != "" {
		failure, where = failedScenario, f.scenario+", seed"
	}
	match := failure.FindStringSubmatch(out)
	if match == nil {
		return "", err
	}
	if _, err := f.simulate(root, "", match[1], moreScenarioSeeds); err != nil {
		return "", fmt.Errorf("%s %s fails without the fault too: %w", where, match[1], err)
	}
	return fmt.Sprintf("%s (%s %s)", match[2], where, match[1]), nil
}

// simulate runs one seed or, if seed is empty, seeds up to the first that fails.
func (f fault) simulate(root, overlay, seed string, upTo int) (string, error) {
	var args []string
	switch {
	case f.scenario != "":
		pattern := "^" + f.scenario + "$/^" + cmp.Or(seed, ".*") + "$"
		args = []string{"test", "-tags=integration", "-overlay=" + overlay, "-vet=off", "-failfast", "-run=" + pattern, "./internal/harness/sim", fmt.Sprint("-seeds=", upTo)}
	case seed != "":
		args = []string{"run", "./internal/harness/sim/seeds", "-seed=" + seed}
	default:
		args = []string{"run", "-overlay=" + overlay, "./internal/harness/sim/seeds", "-failures=1", fmt.Sprint("-n=", *seeds), fmt.Sprint("-workers=", *workers)}
	}
	return goCommand(root, args...)
}

func goCommand(root string, args ...string) (string, error) {
	cmd := exec.Command("go", args...)
	cmd.Dir = root
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%w\n%s", err, out)
	}
	return string(out), err
}
