package mvcc

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A version that has been collected, or has left with its range, stays in its table until a compaction brings the deletion
// down to it. No iterator shows it, so blankPremises misses it. The tables themselves are read instead.

// compactDeletedPremises follows blankPremises, after which only such versions still quote an erased key.
func (e *Engine) compactDeletedPremises(ctx context.Context) error {
	lower, upper := regionBounds(regionUser, nil)
	return e.compactPremisesIn(ctx, lower, upper, "")
}

// compactPremisesIn is told of the file, if any, that has just been found missing.
func (e *Engine) compactPremisesIn(ctx context.Context, lower, upper []byte, missing string) error {
	levels, err := e.db.SSTables(pebble.WithKeyRangeFilter(lower, upper))
	for _, level := range levels {
		for _, t := range level {
			if err != nil {
				return err
			}
			from, to := laterKey(lower, t.Smallest.UserKey), earlierKey(upper, afterVersions(t.Largest.UserKey))
			var first, last []byte
			switch first, last, err = e.premisesInTable(ctx, t, from, to); {
			case errors.Is(err, fs.ErrNotExist) && t.BackingSSTNum.String() != missing: // a compaction has moved its entries
				err = e.compactPremisesIn(ctx, from, to, t.BackingSSTNum.String())
			case err == nil && first != nil:
				err = cmp.Or(e.db.Compact(ctx, first, afterVersions(last), false), e.db.Compact(ctx, first, afterVersions(last), false)) // twice, as in Scrub
			}
		}
	}
	return err
}

// afterVersions returns the first Pebble key after all the versions of one.
func afterVersions(key []byte) []byte { return comparer.ImmediateSuccessor(nil, key[:split(key)]) }

func laterKey(a, b []byte) []byte {
	if comparer.Compare(a, b) < 0 {
		return b
	}
	return a
}

func earlierKey(a, b []byte) []byte {
	if comparer.Compare(a, b) > 0 {
		return b
	}
	return a
}

// premisesInTable returns the first and the last of a table's keys, within some bounds, that may quote an erased key.
func (e *Engine) premisesInTable(ctx context.Context, t pebble.SSTableInfo, lower, upper []byte) (first, last []byte, err error) {
	if comparer.Compare(lower, upper) >= 0 {
		return nil, nil, nil
	}
	file, err := e.options.FS.Open(e.options.FS.PathJoin(e.options.Dir, t.BackingSSTNum.String()+".sst"))
	if err != nil {
		return nil, nil, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return nil, nil, errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(ctx, readable, e.tableOptions())
	if err != nil {
		return nil, nil, errors.Join(err, readable.Close())
	}
	defer func() { err = errors.Join(err, table.Close()) }()
	it, err := table.NewIter(sstable.NoTransforms, lower, upper, sstable.DebugHandlesBlobContext)
	if err != nil {
		return nil, nil, err
	}
	var scratch Stored
	for n, entry := 1, it.SeekGE(lower, 0); entry != nil && err == nil; n, entry = n+1, it.Next() {
		if kind := entry.Kind(); kind == pebble.InternalKeyKindSet || kind == pebble.InternalKeyKindSetWithDelete {
			var value []byte
			if value, _, err = entry.Value(nil); e.blanked(value, &scratch) != nil || bytes.HasPrefix(value, inBlobFile) && e.lacks(entry.K.UserKey) {
				if last = bytes.Clone(entry.K.UserKey); first == nil {
					first = last
				}
			}
		}
		if n%walkStride == 0 {
			e.yield()
			err = cmp.Or(err, ctx.Err())
		}
	}
	return first, last, errors.Join(err, it.Close())
}

// inBlobFile starts what sstable.DebugHandlesBlobContext gives in place of a large value. Any that is deleted may have premises.
var inBlobFile = []byte("blob-value:")

func (e *Engine) lacks(key []byte) bool {
	_, closer, err := e.db.Get(key)
	return err != nil || closer.Close() != nil
}

func (e *Engine) tableOptions() sstable.ReaderOptions {
	options := e.pebble.Clone()
	options.EnsureDefaults()
	return options.MakeReaderOptions()
}
