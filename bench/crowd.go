//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"log"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/bench/crowd"
	"github.com/ebbkv/ebb/bench/rates"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill/latency"
	"github.com/ebbkv/ebb/internal/serve/auth"
	"github.com/ebbkv/ebb/internal/transport"
)

var (
	crowdNodes    = flag.Int("crowd-nodes", 30, "the nodes of the crowd scenario, which has 80,000 ranges times -scale")
	crowdClients  = flag.Int("crowd-clients", 1000, "the clients that start together in it")
	crowdRate     = flag.Float64("crowd-rate", 20_000, "the calls a second of them all")
	crowdLasts    = flag.Duration("crowd-lasts", 10*time.Second, "how long each crowd calls")
	crowdFaults   = flag.String("crowd-faults", "none,node,zone", "a crowd for each, and what is killed halfway through it")
	crowdGateways = flag.Bool("crowd-gateways", false, "give each of its ten processes of clients a gateway")
	crowdProgram  = flag.String("crowd-program", "", "a `binary` of ./crowd/process, such as one built on an older client")
)

func init() {
	scenarios = append(scenarios, scenario{
		name: "crowd", about: "1,000 clients start at once against 80,000 ranges; then a node dies, and a zone", run: (*trial).crowd, ebbOnly: true,
	})
}

const (
	crowdZones = 3
	// crowdProcesses share the clients, since one process may not have so many descriptors.
	crowdProcesses = 10
	// neverNormal is a p99 in milliseconds.
	neverNormal = 100
)

// crowdRig is a cluster with TLS, an invoice in each range, and counters that hold the adds so far.
type crowdRig struct {
	*trial
	nodes   *devcluster.Cluster
	admin   *client.Client
	program string
	job     crowd.Job
	added   int64
	// gateways has an address for each process, or none.
	gateways []string
}

func (t *trial) crowd(ctx context.Context) (err error) {
	// These nodes are not pinned, and they share every core with the clients.
	own, err := ownCores()
	if err = errors.Join(err, keepTo(slices.Concat(own, t.nodeCores))); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, keepTo(own)) }()
	r := &crowdRig{trial: t, job: crowd.Job{Ranges: t.scaled(80_000), Lasts: *crowdLasts}}
	if r.program, err = t.build(ctx, *crowdProgram, ".", "./crowd/process"); err != nil {
		return err
	}
	if err := r.start(ctx); err != nil {
		return err
	}
	defer func() {
		_ = r.signal(1, func(i int) error { r.nodes.Kill(i); return nil }) // their data is about to be deleted
		r.nodes.Stop()
	}()
	if r.admin, err = r.job.Open(); err != nil {
		return err
	}
	defer func() { _ = r.admin.Close() }()
	if err := r.fill(ctx); err != nil {
		return err
	}
	if *crowdGateways {
		if err := r.startGateways(ctx); err != nil {
			return err
		}
	}
	for fault := range strings.SplitSeq(*crowdFaults, ",") {
		if err := r.measure(ctx, fault); err != nil {
			return err
		}
	}
	return nil
}

func (r *crowdRig) start(ctx context.Context) error {
	certs := filepath.Join(r.dataDir(), "certs")
	if err := auth.Issue(certs, nil); err != nil {
		return err
	}
	token, err := os.ReadFile(filepath.Join(certs, auth.TokenFile))
	if err != nil {
		return err
	}
	r.job.CAFile, r.job.Token = filepath.Join(certs, auth.CAFile), strings.TrimSpace(string(token))
	options := devcluster.Options{
		Binary: r.system.binary, Undeclared: true, Dir: r.dataDir(), Nodes: *crowdNodes, Zones: crowdZones, Admin: transport.Config{Token: r.job.Token},
		NodeArgs: func(int) []string { return []string{"--certs", filepath.Join(certs, auth.NodeDir), "--memory", "2GiB"} },
		Wrap:     func(int) []string { return []string{"env", "GOMAXPROCS=2"} },
	}
	if options.Admin.TLS, err = transport.ClientTLS(r.job.CAFile); err != nil {
		return err
	}
	for i := 1; i < r.job.Ranges; i++ {
		options.SplitKeys = append(options.SplitKeys, crowd.Boundary(i, r.job.Ranges))
	}
	if r.nodes, err = devcluster.Start(ctx, options); err == nil {
		r.job.Endpoints = r.nodes.Endpoints()[:min(crowdZones, *crowdNodes)]
	}
	return err
}

