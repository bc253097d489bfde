package mvcc

import (
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestPostingsOfAnEarlierReleaseAreKeptOnlyIfTheyStillHold(t *testing.T) {
	const computed = `timestamp(value.due).getHours("Asia/Almaty") < 09` // a new index could not have the leading zero
	f := newFixture(t)
	f.put("a", 10, `{"status":"open","due":"2027-03-31"}`, "")
	for _, on := range []string{onStatus, computed} {
		build, err := f.engine.postings.Begin(Piece{on, keys.All()})
		for over := false; !over && err == nil; {
			over, err = build.Step(100, func() {})
		}
		f.must(err)
	}
	reopen := func(wantComputed bool) {
		t.Helper()
		f.must(f.engine.Flush())
		f = f.crashed()
		if p := f.engine.Postings(); !p.Covers(onStatus, keys.All()) || p.Covers(computed, keys.All()) != wantComputed {
			t.Fatalf("a field's postings are kept: %t, and the computed ones: %t", p.Covers(onStatus, keys.All()), p.Covers(computed, keys.All()))
		}
	}
	reopen(true)
	for _, family := range f.engine.postings.families {
		s := family.ready[0]
		record, err := (&pb.PostingSegment{On: family.on, Encoding: 1, Span: s.span, Extent: s.extent, Ready: true}).MarshalVT()
		f.must(err)
		f.must(f.engine.db.Set(appendPrefix(nil, regionOwn, append([]byte{segmentPart}, s.name...)), record, pebble.NoSync))
	}
	reopen(false)
}
