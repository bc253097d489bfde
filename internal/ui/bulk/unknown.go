package bulk

import (
	"bytes"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
)

// Keys are looked up so many to a request, with so many requests under way.
const lookupKeys, lookupWidth = 1000, 8

// UnknownKeys returns, in key order, those of some keys that have no value and no deletion in the history kept. It reads no values.
func UnknownKeys(ctx context.Context, db *client.Client, keys [][]byte, patience time.Duration) ([][]byte, error) {
	chunks := slices.Collect(slices.Chunk(slices.SortedFunc(slices.Values(keys), bytes.Compare), lookupKeys))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(lookupWidth)
	for i := range chunks {
		group.Go(func() (err error) {
			ctx, cancel := context.WithTimeout(ctx, patience)
			defer cancel()
			chunks[i], err = keepUnknown(ctx, db, chunks[i])
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return slices.Concat(chunks...), nil
}

func keepUnknown(ctx context.Context, db *client.Client, keys [][]byte) (unknown [][]byte, _ error) {
	spans, present := make([]client.Span, len(keys)), make(map[string]bool, len(keys))
	for i, key := range keys {
		spans[i] = client.Key(key)
	}
	for row, err := range db.Scan(ctx, spans, client.ScanOptions{At: client.AsOfNow, KeysOnly: true}).All() {
		if err != nil {
			return nil, err
		}
		present[string(row.Key)] = true
	}
	if keys = slices.DeleteFunc(keys, func(key []byte) bool { return present[string(key)] }); len(keys) == 0 {
		return nil, nil
	}
	versions, _, err := db.GetMany(ctx, keys, client.AsOfNow)
	for i, v := range versions {
		if v.At == 0 {
			unknown = append(unknown, keys[i])
		}
	}
	return unknown, err
}
