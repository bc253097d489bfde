//go:build integration && linux

package wide

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
)

var (
	invoices = flag.Int("invoices", 1_000_000, "how many invoices BenchmarkQuestions asks about")
	lasting  = flag.Duration("lasting", 4*time.Second, "for how long it repeats a question beside small writes")
)

// books are JSON invoices, dealt evenly among the ranges. The small writes go to other keys of the same ranges.
type books struct {
	*rig
	support *client.Client
	spans   []client.Span
}

// BenchmarkQuestions times a sum, a rewind by an expression and a scan after a preview, and small writes beside each.
//
//	go test -tags integration ./test/wide -run - -bench Questions -benchtime 1x -nodes 3 -procs 2 -ranges 72 -rate 1000 -damaged 250000
func BenchmarkQuestions(b *testing.B) {
	r := &books{rig: newRig(b, *ranges)}
	r.support = r.open()
	for i := range r.ranges {
		r.spans = append(r.spans, client.Prefix(append(prefix(i), "invoice/"...)))
	}
	r.write("good", 0, 1, 1)
	r.awaitCompactions()
	r.compareSums()

	t := r.startTrafficWith(func(db *client.Client, i int) (bool, error) {
		_, err := db.Put(r.Context(), counter(i), []byte("1"))
		return true, err
	})
	defer t.stop()
	time.Sleep(2 * time.Second)
	r.repeatBeside(t, "calm", func() { time.Sleep(*lasting) })
	r.repeatBeside(t, "sums", func() { r.sumOnNodes() })
	if *damaged > 0 {
		r.compareRepairs(t, *invoices / *damaged)
	}
}

// compareRepairs damages one invoice in every so many, which must be at least three.
func (r *books) compareRepairs(t *traffic, every int) {
	plan := r.damage("bad", 0, every)
	preview, err := r.support.Preview(r.Context(), plan)
	r.must(err)
	id, err := preview.Save(r.Context())
	r.must(err)
	view, err := r.support.View(r.Context(), id)
	r.must(err)
	r.repeatBeside(t, "views", func() { r.scan(client.ScanOptions{AfterRewind: view}, func([]byte) {}) })
	preview.Close()

	// Each rewind has damage of its own, so that neither finds a plan that the node has kept.
	plan = r.damage("by-tag", 1, every)
	r.onceBeside(t, "diff-and-rewind", func() {
		for _, err := range r.support.Diff(r.Context(), r.spans, client.DiffOptions{From: plan.To}).Borrow() {
			if err != nil {
				r.Fatal(err)
			}
		}
		r.rewind(plan, *invoices/every)
	})
	plan = r.damage("by-where", 2, every)
	r.onceBeside(t, "rewind-where", func() {
		narrowed, _, err := r.support.Narrow(r.Context(), plan, client.NarrowOptions{Where: "after.total >= before.total"})
		r.must(err)
		r.rewind(narrowed, *invoices/every)
	})
}

// write puts every so many invoices, each in a transaction of its own, with their totals multiplied.
func (r *books) write(tag string, first, every, factor int) {
	const batch = 250
	db := r.db.WithTag(tag)
	r.each((*invoices+batch*every-1)/(batch*every), func(n int) error {
		var writes []client.Write
		for i := n*batch*every + first; i < *invoices && len(writes) < batch; i += every {
			writes = append(writes, client.Put(invoice(i*r.ranges / *invoices, i), fmt.Appendf(nil,
				`{"id":"inv-%08d","tenant":"t%d","customer":{"name":"Customer %d","country":"DE"},"currency":%q,"total":%d.%02d,"status":"open",`+
					`"issued":"2026-03-01T14:01:00Z","lines":[{"sku":"seat","quantity":3,"price":400},{"sku":"support","quantity":1,"price":34.5}]}`,
				i, i*i%1009%50, i%9973, []string{"EUR", "USD", "GBP"}[i%3], i%5000*factor, i%100)))
		}
		_, err := db.Batch(r.Context(), writes)
		return err
	})
}

