//go:build integration && long

package limits

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestScatteredDeletesOnAFullDiskFreeSpace(t *testing.T) {
	const count, batch, keyBytes = 250_000, 250, 4000
	l := newRig(t, devcluster.Options{
		Dir: smallDisks(t, 1, 2600*mib), Nodes: 1, NodeArgs: func(int) []string { return []string{"--memory", "1GiB"} },
	}).newLedger()
	retain := func(d time.Duration) {
		_, err := l.Configure(t.Context(), client.Settings{Retention: d})
		l.must(err)
	}
	key := func(i int) []byte {
		name := fmt.Sprintf("k/%06d", i)
		return append([]byte(name), valueOf(name, 0, keyBytes)...)
	}
	// send tries for a while, since compactions can fill the disk for a moment.
	send := func(write func(i int) client.Write) (err error) {
		for range 15 {
			if _, err = l.Txn(t.Context(), client.Txn{Then: many(batch, write)}); !errors.Is(err, client.ErrDiskFull) {
				l.must(err)
				break
			}
			time.Sleep(time.Second)
		}
		return err
	}
	retain(5 * time.Second)
	for n := 0; n < count; n += batch {
		l.must(send(func(i int) client.Write { return client.Put(key(n+i), nil) }))
		time.Sleep(20 * time.Millisecond)
	}
	time.Sleep(15 * time.Second)
	retain(time.Hour)
	l.fillUp(0)
	l.eventually(10*time.Second, l.refused)
	before := l.node(0).DiskFree

	order, deleted := rand.New(rand.NewPCG(1, 1)).Perm(count), 0
	for deleted < count && send(func(i int) client.Write { return client.Delete(key(order[deleted+i])) }) == nil {
		deleted += batch
	}
	t.Logf("%d of %d keys were deleted", deleted, count)
	retain(5 * time.Second)
	freed := func() error {
		if free := l.node(0).DiskFree; free < before+uint64(deleted*keyBytes/4) {
			return fmt.Errorf("%d MiB were free before the deletes, and %d are after them", before/mib, free/mib)
		}
		return nil
	}
	for end := time.Now().Add(time.Minute); freed() != nil && time.Now().Before(end); {
		time.Sleep(time.Second)
	}
	l.must(freed())

	fillers, err := filepath.Glob(filepath.Join(l.DataDir(0), "filler*"))
	l.must(err)
	l.must(os.Remove(fillers[0]))
	l.eventually(2*time.Minute, func() error { return l.write(100, "probe") })
	left, _, err := l.Count(t.Context(), []client.Span{client.Prefix([]byte("k/"))}, 0)
	if l.must(err); left != uint64(count-deleted) {
		t.Errorf("%d keys are left", left)
	}
}
