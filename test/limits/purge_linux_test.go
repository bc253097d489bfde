//go:build integration && long

package limits

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/knownbug"
)

// purge is a deletion of long keys in many ranges, on disks that another program has filled.
type purge struct {
	*ledger
	keys   uint64
	before client.Timestamp
}

var purged = client.Prefix([]byte("k/"))

// purgeOnFullDisks deletes about 4 MB of keys in each of some ranges. The ranges of "a" and "b" keep 300 short keys each.
func purgeOnFullDisks(t *testing.T, ranges int) purge {
	const batches, batch, keyBytes = 4, 1000, 1000
	splits := append([][]byte{[]byte("b")}, many(ranges, func(i int) []byte { return fmt.Appendf(nil, "k/%03d/", i) })...)
	p := purge{ledger: onSmallDisksSplitAt(t, 2600*mib, append(splits, []byte("l"))), keys: uint64(ranges * batches * batch)}
	p.load(300, 8, numbered("a"))
	p.load(300, 8, numbered("b"))
	p.load(150, mib, numbered("l"))
	for n := range ranges * batches {
		txn := client.Txn{Then: many(batch, func(i int) client.Write {
			name := fmt.Sprintf("k/%03d/%d/%04d", n/batches, n, i)
			return client.Put(append([]byte(name), valueOf(name, 0, keyBytes)...), nil)
		})}
		p.eventually(time.Minute, func() error { // compactions can fill the disk for a moment
			_, err := p.Txn(t.Context(), txn)
			return err
		})
	}
	time.Sleep(5 * time.Second)
	for i := range 3 {
		p.fillUp(i)
	}
	p.eventually(10*time.Second, p.refused)
	var err error
	p.before, err = p.Now(t.Context())
	p.must(err)
	p.remove(purged)
	time.Sleep(5 * time.Second)
	return p
}

func (p purge) remove(spans ...client.Span) {
	p.Helper()
	_, err := p.Txn(p.Context(), client.Txn{Then: many(len(spans), func(i int) client.Write { return client.DeleteSpan(spans[i]) })})
	p.must(err)
}

func (p purge) expect(want uint64, spans ...client.Span) {
	p.Helper()
	n, _, err := p.Count(p.Context(), spans, 0)
	if p.must(err); n != want {
		p.Errorf("%d keys are there, and %d should be", n, want)
	}
}

// startRewind returns a function that waits for the purge to be taken back.
func (p purge) startRewind() (wait func(time.Duration) error) {
	job, err := p.StartRewind(p.Context(), client.RewindPlan{Spans: []client.Span{purged}, To: p.before})
	p.must(err)
	return func(limit time.Duration) error {
		ctx, cancel := context.WithTimeout(p.Context(), limit)
		defer cancel()
		if job, err := p.WaitRewind(ctx, job.ID, nil); err != nil {
			return fmt.Errorf("the rewind is in phase %v: %w", job.Phase, err)
		}
		return nil
	}
}

func TestPurgeOnFullDisksHoldsUpNoSmallDeletionAndCanBeRewound(t *testing.T) {
	p := purgeOnFullDisks(t, 8)
	small := []client.Span{client.Prefix([]byte("a")), client.Prefix([]byte("b"))}
	p.remove(small...)
	p.expect(0, small...)
	p.must(p.startRewind()(time.Minute))
	p.expect(p.keys, purged)
}

func TestPurgeThatDoesNotFitIsRewoundOnlyOnceThereIsRoom(t *testing.T) {
	p := purgeOnFullDisks(t, 130)
	wait := p.startRewind()
	knownbug.Shows(t, "in phase arming", wait(time.Minute))
	for i := range 3 {
		fillers, err := filepath.Glob(filepath.Join(p.DataDir(i), "filler*"))
		p.must(err)
		p.must(os.Remove(fillers[0]))
	}
	p.must(wait(2 * time.Minute))
	p.expect(p.keys, purged)
}