func (r *books) damage(tag string, first, every int) client.RewindPlan {
	plan := client.RewindPlan{Spans: r.spans, To: r.now(), NotCounters: []client.Span{client.All()}, Filter: client.Filter{Tags: []string{tag}}}
	r.write(tag, first, every, 100)
	time.Sleep(2 * time.Second)
	return plan
}

func (r *books) rewind(plan client.RewindPlan, want int) {
	done, err := r.support.Rewind(r.Context(), plan)
	if r.must(err); int(done.Account.Undone) != want {
		r.Fatalf("the rewind took back %d of %d transactions", done.Account.Undone, want)
	}
}

// compareSums reports the median time and bytes of each way to sum, with no other traffic.
func (r *books) compareSums() {
	measure := func(name string, times int, sum func() map[string]int64) (cents map[string]int64) {
		var seconds, bytes []float64
		for range times {
			began, before := time.Now(), loopbackBytes()
			cents = sum()
			seconds, bytes = append(seconds, time.Since(began).Seconds()), append(bytes, loopbackBytes()-before)
		}
		slices.Sort(seconds)
		slices.Sort(bytes)
		r.report(name+"-s", seconds[times/2])
		r.report(name+"-KB", bytes[times/2]/1000)
		return cents
	}
	if onNodes, inClient := measure("nodes-sum", 5, r.sumOnNodes), measure("client-sum", 1, r.sumInClient); !maps.Equal(onNodes, inClient) {
		r.Fatalf("the nodes' sums are %v, and the client's %v", onNodes, inClient)
	}
}

// sumOnNodes returns each tenant's euros, in cents.
func (r *books) sumOnNodes() map[string]int64 {
	totals, err := r.support.Aggregate(r.Context(), r.spans, client.AsOfNow, client.Aggregate{Where: `value.currency == "EUR"`, Sum: "value.total", GroupBy: "value.tenant"})
	r.must(err)
	cents := map[string]int64{}
	for _, g := range totals.Groups {
		sum, err := strconv.ParseFloat(string(g.Sum), 64)
		r.must(err)
		cents[strings.Trim(string(g.Name), `"`)] = int64(math.Round(sum * 100))
	}
	return cents
}

func (r *books) sumInClient() map[string]int64 {
	cents := map[string]int64{}
	r.scan(client.ScanOptions{At: client.AsOfNow, Unordered: true}, func(value []byte) {
		var invoice struct {
			Tenant, Currency string
			Total            float64
		}
		if err := json.Unmarshal(value, &invoice); err != nil {
			r.Fatal(err)
		} else if invoice.Currency == "EUR" {
			cents[invoice.Tenant] += int64(math.Round(invoice.Total * 100))
		}
	})
	return cents
}

func (r *books) scan(opts client.ScanOptions, take func(value []byte)) {
	n := 0
	for row, err := range r.support.Scan(r.Context(), r.spans, opts).Borrow() {
		if n++; err != nil {
			r.Fatal(err)
		}
		take(row.Value)
	}
	if n != *invoices {
		r.Fatalf("the scan gave %d of %d invoices", n, *invoices)
	}
}

func (r *books) onceBeside(t *traffic, name string, f func()) {
	t.p99()
	r.timed(name+"-s", f)
	time.Sleep(100 * time.Millisecond) // for the writes that waited at the fence
	r.report(name+"-p99-ms", t.p99())
}

func (r *books) repeatBeside(t *traffic, name string, f func()) {
	defer r.profile(name)()
	t.p99()
	began, n := time.Now(), 0.0
	for ; time.Since(began) < *lasting; n++ {
		f()
	}
	r.report(name+"-s", time.Since(began).Seconds()/n)
	r.report(name+"-p99-ms", t.p99())
}

// loopbackBytes counts all that has crossed that interface, with the nodes' heartbeats.
func loopbackBytes() (n float64) {
	counts, _ := os.ReadFile("/proc/net/dev")
	_, loopback, _ := strings.Cut(string(counts), "lo:")
	_, _ = fmt.Sscan(loopback, &n)
	return n
}
