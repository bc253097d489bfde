package mvcc

import (
	"fmt"
	"math"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// The picture in the package comment.
func TestRewindIsNewHistory(t *testing.T) {
	f := newFixture(t)
	for i := range int64(4) {
		f.put("a", 10+10*i, fmt.Sprint("a", i+1), "")
	}
	f.put("b", 10, "b1", "")
	f.put("c", 30, "c1", "")
	f.put("d", 10, "d1", "")
	f.put("d", 30, gone, "")
	f.rewind(50, 25, "")
	f.put("b", 60, "b2", "")
	f.put("d", 60, "d2", "")
	f.throughSettling(func() {
		f.want("a", 49, "a4@40")
		f.want("a", 50, "a2@50 rewind:50")
		f.want("b", 55, "b1@10")
		f.want("b", latest, "b2@60")
		f.want("c", 55, "(gone)@50 rewind:50")
		f.want("d", 55, "d1@50 rewind:50")
		f.want("d", latest, "d2@60")
		f.want("e", latest, "never")
	})
}

// A marker must look at the logical version before it. Here the stored one is below its To.
func TestMarkerSeesTheVersionsOfEarlierMarkers(t *testing.T) {
	f := newFixture(t)
	f.put("k", 10, "old", "")
	f.put("k", 20, "new", "")
	f.rewind(40, 15, "")
	f.rewind(50, 30, "")
	f.throughSettling(func() {
		f.want("k", 45, "old@40 rewind:40")
		f.want("k", latest, "new@50 rewind:50")
	})
}

func TestMarkerThatChangesNothingDoesNotHideAnEarlierOne(t *testing.T) {
	f := newFixture(t)
	f.put("k", 10, "old", "")
	f.put("k", 20, "new", "")
	f.rewind(30, 15, "")
	f.rewind(50, 40, "")
	f.rewind(60, 5, "other")
	f.throughSettling(func() { f.want("k", latest, "old@30 rewind:30") })
}

func TestFilterUndoesOnlyTheNewestRunOfItsTag(t *testing.T) {
	f := newFixture(t)
	for key, tags := range map[string][]string{
		"damaged":     {"", "bad", "bad"},
		"overwritten": {"", "bad", "good"},
		"sandwich":    {"bad", "good", "bad"},
		"early":       {"bad", "bad", "bad"},
	} {
		for i, tag := range tags {
			f.put(key, int64(10+10*i), fmt.Sprint("v", i+1), tag)
		}
	}
	f.rewind(50, 10, "bad")
	f.throughSettling(func() {
		f.want("damaged", latest, "v1@50 rewind:50")
		f.want("overwritten", latest, "v3@30 good")
		f.want("sandwich", latest, "v2@50 rewind:50")
		f.want("early", latest, "v1@50 rewind:50")
	})
}

func TestUndoKeepsLaterWrites(t *testing.T) {
	f := newFixture(t)
	f.put("a", 10, "a1", "")
	f.put("b", 10, "b1", "")
	f.rewind(20, 5, "")
	f.put("b", 30, "b2", "")
	f.rewind(40, 19, pb.RewindTag(20))
	f.throughSettling(func() {
		f.want("a", latest, "a1@40 rewind:40")
		f.want("b", latest, "b2@30")
	})
}

func TestStackedUndosAreMemoised(t *testing.T) {
	const markers = 25
	f := newFixture(t)
	f.put("k", 10, "old", "")
	f.put("k", 20, "new", "")
	f.rewind(30, 15, "")
	for at := int64(40); len(f.view.Markers) < markers; at += 10 {
		f.rewind(at, at-11, "")
	}
	f.read(func(r *Reader) {
		v, err := r.Get([]byte("k"), latest)
		f.must(err)
		stats := r.it.Stats()
		if seeks := stats.ForwardSeekCount[0]; string(v.Value) != "old" || seeks > 2*markers+1 {
			t.Errorf("read %q with %d seeks", v.Value, seeks)
		}
	})
}

func TestSettlingWritesEqualValuesAndOverwrittenKeys(t *testing.T) {
	f := newFixture(t)
	f.put("equal", 10, "same", "")
	f.put("equal", 20, "same", "")
	f.put("overwritten", 10, "v1", "")
	f.put("overwritten", 20, "v2", "")
	f.put("transient", 20, "v1", "")
	f.put("transient", 21, gone, "")
	f.rewind(30, 15, "")
	f.put("overwritten", 40, "v3", "")
	f.throughSettling(func() {
		f.want("equal", latest, "same@30 rewind:30")
		f.want("overwritten", 35, "v1@30 rewind:30")
		f.want("transient", latest, "(gone)@30 rewind:30")
	})
}

// Fences on different keys of one range can be resolved in any order.
func TestDisjointMarkersMayBeListedOutOfOrder(t *testing.T) {
	f := newFixture(t)
	f.put("a", 20, "a1", "")
	f.put("b", 20, "b1", "")
	f.view.Markers = []*pb.Marker{
		{Spans: []*pb.Span{keys.Point([]byte("a"))}, At: 40, To: 10, Job: 1},
		{Spans: []*pb.Span{keys.Point([]byte("b"))}, At: 30, To: 10, Job: 2},
	}
	f.throughSettling(func() {
		f.want("a", 35, "a1@20")
		f.want("a", 40, "(gone)@40 rewind:1")
		f.want("b", 35, "(gone)@30 rewind:2")
	})
}

func TestMarkerWithAHundredThousandSpans(t *testing.T) {
	f := newFixture(t)
	f.fill("k", 2000, 20, 0)
	m := &pb.Marker{At: 30, To: 10, Job: 1}
	for i := range 100_000 {
		m.Spans = append(m.Spans, keys.Point(fmt.Appendf(nil, "k%06d", 2*i)))
	}
	f.view.Markers = []*pb.Marker{m}
	f.want("k001000", latest, "(gone)@30 rewind:1")
	f.want("k001001", latest, "@20")
	steps := f.pass(func(r *Reader, from []byte) (*Edits, []byte, error) { return r.Settle(from, 100_000) }, func() {})
	if stored := f.stored(); stored != 3000 || steps < 10 {
		t.Errorf("settled in %d steps, leaving %d versions", steps, stored)
	}
}

func TestAScanThroughStackedUndosDoesNotSeek(t *testing.T) {
	for _, size := range []int{100, maxCachedVersionBytes + 1} {
		f := newFixture(t)
		f.fill("k", 50, 1, size)
		f.fill("k", 50, 2, size+1)
		f.rewind(10, 1, "")
		for at := int64(20); at <= 100; at += 10 {
			f.rewind(at, at-11, pb.RewindTag(uint64(at-10)))
		}
		// An odd number of undos brings back the longer value.
		for at, want := range map[int64]int{90: size, 100: size + 1} {
			f.read(func(r *Reader) {
				var visited, seeks int
				_, err := r.Each(Walk{Spans: []*pb.Span{keys.All()}, UpTo: at, Budget: math.MaxInt}, func(c *Cursor) bool {
					if got := len(c.Load(c.Newest()).Value); got != want {
						t.Errorf("%s as of %d has %d bytes, want %d", c.Key(), at, got, want)
					}
					visited, seeks = visited+1, c.seeks
					return true
				})
				wantSeeks := 0
				if size > maxCachedVersionBytes && at == 100 {
					wantSeeks = visited // back to a value too long to copy
				}
				if err != nil || visited != 50 || seeks != wantSeeks {
					t.Errorf("values of %d bytes as of %d: %d keys took %d seeks, %v", size, at, visited, seeks, err)
				}
			})
		}
	}
}
