package drill

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/harness/drill/ledger"
	"github.com/ebbkv/ebb/internal/harness/drill/report"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// deployWidth is how many of the bad deploy's transactions are in flight at most.
const deployWidth = 512

// ledgerDrill is the drill on a ledger, whose books must balance after every step.
type ledgerDrill struct {
	*drill
	service *ledger.Service

	// What the store said during the incident, for the audit to judge once traffic has stopped.
	frozenAt client.Timestamp
	activity client.TagActivity
	rewinds  []ledgerRewind
	books    []*ledger.Books
}

func (c Config) schema() ledger.Schema { return ledger.Schema{Prefix: c.Prefix, Invoices: c.Invoices} }

// prepareLedger leaves the cluster with the ledger's ranges and its opening books.
func (d *drill) prepareLedger(ctx context.Context) (*ledgerDrill, error) {
	l := &ledgerDrill{drill: d, service: ledger.New(ledger.Options{
		Schema: d.schema(), InvoiceSize: d.ValueSize, Chained: d.Chained, ByUpdate: d.Transfers == "update",
		Client: d.store.caller, Check: d.record.Check,
	})}
	d.server, d.report.Ledger = ledger.Traffic{Service: l.service, Data: d.data}, &report.Ledger{Dependents: d.Dependents.String()}
	rows, err := d.Client.Scan(ctx, []client.Span{d.everything()}, client.ScanOptions{At: client.AsOfNow, KeysOnly: true, Limit: 1}).Collect()
	if err != nil {
		return nil, err
	}
	if len(rows) > 0 {
		return nil, fmt.Errorf("a ledger needs an empty prefix, and there is the key %s: choose another --prefix", text.Short(rows[0].Key, 100))
	}
	if err := d.split(ctx); err != nil {
		return nil, err
	}
	d.tell("Opening the books of %s, with %s.", text.Count(l.service.Tenants(), "tenant"), text.Count(d.Invoices, "invoice"))
	_, err = timed(&d.report.LoadS, func() (int, error) {
		return 0, l.each(ctx, bulkWidth, "tenant", func(ctx context.Context, n int) (bool, error) {
			if n >= l.service.Tenants() {
				return false, nil
			}
			return true, l.service.Open(ctx, l.tenant(n))
		})
	})
	return l, err
}

// tenant spreads consecutive numbers over all the tenants, and so over all the ranges.
func (l *ledgerDrill) tenant(n int) int {
	const stride = 2_147_483_647 // prime, and more than there can be tenants
	return n % l.service.Tenants() * stride % l.service.Tenants()
}

// each calls f with 0, 1, 2 and so on, from some goroutines, until it has returned false to each.
// A call that wrote nothing because the store was busy is made again.
func (l *ledgerDrill) each(ctx context.Context, width int, what string, f func(ctx context.Context, n int) (more bool, err error)) error {
	var next atomic.Int64
	defer l.Progress(func() string { return text.Count(next.Load(), what) })()
	group, ctx := errgroup.WithContext(ctx)
	for range width {
		group.Go(func() error {
			for more := true; more; {
				n := int(next.Add(1) - 1)
				if err := patiently(ctx, func(ctx context.Context) (err error) {
					more, err = f(ctx, n)
					return err
				}); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

func patiently(ctx context.Context, f func(context.Context) error) error {
	return traffic.WhileBusy(ctx, func(ctx context.Context) error { return classify(f(ctx)) })
}

// deploy issues bad invoices until a freeze stops it. Customers pay some of them at once.
func (l *ledgerDrill) deploy(ctx context.Context) error {
	l.enter(report.Deploy)
	l.tell("A bad deploy, tagged %s, issues %s a hundred times too large.", ledger.BadTag, text.Count(l.Corrupt, "invoice"))
	start := time.Now()
	var issued atomic.Int64
	return l.each(ctx, min(deployWidth, l.service.Tenants()), "bad invoice", func(ctx context.Context, n int) (bool, error) {
		if l.DeployRate > 0 {
			_ = traffic.Sleep(ctx, time.Duration(float64(n)/l.DeployRate*float64(time.Second))-time.Since(start))
		}
		number, err := l.service.Issue(ctx, l.tenant(n), true)
		switch {
		case errors.Is(err, client.ErrFrozen):
			return false, nil
		case errors.Is(err, client.ErrUnknownOutcome): // the audit finds out
			return true, nil
		case err != nil:
			return false, fmt.Errorf("the bad deploy: %w", err)
		}
		if rand.Float64() < l.Paid {
			_ = l.service.Pay(ctx, l.tenant(n), number) // like any other request, it may fail
		}
		if issued.Add(1) == int64(l.Corrupt) {
			l.report.DeployS = report.Seconds(time.Since(start))
			return true, l.freeze(ctx)
		}
		return true, nil
	})
}

func (l *ledgerDrill) freezeName() string { return fmt.Sprintf("drill-%d", l.Seed) }

func (l *ledgerDrill) freeze(ctx context.Context) error {
	f, err := timed(&l.report.FreezeS, func() (client.Freeze, error) {
		return l.Client.Freeze(ctx, l.freezeName(), []client.Span{l.everything()}, client.Filter{Tags: []string{ledger.BadTag}}, pinTTL)
	})
	if err != nil {
		return fmt.Errorf("freezing the deploy: %s", err.Error()) // not wrapped, or a retry would issue another invoice
	}
	l.frozenAt = f.At
	l.tell("Froze the deploy, which was still writing, in %s.", report.Duration(l.report.FreezeS))
	return nil
}
