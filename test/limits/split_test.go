//go:build integration && long

package limits

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
)

func TestSplitBySize(t *testing.T) {
	const limit, size, count = 16 * mib, kib, 160_000
	shuffled := rand.New(rand.NewPCG(1, 1)).Perm(count)
	for _, c := range []struct {
		name           string
		writers, batch int
		key            func(int) string
		// least is the share of the limit that the ranges must hold on average.
		least float64
	}{
		{"random", 4, 100, func(i int) string { return numbered("a")(shuffled[i]) }, 0.45},
		{"ascending singly", 64, 1, numbered("a"), 0.85},
		{"ascending in batches", 1, 500, numbered("a"), 0.85},
		{"ascending in parallel batches", 4, 100, numbered("a"), 0.85},
	} {
		t.Run(c.name, func(t *testing.T) {
			l := newRig(t, devcluster.Options{Settings: &pb.Settings{RangeBytes: limit}}).newLedger()
			var next atomic.Int64
			stop := l.repeat(c.writers, func(int, int) error {
				var keys []string
				for end := int(next.Add(int64(c.batch))); len(keys) < c.batch && end <= count; {
					keys = append(keys, c.key(end-c.batch+len(keys)))
				}
				// At 10 MiB a second, a range lasts long enough to be told from its neighbours.
				if time.Sleep(time.Duration(c.writers*c.batch) * 100 * time.Microsecond); keys == nil {
					return nil
				}
				return l.write(size, keys...)
			})
			l.eventually(3*time.Minute, func() error { return atLeast(int(next.Load()), count, "keys") })
			stop()
			time.Sleep(3 * time.Second)

			var shares []string
			ranges := l.ranges()
			for _, r := range ranges {
				n, _, err := l.Count(t.Context(), []client.Span{r.Span}, client.AsOfNow)
				l.must(err)
				if shares = append(shares, fmt.Sprint(100*n*size/limit, "%")); n*size > limit {
					t.Errorf("range %d has %d keys", r.ID, n)
				}
			}
			t.Log("the ranges hold", shares)
			if float64(count*size)/float64((len(ranges)-1)*limit) < c.least || len(ranges) < count*size/limit {
				t.Errorf("there are %d ranges", len(ranges))
			}
			l.audit()
		})
	}
}

func TestSplitByLoad(t *testing.T) {
	const count = 20_000
	key := numbered("a")
	var stream atomic.Int64
	for _, c := range []struct {
		name        string
		step        func(*ledger) error
		least, most int
	}{
		{"spread reads", func(l *ledger) error { return l.read(key(rand.IntN(count))) }, 2, 32},
		{"one hot key", func(l *ledger) error { return l.read(key(count / 2)) }, 1, 3},
		{"one hot key among warm ones", func(l *ledger) error { return l.read(key([]int{count / 2, count / 2, rand.IntN(count)}[rand.IntN(3)])) }, 1, 12},
		{"ascending writes", func(l *ledger) error { return l.write(8, numbered("b")(int(stream.Add(1)))) }, 1, 1},
		{"descending writes", func(l *ledger) error { return l.write(8, numbered("b")(1e8-int(stream.Add(1)))) }, 1, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			l := newRig(t, devcluster.Options{}).newLedger()
			l.load(count, 100, key)
			stop := l.repeat(256, func(int, int) error {
				time.Sleep(5 * time.Millisecond)
				return c.step(l)
			})
			time.Sleep(40 * time.Second)
			rate, ranges := len(stop())/40, len(l.ranges())
			if t.Logf("%d requests a second made %d ranges", rate, ranges); rate < 12_000 {
				// No split is due. The simulator's test of this name offers a full load on any machine.
				c.least = 1
			}
			if ranges < c.least || ranges > c.most {
				t.Errorf("there should be %d to %d", c.least, c.most)
			}
			l.must(l.compare(0))
		})
	}
}

// Fresh keys are written among deleted ones just as those are collected, and as their range splits.
func TestSplitDuringCollection(t *testing.T) {
	const count = 10_000
	l := newRig(t, devcluster.Options{Settings: &pb.Settings{Retention: (2 * time.Second).Microseconds()}}).newLedger()
	for round := range 3 {
		key := numbered(fmt.Sprint("a", round, "/"))
		var puts, deletes client.Txn
		for i := range count {
			puts.Then, deletes.Then = append(puts.Then, client.Put([]byte(key(i)), nil)), append(deletes.Then, client.Delete([]byte(key(i))))
		}
		for _, txn := range []client.Txn{puts, deletes} {
			_, err := l.Txn(t.Context(), txn)
			l.must(err)
		}
		collected := l.node(0).CollectedBytes
		stop := l.repeat(1, func(_, n int) error {
			time.Sleep(5 * time.Millisecond)
			fresh := key(n * 7919 % count)
			if n%20 == 0 {
				if err := l.Split(t.Context(), []byte(fresh)); err != nil {
					return err
				}
			}
			return l.write(100, fresh)
		})
		l.eventually(time.Minute, func() error { return atLeast(int(l.node(0).CollectedBytes-collected), count*40, "bytes collected") })
		stop()
		l.audit()
	}
}

// A queue has been trimmed so often that moving the records at once would stop every node for over a second.
func TestSplitOfManySpanDeletesHoldsUpNobody(t *testing.T) {
	const txns, each = 200, 5000
	l := newRig(t, devcluster.Options{SplitKeys: [][]byte{[]byte("u")}}).newLedger()
	ctx := t.Context()
	before, err := l.Put(ctx, []byte("queue/erased"), nil)
	l.must(err)
	for n := range txns + 2 {
		txn := client.Txn{Tag: "good", Then: []client.Write{client.DeleteSpan(client.Prefix([]byte("queue/")))}}
		if n == 0 {
			txn = client.Txn{Tag: "bad", Then: []client.Write{client.Delete([]byte("queue/erased"))}}
		} else if n <= txns {
			txn.Then = nil
			for i := range each {
				txn.Then = append(txn.Then, client.DeleteSpan(client.Prefix(fmt.Appendf(nil, "queue/%05d/", 2*i))))
			}
		}
		_, err := l.Txn(ctx, txn)
		l.must(err)
	}
	stop := l.repeat(1, func(int, int) error { return l.write(100, "unrelated") })
	for _, key := range []string{"m", "p"} {
		l.eventually(time.Minute, func() error { return l.Split(ctx, []byte(key)) })
	}
	l.eventually(time.Minute, func() error {
		_, err := l.Rewind(ctx, client.RewindPlan{Spans: []client.Span{client.Prefix([]byte("queue/e"))}, To: before, NotCounters: []client.Span{client.All()}, Filter: client.Filter{Tags: []string{"bad"}}})
		return err
	})
	took := stop()
	if t.Logf("the slowest of %d writes took %v", len(took), took[len(took)-1]); took[len(took)-1] > time.Second {
		t.Error("that is too long")
	}
	if _, err := l.Get(ctx, []byte("queue/erased")); !errors.Is(err, client.ErrNotFound) {
		t.Errorf("reading the erased key gives %v", err)
	}
}
