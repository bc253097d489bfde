package bulk

import (
	"bytes"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
)

const (
	// An import aims at rangesPerNode, but makes no range for less than leastRangeBytes: ranges never merge.
	// For the same reason, one of less than leastSplitBytes makes none.
	rangesPerNode   = 4
	leastRangeBytes = 16 << 20
	leastSplitBytes = 128 << 20
	// Ranges are moved far more cheaply while they are empty. The import waits for that until no more
	// have spread for spreadPatience, and for at most a second for each spreadBytes that it has to write.
	spreadPatience = 5 * time.Second
	spreadBytes    = 256 << 20
)

// Large reports whether the import will take more than a moment.
func (c *Contents) Large() bool { return c.bytes >= leastSplitBytes }

// SplitAhead divides the ranges that would take much of a large import, and lets the cluster spread them over its nodes.
// It calls starting with the number of splits, if there are any. It needs an administrator's rights.
func (c *Contents) SplitAhead(ctx context.Context, db *client.Client, nodes int, starting func(splits int)) error {
	if !c.Large() {
		return nil
	}
	policy, err := db.Policy(ctx)
	if err != nil {
		return err
	}
	cuts, err := c.cuts(ctx, cluster{Client: db}, max(leastRangeBytes, min(c.bytes/(rangesPerNode*nodes), int(policy.RangeBytes/2))))
	if err != nil || len(cuts) == 0 {
		return err
	}
	starting(len(cuts))
	if err := splitAt(ctx, db, cuts, make(chan struct{}, 64)); err != nil {
		return err
	}
	return c.awaitSpread(ctx, db, nodes)
}

// cuts returns the keys at which to split, so that no range takes much more than share bytes.
func (c *Contents) cuts(ctx context.Context, s store, share int) (cuts [][]byte, _ error) {
	slices.SortFunc(c.samples, func(a, b sample) int { return bytes.Compare(a.key, b.key) })
	for rest := c.samples; len(rest) > 0; {
		bounds, err := s.Locate(ctx, rest[0].key)
		if err != nil {
			return nil, err
		}
		n, total := 1, rest[0].bytes
		for ; n < len(rest) && bounds.Contains(rest[n].key); n++ {
			total += rest[n].bytes
		}
		pieces, made, before := (total+share/2)/share, 1, 0
		for i, next := range rest[:n] {
			if made < pieces && before >= total/pieces*made && !bytes.Equal(next.key, rest[i-1].key) {
				cuts, made = append(cuts, next.key), before/(total/pieces)+1
			}
			before += next.bytes
		}
		rest = rest[n:]
	}
	return cuts, nil
}

// splitAt splits at the middle key first, since one range splits only once at a time. Each split takes a slot.
func splitAt(ctx context.Context, db *client.Client, cuts [][]byte, slots chan struct{}) error {
	if len(cuts) == 0 {
		return nil
	}
	middle := len(cuts) / 2
	slots <- struct{}{}
	err := db.Split(ctx, cuts[middle])
	if <-slots; err != nil {
		return err
	}
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return splitAt(ctx, db, cuts[:middle], slots) })
	g.Go(func() error { return splitAt(ctx, db, cuts[middle+1:], slots) })
	return g.Wait()
}

// awaitSpread waits until no node has much more than its share of the replicas of the import's ranges.
func (c *Contents) awaitSpread(ctx context.Context, db *client.Client, nodes int) error {
	span := client.Span{Start: c.Keys.First, End: keys.Next(c.Keys.Last)}
	limit := time.Now().Add(time.Duration(c.bytes/spreadBytes) * time.Second)
	for best, improved := 0, time.Now(); time.Since(improved) < spreadPatience && time.Now().Before(limit); {
		held, total, began := map[uint32]int{0: 0}, 0, time.Now()
		for r, err := range db.Ranges(ctx, span) {
			if err != nil {
				return err
			}
			for _, node := range r.Voters {
				held[node]++
				total++
			}
		}
		most := slices.Max(slices.Collect(maps.Values(held)))
		if most <= 1+total*5/(4*nodes) {
			break
		}
		if best == 0 || most < best {
			best, improved = most, time.Now()
		}
		time.Sleep(100*time.Millisecond + time.Since(began))
	}
	return nil
}
