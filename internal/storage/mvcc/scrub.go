package mvcc

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A deleted value stays on disk in five places, which a scrub takes in turn:
//
//  1. In its table, until a compaction brings the deletion down to it.
//  2. Behind a virtual table. A snapshot or a range deletion cuts keys out of a table without rewriting its file.
//  3. In a blob file, until that is rewritten.
//  4. In the manifest, if it was indexed (scrub_manifest.go).
//  5. In a file that has been replaced, until its last reader has gone and Pebble has removed it.

const blobPoll = 100 * time.Millisecond

// Scrub rewrites the files that have values which were deleted from a set of users' keys, or from any index of changes.
// It returns a function that reports whether the old files have gone.
func (e *Engine) Scrub(ctx context.Context, set []*pb.Span) (gone func() (bool, error), err error) {
	if e.options.ManualFlush {
		ctx = context.Background() // Pebble cannot wait for a simulated one
	}
	steps := []func() error{
		func() error { return e.blankPremises(ctx) },
		e.FlushSeldom,
		func() error { return e.compactBlanked(ctx) },
		func() error { return e.compactDeletedPremises(ctx) },
		func() error { return e.compactErased(ctx, set) },
		// Pebble goes only as deep as the tables were when it was asked, and may have moved one down meanwhile.
		func() error { return e.compactErased(ctx, set) },
		func() error { return e.rewriteVirtualTables(ctx) },
		func() error { return e.rewriteBlobs(ctx) },
		func() error { return e.outlastManifest(ctx) },
	}
	for _, step := range steps {
		if err := step(); err != nil {
			return nil, err
		}
	}
	return e.watchReplacedFiles()
}

func (e *Engine) compactErased(ctx context.Context, set []*pb.Span) error {
	lower, _ := indexBounds(0)
	_, upper := indexBounds(math.MaxUint64)
	// The records have had the values of prepared transactions, and the meta range those of rewinds.
	err := cmp.Or(e.db.Compact(ctx, lower, upper, false), e.compactRegion(ctx, regionRecords, nil), e.compactRegion(ctx, regionMeta, nil))
	if err == nil { // postings are in the order of their values, so those of a key may be anywhere
		err = e.compactRegion(ctx, regionPostings, nil)
	}
	for i := 0; i < len(set) && err == nil; i++ {
		err = cmp.Or(e.compactRegion(ctx, regionUser, set[i]), e.compactRegion(ctx, regionReceipts, set[i]), e.compactRegion(ctx, regionStaged, set[i]))
	}
	return err
}

func (e *Engine) compactRegion(ctx context.Context, region byte, span *pb.Span) error {
	lower, upper := regionBounds(region, span)
	return e.db.Compact(ctx, lower, upper, false)
}

// rewriteVirtualTables takes all that there are when it begins, since Pebble does not say which keys their files have.
func (e *Engine) rewriteVirtualTables(ctx context.Context) error {
	var old []pebble.SSTableInfo
	for {
		levels, err := e.db.SSTables()
		tables := slices.DeleteFunc(slices.Concat(levels...), func(t pebble.SSTableInfo) bool {
			return !t.Virtual || old != nil && !slices.ContainsFunc(old, func(o pebble.SSTableInfo) bool { return o.BackingSSTNum == t.BackingSSTNum })
		})
		if old = tables; err != nil || len(tables) == 0 {
			return err
		}
		for _, t := range tables {
			err = cmp.Or(err, e.touch(t.Smallest.UserKey))
		}
		for i := 0; i < len(tables) && err == nil; i++ {
			first := tables[i].Smallest.UserKey
			err = e.db.Compact(ctx, first, comparer.ImmediateSuccessor(nil, first[:split(first)]), false)
		}
		if err != nil {
			return err
		}
	}
}

// touch writes a Pebble key again as it is. Pebble rewrites a table only to merge something into it.
func (e *Engine) touch(key []byte) error {
	return e.rewrite(key, func(value []byte) []byte { return value })
}

// rewrite changes the value of a Pebble key, unless that is gone. No batch or snapshot comes in between.
func (e *Engine) rewrite(key []byte, change func(value []byte) []byte) error {
	e.ingesting.Lock()
	defer e.ingesting.Unlock()
	e.dead.commits.Lock()
	defer e.dead.commits.Unlock()
	value, closer, err := e.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return e.db.Delete(key, pebble.NoSync)
	} else if err != nil {
		return err
	}
	return errors.Join(e.db.Set(key, change(value), pebble.NoSync), closer.Close())
}

// rewriteBlobs returns once the blob files have lost the garbage that they have now. Pebble cannot be told to
// rewrite one. It does so whenever there is more garbage than is allowed, in a file that is old enough.
func (e *Engine) rewriteBlobs(ctx context.Context) error {
	u := e.upkeep
	u.blobs.thorough.Store(true)
	defer u.blobs.thorough.Store(false)
	aged := time.Now().Add(cmp.Or(e.options.blobAge, blobAge))
	for idle := 0; idle < 2; {
		m := e.db.Metrics()
		if m.BlobFiles.ValueSize <= m.BlobFiles.ReferencedValueSize {
			return nil
		}
		// Traffic may make more all the time. The old has gone if Pebble, once reminded, finds nothing to do.
		if time.Now().After(aged) && m.Compact.NumInProgress == 0 {
			if err := cmp.Or(e.touch(formatKey), u.flush()); err != nil {
				return err
			}
			if idle++; e.db.Metrics().Compact.NumInProgress > 0 || !u.blobs.allowed.Load() {
				idle = 0
			}
		}
		if !sleep(ctx, blobPoll) {
			return ctx.Err()
		}
	}
	return nil
}

// watchReplacedFiles returns a function that reports whether the files which are out of use now have been removed.
func (e *Engine) watchReplacedFiles() (gone func() (bool, error), err error) {
	tables, blobs, err := e.unusedFiles()
	return func() (bool, error) {
		still, stillBlobs, err := e.unusedFiles()
		if err != nil {
			return false, err
		}
		tables, blobs = slices.DeleteFunc(tables, func(name string) bool { return !slices.Contains(still, name) }), blobs && stillBlobs
		return len(tables) == 0 && !blobs, nil
	}, err
}

// unusedFiles returns the tables that are not part of the database, and whether any blob file is not. Some may be about to join it.
func (e *Engine) unusedFiles() (tables []string, blobs bool, err error) {
	if e.options.ManualFlush {
		e.db.TestOnlyWaitForCleaning() // or the answer would not be repeatable
	}
	levels, err := e.db.SSTables()
	used, liveBlobs := map[string]bool{}, e.db.Metrics().BlobFiles.LiveCount
	for _, t := range slices.Concat(levels...) {
		used[t.BackingSSTNum.String()+".sst"] = true
	}
	names, listErr := e.options.FS.List(e.options.Dir)
	var blobFiles uint64
	for _, name := range names {
		switch {
		case strings.HasSuffix(name, blobSuffix):
			blobFiles++
		case strings.HasSuffix(name, ".sst") && !used[name]:
			tables = append(tables, name)
		case e.options.FS.PathJoin(e.options.Dir, name) == e.incomingDir():
			arriving, arrivingErr := e.options.FS.List(e.incomingDir())
			tables, err = append(tables, arriving...), cmp.Or(err, arrivingErr)
		}
	}
	return tables, blobFiles > min(liveBlobs, e.db.Metrics().BlobFiles.LiveCount), cmp.Or(err, listErr)
}
