package sim

import (
	"testing"

	"github.com/ebbkv/ebb/internal/harness/eager"
	"github.com/ebbkv/ebb/internal/harness/sim/check"
)

// The key has more versions than a page may step over, and the node gets too few writes to end the stretch itself.
func TestTransactionsAreListedFromABusyKey(t *testing.T) {
	play(t, longMemory(3), func(c *cluster) {
		a := c.admin
		since := c.mustPut(a, "a").At
		for range 150 {
			c.mustPut(a, "a")
		}
		var last *check.Txn
		c.eventually("a tagged write", func() error { last = a.put("sought", "a"); return last.Err })
		c.eventually("a listing", func() error {
			r := &check.Read{Query: check.Transactions, Spans: everything, Since: since, AsOf: last.At, Filter: eager.Filter{Tags: []string{"sought"}}}
			a.listTransactions(r)
			return r.Err
		})
	})
}
