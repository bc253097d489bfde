package traffic

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/internal/harness/drill/dataset"
	"github.com/ebbkv/ebb/internal/harness/drill/record"
)

const (
	batchKeys   = 128
	batchBytes  = 1 << 20
	bulkTimeout = time.Minute
)

// Bulk describes a write of many keys.
type Bulk struct {
	Splits   []dataset.Key  // no batch crosses one
	Rate     float64        // keys a second; 0 for as fast as the store goes
	Width    int            // batches in flight
	Keys     int            // in each batch; 0 for as many as suit an import
	Progress func(keys int) // called with the size of each batch, from any goroutine
}

// Load writes the worker's accounts and invoices.
func (c *Client) Load(ctx context.Context, b Bulk) error {
	_, err := c.bulk(ctx, b, record.Untagged, c.Data.Loaded)
	return err
}

// Deploy does the bad deploy's harm to the worker's keys, and returns the timestamp of its first write.
func (c *Client) Deploy(ctx context.Context, b Bulk) (first int64, err error) {
	return c.bulk(ctx, b, record.BadDeploy, func(k dataset.Key) bool { return c.Data.Harm(k) != dataset.Spared })
}

// Scatter overwrites the worker's stray invoices, and returns the timestamp of its first write.
func (c *Client) Scatter(ctx context.Context, b Bulk) (first int64, err error) {
	return c.bulk(ctx, b, record.EarlyDeploy, c.Data.Stray)
}

func (c *Client) bulk(ctx context.Context, b Bulk, tag record.Tag, wanted func(dataset.Key) bool) (int64, error) {
	var mu sync.Mutex
	first := int64(math.MaxInt64)
	group, inner := errgroup.WithContext(ctx)
	group.SetLimit(b.Width)
	start, sent := time.Now(), 0
	for batch := range c.batches(b, wanted) {
		if b.Rate > 0 {
			time.Sleep(time.Duration(float64(sent)/b.Rate*float64(time.Second)) - time.Since(start))
		}
		if sent += len(batch); inner.Err() != nil {
			break
		}
		for i := range batch {
			batch[i].Delete = tag == record.BadDeploy && c.Data.Harm(batch[i].Key) == dataset.Deleted
		}
		group.Go(func() error {
			var at int64
			err := WhileBusy(inner, func(ctx context.Context) (err error) {
				at, err = c.Write(ctx, tag, batch...)
				return err
			})
			if err == nil {
				mu.Lock()
				first = min(first, at)
				mu.Unlock()
				b.Progress(len(batch))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return 0, err
	}
	return first, ctx.Err()
}

// WhileBusy calls f again after each ErrBusy, such as when the store is behind with compaction, for up to a minute.
func WhileBusy(ctx context.Context, f func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, bulkTimeout)
	defer cancel()
	for {
		if err := f(ctx); !errors.Is(err, ErrBusy) || Sleep(ctx, 200*time.Millisecond) != nil {
			return err
		}
	}
}

// batches takes one batch from each range in turn, so that all ranges and nodes are busy at once.
func (c *Client) batches(b Bulk, wanted func(dataset.Key) bool) iter.Seq[[]record.Change] {
	var ranges []dataset.Interval
	rest := c.Data.Fixed()
	for _, split := range b.Splits {
		if rest.Contains(split) {
			ranges, rest.Start = append(ranges, dataset.Interval{Start: rest.Start, End: split}), split
		}
	}
	ranges = append(ranges, rest)
	rand.New(rand.NewPCG(c.Data.Seed, uint64(c.Data.Worker))).Shuffle(len(ranges), func(i, j int) { ranges[i], ranges[j] = ranges[j], ranges[i] })
	size := min(cmp.Or(b.Keys, batchKeys), max(1, batchBytes/c.Data.ValueSize))
	return func(yield func([]record.Change) bool) {
		for len(ranges) > 0 {
			unfinished := ranges[:0]
			for _, keys := range ranges {
				var batch []record.Change
				for ; keys.Start < keys.End && len(batch) < size; keys.Start++ {
					if c.Data.Owner(keys.Start) == c.Data.Worker && wanted(keys.Start) {
						batch = append(batch, record.Change{Key: keys.Start})
					}
				}
				if len(batch) > 0 && !yield(batch) {
					return
				}
				if keys.Start < keys.End {
					unfinished = append(unfinished, keys)
				}
			}
			ranges = unfinished
		}
	}
}
