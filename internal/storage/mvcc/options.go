package mvcc

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"runtime"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/budget"
	"github.com/ebbkv/ebb/internal/base/descriptors"
)

// Options configures an Engine.
type Options struct {
	FS  vfs.FS
	Dir string
	// Memory is the budget for the block cache and the memtables together. It is used only as needed.
	Memory int64
	// OpenTables bounds the descriptors that are kept for reading tables. The default is the process's share.
	OpenTables int
	Logger     *slog.Logger
	// ManualFlush is for the simulator: the engine flushes and compacts only inside the calls that say so.
	ManualFlush bool
	// Budget, if set, paces flushes and compactions, and is told how far behind they are.
	Budget *budget.Budget
	// MustExist refuses to make a new engine.
	MustExist bool
	// Fatal, if set, is told that a file is damaged, or that what is on disk is no longer known.
	Fatal func(error)
	Tuning

	blobAge time.Duration // for tests, which cannot wait a minute
}

// Tuning is the options that come from a node's command line.
type Tuning struct {
	// Zstd compresses the last level harder. Tables of JSON are then about a third smaller, but a cold get or a scan takes about twice
	// the CPU, so it is off by default. Turn it on where disks fill before cores do. See journal/deep-data.md.
	Zstd bool
	// ReadDelay is added to each read of a file, so that a benchmark has a slow disk whatever the kernel has cached.
	ReadDelay time.Duration
	// WriteRate, if set, is the bytes a second that all of a node's files may take. It too is for benchmarks.
	WriteRate int64
	// SmallChunks lets a benchmark that writes quickly have the index of a range that is written slowly.
	SmallChunks bool
}

const (
	minMemory = 16 << 20
	// An open table takes about 1.5 KiB outside the block cache, which has its index and its filter.
	memoryPerOpenTable = 8 << 10
	// largeValue is the size from which a value goes in a blob file.
	largeValue = 512 << 10
	// Writers are held back at the soft limits. Pebble itself, which would block the caller of
	// Batch.Commit, stops only at twice the memtables and never for level 0.
	softMemtables = 3
	softSublevels = 24
	// minBacklog keeps a few of the largest transactions from stopping an engine whose memtables are small.
	minBacklog = 80 << 20
)

func (o Options) withDefaults() Options {
	if o.FS == nil {
		o.FS = vfs.Default
	}
	if o.Logger == nil {
		o.Logger = slog.New(slog.DiscardHandler)
	}
	if o.Fatal == nil {
		o.Fatal = func(err error) { o.Logger.Error("storage", "error", err) }
	}
	o.Memory = max(o.Memory, minMemory)
	o.OpenTables = min(cmp.Or(o.OpenTables, descriptors.OfProcess().Tables), int(o.Memory/memoryPerOpenTable))
	return o
}

