package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/test/blackbox/check"
	"github.com/ebbkv/ebb/test/blackbox/faults"
	"github.com/ebbkv/ebb/test/blackbox/record"
	"github.com/ebbkv/ebb/test/blackbox/report"
	"github.com/ebbkv/ebb/test/blackbox/traffic"
)

// tidyEvery is how many rounds pass between checks that nothing is left behind, which need some idle seconds.
const tidyEvery = 5

// remindEvery is how often a long wait says what it is for.
const remindEvery = 15 * time.Second

type options struct {
	duration, round, patience, retention     time.Duration
	seed                                     uint64
	nodes, cores, ranges, rate, gateways     int
	etcd, http, deadlines, secure, powerLoss bool
	binary, dir                              string
	// client has endpoints if the cluster is someone else's.
	client client.Options
	// awaited names totals. The run goes on past its duration, for up to its patience, while one of them is 0.
	awaited []string
}

func defaults() options {
	return options{duration: 2 * time.Minute, round: 20 * time.Second, patience: 2 * time.Minute, nodes: 5, cores: 2, ranges: 200, rate: 3000}
}

// runner is one run. Its cluster and nemesis are nil if the cluster is someone else's.
type runner struct {
	options
	out     io.Writer
	began   time.Time
	volumes faults.Volumes
	cluster *faults.Cluster
	nemesis *faults.Nemesis
	running []*devcluster.Gateway
	admin   *client.Client
	traffic *traffic.Traffic
	checker *check.Checker
	totals  report.Totals
	census  report.Census
	auditor auditor
	// backupURL is where the cluster takes backups to, and heir describes the nodes that they are restored onto.
	backupURL string
	heir      devcluster.Options
	// previous is kept because a wrong answer may have its cause in the round before.
	previous *record.Round
}

// run runs rounds until the time is up, enough ends, or one fails. Only a failure leaves files behind.
func run(enough context.Context, o options, out io.Writer) (_ report.Totals, err error) {
	if o.dir == "" {
		o.dir, err = os.MkdirTemp("", "ebb-blackbox-")
	} else {
		err = os.Mkdir(o.dir, 0o755)
	}
	if err != nil {
		return nil, err
	}
	r := &runner{options: o, out: out, began: time.Now(), totals: report.Totals{}}
	about := fmt.Sprintf("seed %d, began %s, in %s", o.seed, r.began.Format(time.RFC3339Nano), o.dir)
	fmt.Fprintln(out, about)
	ctx := context.WithoutCancel(enough)
	if err = r.open(ctx); err == nil {
		r.census.Take(ctx, r.admin, r.totals)
		enough, cancel := context.WithTimeout(enough, o.duration)
		defer cancel()
		for last := false; !last; {
			last, err = r.runRound(ctx, func() bool { return enough.Err() != nil && !r.awaits() })
		}
		r.totals["splits"] = int(r.traffic.Splits.Load())
		if r.cluster != nil {
			r.totals["operator: nodes trusted"], r.totals["operator: nodes declared lost"] = int(r.cluster.Trusted.Load()), int(r.cluster.Declared.Load())
		}
		r.totals["seconds"] = int(r.clock().Seconds())
		r.totals.Print(out)
	}
	if err = errors.Join(err, r.close()); err == nil {
		return r.totals, os.RemoveAll(o.dir)
	}
	saved := os.WriteFile(filepath.Join(o.dir, "failure.txt"), fmt.Appendf(nil, "%s\n%q\n%v\n", about, os.Args, err), 0o644)
	return r.totals, errors.Join(err, fmt.Errorf("seed %d; the record is in %s", o.seed, o.dir), saved)
}

func (r *runner) awaits() bool {
	return r.clock() < r.patience && slices.ContainsFunc(r.awaited, func(name string) bool { return r.totals[name] == 0 })
}

func (r *runner) clock() time.Duration { return time.Since(r.began) }

