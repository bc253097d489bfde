//go:build linux

// Command undo times the undo of a large rewind on small nodes, and checks every row afterwards.
//
//	go run -C bench ./undo -ebb ../bin/ebb -rows 20000000
//	go run -C bench ./undo -ebb ../bin/ebb -rows 2000000 -keys 20 -rewritten 0.8
//
// It loads some rows, writes each twice more, rewinds those two writes, and writes some of the rows again.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"regexp"
	"strconv"
	"syscall"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

type options struct {
	ebb, memory, loadMemory string
	nodes                   int
	cut, preview            bool
	table
}

func main() {
	log.SetFlags(log.Ltime)
	var o options
	flag.StringVar(&o.ebb, "ebb", "ebb", "the ebb `binary`")
	flag.StringVar(&o.memory, "memory", "256MiB", "each node's --memory")
	flag.StringVar(&o.loadMemory, "load-memory", "", "more memory for the loading, which is then quicker; the nodes restart before the rewind")
	flag.IntVar(&o.nodes, "nodes", 1, "how many nodes to run")
	flag.IntVar(&o.rows, "rows", 2_000_000, "the rows that are rewound, a multiple of 1,000")
	flag.IntVar(&o.keys, "keys", 1, "the rows of each rewound transaction, which lie evenly over all the ranges; it must divide 1,000")
	flag.Float64Var(&o.rewritten, "rewritten", 0, "the `share` of the rows that are written again after the rewind")
	flag.BoolVar(&o.cut, "cut", false, "let the undo cut transactions")
	flag.BoolVar(&o.preview, "preview", false, "preview the undo first")
	if flag.Parse(); o.rows < 1 || o.rows%1000 != 0 || o.keys < 1 || 1000%o.keys != 0 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := o.run(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func (o options) run(ctx context.Context) (err error) {
	const ranges = 6
	memory := cmp.Or(o.loadMemory, o.memory)
	cluster := devcluster.Options{Binary: o.ebb, Nodes: o.nodes, NodeArgs: func(int) []string { return []string{"--memory", memory} }}
	if cluster.Dir, err = os.MkdirTemp("", "ebb-undo"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(cluster.Dir)) }()
	for i := 1; i < ranges; i++ {
		cluster.SplitKeys = append(cluster.SplitKeys, key(o.rows/ranges*i))
	}
	nodes, err := devcluster.Start(ctx, cluster)
	if err != nil {
		return err
	}
	defer nodes.Stop()
	db, err := client.Open(client.Options{Endpoints: nodes.Endpoints(), Timeout: 30 * time.Minute})
	if err != nil {
		return err
	}
	defer db.Close()
	log.Printf("the nodes are at %v", nodes.Endpoints())
	to, err := o.load(ctx, db)
	memory = o.memory
	for i := 0; i < o.nodes && o.loadMemory != "" && err == nil; i++ {
		nodes.Terminate(i)
		if err = nodes.Restart(i); err == nil {
			err = nodes.AwaitReady(ctx, i)
		}
	}
	if err != nil {
		return err
	}
	rewind, err := o.rewind(ctx, db, to)
	if err != nil {
		return err
	}
	loaded, err := takePeak(nodes)
	if err != nil {
		return err
	}
	log.Print("undoing")
	began := time.Now()
	undo, refusal := o.undo(ctx, db, rewind)
	took := time.Since(began)
	peak, err := takePeak(nodes)
	fmt.Printf("%d rows, %d to a transaction, %.0f%% rewritten: %.1f s, a peak of %d MiB (%d before it), %d undone, %d kept, %d cut\n",
		o.rows, o.keys, 100*o.rewritten, took.Seconds(), peak, loaded, undo.Account.Undone, undo.Account.Kept, undo.Account.Cut)
	if err = errors.Join(refusal, err); err != nil {
		return err
	}
	began = time.Now()
	if err := o.check(ctx, db, o.cut, undo.Account); err != nil {
		return err
	}
	peak, err = takePeak(nodes)
	fmt.Printf("every row and the account are right: read in %.1f s, with a peak of %d MiB\n", time.Since(began).Seconds(), peak)
	return err
}

func (o options) undo(ctx context.Context, db *client.Client, rewind uint64) (client.Rewind, error) {
	plan := client.RewindPlan{Undo: rewind}
	if o.cut {
		plan.Dependents = client.CutTransactions
	}
	if o.preview {
		preview, err := db.Preview(ctx, plan)
		if err != nil {
			return client.Rewind{}, err
		}
		defer preview.Close()
	}
	return db.Rewind(ctx, plan)
}

// takePeak returns the most MiB that any node has had in memory since the last call.
func takePeak(nodes *devcluster.Cluster) (peak int, _ error) {
	const resetPeak = "5"
	for i := range nodes.Endpoints() {
		process := fmt.Sprintf("/proc/%d/", nodes.Pid(i))
		status, err := os.ReadFile(process + "status")
		found := regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)
		if found == nil {
			return 0, errors.Join(fmt.Errorf("node %d has stopped", i), err)
		}
		kib, err := strconv.Atoi(string(found[1]))
		if err = errors.Join(err, os.WriteFile(process+"clear_refs", []byte(resetPeak), 0)); err != nil {
			return 0, err
		}
		peak = max(peak, kib>>10)
	}
	return peak, nil
}
