package mvcc

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble's manifest has the first and the last key of every table since the manifest was begun, and a posting's key holds values.
// Pebble cannot be told to begin another. It does so once the present one is over a size, and has more edits than there are tables.

const (
	// maxManifest is that size, and a table that ends at a key of paddingBytes adds to it.
	maxManifest  = 4 << 20
	paddingBytes = 256 << 10
	// After quickEdits, a scrub makes one every editEvery, so as not to crowd level 0.
	quickEdits = 16
	editEvery  = time.Second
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
	padding := appendPrefix(nil, regionPadding, make([]byte, paddingBytes))
	present := old
	for edits := 0; err == nil && present.ManifestFilename == old.ManifestFilename; edits++ {
		if info, err := fsys.Stat(old.ManifestFilename); err == nil && info.Size() >= maxManifest {
			padding = appendPrefix(nil, regionPadding, nil)
		}
		if edits > quickEdits && !e.options.ManualFlush && !sleep(ctx, editEvery) {
			return ctx.Err()
		}
		if err = cmp.Or(e.db.Delete(padding, pebble.NoSync), e.compactRegion(ctx, regionPadding, nil)); err == nil {
			present, err = pebble.Peek(dir, fsys)
		}
	}
	if err != nil {
		return err
	}
	return e.removeManifestsBefore(fsys.PathBase(present.ManifestFilename))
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
