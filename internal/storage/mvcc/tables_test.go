package mvcc

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// countingFS counts the tables that are open for reading.
type countingFS struct {
	vfs.FS
	open *atomic.Int64
}

type countedFile struct {
	vfs.File
	open *atomic.Int64
}

func (fs countingFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, opts...)
	if err != nil || !IsDataFile(name) {
		return file, err
	}
	fs.open.Add(1)
	return countedFile{file, fs.open}, nil
}

func (f countedFile) Close() error {
	f.open.Add(-1)
	return f.File.Close()
}

// manyTables returns an engine that has been opened on so many tables, and a check of a random key.
func manyTables(t testing.TB, o Options, tables, keysEach int) (f *fixture, get func()) {
	engine, err := Open(o)
	f = &fixture{t: t, engine: engine}
	f.must(err)
	key := func(n int) []byte { return fmt.Appendf(nil, "invoice/%024d", n) }
	var paths []string
	for table := range tables {
		paths = append(paths, o.FS.PathJoin(o.Dir, fmt.Sprint("new-", table)))
		file, err := o.FS.Create(paths[table], vfs.WriteCategoryUnspecified)
		f.must(err)
		w := sstable.NewWriter(objstorageprovider.NewFileWritable(file), engine.pebble.MakeWriterOptions(6, engine.db.TableFormat()))
		for n := table * keysEach; n < (table+1)*keysEach; n++ {
			v := Stored{Exists: true, Value: key(n)}
			f.must(w.Set(appendSuffix(appendPrefix(nil, regionUser, key(n)), 1), append(v.appendHeader(nil), v.Value...)))
		}
		f.must(w.Close())
	}
	f.must(engine.db.Ingest(t.Context(), paths))
	f.must(engine.Close())
	f.engine, err = Open(o)
	f.must(err)
	t.Cleanup(func() { f.must(f.engine.Close()) })
	return f, func() {
		k := string(key(rand.IntN(tables * keysEach)))
		f.want(k, latest, k+"@1")
	}
}

func TestOpenTablesStayWithinTheirShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fs := countingFS{vfs.NewMem(), new(atomic.Int64)}
		_, get := manyTables(t, Options{FS: fs, Dir: "data", OpenTables: 100}, 400, 3)
		for range 2000 {
			get()
		}
		synctest.Wait() // Pebble closes them in the background
		if open := fs.open.Load(); open > 100 {
			t.Fatalf("%d tables are open", open)
		}
	})
}

// BenchmarkManyTables reads at random from 30,000 tables, which is 465 GB of a small node's.
func BenchmarkManyTables(b *testing.B) {
	for _, allowed := range []int{256, 10_000} {
		b.Run(fmt.Sprint(allowed), func(b *testing.B) {
			fs := countingFS{vfs.Default, new(atomic.Int64)}
			_, get := manyTables(b, Options{FS: fs, Dir: b.TempDir(), Memory: 360 << 20, OpenTables: allowed}, 30_000, 3)
			for range 60_000 {
				get()
			}
			for b.Loop() {
				get()
			}
			var memory runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&memory)
			b.ReportMetric(float64(fs.open.Load()), "open")
			b.ReportMetric(float64(memory.HeapAlloc)/(1<<20), "heap-MiB")
		})
	}
}
