// Package documents makes up the JSON documents that the benchmarks store.
package documents

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// Invoice makes about 570 bytes, with four random ids.
func Invoice(r *rand.Rand) []byte {
	id := func() string {
		return fmt.Sprintf("%08x-%04x-4%03x-%04x-%012x", r.Uint32(), r.IntN(1<<16), r.IntN(1<<12), r.IntN(1<<16), r.Int64N(1<<48))
	}
	one := func(of ...string) string { return of[r.IntN(len(of))] }
	line := func() string {
		return fmt.Sprintf(`{"product_id":%q,"description":%q,"quantity":%d,"unit_amount":%d,"tax_rate":%s}`,
			id(), one("Team plan, monthly", "Extra seats", "Storage over quota", "Priority support"), 1+r.IntN(40), r.IntN(50_000), one("0.0", "0.19", "0.2"))
	}
	issued := time.Unix(1_700_000_000+r.Int64N(30_000_000), 0).UTC()
	return fmt.Appendf(nil, `{"id":%q,"customer_id":%q,"number":"INV-%08d","status":%q,"currency":%q,"issued_at":%q,"due_at":%q,"total":%d,"lines":[%s,%s]}`,
		id(), id(), r.IntN(1e8), one("draft", "open", "paid", "void"), one("USD", "EUR", "GBP"),
		issued.Format(time.RFC3339), issued.AddDate(0, 0, 30).Format(time.RFC3339), r.IntN(1e6), line(), line())
}