func (r *runner) open(ctx context.Context) (err error) {
	space := traffic.NewSpace(fmt.Sprintf("blackbox/%d/", r.began.UnixMilli()), r.ranges)
	r.checker = check.New(space.All())
	splits, settings := space.SplitKeys(r.seed, r.ranges), client.Settings{Retention: r.retention}
	if len(r.client.Endpoints) == 0 {
		settings = client.Settings{Retention: cmp.Or(r.retention, 6*time.Second), RepairAfter: faults.RepairAfter, RangeBytes: 1 << 20}
		if err := r.startCluster(ctx, splits); err != nil {
			return err
		}
	}
	if r.admin, err = client.Open(r.client); err != nil {
		return err
	}
	if settings != (client.Settings{}) {
		if _, err := r.admin.Configure(ctx, settings); err != nil {
			return err
		}
	}
	if err := r.startBackups(ctx); err != nil {
		return err
	}
	callers, err := r.startGateways(ctx)
	if err != nil {
		return err
	}
	r.traffic, err = traffic.Open(ctx, traffic.Config{
		Client: callers, Space: space, Seed: r.seed, Rate: r.rate, Etcd: r.etcd, HTTP: r.http, Deadlines: r.deadlines,
		Patience: r.patience, Clock: r.clock, RightClocks: r.cluster != nil,
	})
	if err != nil {
		return err
	}
	return r.traffic.Divide(ctx, splits)
}

func (r *runner) startCluster(ctx context.Context, splits [][]byte) (err error) {
	if r.binary == "" {
		r.binary = filepath.Join(r.dir, "ebb")
		if text, err := exec.CommandContext(ctx, "go", "build", "-o", r.binary, "github.com/ebbkv/ebb/cmd/ebb").CombinedOutput(); err != nil {
			return fmt.Errorf("building ebb (or name one with --ebb): %w\n%s", err, text)
		}
	}
	cluster := devcluster.Options{Binary: r.binary, Dir: r.dir, Nodes: r.nodes, SplitKeys: splits}
	cluster.Wrap = func(i int) []string { // a round's damage is too little to reach the slices of a plan otherwise
		env := []string{"env", fmt.Sprint("GOMAXPROCS=", r.cores)}
		if i%2 == 1 {
			return env
		}
		return append(env, devcluster.ThinSlicesVariable+"=1")
	}
	if r.secure {
		certs := filepath.Join(r.dir, "certs")
		if text, err := exec.CommandContext(ctx, r.binary, "certs", "--dir", certs).CombinedOutput(); err != nil {
			return fmt.Errorf("making certificates: %w\n%s", err, text)
		}
		if err := r.logIn(filepath.Join(certs, "ca.crt"), filepath.Join(certs, "root.token")); err != nil {
			return err
		}
		cluster.NodeArgs = func(int) []string { return []string{"--certs", filepath.Join(certs, "node")} }
		cluster.Admin.TLS, cluster.Admin.Token = r.client.TLS, r.client.Token
	}
	if err := r.allowBackups(&cluster); err != nil {
		return err
	}
	if r.powerLoss {
		if r.volumes, err = faults.NewVolumes(r.dir, r.nodes); err != nil {
			return err
		}
	}
	if r.cluster, err = faults.StartOn(ctx, cluster, r.volumes); err != nil {
		return err
	}
	r.cluster.SpareClients = r.etcd || r.http
	r.client.Endpoints, r.nemesis = r.cluster.Endpoints(), faults.NewNemesis(r.cluster, r.seed, r.clock)
	return nil
}

func (r *runner) close() error {
	if r.traffic != nil {
		_ = r.traffic.Close()
	}
	if r.admin != nil {
		_ = r.admin.Close()
	}
	if r.cluster != nil {
		r.cluster.Stop()
	}
	return r.volumes.Unmount()
}

