package sim

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/sched"
)

// fleetLedger is the drill's ledger, with as many ranges, balances and exceptions for each node as on 300 real ones.
// A few large transactions stand for the millions that are simply taken back, so the nodes have less to read.
type fleetLedger struct {
	*fleet
	db *client.Client
	// issued is each tenant's number of invoices.
	issued []int
	// unpaid are bad invoices that the traffic is to pay.
	unpaid []badInvoice
	// paid counts the bad invoices that were paid before their incident was noticed, and kept those that repairs have kept.
	paid, kept int64
	gets, puts []time.Duration
}

type badInvoice struct {
	key     []byte
	account int
}

// Each tenant uses two of its ten accounts.
const tenantsPerNode, accountsPerTenant, invoiceAmount, openingBalance = 100, 10, 5000, 1000

var wholeLedger = []client.Span{client.Prefix([]byte("drill/"))}

func ledgerKey(table string, n int, rest ...int) []byte {
	key := fmt.Appendf(nil, "drill/%s/%09d", table, n)
	for _, r := range rest {
		key = fmt.Appendf(key, "/%08d", r)
	}
	return key
}

// ledgerSplits shares 4,000 ranges for each 300 nodes among the tables.
func ledgerSplits(nodes int) (splits []string) {
	for _, t := range []struct {
		name               string
		perTenant, percent int
	}{{"bal", 10, 10}, {"count", 1, 5}, {"idx", 10, 25}, {"inv", 1, 50}, {"last", 1, 3}, {"note", 10, 2}, {"post", 10, 5}} {
		parts := max(1, nodes*4000/300*t.percent/100)
		for i := range parts {
			splits = append(splits, string(ledgerKey(t.name, nodes*tenantsPerNode*i/parts*t.perTenant)))
		}
	}
	return splits
}

func (l *fleetLedger) must(err error) {
	if err != nil {
		l.fail("scenario", "%v", err)
	}
}

func (l *fleetLedger) write(tag string, writes ...client.Write) client.Timestamp {
	r, err := l.db.Txn(context.Background(), client.Txn{Tag: tag, Then: writes})
	l.must(err)
	return r.At
}

func (l *fleetLedger) open() {
	l.issued = make([]int, l.nodes*tenantsPerNode)
	_, err := l.db.DeclareCounters(context.Background(), client.CounterChange{Add: [][]byte{[]byte("drill/count/")}})
	l.must(err)
	l.writeBalances("open", func(key []byte) client.Write { return client.Put(key, fmt.Append(nil, openingBalance)) })
}

func (l *fleetLedger) writeBalances(tag string, write func(key []byte) client.Write) {
	const block = 50
	sched.Parallel(l.driver, len(l.issued)*2/block, 1024, func(i int) {
		var writes []client.Write
		for a := range block {
			writes = append(writes, write(ledgerKey("bal", (i*block+a)/2*accountsPerTenant+a%2)))
		}
		l.write(tag, writes...)
	})
}

// damage charges every account, issues bad invoices, and pays all but eight of them for each node.
func (l *fleetLedger) damage(tag string, paid int) {
	rng := l.world.Rand
	l.writeBalances(tag, func(key []byte) client.Write { return client.Add(key, invoiceAmount) })
	bad := make([]badInvoice, paid+l.nodes*8)
	sched.Parallel(l.driver, len(bad), 4096, func(i int) {
		tenant := i * len(l.issued) / paid
		if i >= paid {
			tenant = rng.IntN(len(l.issued))
		}
		l.issued[tenant]++
		account, n := tenant*accountsPerTenant+rng.IntN(2), l.issued[tenant]
		bad[i] = badInvoice{ledgerKey("inv", tenant, n), account}
		l.write(tag, client.Put(bad[i].key, []byte("invoice")), client.Put(ledgerKey("idx", account, n), []byte("entry")),
			client.Add(ledgerKey("bal", account), invoiceAmount), client.Add(ledgerKey("count", tenant), 1))
	})
	l.unpaid, l.paid = bad[paid:], l.paid+int64(paid)
	blocks := slices.Collect(slices.Chunk(bad[:paid], 15))
	sched.Parallel(l.driver, len(blocks), 1024, func(i int) {
		var writes []client.Write
		for _, invoice := range blocks[i] {
			writes = append(writes, invoice.payment()...)
		}
		l.write("pay", writes...)
	})
}

func (b badInvoice) payment() []client.Write {
	return []client.Write{client.Put(b.key, []byte("paid")), client.Add(ledgerKey("bal", b.account), -invoiceAmount)}
}

// trade makes 1,000 calls a second for each 300 nodes, until it is stopped.
func (l *fleetLedger) trade() (stop func()) {
	stopped, running := false, sched.NewGroup(l.driver)
	l.gets, l.puts = nil, nil
	running.Go(func() {
		for !stopped {
			l.driver.Sleep(time.Duration(l.world.Rand.ExpFloat64() * 300 / float64(l.nodes) * 1e6))
			running.Go(l.call)
		}
	})
	return func() { stopped = true; running.Wait() }
}

// call pays a bad invoice one time in ten, and otherwise makes a transfer, a get or a put.
func (l *fleetLedger) call() {
	rng, began := l.world.Rand, l.world.Now()
	account := rng.IntN(len(l.issued)) * accountsPerTenant
	posting := client.Put(ledgerKey("post", account, rng.IntN(1e8)), []byte("1"))
	switch x := rng.IntN(10); {
	case x == 0 && len(l.unpaid) > 0:
		invoice := l.unpaid[0]
		l.unpaid = l.unpaid[1:]
		l.write("pay", append(invoice.payment(), posting)...)
	case x < 4:
		l.write("move", client.Add(ledgerKey("bal", account), 1), client.Add(ledgerKey("bal", account+1), -1), posting)
	case x < 7:
		_, _, err := l.db.GetMany(context.Background(), [][]byte{ledgerKey("inv", account/accountsPerTenant, 1)}, client.Current)
		l.must(err)
		l.gets = append(l.gets, l.world.Now()-began)
	default:
		l.write("note", client.Put(ledgerKey("idx", account, 0), []byte("note")))
		l.puts = append(l.puts, l.world.Now()-began)
	}
}

// audit checks the books as of a repair. An invoice stays exactly if it is paid, with its index entry, and the balances have those that stay.
func (l *fleetLedger) audit(job client.Rewind) {
	var paid, unpaid, entries, owed, payments int64
	for row, err := range l.db.Scan(context.Background(), wholeLedger, client.ScanOptions{At: job.At}).Borrow() {
		l.must(err)
		switch table, value := string(row.Key[len("drill/"):][:4]), string(row.Value); {
		case table == "inv/" && value == "paid":
			paid++
		case table == "inv/":
			unpaid++
		case table == "idx/" && value == "entry":
			entries++
		case table == "bal/":
			balance, err := strconv.ParseInt(value, 10, 64)
			l.must(err)
			owed += balance - openingBalance
		case table == "post" && row.Tag == "pay":
			payments++
		}
	}
	// An invoice that was paid after an earlier repair took it back is a new one, without an entry.
	if l.kept += int64(job.Account.Kept); unpaid != 0 || entries != l.kept || paid < l.kept || owed != invoiceAmount*(l.kept-payments-l.paid) {
		l.fail("scenario", "the books are wrong: kept %d, paid %d, unpaid %d, entries %d, owed %d, payments %d", l.kept, paid, unpaid, entries, owed, payments)
	}
}

// p99 returns the time that one call in a hundred exceeds.
func p99(times []time.Duration) time.Duration {
	if len(times) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(times))[len(times)*99/100]
}
