package mvcc

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestCollectionStopsAtAnUnsettledMarker(t *testing.T) {
	f := newFixture(t)
	f.put("k", 5, "older", "")
	f.put("k", 10, "old", "")
	f.put("k", 20, "new", "")
	f.rewind(40, 15, "")
	f.view.Threshold = 50
	if f.collect(0, 50, 100, func() {}); f.stored() != 2 {
		t.Errorf("%d versions are left beneath the marker", f.stored())
	}
	f.throughSettling(func() { f.want("k", 50, "old@40 rewind:40") })
	f.collect(15, 50, 100, func() {})
	f.want("k", 50, "old@40 rewind:40")
	if stored := f.stored(); stored != 1 {
		t.Errorf("%d versions are left", stored)
	}
}

func TestAMarkerHoldsOnlyTheKeysThatItShows(t *testing.T) {
	f := newFixture(t)
	for _, key := range []string{"a/deleted", "a/overwritten", "a/rewound", "b"} {
		f.put(key, 10, "old", "")
		f.put(key, 20, "new", "")
	}
	f.view.Markers = []*pb.Marker{{Spans: []*pb.Span{keys.Prefix([]byte("a/"))}, At: 30, To: 15, Job: 30}}
	f.put("a/deleted", 40, gone, "")
	f.put("a/overwritten", 40, "newest", "")
	f.put("b", 40, gone, "")
	f.view.Threshold = 50
	check := func() {
		f.want("a/deleted", 50, "never")
		f.want("a/overwritten", 50, "newest@40")
		f.want("a/rewound", 50, "old@30 rewind:30")
		f.want("b", 50, "never")
	}
	if f.collect(0, 50, 1, check); f.stored() != 3 {
		t.Errorf("%d versions are left", f.stored())
	}
	f.throughSettling(check)
}

func TestTombstoneAtTheThresholdReadsAsNeverWritten(t *testing.T) {
	f := newFixture(t)
	f.put("deleted", 10, "v", "")
	f.put("deleted", 30, gone, "tag")
	f.put("rewound", 10, "v", "")
	f.view.Markers = []*pb.Marker{{Spans: []*pb.Span{keys.Prefix([]byte("r"))}, At: 30, To: 5}}
	f.view.Threshold = 29
	f.want("deleted", latest, "(gone)@30 tag")
	f.view.Threshold = 30
	check := func() {
		f.want("deleted", latest, "never")
		f.want("rewound", latest, "never")
	}
	f.throughSettling(check)
	f.collect(0, 30, 1, check)
	if stored := f.stored(); stored != 0 {
		t.Errorf("%d versions are left", stored)
	}
}

// Whether a marker makes a version depends on a tombstone that readers no longer see.
func TestMarkerSeesTombstonesBelowTheThreshold(t *testing.T) {
	f := newFixture(t)
	f.put("k", 10, "v", "")
	f.put("k", 20, gone, "")
	f.rewind(40, 15, "")
	f.view.Threshold = 30
	f.throughSettling(func() {
		f.want("k", 35, "never")
		f.want("k", 40, "v@40 rewind:40")
	})
}

func TestDroppingATombstoneNeverUncoversOlderVersions(t *testing.T) {
	for _, budget := range []int{1, 50, 4 * longRun} {
		f := newFixture(t)
		for at := range int64(700) {
			f.put("k", at+1, "v", "")
		}
		f.put("k", 3000, gone, "")
		f.put("k", 4000, "again", "")
		f.put("l", 1, "next", "")
		f.view.Threshold = 3000
		steps := f.collect(0, 3000, budget, func() { f.want("k", 3500, "never") })
		f.want("k", latest, "again@4000")
		if stored := f.stored(); stored != 2 || steps < 700/(budget+1) {
			t.Errorf("budget %d: %d steps left %d versions", budget, steps, stored)
		}
	}
}

func TestReadsBelowTheThresholdAreRefused(t *testing.T) {
	f := newFixture(t)
	f.view.Threshold = 30
	f.read(func(r *Reader) {
		_, getErr := r.Get([]byte("k"), 29)
		_, sinceErr := r.ChangedSince(keys.All(), 29, 100)
		for _, err := range []error{getErr, sinceErr} {
			if !pb.Is(err, pb.Code_TOO_OLD) || pb.AsError(err).Earliest != 30 {
				t.Errorf("got %v", err)
			}
		}
		if _, _, err := r.Collect(nil, 0, 31, 100); err == nil {
			t.Error("collected past the threshold")
		}
	})
}

func TestCollectionWorkFollowsTheGarbage(t *testing.T) {
	f := newFixture(t)
	f.fill("k", 50_000, 10, 100)
	f.must(f.engine.Flush())
	for i := range 5 {
		f.put(fmt.Sprintf("k%06d", 10_000*i+5000), 20, "new", "")
	}
	f.must(f.engine.Flush())
	f.view.Threshold = 20
	if steps := f.collect(10, 20, 1000, func() {}); steps != 1 || f.stored() != 50_000 {
		t.Errorf("%d steps of 1,000 left %d versions", steps, f.stored())
	}
}

