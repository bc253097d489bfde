package mvcc

import (
	"testing"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Rewinds of different keys reach a range in any order, so one may be settled before an earlier one has its marker.
func TestRewindsSettledOutOfOrderBothSwitchASpanDelete(t *testing.T) {
	for _, late := range []int64{20, 30} {
		f := newFixture(t)
		f.commit(func(b *Batch) {
			b.NoteSpanDelete(0, &pb.Span{Start: []byte("a"), End: []byte("c")}, 10, Stored{Count: 1})
		})
		for _, m := range []*pb.Marker{
			{Spans: []*pb.Span{{Start: []byte("a"), End: []byte("b")}}, At: 30, To: 5, Job: 1, Rule: &pb.Rule{}},
			{Spans: []*pb.Span{{Start: []byte("b"), End: []byte("c")}}, At: late, To: 5, Job: 2, Rule: &pb.Rule{}},
		} {
			f.view.Markers, f.view.Span = []*pb.Marker{m}, keys.All()
			f.throughSettling(func() {
				f.read(func(r *Reader) {
					found, err := r.SpanDeletes(m.Spans, 5, 40)
					f.must(err)
					if len(found) != 1 || found[0].Writes[0].On {
						t.Errorf("with %d markers, the span delete is not off under the rewind at %d", len(f.view.Markers), m.At)
					}
				})
			})
		}
	}
}
