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

func TestASnapshotsSpanDeletesAreNotHeldInMemory(t *testing.T) {
	for _, c := range []struct{ spanDeletes, keys int }{{10, 10}, {10, 3000}, {40_000, 0}, {40_000, 10}} {
		from, to := newFixture(t), newFixture(t)
		from.fill("k", c.keys, 1, 1000)
		from.commit(func(b *Batch) {
			b.SetRecord(2, "a", []byte("applied"))
			for at := range int64(c.spanDeletes) {
				b.NoteSpanDelete(2, &pb.Span{Start: []byte("a long queue's first key"), End: item(int(at))}, at+2, Stored{})
			}
		})
		to.commit(func(b *Batch) { b.NoteSpanDelete(2, keys.All(), 1, Stored{}) })
		out, err := from.engine.NewOutgoing(2, User, keys.All())
		from.must(err)
		in, err := to.engine.NewIncoming(2, User, keys.All())
		for last := false; !last && err == nil; {
			var data []byte
			if data, last, err = out.Next(1 << 16); err == nil {
				err = in.Add(data)
			}
			if held := in.spanDeletes.Len(); held > smallSnapshot {
				t.Fatalf("%d bytes are in memory", held)
			}
		}
		to.must(err)
		records, err := in.Commit(keys.All())
		to.must(err)
		to.view.Range = 2
		to.read(func(r *Reader) {
			found, err := r.SpanDeletes(everything, 0, latest)
			if len(records) != 1 || len(found) != c.spanDeletes || to.stored() != c.keys {
				t.Errorf("%v: %d records, %d span deletes and %d versions arrived: %v", c, len(records), len(found), to.stored(), err)
			}
		})
	}
}