func TestSpaceComesBackWithoutFurtherWrites(t *testing.T) {
	for name, remove := range map[string]func(*fixture){
		"collected": func(f *fixture) { f.collect(0, 20, 5000, func() {}) },
		"cleared":   func(f *fixture) { f.commit(func(b *Batch) { b.Clear(2, User, keys.All()) }) },
	} {
		engine, err := Open(Options{FS: vfs.NewMem(), Dir: "data", Memory: 512 << 20})
		f := &fixture{t: t, engine: engine, view: View{Threshold: 20}}
		f.must(err)
		f.fill("k", 5000, 10, 2000)
		f.fill("k", 5000, 20, 0)
		f.must(engine.compactAll())
		before := engine.db.Metrics().Total().TablesSize
		remove(f)
		f.reclaim(func() bool { return engine.db.Metrics().Total().TablesSize <= before/20 })
		if after := engine.db.Metrics().Total().TablesSize; before < 10e6 || after > before/20 {
			t.Errorf("%s: tables went from %d to %d bytes", name, before, after)
		}
		f.must(engine.Close())
	}
}

// A snapshot may need history that the replica before it did not.
func TestEditsAreVoidOnceTheirKeysAreReplaced(t *testing.T) {
	for span, want := range map[*pb.Span]error{keys.Prefix([]byte("k")): ErrReplaced, keys.Prefix([]byte("z")): nil} {
		f := newFixture(t)
		f.fill("k", 100, 10, 1)
		f.fill("k", 100, 20, 1)
		f.view = View{Span: keys.Prefix([]byte("k")), Threshold: 20}
		f.read(func(r *Reader) {
			edits, _, err := r.Collect(nil, 0, 20, 100)
			f.must(err)
			f.commit(func(b *Batch) { b.Clear(2, User, span) })
			f.fill("k", 100, 10, 1)
			before := f.stored()
			if err := r.Store(edits); !edits.Standalone() || !errors.Is(err, want) || f.stored() < before != (want == nil) {
				t.Errorf("%s was replaced, and storing took %d versions to %d: %v", keys.Format(span), before, f.stored(), err)
			}
		})
	}
}

// The deletions share a table that reaches over all the other data.
func TestSpaceOfTwoDistantSpansComesBack(t *testing.T) {
	engine, err := Open(Options{FS: vfs.NewMem(), Dir: "data", Memory: 64 << 20})
	f := &fixture{t: t, engine: engine}
	f.must(err)
	for _, prefix := range "abcdefghijklmnopqrstuvwxyz" {
		f.fill(string(prefix), 400, 10, 10_000)
	}
	f.must(engine.compactAll())
	size := func() int64 { return engine.db.Metrics().Total().TablesSize }
	before := size()
	f.commit(func(b *Batch) {
		b.Clear(2, User, keys.Prefix([]byte("b")))
		b.Clear(3, User, keys.Prefix([]byte("y")))
	})
	engine.SetRoom(0, true) // with room, a thirteenth is not worth rewriting the rest for
	if f.reclaim(func() bool { return size() < before-7e6 }); size() >= before-7e6 {
		t.Errorf("tables went from %d to %d bytes", before, size())
	}
	f.must(engine.Close())
}

// Collection stops within the key, and the fix is settled before it goes on.
func TestDeletionAboveAStagedVersionIsCollectedLast(t *testing.T) {
	f, key := newFixture(t), []byte("k")
	fix := &pb.StagedFix{Job: 1, Span: keys.Point(key), At: 20}
	for at := range int64(9) {
		f.put("k", 1+at, "old", "")
	}
	f.commit(func(b *Batch) {
		b.Stage(fix, AppendStaged(nil, key, &Stored{Exists: true, Value: []byte("fixed")}), nil)
	})
	f.put("k", 30, gone, "")
	f.view.Fixes, f.view.Threshold = []*pb.StagedFix{fix}, 40
	f.collect(0, 40, 1, func() {
		if f.view.Fixes != nil && f.stored() < 10 {
			f.pass(func(r *Reader, from []byte) (*Edits, []byte, error) { return r.SettleFix(fix, from, 1) }, func() {})
			f.view.Fixes = nil
		}
		f.want("k", 40, "never")
	})
	if f.collect(fix.At-1, 40, 1, func() {}); f.stored() != 0 {
		t.Errorf("%d versions are left", f.stored())
	}
}

func TestCollectionKeepsADeletedCountersNumber(t *testing.T) {
	f := newFixture(t)
	f.put("n", 10, "7", "")
	f.commit(func(b *Batch) { b.Write(User, []byte("n"), 20, Stored{Value: []byte("7")}) })
	f.view.Threshold = 50
	if f.collect(0, 50, 100, func() {}); f.stored() != 1 {
		t.Errorf("%d versions are left", f.stored())
	}
	f.read(func(r *Reader) {
		if v, err := r.Get([]byte("n"), 50); err != nil || v.Exists || string(v.Value) != "7" {
			t.Errorf("the counter reads as %v, %v", v, err)
		}
	})
}