func (r *crowdRig) startGateways(ctx context.Context) error {
	certs, token, tokenFile := filepath.Dir(r.job.CAFile), client.NewToken(), filepath.Join(r.dataDir(), "gateway.token")
	err := errors.Join(auth.IssueGateway(certs, nil), os.WriteFile(tokenFile, []byte(token), 0o600), r.admin.AddUser(ctx, client.User{Name: "gateway"}, token))
	for err == nil && len(r.gateways) < crowdProcesses {
		var g *devcluster.Gateway
		if g, err = r.nodes.AddGateway("--certs", filepath.Join(certs, auth.GatewayDir), "--token-file", tokenFile); err == nil {
			r.gateways, err = append(r.gateways, g.Address), g.AwaitReady(ctx)
		}
	}
	return err
}

func (r *crowdRig) fill(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	var writes errgroup.Group
	writes.SetLimit(256)
	for i := range r.job.Ranges {
		writes.Go(func() error {
			key := crowd.Invoice(i, r.job.Ranges)
			_, err := r.admin.Put(ctx, key, key)
			return err
		})
	}
	return writes.Wait()
}

// signal calls f for every nth node, from the first.
func (r *crowdRig) signal(every int, f func(node int) error) (err error) {
	var all errgroup.Group
	for i := 0; i < *crowdNodes; i += every {
		all.Go(func() error { return f(i) })
	}
	return all.Wait()
}

// cpuSeconds returns each node's.
func (r *crowdRig) cpuSeconds() []float64 {
	each := make([]float64, *crowdNodes)
	for i := range each {
		each[i], _ = rates.CPUSeconds([]int{r.nodes.Pid(i)}) // a dead node has none
	}
	return each
}

// saveProfile saves a node's CPU profile, from the start of a crowd.
func (r *crowdRig) saveProfile(ctx context.Context, node int, name string) {
	trust, err := transport.ClientTLS(r.job.CAFile)
	if err != nil {
		log.Print(err)
		return
	}
	time.Sleep(time.Until(r.job.Start) - crowd.Interval)
	url := fmt.Sprintf("https://root:%s@%s/debug/pprof/profile?seconds=%d", r.job.Token, r.nodes.Endpoints()[node], r.job.Lasts/time.Second-1)
	profile, err := getWith(ctx, &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}, url)
	if err = errors.Join(err, os.WriteFile(filepath.Join(r.profiles, name), profile, 0o644)); err != nil {
		log.Print(err)
	}
}

// measure runs one crowd, through a fault.
func (r *crowdRig) measure(ctx context.Context, fault string) error {
	every, known := map[string]int{"none": 0, "node": *crowdNodes, "zone": crowdZones}[fault]
	if !known {
		return fmt.Errorf("there is no fault %q", fault)
	}
	time.Sleep(r.step) // for leaders to settle
	elected, err := r.elections(ctx)
	if err != nil {
		return err
	}
	before := r.cpuSeconds()
	if r.job.Start = time.Now().Add(time.Second); r.profiles != "" {
		if r.job.Profile = filepath.Join(r.profiles, "crowd-"+fault); os.MkdirAll(r.profiles, 0o755) == nil { // or the clients will say why
			go r.saveProfile(ctx, 1, "crowd-"+fault+".seed")
			go r.saveProfile(ctx, *crowdNodes-1, "crowd-"+fault+".node")
		}
	}
	half := (r.job.Lasts / 2).Truncate(crowd.Interval)
	what := "Clients start together"
	var meter errgroup.Group
	if every == 0 {
		meter.Go(func() error { return r.reportCosts(what) })
	} else {
		kill := time.AfterFunc(time.Until(r.job.Start)+half, func() {
			_ = r.signal(every, func(i int) error { r.nodes.Kill(i); return nil })
		})
		defer kill.Stop()
	}
	result, err := r.runCrowd(ctx)
	if err = errors.Join(err, meter.Wait()); err != nil {
		return err
	}
	for _, percentile := range []float64{50, 99} {
		var figures []string
		for _, h := range result.Latencies {
			figures = append(figures, fmt.Sprintf("%.0f", h.Millis(percentile)))
		}
		log.Printf("  p%v in each %v, ms: %s", percentile, crowd.Interval, strings.Join(figures, " "))
	}
	if result.Failed > 0 {
		log.Printf("  the first failure: %s", result.FirstError)
	}
	if every == 0 {
		used, total := r.cpuSeconds(), 0.0
		for i := range used {
			used[i] -= before[i]
			total += used[i]
		}
		r.reportRecovery(what, result.Latencies)
		r.report(what+": MiB a client", float64(result.Bytes)/(1<<20)/float64(*crowdClients))
		r.report(what+": the clients' CPU-seconds", result.CPUSeconds)
		r.report(what+": the nodes' CPU-seconds", total)
		r.report(what+": the busiest node's", slices.Max(used))
		elections, err := r.elections(ctx)
		if err != nil {
			return err
		}
		r.report(what+": elections", elections-elected)
	} else {
		what = "Under them, a " + fault + " dies"
		r.reportRecovery(what, result.Latencies[half/crowd.Interval:])
		if err := errors.Join(r.signal(every, r.nodes.Restart), r.signal(every, func(i int) error { return r.nodes.AwaitReady(ctx, i) })); err != nil {
			return err
		}
	}
	r.report(what+": failed calls", float64(result.Failed))
	return r.check(ctx, result)
}

