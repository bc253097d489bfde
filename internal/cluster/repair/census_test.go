package repair

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A search outside the spans notes what one page has found while others arrive. A transaction that it lost would be cut unasked.
// The race detector sees that sooner than the count does.
func TestNoFindIsLostWhilePagesArrive(t *testing.T) {
	const transactions = 2000
	var c census
	writes := make([]chain.Write, transactions)
	for i := range writes {
		writes[i] = chain.Write{At: int64(i + 1), Txn: uint64(i) * 20_000, Count: chain.Unknown, Role: chain.Leaves, Counted: true}
	}
	var page pb.Census
	chain.Enter(&page, writes, 0)
	if _, err := c.take(&page, 0); err != nil {
		t.Fatal(err)
	}
	var arriving sync.WaitGroup
	var done atomic.Bool
	for range 3 {
		arriving.Go(func() {
			for !done.Load() {
				_, _ = c.take(nil, 0) // a search's pages have no census
			}
		})
	}
	for _, w := range writes {
		c.found(transaction{w.Txn, w.At})
	}
	done.Store(true)
	arriving.Wait()
	short := 0
	for range c.short() {
		short++
	}
	if short != transactions {
		t.Errorf("%d of %d transactions are known to have written outside", short, transactions)
	}
}
