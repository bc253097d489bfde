package mvcc

import (
	"cmp"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Stats is what the engine has done since it was opened, and the shape that it is in.
type Stats struct {
	// Reads of tables and blob files. The kernel may have answered them from its own cache.
	Reads, ReadBytes uint64
	ReadTime         time.Duration

	CacheHits, CacheMisses, CacheBytes int64

	// The bytes of tables and blob files that each kind of work has added, and those that compactions have read.
	FlushedBytes, IngestedBytes, CompactedBytes, CompactionReadBytes uint64

	Compactions int64
	// CompactionDebt estimates the bytes that must be compacted to bring every level to its size.
	CompactionDebt uint64
	// GarbageBytes estimates what the deletions in the tables cover.
	GarbageBytes uint64

	Sublevels int // of level 0
	Levels    [len(pebble.Metrics{}.Levels)]LevelStats
	BlobBytes uint64
}

// LevelStats describes one level of tables.
type LevelStats struct{ Tables, Bytes int64 }

type readCounts struct {
	calls, bytes atomic.Uint64
	nanoseconds  atomic.Int64
}

func (c *readCounts) note(bytes int, took time.Duration) {
	c.calls.Add(1)
	c.bytes.Add(uint64(bytes))
	c.nanoseconds.Add(int64(took))
}

// Stats returns figures that are at most a few seconds old. Asking Pebble for newer ones would wait for a disk that hangs.
func (e *Engine) Stats() Stats {
	m, reads := cmp.Or(e.upkeep.measured.Load(), &pebble.Metrics{}), &e.upkeep.reads
	garbage, _ := e.upkeep.measureGarbage(m)
	s := Stats{
		Reads: reads.calls.Load(), ReadBytes: reads.bytes.Load(), ReadTime: time.Duration(reads.nanoseconds.Load()),
		CacheHits: m.BlockCache.Hits, CacheMisses: m.BlockCache.Misses, CacheBytes: m.BlockCache.Size,
		Compactions: m.Compact.Count, CompactionDebt: m.Compact.EstimatedDebt, GarbageBytes: uint64(garbage),
		Sublevels: int(m.Levels[0].Sublevels), BlobBytes: m.BlobFiles.LiveSize,
	}
	for i, l := range m.Levels {
		s.Levels[i] = LevelStats{l.TablesCount, l.TablesSize}
		s.FlushedBytes += l.TableBytesFlushed + l.BlobBytesFlushed
		s.IngestedBytes += l.TableBytesIngested
		s.CompactedBytes += l.TableBytesCompacted + l.BlobBytesCompacted
		s.CompactionReadBytes += l.TableBytesRead
	}
	return s
}
