//go:build integration

package main

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

var (
	checkRate   = flag.Int("check-rate", 50_000, "how many requests a second of the billing mix BenchmarkCheck sends")
	checkRounds = flag.Int("check-rounds", 5, "how often it measures each check's cost, and stages two bad deploys")
)

const checkedCustomers = 100_000

var (
	taxCheck = client.CheckSettings{
		Name: "tax", Spans: []client.Span{client.Prefix([]byte("invoice/"))}, Require: "value.tax == int(value.net / 5)", FreezeAfter: 3,
	}
	booksCheck = client.CheckSettings{Name: "books", FreezeAfter: 3, Terms: []client.CheckTerm{
		{Prefix: []byte("invoice/"), Amount: "value.total", Group: "value.customer"},
		{Prefix: []byte("balance/"), Amount: "-value", Group: "int(key.substring(8))"},
	}}
)

func balanceKey(customer int) []byte { return fmt.Appendf(nil, "balance/%05d", customer) }

// postingOf returns the add that goes with invoiceValue.
func postingOf(n int, mistake int64) client.Write {
	return client.Add(balanceKey(n*7919%checkedCustomers), int64((n%9000+1500)*6/5)+mistake)
}

// billers send the billing mix at a steady rate. A few invoices are far busier than the rest.
type billers struct {
	bystanders
	issued atomic.Int64
}

// issue writes a new invoice beside an old one, so that they are spread over the ranges.
func (o *billers) issue(ctx context.Context, c *client.Client, tag string, spoil func([]byte) []byte, mistake int64) (client.TxnResult, error) {
	n := rand.IntN(*fixRows)
	key := fmt.Appendf(invoiceKey(n), "/%d", o.issued.Add(1))
	return c.Txn(ctx, client.Txn{Tag: tag, Then: []client.Write{client.Put(key, spoil(invoiceValue(n, false, 0))), postingOf(n, mistake)}})
}

