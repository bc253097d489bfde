package mvcc

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/ebbkv/ebb/internal/base/keys"
)

// Pebble's manifest has the first and the last key of every table since the manifest was begun, and a posting's key holds values.
// Pebble cannot be told to begin another. It does so once the present one is over a size, and its edits have named as many tables as there are.
// So a scrub ingests tables of padding, each set in place of the last. That needs no flush, and leaves level 0 alone.

const (
	// maxManifest is that size. Until it is reached, an edit has one table with a key of paddingBytes.
	maxManifest  = 4 << 20
	paddingBytes = 256 << 10
	// paddingTables is how many each later edit has.
	paddingTables = 32
)

// hadPostingsKey is stored with the engine's first segment of postings.
var hadPostingsKey = appendPrefix(nil, regionOwn, []byte("had postings"))

// outlastManifest returns once there is no manifest from before the call, unless none can have had a posting.
func (e *Engine) outlastManifest(ctx context.Context) error {
	if e.lacks(hadPostingsKey) {
		return nil
	}
	fsys, dir := e.options.FS, e.options.Dir
	old, err := pebble.Peek(dir, fsys)
	lower, upper := regionBounds(regionPadding, keys.Prefix([]byte{paddingPart}))
	padding, present := pebble.KeyRange{Start: lower, End: upper}, old
	for err == nil && present.ManifestFilename == old.ManifestFilename {
		tables, keyBytes := 1, paddingBytes
		if info, err := fsys.Stat(old.ManifestFilename); err == nil && info.Size() >= maxManifest {
			tables, keyBytes = paddingTables, 0
		}
		if err = cmp.Or(ctx.Err(), e.ingestPadding(ctx, padding, tables, keyBytes)); err == nil {
			present, err = pebble.Peek(dir, fsys)
		}
	}
	if err = cmp.Or(err, e.db.Excise(ctx, padding)); err != nil {
		return err
	}
	return e.removeManifestsBefore(fsys.PathBase(present.ManifestFilename))
}

// paddingPart begins the names in regionPadding.
const paddingPart = 'p'

// ingestPadding replaces a span by some tables, each with the deletion of one key.
func (e *Engine) ingestPadding(ctx context.Context, span pebble.KeyRange, tables, keyBytes int) (err error) {
	var paths []string
	for n := 0; n < tables && err == nil; n++ {
		var path string
		var table *sstable.Writer
		if path, _, table, err = e.createTable(); err == nil {
			name := append([]byte{paddingPart, byte(n)}, make([]byte, keyBytes)...)
			paths, err = append(paths, path), errors.Join(table.Delete(appendPrefix(nil, regionPadding, name)), table.Close())
		}
	}
	if err == nil {
		_, err = e.db.IngestAndExcise(ctx, paths, nil, nil, span)
	}
	for i := 0; err != nil && i < len(paths); i++ {
		_ = e.options.FS.Remove(paths[i]) // or else the next Open does
	}
	return err
}

// removeManifestsBefore takes away the one that Pebble would keep for debugging.
func (e *Engine) removeManifestsBefore(present string) error {
	fsys := e.options.FS
	folder, err := fsys.OpenDir(e.options.Dir)
	if err != nil {
		return err
	}
	names, err := fsys.List(e.options.Dir)
	err = cmp.Or(err, folder.Sync()) // the file that names the present one
	for _, name := range names {
		if err == nil && strings.HasPrefix(name, manifestPrefix) && cmp.Or(len(name)-len(present), strings.Compare(name, present)) < 0 {
			if err = fsys.Remove(fsys.PathJoin(e.options.Dir, name)); errors.Is(err, fs.ErrNotExist) {
				err = nil
			}
		}
	}
	return errors.Join(err, folder.Sync(), folder.Close())
}
