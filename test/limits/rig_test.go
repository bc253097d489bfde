//go:build integration

package limits

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/devcluster/devtest"
)

const (
	kib = 1 << 10
	mib = 1 << 20
)

// rig is a cluster whose nodes have two cores each, and a client of it. Process i starts as node i+1.
type rig struct {
	testing.TB
	*devcluster.Cluster
	*client.Client
}

func newRig(t testing.TB, options devcluster.Options) *rig {
	t.Helper()
	if testing.Short() {
		t.Skip("it only drives other processes")
	}
	if options.Wrap == nil {
		options.Wrap = func(int) []string { return []string{"env", "GOMAXPROCS=2"} }
	}
	r := &rig{TB: t, Cluster: devtest.Start(t, options)}
	var err error
	r.Client, err = client.Open(client.Options{Endpoints: r.Endpoints(), Timeout: 20 * time.Second})
	r.must(err)
	t.Cleanup(func() { _ = r.Close() })
	return r
}

func withMemory(bytes int) func(int) []string {
	return func(int) []string { return []string{"--memory", fmt.Sprint(bytes)} }
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// eventually tries until there is no error, and returns how long that took.
func (r *rig) eventually(limit time.Duration, try func() error) time.Duration {
	r.Helper()
	began := time.Now()
	for err := try(); err != nil; err = try() {
		if time.Since(began) > limit {
			r.Fatalf("still, after %v: %v", limit, err)
		}
		time.Sleep(100 * time.Millisecond)
	}
	return time.Since(began).Round(100 * time.Millisecond)
}

func (r *rig) healthy() error {
	status, err := r.Status(r.Context())
	if err == nil && len(status.Problems) > 0 {
		return fmt.Errorf("status has %v", status.Problems)
	}
	return err
}

// node returns the status of process i as of now.
func (r *rig) node(i int) client.NodeStatus {
	r.Helper()
	var status client.NodeStatus
	r.eventually(10*time.Second, func() error {
		who, err := r.Hello(r.Context(), r.Endpoints()[i])
		if err == nil {
			_, _ = r.Nodes(r.Context()) // so that the client knows of a new one
			status, err = r.NodeStatus(r.Context(), who.Node.ID)
		}
		return err
	})
	return status
}

func (r *rig) checkMemory(limit uint64) {
	r.Helper()
	for i := range r.Endpoints() {
		peak := r.node(i).PeakMemory
		if r.Logf("process %d peaked at %d MiB", i, peak/mib); peak > limit {
			r.Errorf("that is over its %d MiB", limit/mib)
		}
	}
}

func (r *rig) ranges() (all []client.Range) {
	r.Helper()
	for one, err := range r.Ranges(r.Context(), client.All()) {
		r.must(err)
		all = append(all, one)
	}
	return all
}

// repeat calls step from several workers, with rising numbers, until the returned function is called.
// That returns how long each call took, quickest first. An error fails the test.
func (r *rig) repeat(workers int, step func(worker, n int) error) (stop func() []time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	took := make([][]time.Duration, workers)
	for w := range workers {
		running.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				began := time.Now()
				if err := step(w, n); err != nil {
					if r.Context().Err() == nil {
						r.Error(err)
					}
					return
				}
				took[w] = append(took[w], time.Since(began))
			}
		})
	}
	stop = func() []time.Duration {
		cancel()
		running.Wait()
		return slices.Sorted(slices.Values(slices.Concat(took...)))
	}
	r.Cleanup(func() { stop() })
	return stop
}

// ledger writes values that follow from their keys and a counter, and knows what each key may hold.
// A key must be used by one goroutine at a time.
type ledger struct {
	*rig
	mu      sync.Mutex
	counter uint64
	// allowed has the counter of each key's acknowledged write, then those of writes with unknown outcomes. 0 is absent.
	allowed map[string][]uint64
}

func (r *rig) newLedger() *ledger { return &ledger{rig: r, allowed: map[string][]uint64{}} }

func valueOf(key string, counter uint64, size int) []byte {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], counter)
	copy(seed[8:], key)
	value := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(value) // never fails
	binary.BigEndian.PutUint64(value, counter)
	return value
}