func (o *billers) send(ctx context.Context, c *client.Client, due time.Time) {
	var err error
	n, times := int(float64(*fixRows)*rand.Float64()*rand.Float64()*rand.Float64())*7919%*fixRows, &o.updates
	switch share := rand.IntN(1000); {
	case share < 160:
		_, err = c.Put(ctx, invoiceKey(n), invoiceValue(n, false, share))
	case share < 200:
		_, err = o.issue(ctx, c, "good", bytes.Clone, 0)
	case share < 216:
		times = &o.gets
		_, err = c.Scan(ctx, []client.Span{{Start: invoiceKey(n), End: invoiceKey(n + 10)}}, client.ScanOptions{}).Collect()
	default:
		times = &o.gets
		_, err = c.Get(ctx, invoiceKey(n))
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if *times = append(*times, time.Since(due)); err != nil {
		o.failed++
	}
}

func (o *billers) run(ctx context.Context, c *client.Client, rate int) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for began, n := time.Now(), 0; ctx.Err() == nil; n++ {
		due := began.Add(time.Duration(n) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		calls.Go(func() { o.send(context.WithoutCancel(ctx), c, due) })
	}
}

// deploy issues a bad invoice every 2 ms until it is refused. It returns the time from the first commit until its freeze held.
func (o *billers) deploy(ctx context.Context, c *client.Client, check, tag string) (time.Duration, error) {
	spoil, mistake := bytes.Clone, int64(1)
	if check == taxCheck.Name {
		spoil, mistake = func(v []byte) []byte { return bytes.Replace(v, []byte(`"tax":`), []byte(`"tax":1`), 1) }, 0
	}
	var calls sync.WaitGroup
	var refused atomic.Bool
	for began := time.Now(); !refused.Load() && time.Since(began) < time.Minute; time.Sleep(2 * time.Millisecond) {
		calls.Go(func() {
			if _, err := o.issue(ctx, c, tag, spoil, mistake); errors.Is(err, client.ErrFrozen) {
				refused.Store(true)
			}
		})
	}
	calls.Wait()
	time.Sleep(300*time.Millisecond + rand.N(200*time.Millisecond))
	found, err := client.ChecksOf(c).Get(ctx, check)
	for _, w := range found.Writers {
		if w.Tag == "good" || w.Tag == "" {
			return 0, fmt.Errorf("a good writer is blamed: %+v", w)
		} else if w.Tag == tag && w.FrozenAt != 0 {
			return w.FrozenAt.Time().Sub(w.First.Time()), c.Unfreeze(ctx, w.Freeze)
		}
	}
	return 0, errors.Join(err, fmt.Errorf("%s was not frozen", tag))
}

// BenchmarkCheck measures what a check of every invoice and a check of sums cost the nodes under the billing mix, and how
// soon each freezes a bad deploy. Run it with -benchtime 1x. It takes the flags of BenchmarkFix for its rows and nodes.
func BenchmarkCheck(b *testing.B) {
	ctx, must := b.Context(), func(err error) {
		if b.Helper(); err != nil {
			b.Fatal(err)
		}
	}
	cluster, c := startWithInvoices(b)
	owed, postings := make([]int, checkedCustomers), make([]client.Write, checkedCustomers)
	for n := range *fixRows {
		owed[n*7919%checkedCustomers] += (n%9000 + 1500) * 6 / 5
	}
	for customer, amount := range owed {
		postings[customer] = client.Put(balanceKey(customer), fmt.Append(nil, amount))
	}
	for part := range slices.Chunk(postings, 1000) {
		_, err := c.Batch(ctx, part)
		must(err)
	}
	var others billers
	var sending sync.WaitGroup
	traffic, stop := context.WithCancel(ctx)
	defer sending.Wait()
	defer stop()
	const senders = 4
	for range senders {
		own, err := client.Open(client.Options{Endpoints: cluster.Endpoints()})
		must(err)
		sending.Go(func() {
			defer own.Close()
			others.run(traffic, own, *checkRate/senders)
		})
	}
	time.Sleep(8 * time.Second) // for the compactions of the loading

	figures, checks := map[string][]float64{}, client.ChecksOf(c)
	declare := func(s client.CheckSettings) {
		began := time.Now()
		found, err := checks.Add(ctx, s)
		for ; err == nil && found.Surveyed == 0; time.Sleep(50 * time.Millisecond) {
			found, err = checks.Get(ctx, s.Name)
		}
		must(err)
		figures[s.Name+"-survey-s"] = append(figures[s.Name+"-survey-s"], time.Since(began).Seconds())
	}
	measure := func(name string) (cores float64) {
		time.Sleep(300*time.Millisecond + rand.N(time.Second)) // so that the steps do not keep time with the nodes' flushes
		defer profile(b, cluster, name)()
		others.take()
		began := time.Now()
		before, _ := usageOf(cluster)
		time.Sleep(2500 * time.Millisecond)
		after, _ := usageOf(cluster)
		gets, writes := others.take()
		cores = (after - before) / time.Since(began).Seconds()
		for unit, value := range map[string]float64{"-cores": cores, "-get-p99-ms": gets, "-write-p99-ms": writes} {
			figures[name+unit] = append(figures[name+unit], value)
		}
		return cores
	}
	cores := map[string]float64{}
	for range *checkRounds {
		steps := []client.CheckSettings{{Name: "none"}, taxCheck, booksCheck}
		for _, i := range rand.Perm(len(steps)) {
			if s := steps[i]; i == 0 {
				time.Sleep(time.Second) // for the last check's node to notice its end
				cores[s.Name] += measure(s.Name)
			} else {
				declare(s)
				cores[s.Name] += measure(s.Name)
				must(checks.Remove(ctx, s.Name))
			}
		}
	}
	for _, name := range []string{taxCheck.Name, booksCheck.Name} {
		b.ReportMetric(100*(cores[name]/cores["none"]-1), name+"-cost-%")
	}
	declare(taxCheck)
	declare(booksCheck)
	for trial := range 2 * *checkRounds {
		for _, name := range []string{taxCheck.Name, booksCheck.Name} {
			took, err := others.deploy(ctx, c, name, fmt.Sprint(name, "-", trial))
			must(err)
			figures[name+"-freeze-ms"] = append(figures[name+"-freeze-ms"], took.Seconds()*1000)
		}
	}
	for name, values := range figures {
		slices.Sort(values)
		b.ReportMetric(values[len(values)/2], name)
		b.ReportMetric(values[len(values)-1], "worst-"+name)
	}
	if stop(); others.failed > 0 {
		b.Fatalf("%d other requests failed", others.failed)
	}
}
