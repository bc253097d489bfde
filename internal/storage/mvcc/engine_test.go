package mvcc

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func (f *fixture) wantRecords(want map[uint64][]Record) {
	f.t.Helper()
	got, err := f.engine.Records()
	f.must(err)
	if !reflect.DeepEqual(got, want) {
		f.t.Errorf("records are %v, want %v", got, want)
	}
}

func TestCrashKeepsWhatWasFlushed(t *testing.T) {
	f := newFixture(t)
	f.put("k", 10, "flushed", "")
	f.commit(func(b *Batch) { b.SetRecord(2, "applied", []byte("10")) })
	f.must(f.engine.Flush())
	f.put("k", 20, "lost", "")
	f.commit(func(b *Batch) { b.SetRecord(2, "applied", []byte("20")) })
	after := f.crashed()
	after.want("k", latest, "flushed@10")
	after.wantRecords(map[uint64][]Record{2: {{"applied", []byte("10")}}})
}

func TestCloseKeepsEverythingOnARealDisk(t *testing.T) {
	options := Options{Dir: t.TempDir()}
	for round := range int64(2) {
		engine, err := Open(options)
		f := &fixture{t: t, engine: engine}
		f.must(err)
		f.fill("k", 3000, round+1, 300)
		if stored := f.stored(); stored != 3000*int(round+1) {
			t.Errorf("round %d has %d versions", round, stored)
		}
		f.must(engine.Close())
	}
}

func TestCorruptTableGivesAnErrorAndNoAnswer(t *testing.T) {
	options := Options{Dir: t.TempDir()}
	engine, err := Open(options)
	f := &fixture{t: t, engine: engine}
	f.must(err)
	f.put("k", 10, "the true value", "")
	f.must(engine.Close())

	tables, err := filepath.Glob(filepath.Join(options.Dir, "*.sst"))
	f.must(err)
	for _, path := range tables {
		data, err := os.ReadFile(path)
		f.must(err)
		f.must(os.WriteFile(path, bytes.ReplaceAll(data, []byte("true"), []byte("fake")), 0o600))
	}
	f.engine, err = Open(options)
	f.must(err)
	f.read(func(r *Reader) {
		if live, err := r.LiveKeys(keys.All(), 10); err == nil {
			t.Errorf("scanned %q", live)
		}
		if v, err := r.Get([]byte("k"), latest); err == nil {
			t.Errorf("read %v", v)
		}
	})
	f.must(f.engine.Close())
}

func TestOtherDiskFormatIsRefused(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Dir: "data"}
	engine, err := Open(options)
	f := &fixture{t: t, engine: engine}
	f.must(err)
	f.must(engine.db.Set(formatKey, []byte("3"), pebble.NoSync))
	f.put("k", 1, "v", "")
	f.must(engine.Close())
	if _, err := Open(options); !errors.Is(err, pb.ErrUnknown) || !strings.Contains(err.Error(), `disk format "3"`) {
		t.Errorf("got %v", err)
	}
}

func TestClearRemovesOneReplica(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a", "b", "b\x00", "c"} {
		f.put(key, 10, "v", "")
	}
	f.commit(func(b *Batch) {
		for _, id := range []uint64{2, 3, 4, math.MaxUint64} {
			b.SetRecord(id, "b", []byte("2"))
			b.SetRecord(id, "", []byte("1"))
		}
		b.DeleteRecord(4, "b")
		b.Clear(3, User, &pb.Span{Start: []byte("b"), End: []byte("c")})
		b.Clear(math.MaxUint64, Meta, keys.All())
	})
	f.wantRecords(map[uint64][]Record{2: {{"", []byte("1")}, {"b", []byte("2")}}, 4: {{"", []byte("1")}}})
	for key, want := range map[string]string{"a": "v@10", "b": "never", "b\x00": "never", "c": "v@10"} {
		f.want(key, latest, want)
	}
}

