package ledger

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
)

// Options describe a service.
type Options struct {
	Schema
	// The service has the block of tenants of this worker, among so many. Without workers it has them all.
	Worker, Workers int
	// InvoiceSize is the least size of an invoice's JSON, about.
	InvoiceSize int
	// Chained makes each invoice build on its tenant's last, by a put that the repair does not leave.
	Chained bool
	// Untagged gives bad invoices the tag of good ones, so that only Inflated picks them out.
	Untagged bool
	// ByUpdate makes transfers read both balances and put them, instead of adding.
	ByUpdate bool
	// Block is how many numbers a tenant draws at a time, in the layout ByTenant.
	Block int
	// Client returns the client for the next request.
	Client func() *client.Client
	// Check counts an answer that can be judged at once.
	Check func(right bool, format string, args ...any)
}

// Service runs a ledger's transactions, and journals every answer. It is safe for concurrent use.
type Service struct {
	Options
	Journal

	lastID atomic.Uint64
	// tenants has the block that begins with the tenant first.
	first   int
	tenants []tenant
	// floors has, for each account, a timestamp of its balance that has been acknowledged or read.
	floors []atomic.Int64
}

// tenant is what the service remembers of a counter. The store has the last word: each invoice is conditional on it.
type tenant struct {
	issuing sync.Mutex
	count   atomic.Int64
	// inHand is how many numbers after count have been drawn.
	inHand int64
}

// New returns a service whose ledger has yet to be loaded.
func New(o Options) *Service {
	workers := max(1, o.Workers)
	first, end := o.Tenants()*o.Worker/workers, o.Tenants()*(o.Worker+1)/workers
	return &Service{Options: o, first: first, tenants: make([]tenant, end-first), floors: make([]atomic.Int64, (end-first)*accountsPerTenant)}
}

func (s *Service) tenant(n int) *tenant { return &s.tenants[n-s.first] }

func (s *Service) floor(account int) *atomic.Int64 {
	return &s.floors[account-s.first*accountsPerTenant]
}

// draft is a transaction being put together, both to send and to journal.
type draft struct {
	txn
	sent     client.Txn
	accounts []int // whose balances it changes
	// key and value are a put that no other transaction makes.
	key, value []byte
}

func (d *draft) put(kind writeKind, key, value []byte) {
	d.sent.Then = append(d.sent.Then, client.Put(key, value))
	d.writes = append(d.writes, write{keyID(key), valueID(value), kind})
}

func (d *draft) putUnique(key, value []byte) {
	d.put(put, key, value)
	d.key, d.value = key, value
}

func (s *Service) addToBalance(d *draft, account int, amount int64) {
	key := s.ofAccount(balances, account)
	d.sent.Then, d.accounts = append(d.sent.Then, client.Add(key, amount)), append(d.accounts, account)
	d.writes = append(d.writes, write{keyID(key), amount, add})
}

// putInvoice adds an invoice and its index entry to d, and returns its total.
func (s *Service) putInvoice(d *draft, account, number int) int64 {
	row := invoice{Account: account, Number: number, Total: leastTotal + rand.Int64N(leastBadTotal-leastTotal), ID: s.lastID.Add(1)}
	if d.bad {
		row.Total *= leastBadTotal / leastTotal
	}
	const fields = 80 // the bytes of all but the memo
	var memo strings.Builder
	for memo.Len() < s.InvoiceSize-fields {
		fmt.Fprintf(&memo, "item %08x; ", rand.Uint32())
	}
	row.Memo = memo.String()
	d.putUnique(s.invoiceKey(account/accountsPerTenant, number), encode(row))
	entry := s.indexKey(account, number)
	d.put(put, entry, decimal(row.Total))
	d.writes = append(d.writes, write{keyID(s.ofAccount(index, account)), rowID(keyID(entry), row.Total), derived})
	return row.Total
}

// send runs a draft and journals its outcome.
func (s *Service) send(ctx context.Context, d *draft) (client.TxnResult, error) {
	result, err := s.Client().Txn(ctx, d.sent)
	s.ended(d, result.At, err)
	return result, err
}

func (s *Service) ended(d *draft, at client.Timestamp, err error) {
	switch {
	case err == nil:
		d.at = int64(at)
		s.committed(d.txn)
		for _, account := range d.accounts {
			raise(s.floor(account), d.at)
		}
	case errors.Is(err, client.ErrUnknownOutcome):
		s.ambiguous(ambiguous{d.txn, d.key, d.value})
	}
}

