package billing

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/text"
)

// Config describes the rehearsal.
type Config struct {
	Client *client.Client
	// Prefix starts every key, and must hold none yet.
	Prefix string
	// Invoices is how many are loaded, and Corrupt how many more the bad deploy issues.
	Invoices, Corrupt int
	Seed              uint64
	// Tell receives each line of the story.
	Tell func(format string, args ...any)
}

// Report is what the rehearsal found.
type Report struct {
	Address Repair `json:"blank_address"`
	Tax     Repair `json:"wrong_tax"`
	// Requests counts those of the traffic, all of which succeeded.
	Requests int64 `json:"requests"`
}

// Repair is one incident.
type Repair struct {
	// Before and After are the audits on either side of the repair.
	Before Audit `json:"before"`
	After  Audit `json:"after"`
	// Fixes counts the fixes that it took, and Conflicts what the last of them left.
	Fixes     int     `json:"fixes"`
	Fixed     uint64  `json:"fixed"`
	Conflicts uint64  `json:"conflicts"`
	Seconds   float64 `json:"repair_s"`
}

// Wrong counts what the repairs left wrong.
func (r *Report) Wrong() int { return r.Address.After.Wrong() + r.Tax.After.Wrong() }

func (r *Report) String() string {
	line := func(what string, r Repair) string {
		return fmt.Sprintf("%s: %s wrong before the repair, and %d after it. It fixed %s in %.2f s, and left %s.\n",
			what, text.Number(r.Before.Wrong()), r.After.Wrong(), text.Number(r.Fixed), r.Seconds, text.Count(r.Conflicts, "true conflict"))
	}
	return line("Blank addresses", r.Address) + line("Wrong tax", r.Tax) + fmt.Sprintf("The service made %s meanwhile, and none failed.", text.Count(r.Requests, "request"))
}

const (
	workers = 8
	// batch is how many invoices the migration changes in one transaction.
	batch = 200
	// aftermath is how many requests follow each incident before it is noticed.
	aftermath = 1000
)

type rehearsal struct {
	Config
	*service
	// quiet is held for reading during each request, so that an audit can have a moment with none.
	quiet    sync.RWMutex
	requests atomic.Int64
}

// Run stages both incidents under traffic, repairs them, and audits the books before and after each repair.
func Run(ctx context.Context, config Config) (*Report, error) {
	r := &rehearsal{Config: config, service: &service{db: config.Client, prefix: config.Prefix, told: map[invoiceID]*history{}}}
	if err := r.load(ctx); err != nil {
		return nil, err
	}
	report := &Report{}
	var over atomic.Bool
	all, ctx := errgroup.WithContext(ctx)
	for i := range workers {
		all.Go(func() (err error) {
			for rng := rand.New(rand.NewPCG(r.Seed, uint64(i))); err == nil && !over.Load(); {
				err = r.request(ctx, rng)
			}
			return err
		})
	}
	all.Go(func() error {
		defer over.Store(true)
		if err := r.incident(ctx, &report.Address, r.blankAddresses); err != nil {
			return err
		}
		return r.incident(ctx, &report.Tax, r.overtax)
	})
	err := all.Wait()
	report.Requests = r.requests.Load()
	return report, err
}

func (r *rehearsal) load(ctx context.Context) error {
	if rows, err := r.db.Scan(ctx, r.all(""), client.ScanOptions{Limit: 1}).Collect(); err != nil || len(rows) > 0 {
		return cmp.Or(err, fmt.Errorf("there are keys under %q already; choose another prefix", r.Prefix))
	}
	each := (r.Invoices + tenants - 1) / tenants
	r.Tell("Loading %s.", text.Count(each*tenants, "invoice"))
	var loading errgroup.Group
	for tenant := range tenants {
		loading.Go(func() error {
			writes := []client.Write{put(r.key("counter", tenant, 0), each)}
			for id := (invoiceID{tenant, 1}); id.number <= each; id.number++ {
				writes = append(writes, put(r.keyOf("invoice", id), newInvoice(id, rightRate)))
				r.note(id, func(*history) {})
			}
			for chunk := range slices.Chunk(writes, 1000) {
				if _, err := r.db.WithTag("load").Batch(ctx, chunk); err != nil {
					return err
				}
			}
			// A migration's batch and a correction's keys then lie in several ranges.
			return errors.Join(r.db.Split(ctx, r.key("invoice", tenant, each/2)), r.db.Split(ctx, r.key("posting", tenant, 0)))
		})
	}
	return loading.Wait()
}

