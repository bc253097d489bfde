package query_test

import (
	"errors"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/harness/allocs"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
	"github.com/ebbkv/ebb/internal/storage/query"
)

// Each key's versions are stamped 10, 20 and so on, and each rewind goes back to just after the first.
func TestOldWritesThatAValueRestsOnAreFoundOrDoubted(t *testing.T) {
	put := func(tag string) mvcc.Stored { return mvcc.Stored{Exists: true, Value: []byte("1"), Tag: tag, Count: 1} }
	add := func(tag string) mvcc.Stored {
		return mvcc.Stored{Exists: true, Value: []byte("1"), Added: true, Tag: tag, Count: 1}
	}
	rewind := mvcc.Stored{Exists: true, Value: []byte("1"), Tag: pb.RewindTag(1), RewoundTo: 15}
	busyDay := slices.Repeat([]mvcc.Stored{add("good")}, 100_000)
	for _, c := range []struct {
		name           string
		versions       []mvcc.Stored
		threshold      int64
		found, doubted uint64
	}{
		{"in force", []mvcc.Stored{put("bad")}, 15, 1, 0},
		{"replaced", []mvcc.Stored{put("bad"), put("good")}, 15, 0, 0},
		{"added to", []mvcc.Stored{put("bad"), add("good")}, 15, 1, 0},
		{"added to long ago", []mvcc.Stored{put("bad"), add("good")}, 25, 0, 1},
		{"added to, and replaced", []mvcc.Stored{put("bad"), add("good"), put("good")}, 25, 0, 0},
		{"twice in one sum", []mvcc.Stored{add("bad"), add("bad"), add("good")}, 5, 1, 0},
		{"restored", []mvcc.Stored{put("bad"), put("good"), rewind}, 25, 1, 0},
		{"restored long ago", []mvcc.Stored{put("bad"), put("good"), rewind}, 35, 0, 1},
		{"taken back", []mvcc.Stored{put("good"), add("bad"), rewind}, 25, 0, 0},
		{"restored, and added to", []mvcc.Stored{put("bad"), put("good"), rewind, add("good")}, 25, 1, 0},
		{"added to all day", slices.Concat([]mvcc.Stored{put("bad")}, busyDay), 15, 1, 0},
		{"restored, and added to all day", slices.Concat([]mvcc.Stored{put("bad"), put("good"), rewind}, busyDay), 25, 1, 0},
		{"added to all day, and restored", slices.Concat([]mvcc.Stored{put("good")}, busyDay, []mvcc.Stored{rewind}), 15, 0, 1},
		{"new, added to all day, and restored", slices.Concat(busyDay, []mvcc.Stored{rewind}), 5, 0, 1},
	} {
		engine, err := mvcc.Open(mvcc.Options{Dir: t.TempDir(), Memory: 64 << 20})
		if err != nil {
			t.Fatal(err)
		}
		b := engine.NewBatch()
		for i, v := range c.versions {
			b.Write(mvcc.User, []byte("k"), int64(10*i+10), v)
		}
		committed, end := errors.Join(b.Commit(), engine.Flush()), int64(10*len(c.versions)+20)
		r, err := engine.NewReader(mvcc.View{Range: 2, Span: keys.All(), Threshold: c.threshold, Rewound: end})
		if err := errors.Join(committed, err); err != nil {
			t.Fatal(err)
		}
		var found, doubted uint64
		search := func() {
			for _, step := range [][2]int64{{15, 40}, {1, 15}} {
				q := &pb.ChosenQuery{From: end, Filter: &pb.Filter{Tags: []string{"bad"}, Until: step[1]}, HeldAfter: step[0]}
				page, err := query.Run(r, &pb.Page{Spans: []*pb.Span{keys.All()}, At: end + 10, Query: &pb.Page_Chosen{Chosen: q}}, query.NodeLimits)
				if err != nil {
					t.Fatal(err)
				}
				found, doubted = found+page.Count, doubted+page.Unattributed
			}
		}
		// Under the race detector, Pebble checks itself by having one in ten of its iterators copy every row.
		if took := allocs.Of(search, "/invalidating.(*iter).update").Allocated; took > 20<<20 {
			t.Errorf("%s: it took %d MiB", c.name, took>>20)
		}
		if err := errors.Join(r.Close(), engine.Close()); err != nil || found != c.found || doubted != c.doubted {
			t.Errorf("%s: %d found and %d doubted, %v", c.name, found, doubted, err)
		}
	}
}

// The key is put at 10 and 20, and rewound to 15 after the search's own time.
func TestOldWritesCountAsALaterRewindHasSwitchedThem(t *testing.T) {
	engine, err := mvcc.Open(mvcc.Options{Dir: t.TempDir(), Memory: 64 << 20})
	if err != nil {
		t.Fatal(err)
	}
	b := engine.NewBatch()
	b.Write(mvcc.User, []byte("k"), 10, mvcc.Stored{Exists: true, Tag: "restored", Count: 1})
	b.Write(mvcc.User, []byte("k"), 20, mvcc.Stored{Exists: true, Tag: "undone", Count: 1})
	b.Write(mvcc.User, []byte("k"), 30, mvcc.Stored{Exists: true, Tag: pb.RewindTag(1), RewoundTo: 15})
	committed := b.Commit()
	r, err := engine.NewReader(mvcc.View{Range: 2, Span: keys.All(), Threshold: 5, Rewound: 30})
	if err := errors.Join(committed, err); err != nil {
		t.Fatal(err)
	}
	for tag, want := range map[string]uint64{"restored": 1, "undone": 0} {
		q := &pb.ChosenQuery{From: 25, Filter: &pb.Filter{Tags: []string{tag}, Until: 25}, HeldAfter: 1}
		page, err := query.Run(r, &pb.Page{Spans: []*pb.Span{keys.All()}, At: 40, Query: &pb.Page_Chosen{Chosen: q}}, query.NodeLimits)
		if err != nil || page.Count != want {
			t.Errorf("the search for %q gave %v, %v", tag, page, err)
		}
	}
	if err := errors.Join(r.Close(), engine.Close()); err != nil {
		t.Error(err)
	}
}
