package ledger

import (
	"context"
	"math/rand/v2"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

// Traffic serves the billing mix from a ledger. Data has as many invoices, and numbers the keys that the mix draws.
type Traffic struct {
	*Service
	Data *dataset.Set
}

// Do implements traffic.Server. Half of the mix's plain writes are payments, and half are notes.
func (t Traffic) Do(ctx context.Context, r traffic.Request) error {
	account, isInvoice := t.Data.AccountOf(r.Key)
	account = t.own(account)
	tenant := account / accountsPerTenant
	// Any of the tenant's invoices, so that the bad ones are read and paid too.
	number := 1 + rand.IntN(int(t.tenant(tenant).count.Load()))
	var err error
	switch {
	case r.Kind == traffic.List:
		err = t.list(ctx, account)
	case r.Kind == traffic.Create:
		_, err = t.Issue(ctx, t.first+rand.IntN(len(t.tenants)), false)
	case r.Kind == traffic.Transfer:
		other := t.own(int(r.Other))
		if other == account {
			other ^= 1 // of the same tenant
		}
		err = t.transfer(ctx, account, other)
	case r.IsWrite() && rand.IntN(2) == 0:
		err = t.Pay(ctx, tenant, number)
	case r.IsWrite():
		err = t.note(ctx, account)
	case isInvoice:
		_, _, err = t.get(ctx, t.invoiceKey(tenant, number))
	default:
		err = t.balance(ctx, account)
	}
	return err
}

// own returns the account in the service's block that stands for one which the mix has drawn.
func (t Traffic) own(drawn int) int {
	return t.first*accountsPerTenant + drawn/t.Data.Workers%len(t.floors)
}

// Inside implements traffic.Server. The repair's spans are the whole ledger.
func (Traffic) Inside(traffic.Request) bool { return true }
