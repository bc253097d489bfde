//go:build linux

// Command bench runs Ebb and etcd in turn on the same cores, with the drill's generator and checks,
// and prints a Markdown table. It is a module of its own so that Ebb does not depend on etcd's server.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/netip"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	ebb, baseline, etcd, oldEtcd string
	systems, older               string
	cores, profiles, nodeMemory  string
	etcdLeader                   bool
	runs, ranges, callers, heap  int
	turns                        int
	scale, from, rate            float64
	step, hold, soak, apart      time.Duration

	dir       string   // for binaries and data
	allCores  []string // that this process had at its start
	nodeCores []string // for each node, as taskset takes them
	points    []point
}

func main() {
	log.SetFlags(log.Ltime)
	if len(os.Args) == 3 && os.Args[1] == floorFlag {
		log.Fatal(serveFloor(netip.MustParseAddrPort(os.Args[2])))
	}
	var o options
	flag.StringVar(&o.ebb, "ebb", "", "the ebb `binary` (default: built from this checkout)")
	flag.StringVar(&o.baseline, "baseline", "", "other ebb `binaries` that speak this checkout's protocol, with commas, for a column each")
	flag.StringVar(&o.older, "older", "", "`checkouts` of any older commits, with commas, for a column each in lone-reads, lone-mix, held and shared")
	flag.StringVar(&o.etcd, "etcd", "", "the etcd `binary` (default: built at the version in go.mod)")
	flag.StringVar(&o.oldEtcd, "old-etcd", "", "an older etcd `binary`, for the scan only (default: etcd in PATH, if it is 3.4)")
	flag.BoolVar(&o.etcdLeader, "etcd-leader", false, "send etcd's mixes to its leader alone, not to all three members")
	flag.StringVar(&o.systems, "systems", "ebb,baseline,older,etcd,old-etcd,floor", "which to run")
	flag.StringVar(&o.cores, "cores", "", "six cores for the nodes, such as 0-5 (default: the first six); the generator gets the rest")
	flag.IntVar(&o.runs, "runs", 3, "runs of each system")
	flag.IntVar(&o.turns, "turns", 0, "keep every system's cluster up, and have each take so many turns of -step under a steady point; for small gains")
	flag.StringVar(&o.nodeMemory, "memory", "", "each node's `memory` in a point's cluster and in undo, such as 512MiB")
	flag.Float64Var(&o.scale, "scale", 1, "multiplies the amount of data; below 1 only to try things out")
	flag.Float64Var(&o.from, "from", 5000, "the first `rate` of each ladder; one near the peak saves time")
	flag.DurationVar(&o.step, "step", 3*time.Second, "how long each rate is measured")
	flag.DurationVar(&o.hold, "hold", time.Minute, "how long a rate must last to count as held")
	flag.DurationVar(&o.apart, "apart", 0, "a rest before each kill, pause or cut; within 20 s of one, nodes wait longer for a silent leader")
	flag.DurationVar(&o.soak, "soak", 10*time.Minute, "the length of the elections scenario")
	flag.IntVar(&o.ranges, "ranges", 200, "about how many ranges a point's cluster has")
	flag.Float64Var(&o.rate, "rate", 4167, "requests a second for each node, in a point's steady and pausing loads")
	flag.IntVar(&o.callers, "callers", 1024, "requests in flight, in a point's saturated load")
	flag.IntVar(&o.heap, "heap", 0, "`GiB` that the generator touches first, and fills before it collects garbage; a minute at 100,000 a second needs 12")
	flag.StringVar(&o.profiles, "profiles", "", "a `folder` for profiles of the first node's CPU and allocations at each point")
	flag.Usage = usage
	flag.Parse()
	collectSeldom(o.heap << 30)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.run(ctx, flag.Args())
	stop()
	if err != nil {
		log.Fatal(err)
	}
}

func usage() {
	fmt.Fprintln(os.Stderr, "usage: go run -C bench . [flags] [scenario ...] [point ...]\n\nWith no scenario or point, all but the long ones run.")
	for _, s := range scenarios {
		fmt.Fprintf(os.Stderr, "  %-12s %s\n", s.name, s.about)
	}
	fmt.Fprintln(os.Stderr, pointUsage())
	flag.PrintDefaults()
}