func TestReaderKeepsItsView(t *testing.T) {
	f := newFixture(t)
	f.put("k", 10, "v", "")
	f.read(func(r *Reader) {
		f.commit(func(b *Batch) { b.Clear(2, User, keys.All()) })
		f.put("l", 10, "v", "")
		f.must(f.engine.compactAll())
		if live, err := r.LiveKeys(keys.All(), 10); err != nil || fmt.Sprintf("%s", live) != "[k]" {
			t.Errorf("got %q, %v", live, err)
		}
	})
}

func TestFindRequests(t *testing.T) {
	f := newFixture(t)
	f.commit(func(b *Batch) {
		for i := range uint64(20) {
			b.Write(User, []byte("k"), int64(10+i), Stored{Exists: i%2 == 0, Client: 7, Sequence: i})
		}
	})
	f.rewind(40, 5, "")
	f.read(func(r *Reader) {
		for _, c := range []struct {
			after            int64
			client, sequence uint64
			want             int64
		}{{0, 7, 0, 10}, {12, 7, 3, 13}, {13, 7, 3, 0}, {0, 8, 3, 0}, {0, 7, 19, 29}} {
			sought := Request{c.client, c.sequence}
			found := map[Request]int64{sought: 0}
			err := r.FindRequests([]byte("k"), c.after, found)
			if at := found[sought]; at != c.want || err != nil {
				t.Errorf("%+v: got %d, %v", c, at, err)
			}
		}
	})
}

func TestSpanReadsStopAtTheirLimits(t *testing.T) {
	f := newFixture(t)
	f.fill("k", 1000, 10, 0)
	f.read(func(r *Reader) {
		_, sinceErr := r.ChangedSince(keys.All(), 10, 900)
		_, liveErr := r.LiveKeys(keys.All(), 999)
		if !pb.Is(sinceErr, pb.Code_LIMIT) || !pb.Is(liveErr, pb.Code_LIMIT) {
			t.Errorf("past the limits: %v, %v", sinceErr, liveErr)
		}
		_, sinceErr = r.ChangedSince(keys.All(), 10, 1000)
		_, liveErr = r.LiveKeys(keys.All(), 1000)
		if sinceErr != nil || liveErr != nil {
			t.Errorf("at the limits: %v, %v", sinceErr, liveErr)
		}
	})
}

func TestSplitKey(t *testing.T) {
	split := func(f *fixture) (key string, share float64) {
		f.read(func(r *Reader) {
			k, left, total, err := r.SplitKey(0)
			f.must(err)
			key, share = string(k), float64(left)/float64(total)
		})
		return key, share
	}
	f := newFixture(t)
	for at := range int64(100) {
		f.put("m", at+1, strings.Repeat("v", 50_000), "")
	}
	if key, _ := split(f); key != "" {
		t.Errorf("one key splits at %q", key)
	}
	f.fill("a", 20_000, 1, 0)
	if key, _ := split(f); key != "m" {
		t.Errorf("a huge last key is cut off at %q", key)
	}
	f.fill("z", 30_000, 1, 0)
	if key, _ := split(f); key != "z000000" {
		t.Errorf("a huge middle key is cut off at %q", key)
	}
	f.fill("z", 30_000, 2, 500)
	if key, share := split(f); key[0] != 'z' || math.Abs(share-0.5) > 0.01 {
		t.Errorf("%q leaves %.3f on the left", key, share)
	}
}

// The work of a read is counted here; BenchmarkMillionVersions in package query times it.
func TestLongHistoryDoesNotSlowAScan(t *testing.T) {
	f := newFixture(t)
	f.fill("k", 10, 1, 0)
	f.commit(func(b *Batch) {
		for at := range int64(20_000) {
			b.Write(User, []byte("k000005"), at+2, Stored{Exists: true})
		}
	})
	f.must(f.engine.Flush())
	f.read(func(r *Reader) {
		for _, w := range []Walk{{UpTo: latest}, {UpTo: 1}, {UpTo: latest, Reverse: true}, {UpTo: 10_000, Reverse: true}} {
			var visited int
			var points uint64
			w.Spans, w.Budget = []*pb.Span{keys.All()}, math.MaxInt
			_, err := r.Each(w, func(c *Cursor) bool {
				visited, points = visited+1, c.it.Stats().InternalStats.PointCount
				return true
			})
			if err != nil || visited != 10 || points > 100 {
				t.Errorf("%+v: %d keys took %d steps, %v", w, visited, points, err)
			}
		}
	})
}

