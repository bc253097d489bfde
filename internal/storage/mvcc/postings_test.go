package mvcc

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/secret"
)

const onStatus = "value.status"

func status(s string) string { return `{"status":"` + s + `"}` }

// buildPostings does what a node's keeper would for some replicas, and returns how many segments that took.
func (f *fixture) buildPostings(replicas ...*pb.Span) int {
	missing, worn, err := f.engine.postings.Plan([]Wanted{{onStatus, replicas}})
	f.must(err)
	for _, piece := range append(missing, worn...) {
		build, err := f.engine.postings.Begin(piece)
		for over := false; !over && err == nil; {
			over, err = build.Step(100, func() {})
		}
		f.must(err)
	}
	return len(missing) + len(worn)
}

// wantPostings compares the keys of the first segment's postings that a read as of a timestamp must try. It reports them all as stale.
func (f *fixture) wantPostings(asOf int64, want string) {
	f.t.Helper()
	got := "no segment"
	f.read(func(r *Reader) {
		if s, _ := r.Segment(onStatus, []byte("a")); s != nil {
			got = ""
			f.must(s.Each([]*pb.Span{{Start: []byte{0}, End: []byte{0xff}}}, false, asOf, func(p Posting) bool {
				if s.Stale(p); p.Until == 0 || p.Until > asOf {
					got += string(p.Key)
				}
				return true
			}))
		}
	})
	if got != want {
		f.t.Errorf("as of %d the postings are of %q, want %q", asOf, got, want)
	}
}

func (f *fixture) holdsPostings() bool { return f.engine.mayHold(regionBounds(regionPostings, nil)) }

func TestPostingsSurviveACrashOnlyIfTheyAreWhole(t *testing.T) {
	f := newFixture(t)
	f.put("a", 10, status("open"), "")
	f.put("b", 10, status("open"), "")
	build, err := f.engine.postings.Begin(Piece{onStatus, keys.All()})
	f.must(err)
	_, err = build.Step(1, func() {})
	f.must(err)
	f.must(f.engine.Flush())
	if halfway := f.crashed(); !f.holdsPostings() || halfway.holdsPostings() || halfway.engine.postings.any.Load() {
		t.Error("a segment that was half built is still there after a crash")
	}
	f.buildPostings(keys.All())
	f.must(f.engine.Flush())
	f = f.crashed()
	f.put("c", 20, status("open"), "") // before anybody has said which indexes are wanted
	f.wantPostings(20, "abc")
}

func TestStalePostingsAreMovedAndThenCollected(t *testing.T) {
	f := newFixture(t)
	f.buildPostings(keys.All())
	for at, s := range []string{"draft", "open", "paid"} {
		f.put("a", int64(10*at+10), status(s), "")
	}
	f.wantPostings(30, "aaa")
	f.must(f.engine.postings.Tidy(func() {}))
	f.wantPostings(30, "a")
	f.wantPostings(29, "aaa")
	f.view.Threshold = 30
	f.collect(0, 30, 100, func() {})
	if built := f.buildPostings(keys.All()) + f.buildPostings(keys.All()); built != 1 {
		t.Errorf("the segment was built again %d times", built)
	}
	f.wantPostings(0, "a")
	_, _, err := f.engine.postings.Plan(nil)
	if f.must(err); f.holdsPostings() || f.engine.postings.any.Load() {
		t.Error("a dropped index has left postings")
	}
}

func TestWriteDuringTidyingKeepsItsPosting(t *testing.T) {
	f := newFixture(t)
	f.buildPostings(keys.All())
	f.put("a", 10, status("open"), "")
	f.put("a", 20, status("paid"), "")
	f.wantPostings(20, "aa")
	f.must(f.engine.postings.Tidy(func() { f.put("a", 30, status("open"), "") }))
	f.wantPostings(30, "aa")
}

