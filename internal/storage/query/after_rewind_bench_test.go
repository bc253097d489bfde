package query_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// BenchmarkAfterRewind scans keys that are all damaged: as of before that, and as a repair would leave them. One in 40 has been built on.
func BenchmarkAfterRewind(tb *testing.B) {
	const keptEvery = 40
	b, n := newBench(tb), *benchKeys
	b.write(n, "good", inOrder)
	to := b.now
	b.write(n, "bad", inOrder)
	b.write(n/keptEvery, "paid", func(i int) int { return i * keptEvery })
	b.rest()
	kept := map[uint64]int64{}
	for i := 0; i < n; i += keptEvery {
		at := to + 1 + int64(i)
		kept[chain.TxnOf(at, 1, uint64(i))] = at
	}
	var exceptions keys.TransactionSet
	for _, txn := range slices.Sorted(maps.Keys(kept)) {
		exceptions = exceptions.Append(txn, kept[txn])
	}
	view := scan(b.now, false)
	view.GetRows().AfterRewind = &pb.AfterRewind{
		Spans: []*pb.Span{keys.All()}, To: to, Rule: &pb.Rule{Filter: &pb.Filter{Tags: []string{"bad"}}}, Exceptions: &pb.TransactionList{Ids: [][]byte{exceptions}},
	}
	asOf, after := time.Hour, time.Hour
	for range 15 {
		asOf, after = min(asOf, cpuOf(func() { b.run(scan(to, false), n) })), min(after, cpuOf(func() { b.run(view, n) }))
	}
	b.ReportMetric(float64(asOf)/float64(n), "as-of-ns/row")
	b.ReportMetric(float64(after)/float64(n), "after-ns/row")
}