func (o *options) run(ctx context.Context, names []string) (err error) {
	chosen, err := o.choose(names)
	if err != nil {
		return err
	}
	if o.runs < 1 || !(o.scale >= 0.01 && o.scale <= 100) || o.step <= 0 || o.hold <= 0 || !(o.from >= 1) || o.ranges < 1 || o.callers < 1 || !(o.rate >= 1) {
		return errors.New("-runs, -step, -hold, -from, -ranges, -callers and -rate must be positive, and -scale from 0.01 to 100")
	}
	if o.turns > 0 && (len(chosen) > 0 || slices.ContainsFunc(o.points, func(p point) bool { return p.load != "steady" })) {
		return errors.New("-turns is only for steady points")
	}
	if o.allCores, err = ownCores(); err != nil {
		return err
	}
	if o.nodeCores, err = claimCores(o.cores); err != nil {
		return err
	}
	if o.dir, err = os.MkdirTemp("", "ebb-bench-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(o.dir)) }()
	systems, err := o.findSystems(ctx)
	if err != nil {
		return err
	}
	var results, bySize table
	defer func() { fmt.Print(results.markdown(), "\n", bySize.markdown(), "\n", o.conditions(), "\n") }() // what there is, even after a failure
	for run := 1; run <= o.runs && ctx.Err() == nil; run++ {
		if o.turns > 0 {
			for _, p := range o.points {
				err = errors.Join(err, o.alternate(ctx, systems, p, &results))
			}
			continue
		}
		for _, s := range systems {
			log.Printf("run %d of %d: %s", run, o.runs, s.name)
			if failed := (&trial{options: o, system: s, results: &results, bySize: &bySize}).run(ctx, chosen); failed != nil {
				err = errors.Join(err, fmt.Errorf("%s, run %d: %w", s.name, run, failed))
			}
		}
	}
	return errors.Join(err, ctx.Err())
}

// system is one column of the table.
type system struct {
	name, binary string
	isEbb        bool
	isFloor      bool
	scanOnly     bool
	// ratesOnly runs a system that has only the scenarios of package rates, and generator is an older build's.
	ratesOnly func(t *trial, ctx context.Context, chosen []string) error
	generator string
	// lastPeak lets a later run's ladder start near the answer.
	lastPeak map[string]float64
}

func (o *options) findSystems(ctx context.Context) (systems []*system, err error) {
	for name := range strings.SplitSeq(o.systems, ",") {
		s := &system{name: name, lastPeak: map[string]float64{}}
		switch name {
		case "ebb":
			s.name, s.isEbb = "Ebb", true
			s.binary, err = o.build(ctx, o.ebb, "..", "./cmd/ebb")
		case "baseline":
			for binary := range strings.FieldsFuncSeq(o.baseline, func(r rune) bool { return r == ',' }) {
				systems = append(systems, &system{name: filepath.Base(binary), binary: binary, isEbb: true, lastPeak: map[string]float64{}})
			}
		case "older":
			for checkout := range strings.FieldsFuncSeq(o.older, func(r rune) bool { return r == ',' }) {
				older, err := o.buildOlder(ctx, checkout)
				if err != nil {
					return nil, err
				}
				systems = append(systems, older)
			}
		case "floor":
			s.ratesOnly, s.isFloor = (*trial).runFloor, true
			s.binary, err = os.Executable()
		case "etcd":
			s.binary, err = o.build(ctx, o.etcd, ".", "go.etcd.io/etcd/server/v3")
			s.name = "etcd " + etcdVersion(ctx, s.binary)
		case "old-etcd":
			if s.binary = o.oldEtcd; s.binary == "" && strings.HasPrefix(etcdVersion(ctx, "etcd"), "3.4.") {
				s.binary = "etcd"
			}
			s.name, s.scanOnly = "etcd "+etcdVersion(ctx, s.binary), true
		default:
			err = fmt.Errorf("there is no system %q", name)
		}
		if err != nil {
			return nil, err
		}
		if s.binary != "" {
			systems = append(systems, s)
		}
	}
	return systems, nil
}

// build returns the given binary, or else builds a package of the module in dir.
func (o *options) build(ctx context.Context, given, dir, pkg string) (string, error) {
	if given != "" {
		return given, nil
	}
	binary := filepath.Join(o.dir, filepath.Base(pkg))
	return binary, compile(ctx, dir, pkg, binary)
}

func compile(ctx context.Context, dir, pkg, binary string) error {
	log.Printf("building %s", pkg)
	cmd := exec.CommandContext(ctx, "go", "build", "-C", dir, "-trimpath", "-buildvcs=false", "-o", binary, pkg)
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0") // as both systems are released
	if out, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building %s (run this from the bench folder, or name a binary): %w\n%s", pkg, err, out)
	}
	return nil
}

// choose returns the named scenarios, and notes the named points.
func (o *options) choose(names []string) ([]scenario, error) {
	for _, name := range names {
		if strings.Contains(name, "/") {
			points, err := parsePoints(name)
			if err != nil {
				return nil, err
			}
			o.points = append(o.points, points...)
		} else if !slices.ContainsFunc(scenarios, func(s scenario) bool { return s.name == name }) {
			return nil, fmt.Errorf("there is no scenario %q: -help lists them, and flags come first", name)
		}
	}
	return slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool {
		if len(names) == 0 {
			return slices.Contains([]string{"elections", "slow-disk", "deep", "retained", "steady-writes", "hour", "crowd"}, s.name) || strings.HasPrefix(s.name, "deep-") || strings.HasPrefix(s.name, "fix-")
		}
		return !slices.Contains(names, s.name)
	}), nil
}