func TestTidyingSparesOnlyWhatAFixHasStaged(t *testing.T) {
	f := newFixture(t)
	f.buildPostings(keys.All())
	for at, s := range []string{"draft", "open", "paid"} {
		f.put("a", int64(10*at+10), status(s), "")
	}
	staged := AppendStaged(nil, []byte("a"), &Stored{Exists: true, Value: []byte(status("open"))})
	f.commit(func(b *Batch) { b.Stage(&pb.StagedFix{Job: 1, Span: keys.All()}, staged, nil) })
	f.wantPostings(30, "aaa")
	f.must(f.engine.postings.Tidy(func() {}))
	f.wantPostings(30, "aa")
}

func TestSplitKeepsPostingsUntilEachHalfHasItsOwn(t *testing.T) {
	f := newFixture(t)
	f.put("a", 10, status("open"), "")
	f.put("z", 10, status("open"), "")
	f.buildPostings(keys.All())
	halves := []*pb.Span{{End: []byte("m")}, {Start: []byte("m")}}
	if missing, worn, _ := f.engine.postings.Plan([]Wanted{{onStatus, halves}}); len(missing) != 0 || len(worn) != 2 {
		t.Errorf("after a split %v are missing, and %v are worn", missing, worn)
	}
	f.buildPostings(halves...)
	f.wantPostings(10, "a")
}

// A large snapshot's versions pass by the batches that would post them.
func TestNoSegmentOutlivesAnIngestion(t *testing.T) {
	from, to := newFixture(t), newFixture(t)
	from.fill("a", 100, 10, 30<<10)
	to.buildPostings(keys.All())
	in := to.receive(2, keys.All(), from.pieces(2, keys.All(), func() {}))
	if ingests, err := in.Prepare(); !ingests || err != nil {
		t.Fatal("the snapshot is not ingested: ", err)
	}
	if build, _ := to.engine.postings.Begin(Piece{onStatus, keys.All()}); build != nil {
		t.Error("a segment was begun just before an ingestion")
	}
	_, err := in.Commit(keys.All())
	to.must(err)
	to.wantPostings(10, "no segment")
	if built := to.buildPostings(keys.All()); built != 1 {
		t.Errorf("%d segments were built afterwards", built)
	}
}

func TestScrubReachesPostings(t *testing.T) {
	fs, sought := vfs.NewMem(), secret.New(rand.New(rand.NewPCG(1, 2)))
	f, _ := openFragile(t, fs, "data")
	defer func() { f.must(f.engine.Close()) }()
	f.put("m", 10, status(string(sought.Digits())), "")
	for i := range 20 {
		f.put(fmt.Sprint("z", i), 10, status("open"), "")
	}
	f.buildPostings(keys.All())
	f.must(f.engine.compactAll())
	var posted bool
	f.must(f.engine.walk(t.Context(), regionPostings, nil, func(key, _ []byte) error {
		posted = posted || bytes.Contains(key, sought.Digits())
		return nil
	}))
	erased := []*pb.Span{keys.Point([]byte("m"))}
	f.commit(func(b *Batch) { b.Erase(erased[0]) })
	gone, err := f.engine.Scrub(t.Context(), erased)
	f.must(err)
	f.await("the old files to go", func() bool {
		done, err := gone()
		f.must(err)
		return done
	})
	files, err := sought.Files(fs, "data")
	if f.must(err); !posted || len(files) > 0 {
		t.Errorf("the value was posted: %v, and is left in %v", posted, files)
	}
}

// Pebble keeps a manifest until its edits have named as many tables as there are.
func TestScrubOfManyTablesTakesFewFlushes(t *testing.T) {
	f, get := manyTables(t, Options{FS: vfs.NewMem(), Dir: "data", ManualFlush: true}, 600, 1)
	f.must(f.engine.db.Set(hadPostingsKey, nil, pebble.NoSync))
	old, err := pebble.Peek("data", f.engine.options.FS)
	f.must(err)
	_, err = f.engine.Scrub(t.Context(), []*pb.Span{keys.Point([]byte("m"))})
	f.must(err)
	get()
	_, err = f.engine.options.FS.Stat(old.ManifestFilename)
	if m := f.engine.db.Metrics(); err == nil || m.Flush.Count > 3 || m.Total().TablesCount > 603 {
		t.Errorf("after %d flushes there are %d tables, and the old manifest is left: %v", m.Flush.Count, m.Total().TablesCount, err == nil)
	}
}