// write puts a value of size bytes in each key, in one transaction.
func (l *ledger) write(size int, keys ...string) error {
	l.mu.Lock()
	l.counter++
	counter := l.counter
	l.mu.Unlock()
	var txn client.Txn
	for _, key := range keys {
		txn.Then = append(txn.Then, client.Put([]byte(key), valueOf(key, counter, size)))
	}
	_, err := l.Txn(l.Context(), txn)
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, key := range keys {
		switch {
		case err == nil:
			l.allowed[key] = []uint64{counter}
		case errors.Is(err, client.ErrUnknownOutcome):
			l.allowed[key] = append(l.mayHold(key), counter)
		}
	}
	return err
}

func (l *ledger) mayHold(key string) []uint64 {
	if allowed, ok := l.allowed[key]; ok {
		return allowed
	}
	return []uint64{0}
}

// judge checks a key's value, which is empty if the key is absent.
func (l *ledger) judge(key string, value []byte) error {
	l.mu.Lock()
	allowed := l.mayHold(key)
	l.mu.Unlock()
	var counter uint64
	if len(value) > 0 {
		if counter = binary.BigEndian.Uint64(value); !bytes.Equal(value, valueOf(key, counter, len(value))) {
			return fmt.Errorf("%s holds bytes that were never written", key)
		}
	}
	if !slices.Contains(allowed, counter) {
		return fmt.Errorf("%s holds write %d, and not one of %v", key, counter, allowed)
	}
	return nil
}

func (l *ledger) read(key string) error {
	v, err := l.Get(l.Context(), []byte(key))
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	return l.judge(key, v.Value)
}

// load writes count keys, about 256 KiB at a time.
func (l *ledger) load(count, size int, key func(i int) string) {
	l.Helper()
	for i := 0; i < count; {
		var keys []string
		for ; i < count && len(keys)*size < 256*kib; i++ {
			keys = append(keys, key(i))
		}
		l.must(l.write(size, keys...))
	}
}

func numbered(prefix string) func(int) string {
	return func(i int) string { return fmt.Sprintf("%s%09d", prefix, i) }
}

// traffic starts small writes that are each read back. With refusals set, a full disk may refuse the writes.
func (l *ledger) traffic(refusals bool) (stop func() []time.Duration) {
	return l.repeat(4, func(worker, n int) error {
		key := fmt.Sprintf("traffic/%d/%d", worker, n%100)
		if err := l.write(100, key); err != nil && (!refusals || !errors.Is(err, client.ErrDiskFull)) {
			return err
		}
		time.Sleep(time.Millisecond)
		return l.read(key)
	})
}

// compare checks all that each range's nth replica holds, or any replica if n is 0. Nothing may be writing.
func (l *ledger) compare(n int) error {
	seen := map[string]bool{}
	for row, err := range l.Scan(l.Context(), []client.Span{client.All()}, client.ScanOptions{At: client.AsOfNow, Replica: n}).All() {
		if err == nil {
			err = l.judge(string(row.Key), row.Value)
		}
		if err != nil {
			return fmt.Errorf("replica %d: %w", n, err)
		}
		seen[string(row.Key)] = true
	}
	for key := range l.allowed {
		if !seen[key] {
			if err := l.judge(key, nil); err != nil {
				return fmt.Errorf("replica %d: %w", n, err)
			}
		}
	}
	return nil
}

// audit checks all three replicas of everything.
func (l *ledger) audit() {
	l.Helper()
	l.must(errors.Join(l.compare(1), l.compare(2), l.compare(3)))
}

func TestLedgerNoticesWrongAnswers(t *testing.T) {
	l := newRig(t, devcluster.Options{}).newLedger()
	l.must(l.write(100, "a"))
	l.must(l.write(100, "a"))
	l.audit()
	for name, value := range map[string][]byte{"stale": valueOf("a", 1, 100), "garbled": append(valueOf("a", 2, 99), 0), "lost": nil} {
		write := client.Put([]byte("a"), value)
		if value == nil {
			write = client.Delete([]byte("a"))
		}
		_, err := l.Txn(t.Context(), client.Txn{Then: []client.Write{write}})
		if l.must(err); l.read("a") == nil || l.compare(0) == nil {
			t.Errorf("a %s value passes", name)
		}
	}
}

func atLeast(have, want int, what string) error {
	if have < want {
		return fmt.Errorf("there are only %d %s of %d", have, what, want)
	}
	return nil
}
