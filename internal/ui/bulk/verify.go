package bulk

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"github.com/ebbkv/ebb/client"
)

// One request reads up to verifiedKeys, and verifyWidth are sent at once.
const verifiedKeys, verifyWidth = 1000, 16

// Verify reads every key of the parts that earlier tries wrote, since a rewind or a recovery may have taken any few of them.
// Each must hold its part's row or a later part's, as this import wrote it.
func (p *Progress) Verify(ctx context.Context, db *client.Client, c *Contents) error {
	v := &verifier{Progress: p, db: db, unexplained: map[string]uint64{}}
	for _, part := range c.parts {
		if !p.earlier[part.number] && len(v.unexplained) == 0 {
			continue
		}
		if err := part.eachWave(waveBytes, func(w wave) error {
			if v.explain(w.rows); p.earlier[part.number] {
				return v.compareAll(ctx, w.rows)
			}
			return ctx.Err()
		}); err != nil {
			return err
		}
	}
	if len(v.unexplained) > 0 {
		return errNotAsImported(slices.Min(slices.Collect(maps.Keys(v.unexplained))))
	}
	return nil
}

// verifier is one call of Verify.
type verifier struct {
	*Progress
	db *client.Client
	// unexplained has the checksum of each value that has the import's tag, and that only a later row can account for.
	unexplained map[string]uint64
	adding      sync.Mutex
}

func (v *verifier) explain(rows []Row) {
	for _, row := range rows {
		if sum, sought := v.unexplained[string(row.Key)]; sought && sum == xxhash.Sum64(row.Value) {
			delete(v.unexplained, string(row.Key))
		}
	}
}

func (v *verifier) compareAll(ctx context.Context, rows []Row) error {
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(verifyWidth)
	for len(rows) > 0 {
		n := 0
		for size := 0; n < min(len(rows), verifiedKeys) && size < batchBytes; n++ {
			size += rows[n].size()
		}
		some := rows[:n]
		rows = rows[n:]
		g.Go(func() error { return v.compare(ctx, some) })
	}
	return g.Wait()
}

func (v *verifier) compare(ctx context.Context, rows []Row) error {
	keys := make([][]byte, len(rows))
	for i, row := range rows {
		keys[i] = row.Key
	}
	found, _, err := v.db.GetMany(ctx, keys, client.Current)
	if half := len(rows) / 2; errors.Is(err, client.ErrLimit) && half > 0 { // the values that are there are far larger
		if err = v.compare(ctx, rows[:half]); err == nil {
			err = v.compare(ctx, rows[half:])
		}
	}
	v.adding.Lock()
	defer v.adding.Unlock()
	for i, stored := range found {
		if !stored.Exists || stored.At <= v.Before || stored.Tag != v.tag {
			return errNotAsImported(string(keys[i]))
		} else if !bytes.Equal(stored.Value, rows[i].Value) {
			v.unexplained[string(keys[i])] = xxhash.Sum64(stored.Value)
		}
	}
	return err
}

func errNotAsImported(key string) error {
	return &InputError{Err: fmt.Errorf("the key %.80q was imported, but has since been overwritten, deleted or rewound; import again without --resume", key)}
}
