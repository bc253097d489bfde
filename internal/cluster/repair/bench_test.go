//go:build linux

package repair

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"runtime/pprof"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sys/unix"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

var (
	badInvoices = flag.Int("bad", 300_000, "how many bad invoices BenchmarkIncident repairs")
	memory      = flag.Int64("memory", 48, "its engine's memory, in MiB")
	warm        = flag.Bool("warm", false, "leave its files in the kernel's cache")
	readDelay   = flag.Duration("read-delay", 0, "how much longer each read of a table takes once it has its data")
	keep        = flag.String("keep", "", "a folder in which it keeps its stores for the next run")
)

// incident is some damage, and the data around it. Sizes are multiples of the bad invoices.
type incident struct {
	name string
	// old invoices come before the damage, and later ones after it. The damage is in the first of so many equal parts of the customers.
	old, later float64
	parts      int
	// overwrites makes each invoice a single write to one of the old ones, chosen at random.
	overwrites bool
	// chained makes each invoice build on its tenant's last.
	chained bool
	// oneKey makes each invoice a write to one key: a put, or with adds an add. Every other one is bad.
	oneKey, adds bool
}

// Each small incident is followed by the same damage with ten times the data and ten times the later writes.
var incidents = []incident{
	{name: "ledger", old: 1, later: 0.67, parts: 1},
	{name: "ledger-more-customers", old: 10, later: 6.7, parts: 10},
	{name: "ledger-longer-history", old: 10, later: 6.7, parts: 1},
	{name: "clustered", old: 3.3, later: 1, parts: 3, overwrites: true},
	{name: "clustered-deep", old: 33, later: 10, parts: 30, overwrites: true},
	{name: "scattered", old: 3.3, later: 1, parts: 1, overwrites: true},
	{name: "scattered-deep", old: 33, later: 10, parts: 1, overwrites: true},
	{name: "chained", old: 1, later: 0, parts: 1, chained: true},
	{name: "sparse", old: 100, later: 1, parts: 1, overwrites: true},
	{name: "one-key", old: 1, parts: 1, overwrites: true, oneKey: true},
	{name: "one-balance", old: 1, parts: 1, overwrites: true, oneKey: true, adds: true},
}

// billing writes an incident in 200 ranges. An invoice is a transaction of four writes, and a payment one of three.
type billing struct {
	*store
	incident
	truth
	tenants int
	issued  []int
	value   [256]byte
	// reads counts those that have been delayed.
	reads atomic.Int64
}

// truth is what a plan must find.
type truth struct {
	To, Now int64
	// Writes are the bad ones outside the counters, and Kept the bad transactions that a good put builds on.
	Writes, Kept uint64
}

const accountsPerTenant = 10

func newBilling(b *testing.B, in incident) *billing {
	l := &billing{incident: in, tenants: in.parts * *badInvoices / 100}
	ranges := map[string]int{"bal/": 30, "count/": 10, "idx/": 30, "inv/": 100, "last/": 10, "post/": 20}
	if in.overwrites {
		l.tenants, ranges = int(in.old*float64(*badInvoices)), map[string]int{"inv/": 200}
	}
	var splits []string
	for prefix, n := range ranges {
		for i := range n {
			splits = append(splits, numbered(prefix, i*l.tenants/n))
		}
	}
	dir := filepath.Join(*keep, fmt.Sprint(in.name, "-", *badInvoices))
	if *keep == "" {
		dir = b.TempDir()
	}
	saved, err := os.ReadFile(filepath.Join(dir, "truth"))
	if l.Now = began; err == nil {
		err = json.Unmarshal(saved, &l.truth)
	}
	l.store = openStore(b, mvcc.Options{Dir: dir, Memory: *memory << 20}, l.Now, splits)
	if errors.Is(err, fs.ErrNotExist) {
		l.fill()
		saved, _ = json.Marshal(l.truth) // it has only numbers
		err = os.WriteFile(filepath.Join(dir, "truth"), saved, 0o600)
	}
	l.must(err)
	return l
}

func (l *billing) fill() {
	times := func(multiple float64) int { return int(multiple * float64(*badInvoices)) }
	if l.oneKey {
		l.hammer()
	} else if l.overwrites {
		l.overwrite(times(l.later))
	} else {
		l.bill(times(l.old), times(l.later))
	}
	for i := range l.views {
		l.views[i].ChangeIndex.Seal(l.batch, l.now, chunkBytes)
	}
	l.Now = l.now
	l.must(errors.Join(l.batch.Commit(), l.engine.Flush()))
	for used := processorTime(); ; used = processorTime() { // until compactions have stopped
		if time.Sleep(time.Second); processorTime()-used < 20*time.Millisecond {
			return
		}
	}
}

