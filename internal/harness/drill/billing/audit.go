package billing

import (
	"context"
	"encoding/json"
	"strconv"

	"github.com/ebbkv/ebb/client"
)

// Audit counts what is wrong with the books.
type Audit struct {
	WrongAddresses int `json:"wrong_addresses"`
	WrongTax       int `json:"wrong_tax"`
	WrongPostings  int `json:"wrong_postings"`
	WrongBalances  int `json:"wrong_balances"`
	// WrongPayments counts those that are lost or altered, or that their invoices do not show.
	WrongPayments  int `json:"wrong_payments"`
	WrongReminders int `json:"wrong_reminders"`
	// NumberGaps counts the numbers that were drawn and have no invoice.
	NumberGaps int `json:"number_gaps"`
	// Strays counts the keys that the service did not write.
	Strays int `json:"strays"`
}

// Wrong returns the total.
func (a Audit) Wrong() int {
	return a.WrongAddresses + a.WrongTax + a.WrongPostings + a.WrongBalances + a.WrongPayments + a.WrongReminders + a.NumberGaps + a.Strays
}

// audit compares every key with what the service was told, had no deploy been bad. No request may be under way.
func (s *service) audit(ctx context.Context) (a Audit, _ error) {
	stored := map[string][]byte{}
	for row, err := range s.db.Scan(ctx, s.all(""), client.ScanOptions{}).All() {
		if err != nil {
			return a, err
		}
		stored[string(row.Key)] = row.Value
	}
	// A value that is absent or malformed leaves the document zero, which is then found wrong.
	take := func(key []byte, document any) bool {
		value := stored[string(key)]
		delete(stored, string(key))
		return json.Unmarshal(value, document) == nil
	}
	count := func(n *int, wrong bool) {
		if wrong {
			*n++
		}
	}
	balances := map[string]int64{}
	for tenant := range tenants {
		var drawn int
		take(s.key("counter", tenant, 0), &drawn)
		for id := (invoiceID{tenant, 1}); id.number <= drawn || s.told[id] != nil; id.number++ {
			var got invoice
			var posting, payment entry
			told, right := s.told[id], newInvoice(id, rightRate)
			if !take(s.keyOf("invoice", id), &got) || told == nil || id.number > drawn {
				a.NumberGaps++
				continue
			}
			posted, _ := take(s.keyOf("posting", id), &posting), take(s.keyOf("payment", id), &payment)
			count(&a.WrongAddresses, got.Address != told.address)
			count(&a.WrongTax, got.Net != right.Net || got.Tax != right.Tax)
			count(&a.WrongPostings, posted != told.posted || posted && posting.Amount != right.total())
			count(&a.WrongPayments, payment.Amount != told.paid || got.Paid != (told.paid != 0))
			count(&a.WrongReminders, got.Reminders != told.reminders)
			if balances[string(s.balanceKey(id))] -= told.paid; told.posted {
				balances[string(s.balanceKey(id))] += right.total()
			}
		}
	}
	for key, owed := range balances {
		value, exists := stored[key]
		delete(stored, key)
		count(&a.WrongBalances, string(value) != strconv.FormatInt(owed, 10) && (exists || owed != 0))
	}
	a.Strays = len(stored)
	return a, nil
}
