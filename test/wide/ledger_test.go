//go:build integration && linux

package wide

import (
	"bytes"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

var ledgerSplits = flag.Int("ledger-splits", 1, "into how many to split each of the ledger's ranges")

var settling = flag.Duration("settling", 0, "how long the incident's p99 goes on after the repair")

var previews = flag.Bool("preview", true, "whether BenchmarkLedger previews its first repair")

var counters = flag.Bool("counters", false, "whether the cluster has declared the ledger's counts as counters, which every repair must then guard")

var again = flag.Bool("again", true, "whether it then undoes that, and repairs again")

var older = flag.Duration("older", 0, "how long the cluster runs before the damage; the retention window's edge is then in that time. It does not go with -staged")

var staged = flag.String("staged", "", "a `folder` in which BenchmarkLedger leaves its damage if that is empty, and of which it otherwise repairs a copy")

// The ledger has 200 ranges. A bad invoice is a transaction of four writes in four of them, and a payment one of three.
const (
	invoicesOfATenant, accountsOfATenant = 100, 10
	opening, charge, payment             = 1000, 12_500, 125
	// One bad invoice in paidEvery is paid before the repair, which must then keep it.
	paidEvery = 40
	// otherRanges take the traffic that is outside the repair's spans.
	otherRanges = 24
)

var (
	ledgerRanges = map[string]int{"balance": 30, "count": 10, "index": 30, "invoice": 110, "payment": 20}
	wholeLedger  = []client.Span{client.Prefix([]byte("ledger/"))}
)

func tenants() int { return *damaged / invoicesOfATenant }

func row(table string, tenant, n int) []byte {
	return fmt.Appendf(nil, "ledger/%s/%07d/%03d", table, tenant, n)
}

func table(name string) []client.Span {
	return []client.Span{client.Prefix([]byte("ledger/" + name + "/"))}
}

// document is about 256 bytes, of which half can be compressed away.
func document() []byte {
	value := []byte("{")
	for len(value) < 220 {
		value = fmt.Appendf(value, `"line":"%016x",`, rand.Uint64())
	}
	return append(value, `"total":12500}`...)
}

// BenchmarkLedger finds, previews and repairs a bad deploy's transactions under traffic. It then undoes that, and repairs them again with no preview.
// Staging takes far longer than any of it, so several runs can share that:
//
//	go test -tags integration ./test/wide -run - -bench Ledger -benchtime 1x -nodes 12 -procs 2 -damaged 3000000 -staged /var/tmp/ledger
func BenchmarkLedger(b *testing.B) {
	var options devcluster.Options
	for name, n := range ledgerRanges {
		n *= *ledgerSplits
		for i := range n {
			options.SplitKeys = append(options.SplitKeys, row(name, i*tenants()/n, 0))
		}
	}
	slices.SortFunc(options.SplitKeys, bytes.Compare)
	options.SplitKeys = append(options.SplitKeys, prefix(0))
	earlier, _ := os.ReadDir(*staged) // it need not exist
	if options.Dir = *staged; len(earlier) > 0 {
		options.Dir = b.TempDir()
		if err := copyData(options.Dir, *staged); err != nil {
			b.Fatal(err)
		}
	}
	r := startRig(b, otherRanges, options)
	if len(earlier) == 0 {
		time.Sleep(*older)
		r.timed("staging-s", r.stageLedger)
	}
	if options.Dir != *staged || *staged == "" {
		r.repairLedger()
		return
	}
	r.awaitCompactions()
	var stopping sync.WaitGroup
	for i := range *nodes {
		stopping.Go(func() { r.cluster.Terminate(i) })
	}
	stopping.Wait()
}

// copyData copies the folders of stopped nodes. It only links their tables, which never change.
func copyData(to, from string) error {
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		copied := filepath.Join(to, strings.TrimPrefix(path, filepath.Clean(from)))
		switch {
		case err != nil:
			return err
		case entry.Name() == "ballast": // a node makes it again
			return filepath.SkipDir
		case entry.IsDir():
			return os.MkdirAll(copied, 0o700)
		case filepath.Ext(path) == ".sst" && os.Link(path, copied) == nil:
			return nil
		}
		data, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(copied, data, 0o600)
	})
}

func (r *rig) stageLedger() {
	r.each(tenants(), func(tenant int) error {
		writes := make([]client.Write, accountsOfATenant)
		for account := range writes {
			writes[account] = client.Add(row("balance", tenant, account), opening)
		}
		_, err := r.db.Batch(r.Context(), writes)
		return err
	})
	// Neighbouring tenants are billed together, so that their transactions can commit in groups.
	const run, width = 256, 4096
	bad, good := r.db.WithTag("bad"), r.db.WithTag("good")
	runs := (tenants() + run - 1) / run
	var g errgroup.Group
	g.SetLimit(width)
	for i := range invoicesOfATenant * runs * run {
		n, tenant := i/(runs*run), i/run%runs*7919%runs*run+i%run
		if tenant >= tenants() {
			continue
		}
		g.Go(func() error {
			_, err := bad.Txn(r.Context(), client.Txn{Then: []client.Write{
				client.Put(row("invoice", tenant, n), document()), client.Put(row("index", tenant, n), []byte("due")),
				client.Add(row("balance", tenant, n%accountsOfATenant), charge), client.Add(row("count", tenant, 0), 1),
			}})
			if err == nil && rand.IntN(paidEvery) == 0 {
				err = r.pay(good, tenant, n)
			}
			return err
		})
	}
	r.must(g.Wait())
}