// invoice is valid until the next call. About half of it can be compressed away.
func (l *billing) invoice() []byte {
	value := append(l.value[:0], '{')
	for len(value) < len(l.value)-25 {
		value = fmt.Appendf(value, `"line":"%016x",`, l.random.Uint64())
	}
	return value
}

func (l *billing) overwrite(later int) {
	for i := range l.tenants {
		l.commit("old", op{key: numbered("inv/", i), value: l.invoice()})
	}
	l.To, l.Writes = l.now, uint64(*badInvoices)
	damaged := map[int]bool{}
	for _, i := range l.random.Perm(l.tenants / l.parts)[:*badInvoices] {
		l.commit("bad", op{key: numbered("inv/", i), value: l.invoice()})
		damaged[i] = true
	}
	for range later {
		i := l.random.IntN(l.tenants)
		if l.commit("good", op{key: numbered("inv/", i), value: l.invoice()}); damaged[i] {
			l.Kept, damaged[i] = l.Kept+1, false
		}
	}
}

func (l *billing) hammer() {
	write := func(tag string) {
		if l.adds {
			l.commit(tag, op{key: "inv/", amount: 2 + l.random.Int64N(1000)})
		} else {
			l.commit(tag, op{key: "inv/", value: l.invoice()})
		}
	}
	write("old")
	l.To, l.Writes = l.now, uint64(*badInvoices)
	for range *badInvoices {
		write("good")
		if write("bad"); !l.adds {
			l.Kept++
		}
	}
	l.Kept -= min(l.Kept, 1) // nothing builds on the last
}

func (l *billing) bill(old, later int) {
	l.issued = make([]int, l.tenants)
	for tenant := range l.tenants {
		for account := range accountsPerTenant {
			l.commit("old", op{key: accountOf("bal/", tenant, account), amount: 1000})
		}
	}
	for range old {
		l.issue("old", l.random.IntN(l.tenants))
	}
	l.To = l.now
	for range *badInvoices {
		tenant := l.random.IntN(l.tenants / l.parts)
		account := l.issue("bad", tenant)
		if l.Writes += 3; l.random.IntN(40) == 0 {
			name := numbered(numbered("", tenant)+"/", l.issued[tenant])
			l.commit("good", op{key: "inv/" + name, value: l.invoice()}, op{key: "post/" + name, value: []byte("paid")}, op{key: accountOf("bal/", tenant, account), amount: -125})
			l.Kept++
		}
	}
	for range later {
		l.issue("good", l.random.IntN(l.tenants))
	}
}

func accountOf(table string, tenant, account int) string {
	return numbered(table, tenant) + string(rune('0'+account))
}

func (l *billing) issue(tag string, tenant int) (account int) {
	account = l.random.IntN(accountsPerTenant)
	l.issued[tenant]++
	number := l.issued[tenant]
	ops := []op{
		{key: numbered(numbered("inv/", tenant)+"/", number), value: l.invoice()}, {key: numbered(accountOf("idx/", tenant, account)+"/", number), value: []byte("12500")},
		{key: accountOf("bal/", tenant, account), amount: 12500}, {key: numbered("count/", tenant), value: fmt.Appendf(nil, "%09d", number)},
	}
	if l.chained {
		ops = append(ops, op{key: numbered("last/", tenant), value: []byte(ops[0].key)})
	}
	l.commit(tag, ops...)
	return account
}

func usage() (u syscall.Rusage) {
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only on a bad argument
	return u
}

func processorTime() time.Duration {
	u := usage()
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// chill empties the engine's cache, and drops its files from the kernel's. It returns their size.
func (l *billing) chill() (size int64) {
	l.must(l.engine.Close())
	l.must(filepath.WalkDir(l.options.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		end, err := f.Seek(0, 2)
		size += end
		if *warm {
			return errors.Join(err, f.Close())
		}
		return errors.Join(err, f.Sync(), unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
	}))
	if *readDelay > 0 {
		l.options.FS = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt {
				l.reads.Add(1)
				time.Sleep(*readDelay)
			}
			return nil
		}))
	}
	l.open()
	return size
}

// measure reports a step's time, and the processor time of the planner and all the ranges together.
func measure(b *testing.B, step string, f func()) {
	runtime.GC()
	start, used := time.Now(), processorTime()
	pprof.Do(b.Context(), pprof.Labels("step", step), func(context.Context) { f() })
	b.ReportMetric(float64(time.Since(start).Milliseconds()), step+"-ms")
	b.ReportMetric(float64((processorTime() - used).Milliseconds()), step+"-cpu-ms")
}

