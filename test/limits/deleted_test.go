//go:build integration && long

package limits

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// BenchmarkMillionDeletedNeighbours compares reads of 100 keys among a million deleted ones with the same reads
// of 100 keys on their own. Then all writing stops, and the deleted keys must go from the disk by themselves.
func BenchmarkMillionDeletedNeighbours(b *testing.B) {
	const deleted, size = 1_000_000, 64
	l := newRig(b, devcluster.Options{NodeArgs: withMemory(256 * mib)}).newLedger()
	for i := 0; i < deleted; i += 10_000 {
		var writes []client.Write
		for j := i; j < i+10_000; j++ {
			key := fmt.Sprintf("%s/%04d", numbered("hot")(j/10_000), j%10_000)
			writes = append(writes, client.Put([]byte(key), valueOf(key, 0, size)))
		}
		_, err := l.Txn(b.Context(), client.Txn{Then: writes})
		l.must(err)
	}
	full, err := l.Now(b.Context())
	l.must(err)
	for i := range deleted / 10_000 {
		_, err := l.Txn(b.Context(), client.Txn{Then: []client.Write{client.DeleteSpan(client.Prefix([]byte(numbered("hot")(i) + "/")))}})
		l.must(err)
	}
	l.load(100, size, numbered("cold"))
	l.load(100, size, numbered("hot"))
	l.audit()
	if count, _, err := l.Count(b.Context(), []client.Span{client.Prefix([]byte("hot"))}, full); count != deleted || err != nil {
		b.Fatalf("%d keys were there before the deletion: %v", count, err)
	}
	l.compareReads(b, "", 11)

	before := l.tableBytes(0)
	_, err = l.Configure(b.Context(), client.Settings{Retention: 5 * time.Second})
	l.must(err)
	took := l.eventually(2*time.Minute, func() error {
		if tables := slices.Max([]int64{l.tableBytes(0), l.tableBytes(1), l.tableBytes(2)}); tables > 2*mib {
			return fmt.Errorf("a node has %d MiB of tables", tables/mib)
		}
		return nil
	})
	b.Logf("in %v a node's tables went from %d MiB to %d KiB", took, before/mib, l.tableBytes(0)/kib)
	l.audit()
	l.compareReads(b, "collected-", 500)
}
