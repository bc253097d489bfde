//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/bench/documents"
	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/devcluster"
	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/traffic"
)

const (
	minutes       = 1440
	deployMinutes = 20
	// kept is the retention, so that a data set can be used for long after it is built.
	kept = 30 * 24 * time.Hour

	builtFolder = "built"
	historyFile = "history.json"
	// badRevision stands for a deploy's value, where a good one has the minute in which it was written.
	badRevision = -1
)

type shape struct {
	Ranges, Keys, PerMinute, Adds int
	Zipf                          bool
}

// history is what has been written. Values follow from a key and a revision.
type history struct {
	shape
	// Clock has the timestamp at the end of each minute, and for 0 that of the load.
	Clock []client.Timestamp
	// LastGood has the minute of the last good write of each key that a deploy overwrites.
	LastGood map[int]int
}

// A deploy overwrites scattered invoices, each in a put of its own. 37 a range is the customer's 3 million.
// No two share a key, since each takes those with its own remainder of eight.
type deploy struct {
	tag          string
	minute, size int
}

var deploys = []deploy{
	{"h23", 41, 37}, {"h6", 1061, 37}, {"h6x10", 1061, 375}, {"h6x100", 1061, 3750}, {"h6b", 1061, 37}, {"h6c", 1061, 37}, {"h1", 1361, 37}, {"h0", 1421, 37},
}

func bySize(a, b deploy) int { return cmp.Compare(a.size, b.size) }

func key(k int) []byte { return fmt.Appendf(nil, "invoices/tenant-07/%013d", k) }

func value(k, revision int) []byte {
	return documents.Invoice(rand.New(rand.NewPCG(dataset.Mix(uint64(k)), dataset.Mix(uint64(revision)))))
}

// draw picks the first of eight keys of a range. With Zipf, the nth busiest is picked in proportion to 1/n.
func (s shape) draw(r *rand.Rand, rangeIndex int) int {
	slots := s.Keys / 8
	slot := r.IntN(slots)
	if s.Zipf {
		slot = int(dataset.Mix(uint64(math.Pow(float64(slots), r.Float64()))) % uint64(slots))
	}
	return rangeIndex*s.Keys + 8*slot
}

// harm is one of a deploy's puts.
type harm struct{ key, minute int }

func (s shape) harms(d deploy) (all []harm) {
	class := slices.Index(deploys, d)
	r, taken := rand.New(rand.NewPCG(uint64(class), 7)), map[int]bool{}
	for g := range s.Ranges {
		for len(all) < (g+1)*d.size {
			if k := s.draw(r, g) + class; !taken[k] {
				taken[k], all = true, append(all, harm{k, d.minute + r.IntN(deployMinutes)})
			}
		}
	}
	return all
}

func readHistory(dir string) (*history, error) {
	h := new(history)
	text, err := os.ReadFile(filepath.Join(dir, historyFile))
	if err != nil {
		return nil, fmt.Errorf("build the data set first: %w", err)
	}
	return h, json.Unmarshal(text, h)
}

// build makes a data set. Its node has more memory and cores than the steps do, only to be quicker.
func build(ctx context.Context, o options, s shape) error {
	o.memory, o.cores = "4GiB", 7
	n := &node{options: o, history: &history{shape: s, LastGood: map[int]int{}}, dir: filepath.Join(o.data, builtFolder)}
	if err := errors.Join(os.MkdirAll(o.data, 0o755), os.Mkdir(n.dir, 0o700)); err != nil {
		return err
	}
	cluster := devcluster.Options{Settings: &pb.Settings{RangeBytes: 2 << 30, Retention: kept.Microseconds()}}
	if s.Adds == 0 {
		cluster.Wrap = func(int) []string { return []string{devcluster.SmallChunksVariable + "=1"} }
	}
	for g := 1; g < s.Ranges; g++ {
		cluster.SplitKeys = append(cluster.SplitKeys, key(g*s.Keys))
	}
	defer n.stop()
	start := func(ctx context.Context) error { return n.start(ctx, cluster) }
	for i, stage := range []func(context.Context) error{start, n.load, n.age, n.keepBusy, n.rest, n.awaitDeletions} {
		log.Print([]string{"starting", "loading", "writing a day's history", "adding", "compacting", "deleting old tables"}[i])
		if err := stage(ctx); err != nil {
			return err
		}
	}
	text, err := json.Marshal(n.history)
	return errors.Join(err, os.WriteFile(filepath.Join(o.data, historyFile), text, 0o644))
}

