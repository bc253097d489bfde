package repair

import (
	"bytes"
	"flag"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

var badInvoices = flag.Int("bad", 300_000, "how many bad invoices BenchmarkLedger repairs")

// billing writes a ledger in 200 ranges. An invoice is a transaction of four writes, and a payment one of three.
type billing struct {
	*store
	accounts int
	issued   []int
	chained  bool
	invoice  []byte
}

func newBilling(b *testing.B, chained bool) *billing {
	accounts := *badInvoices / 10
	var splits []string
	for prefix, n := range map[string]int{"bal/": 30, "count/": 10, "idx/": 30, "inv/": 100, "last/": 10, "post/": 20} {
		for i := range n {
			splits = append(splits, numbered(prefix, i*accounts/n))
		}
	}
	l := &billing{store: newStore(b, splits...), accounts: accounts, issued: make([]int, accounts), chained: chained}
	l.invoice = bytes.Repeat([]byte(`{"line":"a widget","cents":1250}`), 8)
	for account := range accounts {
		l.commit("", op{key: numbered("bal/", account), amount: 1000})
	}
	return l
}

func (l *billing) issue(tag string) (account, number int) {
	account = l.random.IntN(l.accounts)
	l.issued[account]++
	name := numbered(numbered("", account)+"/", l.issued[account])
	ops := []op{
		{key: "inv/" + name, value: l.invoice}, {key: "idx/" + name, value: []byte("12500")},
		{key: numbered("bal/", account), amount: 12500}, {key: numbered("count/", account/10*10), amount: 1},
	}
	if l.chained {
		ops = append(ops, op{key: numbered("last/", account/10*10), value: []byte("n" + name)})
	}
	l.commit(tag, ops...)
	return account, l.issued[account]
}

func (l *billing) pay(account, number int) {
	name := numbered(numbered("", account)+"/", number)
	l.commit("good", op{key: "inv/" + name, value: l.invoice}, op{key: "post/" + name, value: []byte("paid")}, op{key: numbered("bal/", account), amount: -125})
}

// traffic writes about as much as a cluster under the drill takes in 200 ms.
func (l *billing) traffic() {
	for range 300 {
		account := l.random.IntN(l.accounts)
		l.pay(account, 1+l.random.IntN(l.issued[account]+1))
		l.issue("good")
	}
}

func processorTime() time.Duration {
	var u syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // it fails only on a bad argument
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

func measure(b *testing.B, unit string, f func()) {
	runtime.GC()
	began := processorTime()
	f()
	b.ReportMetric(float64((processorTime() - began).Milliseconds()), unit)
}

// BenchmarkLedger plans a repair, with 6.7 writes since T for each bad invoice. Times are processor time, of the
// planner and all the ranges together. Run it with -benchtime 1x.
func BenchmarkLedger(b *testing.B) {
	for _, shape := range []struct {
		name    string
		paid    float64
		chained bool
	}{{"paid=1%", 0.01, false}, {"paid=10%", 0.1, false}, {"chained", 0.01, true}} {
		b.Run(shape.name, func(b *testing.B) {
			l := newBilling(b, shape.chained)
			to := l.now
			for range *badInvoices {
				if account, number := l.issue("bad"); l.random.Float64() < shape.paid {
					l.pay(account, number)
				}
				if l.random.IntN(3) > 0 {
					l.issue("good")
				}
			}
			l.must(l.batch.Commit())
			l.must(l.engine.Flush())
			for l.engine.Behind() {
				time.Sleep(time.Second)
			}
			for _, dependents := range []pb.Rule_Dependents{pb.Rule_KEEP, pb.Rule_UNDO, pb.Rule_CUT} {
				b.Run(dependents.String(), func(b *testing.B) { l.repair(b, to, dependents) })
			}
		})
	}
}

func (l *billing) repair(b *testing.B, to int64, dependents pb.Rule_Dependents) {
	p := l.plan(to, dependents, keys.Prefix([]byte("count/")))
	defer p.Close()
	l.pageBytes.Store(0)
	l.logBytes.Store(0)
	measure(b, "plan-ms", func() { l.round(p, 1) })
	b.ReportMetric(float64(l.pageBytes.Load())/1e6, "read-MB")
	b.ReportMetric(float64(l.logBytes.Load())/1e6, "logged-MB")
	b.ReportMetric(float64(p.held)/1e6, "held-MB")
	measure(b, "summary-ms", func() {
		_, err := p.Summary(b.Context())
		l.must(err)
	})
	l.traffic()
	l.must(l.batch.Commit())
	measure(b, "last-read-ms", func() { l.must(p.Advance(b.Context(), l.now)) })
	measure(b, "last-solve-ms", func() {
		l.must(p.Solve(b.Context()))
		l.must(p.Stage(b.Context(), &pb.Stage{Job: 1}))
	})
	b.ReportMetric(0, "ns/op")
	b.Log(fmt.Sprint(p.Account().Undone, " undone, ", p.Account().Kept+p.Account().Discarded+p.Account().Cut, " listed"))
}
