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
	"github.com/ebbkv/ebb/internal/harness/drill/team"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// ledgerDrill is the drill on a ledger, whose books must balance after every step.
type ledgerDrill struct {
	*drill
	service *ledger.Service

	// What the store said during the incident, for the audit to judge once traffic has stopped. Only the leader has the first two.
	frozenAt client.Timestamp
	activity client.TagActivity
	rewinds  []ledgerRewind
	// previewed is the books as the next rewind's preview has shown them, if they were read.
	previewed *ledger.Books
	books     []*ledger.Books
}

func (c Config) schema() ledger.Schema { return ledger.Schema{Prefix: c.Prefix, Invoices: c.Invoices} }

// prepareLedger leaves the cluster with the ledger's ranges and its opening books.
func (d *drill) prepareLedger(ctx context.Context) (*ledgerDrill, error) {
	l := &ledgerDrill{drill: d, service: ledger.New(ledger.Options{
		Schema: d.schema(), Worker: d.Worker, Workers: d.Workers, InvoiceSize: d.ValueSize, Chained: d.Chained, Untagged: d.Untagged, ByUpdate: d.Transfers == "update",
		Client: d.store.caller, Check: d.record.Check,
	})}
	d.server, d.report.Ledger = ledger.Traffic{Service: l.service, Data: d.data}, &report.Ledger{Dependents: d.Dependents.String()}
	if _, err := team.Lead(ctx, d.team, func() (bool, error) { return true, l.makeRanges(ctx) }); err != nil {
		return nil, err
	}
	d.tell("Opening the books of %s, with %s.", text.Count(l.service.Tenants(), "tenant"), text.Count(d.Invoices, "invoice"))
	_, own := l.service.Own()
	_, err := timed(&d.report.LoadS, func() (int, error) {
		err := l.each(ctx, bulkWidth, "tenant", func(ctx context.Context, n int) (bool, error) {
			if n >= own {
				return false, nil
			}
			return true, l.service.Open(ctx, l.tenant(n, 1))
		})
		if err != nil {
			return 0, err
		}
		return 0, d.team.Meet(ctx)
	})
	return l, err
}

func (l *ledgerDrill) makeRanges(ctx context.Context) error {
	rows, err := l.Client.Scan(ctx, []client.Span{l.everything()}, client.ScanOptions{At: client.AsOfNow, KeysOnly: true, Limit: 1}).Collect()
	if err != nil {
		return err
	}
	if len(rows) > 0 {
		return fmt.Errorf("a ledger needs an empty prefix, and there is the key %s: choose another --prefix", text.Short(rows[0].Key, 100))
	}
	if l.cluster != nil {
		if _, err := l.Client.DeclareCounters(ctx, client.CounterChange{Add: [][]byte{l.service.Counters()}}); err != nil {
			return err
		}
	}
	return l.split(ctx)
}

// tenant spreads consecutive numbers over all the worker's tenants, and so over all their ranges, in runs of neighbours.
// A run's transactions share their ranges, so the store takes them together, at far less cost.
func (l *ledgerDrill) tenant(n, run int) int {
	const stride = 2_147_483_647 // prime, and more than there can be tenants
	first, own := l.service.Own()
	runs := (own + run - 1) / run
	return first + (n/run%runs*stride%runs*run+n%run)%own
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

// deploy issues bad invoices: each worker its share, and then all together until a freeze stops them.
func (l *ledgerDrill) deploy(ctx context.Context) error {
	l.enter(report.Deploy)
	tagged := "tagged " + ledger.BadTag
	if l.Untagged {
		tagged = "with no tag of its own"
	}
	l.tell("A bad deploy, %s, issues %s a hundred times too large.", tagged, text.Count(l.Corrupt, "invoice"))
	start, share := time.Now(), l.Corrupt*(l.Worker+1)/l.Workers-l.Corrupt*l.Worker/l.Workers
	err := l.issueBad(ctx, func(n int) bool { return n < share }, func() error { return nil })
	if err == nil {
		err = l.team.Meet(ctx)
	}
	if err != nil {
		return err
	}
	l.report.DeployS = report.Seconds(time.Since(start))
	if l.Untagged { // a freeze would stop the good invoices too
		return nil
	}
	var asked atomic.Bool
	err = l.issueBad(ctx, func(int) bool { return true }, func() error {
		if l.team.Leads() && !asked.Swap(true) {
			return l.freeze(ctx)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return l.team.Meet(ctx)
}

// issueBad issues bad invoices while they are wanted and not frozen. Customers pay some of them at once.
func (l *ledgerDrill) issueBad(ctx context.Context, wanted func(n int) bool, issued func() error) error {
	start, rate := time.Now(), l.DeployRate/float64(l.Workers)
	_, own := l.service.Own()
	return l.each(ctx, min(l.DeployWidth, own), "bad invoice", func(ctx context.Context, n int) (bool, error) {
		if !wanted(n) {
			return false, nil
		}
		if rate > 0 {
			_ = traffic.Sleep(ctx, time.Duration(float64(n)/rate*float64(time.Second))-time.Since(start))
		}
		tenant := l.tenant(n, l.DeployRun)
		number, err := l.service.Issue(ctx, tenant, true)
		switch {
		case errors.Is(err, client.ErrFrozen):
			return false, nil
		case errors.Is(err, client.ErrUnknownOutcome): // the audit finds out
			return true, nil
		case err != nil:
			return false, fmt.Errorf("the bad deploy: %w", err)
		}
		if rand.Float64() < l.Paid {
			_ = l.service.Pay(ctx, tenant, number) // like any other request, it may fail
		}
		return true, issued()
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
