//go:build integration

package main

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

var (
	fixRows    = flag.Int("fix-rows", 3_000_000, "how many invoices BenchmarkFix repairs")
	fixNodes   = flag.Int("fix-nodes", 12, "how many nodes of two cores it starts")
	fixRate    = flag.Int("fix-rate", 6000, "how many other requests a second it sends, of which a fifth update an invoice")
	fixProfile = flag.String("fix-profile", "", "a command to start beside each step, with the step's name in $1 and the nodes' addresses after it")
)

func invoiceKey(n int) []byte { return fmt.Appendf(nil, "invoice/%09d", n) }

// customerKey gives a tenth of the invoices to one customer.
func customerKey(n int) []byte {
	return fmt.Appendf(nil, "balance/%05d", min(n%10, 1)*(n*7919%100_000))
}

// invoiceValue returns about 300 bytes.
func invoiceValue(n int, blank bool, reminders int) []byte {
	address := fmt.Sprintf("%d High Street, %x", n%977, n*2654435761%(1<<24))
	if blank {
		address = ""
	}
	return fmt.Appendf(nil, `{"tenant":"t%02d","number":%d,"customer":%d,"address":%q,"status":"open","due":"2027-02-%02d","reminders":%d,`+
		`"lines":[{"item":"pro","quantity":1,"price":%d},{"item":"seats","quantity":3,"price":500}],"reference":"%016x","net":%d,"tax":%d,"total":%d}`,
		n%50, n, n*7919%100_000, address, 1+n%28, reminders, n%9000, uint64(n)*0x9e3779b97f4a7c15, n%9000+1500, (n%9000+1500)/5, (n%9000+1500)*6/5)
}

