//go:build linux

// Command deep builds one node with a day of history at a customer's depth, and counts what each step of a repair reads there.
//
//	go run -C bench ./deep -data DIR -ranges 80 build
//	go run -C bench ./deep -data DIR cold preview:h23 commit repaired:h23
//
// A range has half a million invoices. A "minute" overwrites 188 in each, which is 250,000 a second over 80,000 ranges.
// The steps run on a copy that shares the tables by hard links, so the data stays as it was built.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"maps"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"
)

type options struct {
	ebb, data, memory string
	cores, writeMiB   int
	delay, patience   time.Duration
	profile           string
}

// A step is given the words after its name, and describes its result.
type step struct {
	usage string
	run   func(ctx context.Context, n *node, args []string) (string, error)
}

// steps has each by its name. Files add theirs in init.
var steps = map[string]step{}

func main() {
	log.SetFlags(log.Ltime)
	var o options
	var s shape
	flag.StringVar(&o.ebb, "ebb", "ebb", "the ebb `binary`")
	flag.StringVar(&o.data, "data", "", "the `folder` of the data set")
	flag.StringVar(&o.memory, "memory", "512MiB", "the node's --memory")
	flag.IntVar(&o.cores, "cores", 4, "the node's GOMAXPROCS")
	flag.DurationVar(&o.delay, "read-delay", 0, "added to each read of a table, such as 500us")
	flag.DurationVar(&o.patience, "patience", 10*time.Minute, "for each step")
	flag.StringVar(&o.profile, "profile", "", "a `file` for a profile of the node's CPU in the first seconds of the last step")
	flag.IntVar(&s.Ranges, "ranges", 80, "to build: a customer's node leads 267; each takes 210 MB")
	flag.IntVar(&s.Keys, "keys", 500_000, "to build: invoices in each range")
	flag.IntVar(&s.PerMinute, "per-minute", 188, "to build: good writes to each range in each minute")
	flag.BoolVar(&s.Zipf, "zipf", false, "to build: writes favour a few keys of each range")
	flag.IntVar(&s.Adds, "adds", 0, "to build: good adds to one busy account, after the hundred bad ones of the deploy \"fees\"")
	flag.Usage = usage
	flag.Parse()
	if o.data == "" || flag.NArg() == 0 || s.Ranges < 1 || s.Keys < 8*slices.MaxFunc(deploys, bySize).size {
		usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	var err error
	if flag.Arg(0) == "build" {
		err = build(ctx, o, s)
	} else {
		err = run(ctx, o, flag.Args())
	}
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func usage() {
	fmt.Fprintln(os.Stderr, "usage: deep -data DIR [flags] build\n       deep -data DIR [flags] STEP...")
	for _, name := range slices.Sorted(maps.Keys(steps)) {
		fmt.Fprintf(os.Stderr, "  %s%s\n", name, steps[name].usage)
	}
	fmt.Fprintln(os.Stderr, "deploys:")
	for _, d := range deploys {
		fmt.Fprintf(os.Stderr, "  %s overwrites %d invoices a range from minute %d of %d\n", d.tag, d.size, d.minute, minutes)
	}
	flag.PrintDefaults()
}

// run takes some steps on a copy of the data set, and prints a line for each.
func run(ctx context.Context, o options, names []string) (err error) {
	for _, text := range names {
		if name, _, _ := strings.Cut(text, ":"); steps[name].run == nil {
			return fmt.Errorf("there is no step %q: -help lists them, and flags come first", name)
		}
	}
	n, err := openCopy(ctx, o)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.discard()) }()
	for i, text := range names {
		if err = errors.Join(err, n.measure(ctx, text, o.profile != "" && i == len(names)-1)); len(n.metrics(ctx)) == 0 {
			return errors.Join(err, n.whyDown())
		}
	}
	return err
}

func (n *node) measure(ctx context.Context, text string, profiled bool) error {
	words := strings.Split(text, ":")
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer time.AfterFunc(n.patience, cancel).Stop() // a deadline would replace the client's own timeout
	if profiled {
		defer n.startProfile(ctx)()
	}
	before, began := n.metrics(ctx), time.Now()
	result, err := steps[words[0]].run(ctx, n, words[1:])
	took, after := time.Since(began), n.metrics(context.WithoutCancel(ctx))
	if err != nil {
		result, err = strings.TrimSpace(result+" FAILED: "+err.Error()), fmt.Errorf("%s failed", text)
	}
	grew := func(series string) float64 { return after[series] - before[series] }
	if result != "" {
		fmt.Printf("%-18s %7.2f s  cpu=%.2f reads=%.0f readMB=%.1f peakMiB=%.0f  %s\n", text, took.Seconds(), grew(cpuSeconds), grew(reads),
			grew("ebb_engine_read_bytes_total")/1e6, after[peakKiB]/1024, result)
	}
	return err
}
