//go:build integration && linux

package wide

import (
	"errors"
	"flag"
	"fmt"
	"hash/maphash"
	"math/rand/v2"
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
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

var (
	nodes  = flag.Int("nodes", 5, "how many nodes to run")
	zones  = flag.Int("zones", 0, "how many zones they are in")
	ranges = flag.Int("ranges", 4000, "how many ranges they hold")
	memory = flag.String("memory", "2GiB", "each node's --memory")
	procs  = flag.Int("procs", 4, "each node's GOMAXPROCS")
	rate   = flag.Float64("rate", 5000, "requests a second of other traffic, a fifth of them writes")
)

var everything = []client.Span{client.All()}

// rig is a cluster in which range i holds the keys that start with prefix(i).
type rig struct {
	testing.TB
	cluster *devcluster.Cluster
	db      *client.Client
	ranges  int
}

func prefix(i int) []byte { return fmt.Appendf(nil, "tenant/%06d/", i) }

func invoice(inRange, n int) []byte { return fmt.Appendf(prefix(inRange), "invoice/%07d", n) }

func newRig(b testing.TB, ranges int) *rig { return startRig(b, ranges, devcluster.Options{}) }

// startRig takes a folder, and keys below the first prefix at which to split.
func startRig(b testing.TB, ranges int, options devcluster.Options) *rig {
	r := &rig{TB: b, ranges: ranges}
	options.Nodes, options.Zones, options.NodeArgs = *nodes, *zones, func(int) []string { return []string{"--memory", *memory} }
	if d := (&distance{rig: r}); *roundTrip > 0 {
		addresses, err := devcluster.Saved(options.Dir)
		if r.must(err); len(addresses) == 0 {
			options.Port = firstPort
		}
		for i := len(addresses); i < *nodes; i++ {
			addresses = append(addresses, fmt.Sprint("127.0.0.1:", firstPort+i))
		}
		options.NodeArgs = func(i int) []string { return append(d.args(addresses[i]), "--memory", *memory) }
	}
	options.Wrap = func(int) []string { return []string{"env", fmt.Sprint("GOMAXPROCS=", *procs)} }
	for i := 1; i < ranges; i++ {
		options.SplitKeys = append(options.SplitKeys, prefix(i))
	}
	r.timed("start-s", func() { r.cluster = devtest.Start(b, options) })
	r.db = r.open()
	return r
}

func (r *rig) open() *client.Client {
	db, err := client.Open(client.Options{Endpoints: r.cluster.Endpoints(), Timeout: 2 * time.Minute})
	r.must(err)
	r.Cleanup(func() { db.Close() })
	return db
}

func (r *rig) must(err error) {
	if r.Helper(); err != nil {
		r.Fatal(err)
	}
}

func (r *rig) report(unit string, figure float64) {
	if b, ok := r.TB.(*testing.B); ok {
		fmt.Fprintf(os.Stderr, "%s: %.4g\n", unit, figure)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(figure, unit)
	}
}

func (r *rig) timed(unit string, f func()) float64 {
	defer r.profile(unit)()
	began := time.Now()
	f()
	took := time.Since(began).Seconds()
	r.report(unit, took)
	return took
}

func (r *rig) now() client.Timestamp {
	at, err := r.db.Now(r.Context())
	r.must(err)
	return at
}

// each calls f for 0 to n-1, many at once.
func (r *rig) each(n int, f func(i int) error) {
	var g errgroup.Group
	g.SetLimit(256)
	for i := range n {
		g.Go(func() error { return f(i) })
	}
	r.must(g.Wait())
}

// fill writes the first n invoices of some ranges, which are step apart, in transactions of up to 250.
func (r *rig) fill(db *client.Client, count, step, n int, value string) {
	const batch = 250
	batches := (n + batch - 1) / batch
	r.each(count*batches, func(i int) error {
		var writes []client.Write
		for j := i / count * batch; j < min(n, (i/count+1)*batch); j++ {
			writes = append(writes, client.Put(invoice(i%count*step, j), fmt.Appendf(nil, "%s %080d", value, j)))
		}
		_, err := db.Batch(r.Context(), writes)
		return err
	})
}

var seed = maphash.MakeSeed()

// digest sums up the rows as of a time, leaving out those of the other traffic unless all is set.
func (r *rig) digest(at client.Timestamp, all bool) (sum uint64) {
	for row, err := range r.db.Scan(r.Context(), everything, client.ScanOptions{At: at, Unordered: true}).Borrow() {
		if r.must(err); all || strings.Contains(string(row.Key), "invoice") {
			sum += maphash.Bytes(seed, row.Key) * (maphash.Bytes(seed, row.Value) | 1)
		}
	}
	return sum
}

// usage returns the nodes' processor time in all, and the most memory that any has had.
func (r *rig) usage() (cpu time.Duration, peakMiB float64) {
	for i := range *nodes {
		cpu += r.cpuOf(i)
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", r.cluster.Pid(i)))
		r.must(err)
		_, peak, _ := strings.Cut(string(status), "VmHWM:")
		kib, _ := strconv.Atoi(strings.Fields(peak)[0])
		peakMiB = max(peakMiB, float64(kib)/1024)
	}
	return cpu, peakMiB
}

func (r *rig) cpuOf(node int) (cpu time.Duration) {
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", r.cluster.Pid(node)))
	r.must(err)
	for _, ticks := range strings.Fields(string(stat))[13:15] {
		n, _ := strconv.Atoi(ticks)
		cpu += time.Duration(n) * 10 * time.Millisecond
	}
	return cpu
}

// traffic reads and adds to a counter in each range, at Poisson arrivals that do not wait for answers.
type traffic struct {
	*rig
	// instead may take a request that is due for a range, and make another.
	instead func(db *client.Client, i int) (taken bool, err error)
	// added counts the acknowledged adds to each range's counter.
	added   []atomic.Int64
	longest []atomic.Int64
	failed  atomic.Pointer[error]
	stopped atomic.Bool
	running sync.WaitGroup

	mu sync.Mutex
	// took has the time of each request that has ended since the last call of p99.
	took []time.Duration
}

func counter(i int) []byte { return append(prefix(i), "counter"...) }

func (r *rig) startTraffic() *traffic {
	return r.startTrafficWith(func(*client.Client, int) (bool, error) { return false, nil })
}

func (r *rig) startTrafficWith(instead func(db *client.Client, i int) (taken bool, err error)) *traffic {
	t := &traffic{rig: r, instead: instead, added: make([]atomic.Int64, r.ranges), longest: make([]atomic.Int64, r.ranges)}
	db := r.db.WithTag("good")
	t.running.Go(func() {
		for due := time.Now(); !t.stopped.Load(); due = due.Add(time.Duration(rand.ExpFloat64() / *rate * float64(time.Second))) {
			time.Sleep(time.Until(due))
			t.running.Go(func() { t.request(db, rand.IntN(r.ranges), due) })
		}
	})
	return t
}

func (t *traffic) request(db *client.Client, i int, due time.Time) {
	began := time.Now()
	taken, err := t.instead(db, i)
	switch {
	case taken:
	case rand.IntN(5) > 0:
		if _, err = db.Get(t.Context(), counter(i)); errors.Is(err, client.ErrNotFound) {
			err = nil
		}
	default:
		if _, _, err = db.Add(t.Context(), counter(i), 1); err == nil {
			t.added[i].Add(1)
		}
	}
	if err != nil {
		t.failed.CompareAndSwap(nil, &err)
	}
	t.mu.Lock()
	t.took = append(t.took, time.Since(due))
	t.mu.Unlock()
	for took, old := int64(time.Since(began)), t.longest[i].Load(); took > old && !t.longest[i].CompareAndSwap(old, took); {
		old = t.longest[i].Load()
	}
}

// p99 returns that of the requests since the last call, in ms from when they were due.
func (t *traffic) p99() float64 {
	t.mu.Lock()
	took := t.took
	t.took = make([]time.Duration, 0, 1<<22) // so that growing it holds up no request
	t.mu.Unlock()
	if slices.Sort(took); len(took) == 0 {
		return 0
	}
	return float64(took[len(took)*99/100]) / 1e6
}

// stalls returns the longest request since the last call, in ms: in some ranges, and in the others.
func (t *traffic) stalls(some func(i int) bool) (in, out float64) {
	for i := range t.longest {
		if ms := float64(t.longest[i].Swap(0)) / 1e6; some(i) {
			in = max(in, ms)
		} else {
			out = max(out, ms)
		}
	}
	return in, out
}

func (t *traffic) stop() {
	t.stopped.Store(true)
	if t.running.Wait(); t.failed.Load() != nil {
		t.Fatalf("other traffic failed: %v", *t.failed.Load())
	}
}

// check demands that every counter holds exactly its acknowledged adds.
func (t *traffic) check() {
	t.each(t.ranges, func(i int) error {
		v, _, err := t.db.GetMany(t.Context(), [][]byte{counter(i)}, client.Current)
		if err != nil {
			return err
		}
		if n, _ := strconv.ParseInt(string(v[0].Value), 10, 64); n != t.added[i].Load() {
			err = fmt.Errorf("%s is %d after %d adds", counter(i), n, t.added[i].Load())
		}
		return err
	})
}
