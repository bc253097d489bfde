package mvcc

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

func TestAPageHoldsJustTheSpanDeletesThatStartBeforeItsEnd(t *testing.T) {
	const most = 20 << 10
	f, rng := newFixture(t), rand.New(rand.NewPCG(1, 1))
	f.view.Span = keys.All()
	f.commit(func(b *Batch) {
		for n := range 1000 {
			first := rng.IntN(500)
			if n%10 == 0 { // more than a page of them start together
				first = 250
			}
			b.NoteSpanDelete(0, &pb.Span{Start: item(first), End: item(first + 1 + rng.IntN(5))}, int64(10+n), Stored{})
		}
	})
	times := func(found []SpanDelete) (at []int64) {
		for _, d := range found {
			at = append(at, d.Writes[0].At)
		}
		return slices.Sorted(slices.Values(at))
	}
	f.read(func(r *Reader) {
		for pages, rest := 1, (&pb.Span{}); ; pages++ {
			page, err := r.FirstSpanDeletes([]*pb.Span{rest}, 0, latest, nil, SpanLimits{Page: most})
			found, end := page.Found, page.End
			f.must(err)
			want, err := r.SpanDeletes([]*pb.Span{{Start: rest.Start, End: end}}, 0, latest)
			f.must(err)
			size := 0
			for _, d := range found {
				if !bytes.Equal(d.Hull.Start, rest.Start) {
					size += d.size()
				}
			}
			if !slices.Equal(times(found), times(want)) || size > most || pages > 60 {
				t.Fatalf("page %d, from %q to %q, has %d of %d, and %d bytes past its first key", pages, rest.Start, end, len(found), len(want), size)
			}
			if rest.Start = end; end == nil {
				return
			}
		}
	})
}

func TestSpanDeletesOverOneKeyAreBoundedInBytes(t *testing.T) {
	f := trims(t, 100_000)
	f.read(func(r *Reader) {
		for most, refused := range map[int]bool{100 << 10: true, 1 << 20: false} {
			page, err := r.FirstSpanDeletes([]*pb.Span{{Start: item(0)}}, 0, latest, nil, SpanLimits{Overlap: most, Page: 1})
			found := page.Found
			if pb.Is(err, pb.Code_LIMIT) != refused || !refused && len(found) != 1000 {
				t.Errorf("%d bytes hold %d trims: %v", most, len(found), err)
			}
		}
	})
}