// request is one of the service's. Half of them are about recent invoices, so that damage is soon built on.
func (r *rehearsal) request(ctx context.Context, rng *rand.Rand) (err error) {
	const recent = 300
	r.quiet.RLock()
	defer r.quiet.RUnlock()
	r.mu.Lock()
	among := r.ids[rng.IntN(2)*max(0, len(r.ids)-recent):]
	id := among[rng.IntN(len(among))]
	r.mu.Unlock()
	switch roll := rng.IntN(100); {
	case roll < 10:
		_, err = r.issue(ctx, "invoicer-v41", id.tenant, rightRate)
	case roll < 40:
		err = r.book(ctx, "posting", id)
	case roll < 70:
		err = r.book(ctx, "payment", id)
	case roll < 97:
		err = r.remind(ctx, id)
	default:
		err = r.readdress(ctx, id, fmt.Sprint(rng.Uint32(), " New Street"))
	}
	r.requests.Add(1)
	return err
}

// repairFunc makes the fixes for some damage.
type repairFunc func() ([]client.Rewind, error)

func (r *rehearsal) incident(ctx context.Context, repair *Repair, damage func(context.Context) (repairFunc, error)) error {
	mend, err := damage(ctx)
	if err != nil {
		return err
	}
	for until := r.requests.Load() + aftermath; r.requests.Load() < until && ctx.Err() == nil; {
		time.Sleep(10 * time.Millisecond)
	}
	if repair.Before, err = r.auditQuietly(ctx); err != nil {
		return err
	} else if repair.Before.Wrong() == 0 {
		return errors.New("the audit has not found the damage")
	}
	began := time.Now()
	fixes, err := mend()
	if err != nil {
		return err
	}
	repair.Seconds, repair.Fixes = time.Since(began).Seconds(), len(fixes)
	for _, fix := range fixes {
		repair.Fixed, repair.Conflicts = repair.Fixed+fix.Fix.Account.Fixed, fix.Fix.Account.Kept
		r.Tell("Fix %d has fixed %s, and left %s.", fix.ID, text.Number(fix.Fix.Account.Fixed), text.Number(fix.Fix.Account.Kept))
	}
	repair.After, err = r.auditQuietly(ctx)
	return err
}

func (r *rehearsal) auditQuietly(ctx context.Context) (Audit, error) {
	r.quiet.Lock()
	defer r.quiet.Unlock()
	a, err := r.audit(ctx)
	if err == nil {
		r.Tell("The audit finds %s: %+v.", text.Count(a.Wrong(), "fault"), a)
	}
	return a, err
}

func (r *rehearsal) blankAddresses(ctx context.Context) (repairFunc, error) {
	r.Tell("A migration without a tag blanks every invoice's address, %d to a transaction.", batch)
	before, err := r.db.Now(ctx)
	r.mu.Lock()
	ids := slices.SortedFunc(slices.Values(r.ids), func(a, b invoiceID) int { return cmp.Or(a.tenant-b.tenant, a.number-b.number) })
	r.mu.Unlock()
	for chunk := range slices.Chunk(ids, batch) {
		if err == nil {
			_, err = r.edit(ctx, "", func(inv *invoice) { inv.Address = "" }, chunk...)
		}
	}
	return func() ([]client.Rewind, error) {
		r.Tell("Reverting that field, as `ebb fix --prefix %sinvoice/ --untagged --to %v --revert --field address` does.", r.Prefix, before)
		fix, err := r.db.Fixes().Run(ctx, client.FixPlan{
			Spans: r.all("invoice/"), To: before, Filter: client.Filter{Untagged: true}, Revert: &client.Revert{Fields: []string{"address"}, Cut: true}, Reason: "drill",
		})
		return []client.Rewind{fix}, err
	}, err
}

func (r *rehearsal) overtax(ctx context.Context) (repairFunc, error) {
	r.Tell("A deploy issues %s with ten times the tax, which are then posted and paid.", text.Count(r.Corrupt, "invoice"))
	var deploy errgroup.Group
	deploy.SetLimit(workers)
	for i := range r.Corrupt {
		deploy.Go(func() error {
			_, err := r.issue(ctx, "invoicer-v42", i%tenants, wrongRate)
			return err
		})
	}
	return func() ([]client.Rewind, error) {
		r.Tell("Drafting the correction of each wrong invoice, with its posting and its balance.")
		rows, err := r.db.Scan(ctx, r.all("invoice/"), client.ScanOptions{Where: "value.tax != int(value.net / 5)"}).Collect()
		draft := r.db.Fixes().Draft()
		var drafting errgroup.Group
		drafting.SetLimit(workers)
		for _, row := range rows {
			drafting.Go(func() error {
				var inv invoice
				return cmp.Or(decode([]client.Version{{Exists: true, Value: row.Value}}, &inv), r.correctTax(ctx, draft, inv.id()))
			})
		}
		if err = cmp.Or(drafting.Wait(), err); err != nil {
			return nil, err
		}
		return draft.Commit(ctx, "drill")
	}, deploy.Wait()
}