func raise(floor *atomic.Int64, to int64) {
	for old := floor.Load(); old < to && !floor.CompareAndSwap(old, to); {
		old = floor.Load()
	}
}

// Own returns the first of the service's tenants, and how many it has.
func (s *Service) Own() (first, count int) { return s.first, len(s.tenants) }

// Open writes a tenant's accounts and first invoices, in one transaction.
func (s *Service) Open(ctx context.Context, tenant int) error {
	d := &draft{sent: client.Txn{Tag: "billing/open"}}
	for a := range accountsPerTenant {
		account, owed := tenant*accountsPerTenant+a, int64(0)
		for n := range dataset.InvoicesPerAccount {
			owed += s.putInvoice(d, account, a*dataset.InvoicesPerAccount+n+1)
		}
		d.put(put, s.ofAccount(balances, account), decimal(owed))
	}
	d.put(left, s.ofTenant(counters, tenant), decimal(invoicesPerTenant))
	s.tenant(tenant).count.Store(invoicesPerTenant)
	_, err := s.send(ctx, d)
	return err
}

// Issue bills one of a tenant's accounts under the tenant's next number, and returns that. A bad invoice is a hundred times too large.
func (s *Service) Issue(ctx context.Context, tenant int, bad bool) (number int, err error) {
	t, counter := s.tenant(tenant), s.ofTenant(counters, tenant)
	t.issuing.Lock()
	defer t.issuing.Unlock()
	if s.Layout == ByTenant {
		return s.drawAndIssue(ctx, tenant)
	}
	for {
		last, account := t.count.Load(), tenant*accountsPerTenant+rand.IntN(accountsPerTenant)
		d := &draft{txn: txn{bad: bad}, sent: client.Txn{Tag: "billing/invoice", If: []client.Condition{client.ValueIs(counter, decimal(last))}}}
		if bad && !s.Untagged {
			d.sent.Tag = BadTag
		}
		s.addToBalance(d, account, s.putInvoice(d, account, int(last+1)))
		d.invoice = keyID(d.key)
		d.put(left, counter, decimal(last+1))
		if s.Chained {
			d.put(put, s.ofTenant(latest, tenant), d.key)
		}
		if _, err = s.send(ctx, d); err == nil {
			t.count.Store(last + 1)
		}
		if !errors.Is(err, client.ErrConditionFailed) {
			return int(last + 1), err
		}
		v, _, err := s.get(ctx, counter)
		if err != nil {
			return 0, err
		}
		t.count.Store(valueID(v.Value))
	}
}

// drawAndIssue issues a good invoice within one range. If the tenant has no number in hand, it first draws a block of them.
func (s *Service) drawAndIssue(ctx context.Context, tenant int) (number int, err error) {
	const tag = "billing/invoice"
	t, account := s.tenant(tenant), tenant*accountsPerTenant+rand.IntN(accountsPerTenant)
	if t.inHand == 0 {
		counter, block := s.ofTenant(counters, tenant), int64(max(1, s.Block))
		d := &draft{txn: txn{writes: []write{{keyID(counter), block, add}}}, key: counter, value: decimal(t.count.Load() + block)}
		d.sent = client.Txn{Tag: tag, Then: []client.Write{client.Add(counter, block)}}
		drawn, err := s.send(ctx, d)
		if err != nil {
			return 0, err
		}
		t.inHand = block
		t.count.Store(drawn.Sums[0] - block)
	}
	number, t.inHand = int(t.count.Add(1)), t.inHand-1
	d := &draft{sent: client.Txn{Tag: tag}}
	s.addToBalance(d, account, s.putInvoice(d, account, number))
	d.invoice = keyID(d.key)
	_, err = s.send(ctx, d)
	return number, err
}

// Pay pays an invoice in full, if it is there and unpaid.
func (s *Service) Pay(ctx context.Context, tenant, number int) error {
	key := s.invoiceKey(tenant, number)
	v, _, err := s.get(ctx, key)
	if err != nil || !v.Exists {
		return err
	}
	var row invoice
	if err := json.Unmarshal(v.Value, &row); err != nil || row.Paid {
		return err
	}
	row.Paid = true
	d := &draft{sent: client.Txn{Tag: "billing/payment", If: []client.Condition{client.ValueIs(key, v.Value)}}}
	d.put(put, key, encode(row))
	d.putUnique(s.postingKey(row.Account, s.lastID.Add(1)), encode(posting{From: row.Account, Invoice: number, Amount: row.Total}))
	s.addToBalance(d, row.Account, -row.Total)
	result, err := s.send(ctx, d)
	if err == nil {
		s.observe(key, result.At-1, holds, valueID(v.Value))
	} else if errors.Is(err, client.ErrConditionFailed) {
		return nil
	}
	return err
}