// pay builds on an invoice. Each payment is a row of its own.
func (r *rig) pay(db *client.Client, tenant, n int) error {
	_, err := db.Txn(r.Context(), client.Txn{Then: []client.Write{
		client.Put(row("invoice", tenant, n), document()), client.Add(row("balance", tenant, n%accountsOfATenant), -payment),
		client.Put(fmt.Appendf(row("payment", tenant, n), "/%x", rand.Uint64()), []byte("paid")),
	}})
	return err
}

// awaitCompactions returns once the nodes are nearly idle, or after a while.
func (r *rig) awaitCompactions() {
	for range 20 {
		before, _ := r.usage()
		time.Sleep(time.Second)
		if after, _ := r.usage(); after-before < time.Duration(*nodes)*100*time.Millisecond {
			return
		}
	}
}

// isInLedger divides the traffic. In the ledger one request in fifty pays a bad invoice, and the rest read balances.
func isInLedger(i int) bool { return i%2 == 0 }

func (r *rig) repairLedger() {
	t := r.startTrafficWith(func(db *client.Client, i int) (taken bool, err error) {
		if tenant, n := rand.IntN(tenants()), rand.IntN(invoicesOfATenant); isInLedger(i) && rand.IntN(50) == 0 {
			err = r.pay(db, tenant, n)
		} else if isInLedger(i) {
			_, err = db.Get(r.Context(), row("balance", tenant, n%accountsOfATenant))
		}
		return isInLedger(i), err
	})
	time.Sleep(3 * time.Second)
	t.stalls(isInLedger)
	t.p99()
	time.Sleep(2 * tail)
	r.report("calm-longest-ms", max(t.stalls(isInLedger)))
	r.report("calm-p99-ms", t.p99())

	policy, err := r.db.Policy(r.Context())
	r.must(err)
	if *counters {
		_, err = r.db.DeclareCounters(r.Context(), client.CounterChange{Add: [][]byte{[]byte("ledger/count/")}})
		r.must(err)
		time.Sleep(2 * time.Second) // for every node to hear
	}
	if *older > 0 {
		_, err = r.db.Configure(r.Context(), client.Settings{Retention: time.Duration(r.now()-policy.Began) * time.Microsecond})
		r.must(err)
		time.Sleep(3 * time.Second) // for every node to hear
	}
	plan := client.RewindPlan{Spans: wholeLedger, Filter: client.Filter{Tags: []string{"bad"}}, Leave: table("count"), NotCounters: wholeLedger}
	total := r.timed("activity-s", func() {
		activity, err := r.open().Activity(r.Context(), wholeLedger, client.ActivityOptions{From: policy.Began.Add(*older)})
		r.must(err)
		if len(activity.Tags) == 0 || activity.Tags[0].Tag != "bad" || int(activity.Tags[0].Total) != 4*invoicesOfATenant*tenants() {
			r.Fatalf("the activity is %v", activity.Tags)
		}
		plan.To = activity.Tags[0].FirstWrite - 1
	})
	db := r.open()
	before, _ := r.usage()
	total += r.timed("preview-s", func() {
		if *previews {
			preview, err := db.Preview(r.Context(), plan)
			r.must(err)
			r.Cleanup(preview.Close)
		}
	})
	after, _ := r.usage()
	r.report("preview-cpu-s", (after - before).Seconds())
	job, took := r.rewind(db, t, "repair", plan, isInLedger)
	r.report("activity+preview+repair-s", total+took)
	time.Sleep(*settling)
	r.report("incident-p99-ms", t.p99())
	if *again {
		r.rewind(db, t, "undo", client.RewindPlan{Undo: job.ID}, isInLedger)
		r.rewind(db, t, "unpreviewed", plan, isInLedger)
	}
	t.stop()
	_, peak := r.usage()
	r.report("peak-MiB-a-node", peak)
	r.showSteps()
	t.check()
	r.auditLedger(job)
}

// showSteps prints what the coordinators have logged of where their time went.
func (r *rig) showSteps() {
	steps := regexp.MustCompile(`total.*steps_ms.*`)
	for i := range *nodes {
		log, err := os.ReadFile(r.cluster.LogFile(i))
		r.must(err)
		for _, line := range steps.FindAll(log, -1) {
			fmt.Fprintf(os.Stderr, "%s\n", line)
		}
	}
}

// auditLedger checks the books as a repair left them: only the invoices that were paid stay, each with its index entry and its charge.
func (r *rig) auditLedger(job client.Rewind) {
	var balances, payments int64
	paid := map[string]bool{}
	for row, err := range r.db.Scan(r.Context(), table("payment"), client.ScanOptions{At: job.At, Unordered: true}).Borrow() {
		r.must(err)
		payments, paid[string(row.Key[:len("ledger/payment/0000000/000")])] = payments+1, true
	}
	for row, err := range r.db.Scan(r.Context(), table("balance"), client.ScanOptions{At: job.At, Unordered: true}).Borrow() {
		r.must(err)
		n, err := strconv.ParseInt(string(row.Value), 10, 64)
		r.must(err)
		balances += n
	}
	entries, _, err := r.db.Count(r.Context(), table("index"), job.At)
	r.must(err)
	kept, a := uint64(len(paid)), job.Account
	want := int64(opening*accountsOfATenant*tenants()) + charge*int64(kept) - payment*payments
	if a.Kept != kept || int(a.Undone+a.Kept) != invoicesOfATenant*tenants() || entries != kept || balances != want {
		r.Fatalf("%d invoices were paid, and the account is %+v. The index has %d entries, and the balances total %d, want %d", kept, a, entries, balances, want)
	}
}