// reportRecovery takes the last quarter of a run as the calm, and a p99 within twice the calm's as normal, unless the calm itself is slow.
func (r *crowdRig) reportRecovery(what string, intervals []latency.Histogram) {
	var calm, all latency.Histogram
	for _, h := range intervals[len(intervals)*3/4:] {
		calm.Add(h)
	}
	for _, h := range intervals {
		all.Add(h)
	}
	// One slow sync spoils an interval at any time, so it takes a second of them in a row to be normal.
	normal, second := 0, int(time.Second/crowd.Interval)
	for normal < len(intervals) && slices.ContainsFunc(intervals[normal:min(normal+second, len(intervals))], func(h latency.Histogram) bool {
		return h.Millis(99) > min(2*calm.Millis(99), neverNormal)
	}) {
		normal++
	}
	r.report(what+": p99 is normal after, s", float64(normal)*crowd.Interval.Seconds())
	r.report(what+": the slowest call, ms", all.Millis(100))
	r.report(what+": p99 at the end, ms", calm.Millis(99))
}

func (r *crowdRig) runCrowd(ctx context.Context) (total crowd.Result, err error) {
	job, results := r.job, make([]crowd.Result, crowdProcesses)
	job.Clients, job.Rate = *crowdClients/crowdProcesses, *crowdRate/crowdProcesses
	var processes errgroup.Group
	for i := range results {
		if r.gateways != nil {
			job.Endpoints = r.gateways[i : i+1]
		}
		input, err := json.Marshal(job)
		if err != nil {
			return total, err
		}
		processes.Go(func() error {
			cmd := exec.CommandContext(ctx, r.program)
			cmd.Stdin, cmd.Stderr, cmd.Env = bytes.NewReader(input), os.Stderr, append(os.Environ(), "GOMAXPROCS=4")
			out, err := cmd.Output()
			if err != nil {
				return err
			}
			return json.Unmarshal(out, &results[i])
		})
	}
	err = processes.Wait()
	for _, result := range results {
		total.Add(result)
	}
	return total, err
}

// check demands that every read was right, and that each acknowledged add was made once.
func (r *crowdRig) check(ctx context.Context, result crowd.Result) error {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	var sum int64
	for row, err := range r.admin.Scan(ctx, []client.Span{client.All()}, client.ScanOptions{At: client.AsOfNow, Unordered: true}).Borrow() {
		if err != nil {
			return err
		}
		if n, err := strconv.ParseInt(string(row.Value), 10, 64); err == nil {
			sum += n
		}
	}
	made := sum - r.added
	if r.added = sum; result.Wrong > 0 || made < result.Added || made > result.Added+result.Failed {
		return fmt.Errorf("%d reads were wrong, and the counters grew by %d after %d adds and %d failures", result.Wrong, made, result.Added, result.Failed)
	}
	return nil
}