// transfer moves an amount between two accounts, unless that would take the first below zero.
func (s *Service) transfer(ctx context.Context, from, to int) error {
	amount, source := 1+rand.Int64N(1000), s.ofAccount(balances, from)
	d := &draft{sent: client.Txn{Tag: "billing/transfer", If: []client.Condition{client.AtLeast(source, amount)}}}
	d.putUnique(s.postingKey(from, s.lastID.Add(1)), encode(posting{From: from, To: to, Amount: amount}))
	if s.ByUpdate {
		return s.transferByUpdate(ctx, d, [2]int{from, to}, amount)
	}
	s.addToBalance(d, from, -amount)
	s.addToBalance(d, to, amount)
	result, err := s.send(ctx, d)
	if err == nil {
		s.observe(source, result.At-1, atLeast, amount)
	} else if errors.Is(err, client.ErrConditionFailed) {
		s.observe(source, result.ReadAt, below, amount)
		return nil
	}
	return err
}

var errOverdraft = errors.New("the account has too little")

// transferByUpdate finishes a draft that holds only the posting.
func (s *Service) transferByUpdate(ctx context.Context, d *draft, accounts [2]int, amount int64) error {
	keys := [][]byte{s.ofAccount(balances, accounts[0]), s.ofAccount(balances, accounts[1])}
	var saw [2]int64
	at, err := s.Client().WithTag(d.sent.Tag).Update(ctx, keys, func(current []client.Version) ([]client.Write, error) {
		if saw = [2]int64{valueID(current[0].Value), valueID(current[1].Value)}; saw[0] < amount {
			return nil, errOverdraft
		}
		d.sent.Then, d.writes, d.accounts = d.sent.Then[:1], d.writes[:1], accounts[:]
		d.put(put, keys[0], decimal(saw[0]-amount))
		d.put(put, keys[1], decimal(saw[1]+amount))
		return d.sent.Then, nil
	})
	if errors.Is(err, errOverdraft) {
		return nil
	}
	if s.ended(d, at, err); err == nil {
		s.observe(keys[0], at-1, holds, saw[0])
		s.observe(keys[1], at-1, holds, saw[1])
	}
	return err
}

func (s *Service) note(ctx context.Context, account int) error {
	d := &draft{sent: client.Txn{Tag: "billing/note"}}
	d.putUnique(s.ofAccount(notes, account), fmt.Appendf(nil, "note %0*d", s.InvoiceSize-len("note "), s.lastID.Add(1)))
	_, err := s.send(ctx, d)
	return err
}

func (s *Service) get(ctx context.Context, key []byte) (client.Version, client.Timestamp, error) {
	versions, at, err := s.Client().GetMany(ctx, [][]byte{key}, client.Current)
	if err != nil {
		return client.Version{}, 0, err
	}
	if v := versions[0]; v.Exists {
		s.observe(key, at, holds, valueID(v.Value))
	} else {
		s.observe(key, at, absent, 0)
	}
	return versions[0], at, nil
}

func (s *Service) balance(ctx context.Context, account int) error {
	floor := s.floor(account).Load()
	v, at, err := s.get(ctx, s.ofAccount(balances, account))
	if err == nil {
		if int64(at) < floor {
			s.Check(false, "account %d was read at %d, though it was known up to %d", account, at, floor)
		}
		raise(s.floor(account), int64(v.At))
	}
	return err
}

func (s *Service) list(ctx context.Context, account int) error {
	prefix, sum := s.ofAccount(index, account), int64(0)
	rows := s.Client().Scan(ctx, []client.Span{client.Prefix(prefix)}, client.ScanOptions{})
	for row, err := range rows.Borrow() {
		if err != nil {
			return err
		}
		sum += rowID(keyID(row.Key), valueID(row.Value))
	}
	s.observe(prefix, rows.At(), sumsTo, sum)
	return nil
}