func TestAScanOfThePastSkipsNewerBlocks(t *testing.T) {
	const count = 2000
	f := newFixture(t)
	for at := range int64(3) {
		f.fill("k", count, at+1, 100)
		f.must(f.engine.Flush())
	}
	scan := func() (steps uint64, sieving bool) {
		f.read(func(r *Reader) {
			visited := 0
			_, err := r.Each(Walk{Spans: []*pb.Span{keys.All()}, UpTo: 1, Budget: math.MaxInt}, func(c *Cursor) bool {
				if want := fmt.Sprintf("k%06d", visited); string(c.Key()) != want || c.Newest().At != 1 {
					t.Fatalf("found %s at %d, want %s at 1", c.Key(), c.Newest().At, want)
				}
				visited, steps, sieving = visited+1, c.it.Stats().InternalStats.PointCount, c.sieving
				return true
			})
			if err != nil || visited != count {
				t.Fatalf("visited %d keys: %v", visited, err)
			}
		})
		return steps, sieving
	}
	if steps, _ := scan(); steps > count*11/10 {
		t.Errorf("%d keys took %d steps", count, steps)
	}
	// No block holds these yet, so each key needs a seek.
	for at := range int64(maxSteps + 1) {
		f.fill("k", count, at+4, 0)
	}
	if _, sieving := scan(); sieving {
		t.Error("a scan that seeks for every key went on sieving")
	}
}

func TestPressureRisesWhenFlushesStall(t *testing.T) {
	stalled := make(chan struct{})
	engine, err := Open(Options{FS: stallingFS{vfs.NewMem(), stalled}, Dir: "data"})
	f := &fixture{t: t, engine: engine}
	f.must(err)
	// If Pebble stopped writes first, this would hang.
	for at := int64(1); engine.Pressure() < 1; at++ {
		f.fill("k", 100, at, 1000)
		engine.upkeep.measure()
	}
	close(stalled)
	f.must(engine.Flush())
	engine.upkeep.measure()
	if engine.Pressure() >= 1 || engine.DiskBytes() == 0 {
		t.Errorf("after a flush, pressure is %f with %d bytes on disk", engine.Pressure(), engine.DiskBytes())
	}
	f.must(engine.Close())
}

func TestFlushesWaitWhileLevelZeroIsCrowded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		engine, err := Open(Options{FS: uncompactedFS{vfs.NewMem()}, Dir: "data"})
		f := &fixture{t: t, engine: engine}
		f.must(err)
		for at := int64(1); at <= crowdedSublevels+1; at++ {
			f.fill("k", 10, at, 10)
			began := time.Now()
			f.must(engine.Flush())
			if waited := time.Since(began); waited >= flushPatience != (at > crowdedSublevels) {
				t.Errorf("flush %d took %v", at, waited)
			}
		}
		engine.StopWaiting()
		f.must(engine.Close())
	})
}

// uncompactedFS lets no compaction succeed.
type uncompactedFS struct{ vfs.FS }

func (fs uncompactedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == "pebble-compaction" {
		time.Sleep(flushGap)
		return nil, errors.New("no compactions today")
	}
	return fs.FS.Create(name, category)
}

// stallingFS creates no table until its channel is closed.
type stallingFS struct {
	vfs.FS
	stalled chan struct{}
}

func (fs stallingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") {
		<-fs.stalled
	}
	return fs.FS.Create(name, category)
}

// BenchmarkOpenForSimulation is the cost that each simulated restart pays.
func BenchmarkOpenForSimulation(b *testing.B) {
	for b.Loop() {
		engine, err := Open(Options{FS: vfs.NewMem(), Dir: "data", ManualFlush: true})
		f := &fixture{t: b, engine: engine}
		f.must(err)
		f.put("k", 1, "v", "")
		f.must(engine.Close())
	}
}