// BenchmarkIncident finds and repairs damage on one engine, from a cold start. Run it with -benchtime 1x, and TMPDIR on a disk.
func BenchmarkIncident(b *testing.B) {
	for _, in := range incidents {
		b.Run(in.name, func(b *testing.B) {
			l := newBilling(b, in)
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(float64(l.chill())/1e6, "disk-MB")
			read := usage().Inblock
			measure(b, "activity", l.chart)
			p := l.plan(l.To, pb.Rule_KEEP, keys.Prefix([]byte("count/")))
			defer p.Close()
			measure(b, "preview", func() { l.preview(p) })
			b.ReportMetric(float64(usage().Inblock-read)*512/1e6, "read-MB")
			b.ReportMetric(float64(l.reads.Load()), "delayed-reads")
			b.ReportMetric(float64(l.pageBytes.Load())/1e6, "sent-MB")
			b.ReportMetric(float64(p.held)/1e6, "held-MB")
			if !in.oneKey { // which has few transactions to a page
				measure(b, "list", func() { l.list(p) })
			}
			measure(b, "look-ups", func() { l.lookUpLate(p) })
			measure(b, "stage", func() { l.must(p.Stage(b.Context(), &pb.Stage{Job: 1})) })
			l.now++
			for i := range l.views { // as mark does, but without storing anything
				v := &l.views[i]
				v.Markers, v.Rewound = []*pb.Marker{{Spans: keys.Clip(p.Spans, v.Span), At: l.now, To: p.To, Job: 1, Rule: p.Rule}}, l.now
				v.ChangeIndex.NoteRewind(v.Markers[0], v.Staged)
				v.ChangeIndex.SkipRewind(l.engine.NewBatch(), l.now, chunkBytes)
			}
			undo := New(p.env, Spec{Spans: p.Spans, To: l.now - 1, Rule: &pb.Rule{Undoes: l.now}})
			defer undo.Close()
			measure(b, "undo", func() { l.round(undo, 2) })
			if undo.Account().Undone != p.Account().Undone {
				b.Errorf("the repair's account is %v, and the undo's %v", p.Account(), undo.Account())
			}
		})
	}
}

func (l *billing) chart() {
	var bad uint64
	query := &pb.Page{Query: &pb.Page_Activity{Activity: &pb.ActivityQuery{From: began, Width: (l.now-began)/60 + 1}}}
	p := l.plan(0, pb.Rule_KEEP)
	l.must(pass{Plan: p, at: l.now, query: func([]*pb.Span, *pb.PageResult) *pb.Page { return query }, take: func(_ *pb.Span, page *pb.PageResult) error {
		p.mu.Lock()
		defer p.mu.Unlock()
		for _, bucket := range page.Buckets {
			if bucket.Tag == "bad" {
				bad += bucket.Writes
			}
		}
		return nil
	}}.run(l.Context(), []*pb.Span{keys.All()}, nil))
	if bad < l.Writes {
		l.Errorf("the chart has %d bad writes, and there are at least %d", bad, l.Writes)
	}
}

func (l *billing) preview(p *Plan) {
	l.must(p.Advance(l.Context(), l.now))
	l.must(p.Solve(l.Context()))
	page, err := p.Summary(l.Context())
	l.must(err)
	var discarded uint64
	for _, tag := range page.Summary.Tags {
		discarded += tag.Discarded
	}
	a := p.Account()
	if a.Undone+a.Kept != uint64(*badInvoices) || a.Outside > 0 || !l.chained && (a.Kept != l.Kept || discarded != l.Writes/uint64(*badInvoices)*a.Undone) {
		l.Errorf("the account is %v, with %d writes discarded, and the truth %+v", a, discarded, l.truth)
	}
}

// lookUpLate does what twenty fences would, if each met sixty late exceptions.
func (l *billing) lookUpLate(p *Plan) {
	for range 20 {
		late := make([]transaction, 60)
		for i := range late {
			late[i].at = p.To + 1 + l.random.Int64N(p.Account().LastChosen-p.To)
		}
		slices.SortFunc(late, inCommitOrder)
		err := p.lookUp(l.Context(), late, false, &whereabouts{prints: &p.prints}, func(entry) {})
		l.must(err)
	}
}

// list lists the kept transactions, or the first 100,000.
func (l *billing) list(p *Plan) {
	var listed uint64
	for more := true; more && listed < 100_000; {
		page, follow, err := p.Transactions(l.Context(), &pb.TransactionsQuery{Skip: listed})
		l.must(err)
		for _, txn := range page {
			if len(txn.Writes) != int(txn.Writes[0].Count) {
				l.Fatalf("a transaction of %d writes is listed with %d", txn.Writes[0].Count, len(txn.Writes))
			}
		}
		listed, more = listed+uint64(len(page)), follow
	}
	l.TB.(*testing.B).ReportMetric(float64(listed), "listed")
}
