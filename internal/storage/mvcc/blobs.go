package mvcc

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/sstable/blob"
)

const blobSuffix = ".blob"

// checkBlobs looks for blob files that are missing or cut short. Pebble does that for tables when it
// opens, but finds it of a blob file only on the first read, and then panics.
func (e *Engine) checkBlobs() error {
	var want, have uint64
	for range 5 { // a compaction may replace files meanwhile
		if want, have = e.db.Metrics().BlobFiles.LiveSize, 0; want == 0 {
			return nil
		}
		names, err := e.options.FS.List(e.options.Dir)
		if err != nil {
			return err
		}
		for _, name := range names {
			if strings.HasSuffix(name, blobSuffix) {
				// A crash leaves unfinished files that nothing refers to.
				size, _ := e.blobSize(name)
				have += size
			}
		}
		if have >= want {
			return nil
		}
	}
	return fmt.Errorf("%w: a blob file is missing or corrupt: the whole ones have %d bytes, of %d", ErrCorrupt, have, want)
}

// blobSize returns the size of a blob file that ends as it should.
func (e *Engine) blobSize(name string) (uint64, error) {
	file, err := e.options.FS.Open(e.options.FS.PathJoin(e.options.Dir, name))
	if err != nil {
		return 0, err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return 0, errors.Join(err, file.Close())
	}
	size := uint64(readable.Size())
	if _, err = blob.NewFileReader(context.Background(), readable, blob.FileReaderOptions{}); err != nil {
		size = 0
	}
	return size, errors.Join(err, readable.Close())
}