// pebble returns the settings that journal/storage-tuning.md measures. The format is named rather
// than "newest", so that upgrading the library does not change what is on disk.
func (o Options) pebble(files vfs.FS, u *upkeep) *pebble.Options {
	// Large memtables make a level 0 that holds more for its depth, but the smallest nodes have no room for them.
	memtable := min(max(o.Memory/8, o.Memory/4-8<<20), 64<<20)
	compactions := max(1, min(runtime.GOMAXPROCS(0)/2, int(o.Memory>>25), 4))
	p := &pebble.Options{
		FS:                          bufferedFS{files, u},
		Logger:                      logger{o.Logger, o.Fatal},
		ErrorIfNotExists:            o.MustExist,
		Comparer:                    comparer,
		FormatMajorVersion:          pebble.FormatValueSeparation,
		MaxManifestFileSize:         maxManifest,
		DisableWAL:                  true,
		BlockPropertyCollectors:     []func() pebble.BlockPropertyCollector{newTimeCollector},
		CacheSize:                   o.Memory * usableMemory / 100,
		MemTableSize:                uint64(memtable),
		MemTableStopWritesThreshold: int(max(2*softMemtables, minBacklog/memtable)),
		L0CompactionThreshold:       8, // Pebble counts each sublevel as two
		L0StopWritesThreshold:       math.MaxInt32,
		LBaseMaxBytes:               4 * memtable,
		TargetByteDeletionRate:      deletionRate,
		MaxOpenFiles:                o.OpenTables,
	}
	p.CompactionConcurrencyRange = func() (int, int) {
		if u.narrow.singly.Load() {
			return 1, 1
		}
		return 1, compactions
	}
	// A table's writer keeps every old version's value until the table ends, in buffers of twice the size.
	// So the tables of the compactions and of one flush take at most about half as much again as Memory.
	largest := max(4<<20, o.Memory/4/int64(compactions+1))
	// A table can reach twice its target, and a full disk must have room to rewrite one. So they are small
	// in all the levels that a node can have while its reserve is still the least.
	for level, mib := range [len(p.TargetFileSizes)]int64{8, 16, 32, 32, 32, 128, 256} {
		p.TargetFileSizes[level] = min(mib<<20, largest)
	}
	// The levels above the last hold the deletions on their way down, so their share bounds the garbage.
	p.Experimental.LevelMultiplier = 8
	p.Levels[0] = pebble.LevelOptions{
		BlockSize:      16 << 10,
		IndexBlockSize: 16 << 10, // most cold reads load one, once the indexes outgrow the cache
		FilterPolicy:   bloom.FilterPolicy(10),
		Compression:    func() *sstable.CompressionProfile { return sstable.MinLZCompression },
	}
	if o.Zstd {
		p.Levels[len(p.Levels)-1].Compression = func() *sstable.CompressionProfile { return sstable.ZstdCompression }
	}
	// An ingestion that is queued like a memtable is durable only through the write-ahead log.
	p.Experimental.DisableIngestAsFlushable = func() bool { return true }
	// In a table a large value is a block of its own, and every iterator and compaction holds a block of each
	// table that it passes. Apart, it is read only by whoever wants it.
	p.Experimental.ValueSeparationPolicy = func() pebble.ValueSeparationPolicy {
		return pebble.ValueSeparationPolicy{
			Enabled: true, MinimumSize: largeValue, MaxBlobReferenceDepth: 100, RewriteMinimumAge: cmp.Or(o.blobAge, blobAge), TargetGarbageRatio: u.blobGarbageRatio(),
		}
	}
	// Tables are read ahead in read_runs.go. The kernel would take up to 16 MB at a time, with every get waiting behind that.
	p.Local.ReadaheadConfig = objstorageprovider.NewReadaheadConfig()
	p.Local.ReadaheadConfig.Set(objstorageprovider.NoReadahead, objstorageprovider.NoReadahead)
	u.runs.size = int(min(o.Memory/32/runBuffers, largestRunBuffer))
	p.Experimental.SpanPolicyFunc = u.tableEnd
	if o.ManualFlush {
		p.FS, p.TargetByteDeletionRate = files, 0
		// Memtables start small and double; Pebble flushes by itself only at half of this.
		p.MemTableSize = 1 << 30
		p.DisableAutomaticCompactions = true
		p.DisableTableStats = true
		p.Experimental.FileCacheShards = 1
		p.MaxOpenFiles = 100
	}
	return p
}

// endOfKind ends a table where the users' keys begin, where they end, and where the staged versions and the postings begin.
// Every flush has records in it, and a
// table that reached from them to its first user key would overlap all the keys between.
func endOfKind(start []byte) (end []byte) {
	if users, _ := User.bounds(nil); compare(start, users) < 0 {
		end = users
	} else if receipts, _ := receiptBounds(nil); compare(start, receipts) < 0 {
		end = receipts
	} else if staged, _ := regionBounds(regionStaged, nil); compare(start, staged) < 0 {
		end = staged
	} else if postings, _ := regionBounds(regionPostings, nil); compare(start, postings) < 0 {
		end = postings
	}
	return end
}

// logger passes Pebble's messages on.
type logger struct {
	log   *slog.Logger
	fatal func(error)
}

func (l logger) Infof(format string, args ...any) {
	l.log.Debug("storage", "detail", fmt.Sprintf(format, args...))
}

func (l logger) Errorf(format string, args ...any) {
	l.log.Error("storage", "detail", fmt.Sprintf(format, args...))
}

// Fatalf must not return: Pebble calls it when it no longer knows what is on disk.
func (l logger) Fatalf(format string, args ...any) {
	err := errors.New("storage failed: " + fmt.Sprintf(format, args...))
	l.fatal(err)
	panic(err)
}