// rewrite puts every invoice, so many at a time.
func rewrite(ctx context.Context, size int, commit func(first int, writes []client.Write) error, value func(n int) []byte) error {
	var writers errgroup.Group
	const width = 96
	for w := range width {
		writers.Go(func() error {
			for first, end := w**fixRows/width, (w+1)**fixRows/width; first < end && ctx.Err() == nil; first += size {
				var writes []client.Write
				for n := first; n < min(first+size, end); n++ {
					writes = append(writes, client.Put(invoiceKey(n), value(n)))
				}
				if err := commit(first, writes); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return writers.Wait()
}

// bystanders are requests that arrive at a steady rate, however long earlier ones take.
type bystanders struct {
	mu            sync.Mutex
	gets, updates []time.Duration
	failed        int
	// pays has each update add to the invoice's balance too, and paid counts those.
	pays bool
	paid atomic.Int64
}

func (o *bystanders) run(ctx context.Context, c *client.Client) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for began, n := time.Now(), 0; ctx.Err() == nil; n++ {
		due := began.Add(time.Duration(n) * time.Second / time.Duration(*fixRate))
		time.Sleep(time.Until(due))
		calls.Go(func() {
			var err error
			invoice := rand.IntN(*fixRows)
			key, times := invoiceKey(invoice), &o.gets
			if n%5 != 0 {
				_, err = c.Get(context.WithoutCancel(ctx), key)
			} else {
				times = &o.updates
				_, err = c.Update(context.WithoutCancel(ctx), [][]byte{key}, func(now []client.Version) ([]client.Write, error) {
					writes := []client.Write{client.Put(key, bytes.Replace(now[0].Value, []byte(`"open"`), []byte(`"paid"`), 1))}
					if o.pays {
						writes = append(writes, client.Add(customerKey(invoice|min(n%25, 1)), 1)) // a fiftieth go to the large customer
					}
					return writes, nil
				})
				if err == nil && o.pays {
					o.paid.Add(1)
				}
			}
			o.mu.Lock()
			defer o.mu.Unlock()
			if *times = append(*times, time.Since(due)); err != nil {
				o.failed++
			}
		})
	}
}

// take returns the p99s in milliseconds since it was last called.
func (o *bystanders) take() (gets, updates float64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	p99 := func(times *[]time.Duration) (ms float64) {
		if slices.Sort(*times); len(*times) > 0 {
			ms, *times = (*times)[len(*times)*99/100].Seconds()*1000, nil
		}
		return ms
	}
	return p99(&o.gets), p99(&o.updates)
}

// usageOf returns the nodes' processor time in all, and the highest peak of their memory in MiB.
func usageOf(cluster *devcluster.Cluster) (seconds, peak float64) {
	for i := range cluster.Endpoints() {
		stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", cluster.Pid(i)))
		if fields := strings.Fields(string(stat)); len(fields) > 14 {
			user, _ := strconv.ParseFloat(fields[13], 64)
			system, _ := strconv.ParseFloat(fields[14], 64)
			seconds += (user + system) / 100
		}
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.Pid(i)))
		if _, rest, found := strings.Cut(string(status), "VmHWM:"); found {
			kib, _ := strconv.ParseFloat(strings.Fields(rest)[0], 64)
			peak = max(peak, kib/1024)
		}
	}
	return seconds, peak
}

// metricsOf adds up the nodes' metrics, by name and labels.
func metricsOf(cluster *devcluster.Cluster) map[string]float64 {
	sums := map[string]float64{}
	for _, address := range cluster.Endpoints() {
		resp, err := http.Get("http://" + address + "/metrics")
		if err != nil {
			continue
		}
		for lines := bufio.NewScanner(resp.Body); lines.Scan(); {
			name, value, _ := strings.Cut(lines.Text(), " ")
			n, _ := strconv.ParseFloat(value, 64)
			sums[name] += n
		}
		resp.Body.Close()
	}
	return sums
}

// whereTimeWent gives the seconds that each class of background work took, the collections of garbage, and the share of slow turns and syncs.
func whereTimeWent(before, after map[string]float64) (line string) {
	grown := func(name string) float64 { return after[name] - before[name] }
	for c := range budget.Classes {
		if seconds := grown(fmt.Sprintf("ebb_budget_spent_seconds_total{class=%q}", c)); seconds >= 0.5 {
			line += fmt.Sprintf(" %s %.0f", c, seconds)
		}
	}
	over2ms := func(histogram string) float64 {
		return 100 - 100*grown(histogram+`_bucket{le="0.002"}`)/grown(histogram+"_count")
	}
	return line + fmt.Sprintf("; %.0f GCs; over 2 ms: %.1f%% of turns, %.1f%% of syncs",
		grown("go_gc_duration_seconds_count"), over2ms("ebb_loop_delay_seconds"), over2ms("ebb_log_sync_seconds"))
}

// BenchmarkFix reverts one field of invoices that have all been edited since, beside other requests. Run it with -benchtime 1x.
// In "field", a script has blanked the field 200 invoices at a time, and --field is given. In "whole" it is not, so those transactions go whole.
// In "across", each bad transaction has one invoice, and adds to a balance in another range, as the other updates do.
func BenchmarkFix(b *testing.B) {
	for _, kind := range []string{"field", "whole", "across"} {
		b.Run(kind, func(b *testing.B) { benchmarkFix(b, kind) })
	}
}

func benchmarkFix(b *testing.B, kind string) {
	ctx, rows, check := b.Context(), *fixRows, func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	cluster, c := startWithInvoices(b)
	plan := client.FixPlan{Spans: []client.Span{client.All()}, Filter: client.Filter{Tags: []string{"bad"}}, Revert: new(client.Revert)}
	size := map[string]int{"field": 200, "whole": 200, "across": 1}[kind]
	check(rewrite(ctx, size, func(first int, writes []client.Write) error {
		if kind == "across" {
			writes = append(writes, client.Add(customerKey(first), 1))
		}
		_, err := c.Txn(ctx, client.Txn{Then: writes, Tag: "bad"})
		return err
	}, func(n int) []byte { return invoiceValue(n, true, 0) }))
	check(rewrite(ctx, 500, inBatches(ctx, c), func(n int) []byte { return invoiceValue(n, true, 1) }))
	if kind == "field" {
		plan.Revert = &client.Revert{Fields: []string{"address"}, Cut: true}
	}

	others := bystanders{pays: kind == "across"}
	awaitCompactions(cluster)
	var sending sync.WaitGroup
	traffic, stop := context.WithCancel(ctx)
	defer stop()
	sending.Go(func() { others.run(traffic, c) })
	step := func(name string, f func()) {
		defer profile(b, cluster, name)()
		others.take()
		began := time.Now()
		before, _ := usageOf(cluster)
		counted := metricsOf(cluster)
		f()
		after, _ := usageOf(cluster)
		gets, updates := others.take()
		fmt.Printf("%s: %.1f s, %.0f cpu-s, p99 %.1f and %.1f ms;%s\n", name, time.Since(began).Seconds(), after-before, gets, updates, whereTimeWent(counted, metricsOf(cluster)))
		for unit, value := range map[string]float64{"s": time.Since(began).Seconds(), "cpu-s": after - before, "get-p99-ms": gets, "update-p99-ms": updates} {
			b.ReportMetric(value, name+"-"+unit)
		}
	}
	time.Sleep(3 * time.Second) // for the connections and the caches
	step("calm", func() { time.Sleep(5 * time.Second) })
	var preview *client.FixPreview
	var err error
	step("preview", func() { preview, err = c.Fixes().Preview(ctx, plan) })
	check(err)
	defer preview.Close()
	var fix client.Rewind
	step("commit", func() { fix, err = c.Fixes().Run(ctx, preview.Plan) })
	check(err)
	step("after", func() { time.Sleep(10 * time.Second) }) // while the ranges settle
	stop()
	sending.Wait()
	_, peak := usageOf(cluster)
	b.ReportMetric(peak, "peak-MiB")
	right, err := c.Aggregate(ctx, []client.Span{client.Prefix([]byte("invoice/"))}, client.AsOfNow,
		client.Aggregate{Where: `value.address != "" && value.reminders == 1`})
	check(err)
	if right.Groups[0].Count != uint64(rows) || fix.Fix.Account.Puts != uint64(rows) || others.failed > 0 {
		b.Fatalf("%d of %d invoices are right after %+v, and %d other requests failed", right.Groups[0].Count, rows, fix.Fix.Account, others.failed)
	}
	owed := int64(0)
	for row, err := range c.Scan(ctx, []client.Span{client.Prefix([]byte("balance/"))}, client.ScanOptions{At: client.AsOfNow}).All() {
		check(err)
		n, _ := strconv.ParseInt(string(row.Value), 10, 64)
		owed += n
	}
	if owed != others.paid.Load() {
		b.Fatalf("the balances add up to %d after %d good adds", owed, others.paid.Load())
	}
}

// awaitCompactions returns once the nodes are nearly idle, so that the calm has none of the loading's work in it.
func awaitCompactions(cluster *devcluster.Cluster) {
	for before, after := 0.0, math.Inf(1); after-before > 0.1*float64(*fixNodes); after, _ = usageOf(cluster) {
		before, _ = usageOf(cluster)
		time.Sleep(time.Second)
	}
}

func inBatches(ctx context.Context, c *client.Client) func(int, []client.Write) error {
	return func(_ int, writes []client.Write) error {
		_, err := c.Batch(ctx, writes)
		return err
	}
}

// startWithInvoices starts nodes of two cores, and loads the invoices.
func startWithInvoices(b *testing.B) (*devcluster.Cluster, *client.Client) {
	options := devcluster.Options{
		Nodes:    *fixNodes,
		Wrap:     func(int) []string { return []string{"env", "GOMAXPROCS=2"} },
		NodeArgs: func(int) []string { return []string{"--memory", "2GiB"} },
	}
	for i := range *fixNodes {
		options.SplitKeys = append(options.SplitKeys, fmt.Appendf(nil, "balance/%05d", i*100_000 / *fixNodes))
	}
	for i, ranges := 0, 8**fixNodes; i < ranges; i++ {
		options.SplitKeys = append(options.SplitKeys, invoiceKey(i**fixRows/ranges))
	}
	cluster := devtest.Start(b, options)
	c, err := client.Open(client.Options{Endpoints: cluster.Endpoints(), Timeout: time.Minute})
	if err == nil {
		b.Cleanup(func() { c.Close() })
		err = rewrite(b.Context(), 500, inBatches(b.Context(), c), func(n int) []byte { return invoiceValue(n, false, 0) })
	}
	if err != nil {
		b.Fatal(err)
	}
	return cluster, c
}

// profile starts the command of -fix-profile, and returns a function that waits for it.
func profile(b *testing.B, cluster *devcluster.Cluster, step string) (wait func()) {
	if *fixProfile == "" {
		return func() {}
	}
	command := newShell(b).command(fmt.Sprintf("set -- %s %s; %s", step, strings.Join(cluster.Endpoints(), " "), *fixProfile))
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	return func() {
		if err := command.Wait(); err != nil {
			b.Error(err)
		}
	}
}