func batch(ctx context.Context, db *client.Client, writes []client.Write) error {
	return traffic.WhileBusy(ctx, func(ctx context.Context) error {
		_, err := db.Batch(ctx, writes)
		return err
	})
}

// eachOf calls f for 0 to n-1, so many at a time.
func eachOf(ctx context.Context, n, width int, f func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var next atomic.Int64
	for range min(n, width) {
		group.Go(func() (err error) {
			for i := int(next.Add(1)) - 1; i < n && err == nil; i = int(next.Add(1)) - 1 {
				err = f(ctx, i)
			}
			return err
		})
	}
	return group.Wait()
}

// sweep overwrites every key of some ranges, in order.
func (n *node) sweep(ctx context.Context, tag string, first, end, revision int) error {
	return eachOf(ctx, end-first, 16, func(ctx context.Context, i int) (err error) {
		for k, last := (first+i)*n.Keys, (first+i+1)*n.Keys; k < last && err == nil; {
			var writes []client.Write
			for ; k < last && len(writes) < 500; k++ {
				writes = append(writes, client.Put(key(k), value(k, revision)))
			}
			err = batch(ctx, n.db.WithTag(tag), writes)
		}
		return err
	})
}

func (n *node) tick(ctx context.Context) error {
	now, err := n.db.Now(ctx)
	n.Clock = append(n.Clock, now)
	return err
}

func (n *node) load(ctx context.Context) error {
	return errors.Join(n.sweep(ctx, "import", 0, n.Ranges, 0), n.tick(ctx))
}

// age writes each minute's good puts, and then its bad ones.
func (n *node) age(ctx context.Context) error {
	type put struct {
		tag string
		key int
	}
	due, lastGood := map[int][]put{}, make([]uint16, n.Ranges*n.Keys)
	for _, d := range deploys {
		for _, h := range n.harms(d) {
			due[h.minute], n.LastGood[h.key] = append(due[h.minute], put{d.tag, h.key}), 0
		}
	}
	for m := 1; m <= minutes; m++ {
		err := eachOf(ctx, n.Ranges, n.Ranges, func(ctx context.Context, g int) error { return n.writeMinute(ctx, g, m, lastGood) })
		err = errors.Join(err, eachOf(ctx, len(due[m]), 512, func(ctx context.Context, i int) error {
			_, err := n.db.WithTag(due[m][i].tag).Put(ctx, key(due[m][i].key), value(due[m][i].key, badRevision))
			return err
		}))
		if err = errors.Join(err, n.tick(ctx)); err != nil {
			return err
		}
	}
	for k := range n.LastGood {
		n.LastGood[k] = int(lastGood[k])
	}
	return nil
}

// writeMinute makes one range's good puts. A batch has each key once, so those that come again go in further ones.
func (n *node) writeMinute(ctx context.Context, rangeIndex, minute int, lastGood []uint16) (err error) {
	r, drawn := rand.New(rand.NewPCG(rand.Uint64(), 0)), map[int]int{}
	var batches [][]client.Write
	for range n.PerMinute {
		k := n.draw(r, rangeIndex) + r.IntN(8)
		if drawn[k] == len(batches) {
			batches = append(batches, nil)
		}
		batches[drawn[k]] = append(batches[drawn[k]], client.Put(key(k), value(k, minute)))
		drawn[k], lastGood[k] = drawn[k]+1, uint16(minute)
	}
	for i := 0; i < len(batches) && err == nil; i++ {
		err = batch(ctx, n.db.WithTag("billing"), batches[i])
	}
	return err
}

// The busy account lies among the invoices. It opens with 1,000, each of the deploy's transactions makes a record and adds 7,
// and each later one adds 1.
const (
	feesTag                       = "fees"
	opening, badFees, badFeeValue = 1000, 100, 7
)

var account = append(key(0), "/fees"...)

func (n *node) keepBusy(ctx context.Context) error {
	if n.Adds == 0 {
		return nil
	}
	good := n.db.WithTag("billing")
	_, _, err := good.Add(ctx, account, opening)
	for i := 0; i < badFees && err == nil; i++ {
		record := client.Put(append(key(i*(n.Ranges*n.Keys/badFees)), "/fee"...), []byte(`{"fee":7}`))
		_, err = n.db.WithTag(feesTag).Txn(ctx, client.Txn{Then: []client.Write{client.Add(account, badFeeValue), record}})
	}
	return errors.Join(err, eachOf(ctx, n.Adds, 2048, func(ctx context.Context, _ int) error {
		return traffic.WhileBusy(ctx, func(ctx context.Context) error {
			_, _, err := good.Add(ctx, account, 1)
			return err
		})
	}))
}