// runRound runs traffic under faults, lets the cluster heal under that traffic, and checks the record.
func (r *runner) runRound(ctx context.Context, isLast func() bool) (last bool, err error) {
	r.traffic.Start(ctx)
	made, err := r.breakAndHeal(ctx)
	if err != nil {
		stopped, stop := context.WithCancel(ctx)
		stop()
		ctx = stopped // no audit can finish
	}
	round, unfinished := r.traffic.Finish(ctx)
	round.Faults, last = made, isLast()
	if err = cmp.Or(err, unfinished); err == nil {
		err = r.judge(round)
	}
	if err == nil && r.cluster != nil {
		err = r.checkAuditLog(ctx)
	}
	if err == nil && r.cluster != nil && (last || round.Number%tidyEvery == 0) {
		err = r.await(ctx, "tidy up", func(ctx context.Context) error { return r.cluster.Tidy(ctx, r.traffic.Space.Prefix) })
		if err == nil {
			err = r.checkRestore(ctx, round)
		}
		if err == nil {
			err = r.checkPurged(ctx)
		}
	}
	if err == nil {
		r.census.Take(ctx, r.admin, r.totals)
	}
	if err != nil {
		return true, errors.Join(fmt.Errorf("round %d: %w", round.Number, err), r.save(round))
	}
	r.previous = round
	return last, nil
}

func (r *runner) breakAndHeal(ctx context.Context) ([]record.Fault, error) {
	if r.cluster == nil {
		time.Sleep(r.round)
		return nil, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	finishErasing, finishRestoring, finishAudited := r.startErasing(ctx), r.startRestoring(ctx), r.startAudited(ctx)
	finishFixing, finishChecking, finishLookingUp := r.startFixing(ctx), r.startChecking(ctx), r.startLookingUp(ctx)
	trial, err := r.nemesis.Trial(r.traffic.Serve)
	made := []record.Fault{trial}
	if err == nil {
		during, cancel := context.WithTimeout(ctx, r.round)
		defer cancel()
		spareGateways := r.harassGateways(during)
		more, failure := r.nemesis.Round(during)
		ofGateways, lost := spareGateways()
		made, err = slices.Concat(made, more, ofGateways), errors.Join(failure, lost)
	}
	if err != nil {
		return made, errors.Join(err, r.cluster.Crashed())
	}
	if err := r.await(ctx, "heal", r.cluster.Recovered); err != nil {
		return made, err
	}
	return made, errors.Join(r.awaitGateways(ctx), finishErasing(), finishRestoring(), finishAudited(), finishFixing(), finishChecking(), finishLookingUp())
}

// await gives the cluster its time to get somewhere. A node that ends unasked is a failure at once.
func (r *runner) await(ctx context.Context, what string, lacks func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, r.patience)
	defer cancel()
	var crash error
	began := time.Now()
	told := began
	err := faults.Await(ctx, func(ctx context.Context) error {
		if crash = r.cluster.Crashed(); crash != nil {
			return nil
		}
		err := lacks(ctx)
		if err != nil && time.Since(told) > remindEvery {
			told = time.Now()
			fmt.Fprintf(r.out, "%6v  waiting for the cluster to %s: %.300v\n", r.clock().Round(time.Second), what, err)
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("the cluster did not %s in %v: %w", what, r.patience, err)
	}
	name := "longest time to " + what + ", in ms"
	r.totals[name] = max(r.totals[name], int(time.Since(began).Milliseconds()))
	return crash
}

func (r *runner) judge(round *record.Round) error {
	verdict := r.checker.Check(round)
	fmt.Fprintf(r.out, "%6v  %s\n", r.clock().Round(time.Second), r.totals.Add(round, verdict))
	var err error
	for _, v := range verdict.Violations[:min(len(verdict.Violations), 5)] {
		err = errors.Join(err, errors.New(report.Describe(v)))
	}
	if err != nil {
		return errors.Join(err, report.SaveViolations(r.dir, round, verdict))
	}
	return nil
}

// save keeps a failed round, the one before, and what the cluster says of itself.
func (r *runner) save(round *record.Round) error {
	err := errors.Join(report.SaveRound(r.dir, round), report.SaveCluster(r.dir, r.admin))
	if r.previous != nil {
		err = errors.Join(err, report.SaveRound(r.dir, r.previous))
	}
	return err
}
