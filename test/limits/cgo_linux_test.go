//go:build integration && long && cgo

package limits

import (
	"crypto/rand"
	"fmt"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

// Reads fill the C allocator's heap with cached blocks. Writes then take the cache's share for memtables and for Go's heap,
// and neither can reuse the blocks that it frees.
func TestWritesAfterReadsStayWithinMemoryWithCgo(t *testing.T) {
	const memory, batches, perBatch = 512 * mib, 300, 1000
	r := newRig(t, devcluster.Options{Nodes: 1, NodeArgs: withMemory(memory), Settings: &pb.Settings{SingleNode: true}})
	key := func(n int) []byte { return fmt.Appendf(nil, "k%09d", n) }
	write := func(batch int) error {
		writes := make([]client.Write, perBatch)
		for i := range writes {
			value := make([]byte, kib)
			_, _ = rand.Read(value) // it never fails
			writes[i] = client.Put(key(batch*perBatch+i), value)
		}
		_, err := r.Txn(t.Context(), client.Txn{Then: writes})
		return err
	}
	for batch := range batches {
		r.must(write(batch))
	}
	r.Terminate(0) // so that no memtable has any of the cache's share
	r.must(r.Restart(0))
	for n := 0; n < batches*perBatch; n += 10 {
		_, err := r.Get(t.Context(), key(n))
		r.must(err)
	}
	stop := r.repeat(32, func(worker, n int) error { return write(batches + n%20*32 + worker) })
	time.Sleep(30 * time.Second)
	t.Logf("writes: %s", describe(stop()))
	r.checkMemory(memory)
}
