package cli

import (
	"context"
	"fmt"
	"io"
	"math"
	"os"
	"runtime/debug"
	"sort"
	"sync/atomic"
	"time"

	"github.com/ebbkv/ebb/internal/ui/bulk"
	"github.com/ebbkv/ebb/internal/ui/columnar"
)

// convertParquet replaces files that are all Parquet by their rows in one temporary file, which release removes.
// They are then checked, written in parts and resumed as any others are.
func convertParquet(ctx context.Context, a *app, files []bulk.File, opts *bulk.ReadOptions) (release func(), err error) {
	release = func() {}
	for _, f := range files {
		raw, closeFile, err := f.Open()
		if err != nil {
			return release, err
		}
		is := columnar.IsParquet(raw)
		if closeFile(); !is {
			return release, nil
		}
	}
	lines, err := os.CreateTemp("", "ebb-import")
	if err != nil {
		return release, err
	}
	release = func() { _ = lines.Close() }
	if err := os.Remove(lines.Name()); err != nil {
		return release, err
	}
	var rows atomic.Int64
	defer a.startProgress(func(elapsed time.Duration) string { return "Decoded " + showRate(rows.Load(), elapsed) }).stop()
	defer debug.SetGCPercent(debug.SetGCPercent(importGC))
	var start int64
	for i, f := range files {
		raw, closeFile, err := f.Open()
		if err == nil {
			if len(f.Partition) > 0 && columnar.IsExport(raw, sizeOf(raw)) { // which has all its columns, wherever it is kept
				files[i].Partition = nil
			}
			err = columnar.Decode(ctx, lines, raw, sizeOf(raw), opts.Documents == nil, &rows)
			closeFile()
		}
		if err != nil {
			return release, fmt.Errorf("%s: %w", f.Name, err)
		}
		end, err := lines.Seek(0, io.SeekCurrent)
		if err != nil {
			return release, err
		}
		section := io.NewSectionReader(lines, start, end-start)
		files[i].Open, start = func() (io.ReaderAt, func(), error) { return section, func() {}, nil }, end
	}
	*opts = bulk.ReadOptions{Format: bulk.Decoded, Documents: opts.Documents, Unique: opts.Unique}
	return release, nil
}

// sizeOf finds the first offset that a file lacks. Standard input may have been read in part, so its size is not its file's.
func sizeOf(file io.ReaderAt) int64 {
	return int64(sort.Search(min(1<<42, math.MaxInt), func(offset int) bool {
		n, _ := file.ReadAt(make([]byte, 1), int64(offset))
		return n == 0
	}))
}
