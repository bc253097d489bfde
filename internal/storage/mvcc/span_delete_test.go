package mvcc

import (
	"errors"
	"slices"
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

// trims is a queue that was trimmed from its start, up to each hundredth key in turn, at timestamps from 10.
func trims(t *testing.T, length int) *fixture {
	f := newFixture(t)
	f.view.Span = keys.All()
	f.commit(func(b *Batch) {
		for n := range length / 100 {
			b.NoteSpanDelete(0, &pb.Span{Start: item(0), End: item(100 * (n + 1))}, int64(10+n), Stored{})
		}
	})
	return f
}

func TestAQueryHoldsOnlySoManySpanDeletes(t *testing.T) {
	f := trims(t, 100_000)
	f.read(func(r *Reader) {
		r.longestChain = 1000
		if _, err := r.SpanDeletes(everything, 0, latest); !pb.Is(err, pb.Code_LIMIT) {
			t.Errorf("holding 1,000 gave %v", err)
		}
		for want, only := range map[int]*pb.Filter{1000: nil, 0: {Tags: []string{"bad"}}} {
			visited := 0
			if f.must(r.VisitSpanDeletes(everything, 0, latest, only, func(SpanDelete) error { visited++; return nil })); visited != want {
				t.Errorf("with the filter %v, %d were visited", only, visited)
			}
		}
	})
}

// everyNth returns the set of every nth key of such a queue.
func everyNth(n, length int) (set []*pb.Span) {
	for i := 0; i < length; i += n {
		set = append(set, keys.Point(item(i)))
	}
	return set
}

// checkTrims demands that just the trims which reach a key pass over it, and that they are off if it is an nth for one of some n.
func (f *fixture) checkTrims(length int, nths ...int) {
	f.t.Helper()
	f.read(func(r *Reader) {
		found, err := r.SpanDeletes(everything, 0, latest)
		f.must(err)
		for i := 0; i < length; i += 499 {
			passed, off := 0, slices.ContainsFunc(nths, func(n int) bool { return i%n == 0 })
			for _, d := range found {
				if d.Has(item(i)) && d.Writes[0].On == off {
					f.t.Fatalf("over key %d, whether a trim is on is %t", i, off)
				} else if d.Has(item(i)) {
					passed++
				}
			}
			if want := length/100 - i/100; passed != want {
				f.t.Fatalf("%d trims pass over key %d, and %d should", passed, i, want)
			}
		}
	})
}

func TestRewindsOfManyKeysUnderOverlappingSpanDeletesCostTheirSum(t *testing.T) {
	const length = 100_000
	f := trims(t, length)
	list := keys.PackList(length/3+1, func(i int) []byte { return item(3 * i) })
	f.view.Staged = []HeldPiece{{Stage: &pb.Stage{Job: 2, Exceptions: &pb.Exceptions{Keys: list}}}}
	f.view.Markers = []*pb.Marker{
		{Spans: everyNth(2, length), At: 5000, To: 5, Job: 1, Rule: &pb.Rule{}},
		{Spans: everything, At: 6000, To: 5, Job: 2, Rule: &pb.Rule{Listed: true}},
	}
	written := 0
	for f.checkTrims(length, 2, 3); len(f.view.Markers) > 0; f.checkTrims(length, 2, 3) {
		f.pass(func(r *Reader, from []byte) (*Edits, []byte, error) {
			r.ShareSpans(SharedSpans)
			edits, resume, err := r.Settle(from, 2000)
			if f.must(err); edits.batch.Len() > 2*maxSpanEditBytes || written > 20<<20 {
				t.Fatalf("a step of settling wrote %d bytes, after %d", edits.batch.Len(), written)
			}
			written += edits.batch.Len()
			return edits, resume, nil
		}, func() {})
		f.view.Markers = f.view.Markers[1:]
	}
}

// The release with disk format 2 stored one record for a span delete, however many pieces it had.
func TestAVeryLargeSpanDeleteIsSentInPieces(t *testing.T) {
	const length = 200_000
	from, to := newFixture(t), newFixture(t)
	off := everyNth(2, length)
	value, err := (&pb.SpanDelete{At: 10, Parts: []*pb.SpanDelete_Part{{Spans: off, Switched: []int64{20}}, {Spans: keys.Subtract(everything, off)}}}).MarshalVT()
	from.must(err)
	from.commit(func(b *Batch) { from.must(b.batch.Set(spanDeleteKey(2, 20, 10, nil), value, nil)) })
	out, err := from.engine.NewOutgoing(2, User, keys.All())
	from.must(err)
	in, err := to.engine.NewIncoming(2, User, keys.All())
	for last := false; !last && err == nil; {
		var data []byte
		if data, last, err = out.Next(1 << 20); len(data) > 1<<20 {
			t.Errorf("a piece has %d bytes", len(data))
		}
		err = errors.Join(err, in.Add(data))
	}
	to.must(err)
	_, err = in.Commit(keys.All())
	to.must(err)
	to.view.Range = 2
	to.read(func(r *Reader) {
		found, err := r.SpanDeletes(everything, 0, latest)
		to.must(err)
		arrived := map[bool][]*pb.Span{}
		for _, d := range found {
			arrived[d.Writes[0].On] = append(arrived[d.Writes[0].On], d.Spans(keys.All())...)
		}
		if len(arrived[false]) != len(off) || len(keys.Subtract(off, arrived[false])) > 0 || !keys.Covers(keys.Normalize(slices.Concat(off, arrived[true])), keys.All()) {
			t.Errorf("%d spans are off and %d on", len(arrived[false]), len(arrived[true]))
		}
	})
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

// The store's loop waits for each step, and nothing but the retention bounds these records.
func TestSplitDividesSpanDeletesInSteps(t *testing.T) {
	const records, budget = 30_000, 1000
	f := newFixture(t)
	left, right := &pb.Range{Span: &pb.Span{End: []byte("m")}}, &pb.Range{Id: 1, Span: &pb.Span{Start: []byte("m")}}
	spans := []*pb.Span{keys.Prefix([]byte("jobs/")), keys.Prefix([]byte("queue/")), keys.All()}
	note := func(b *Batch, parity int) {
		for n := parity; n < records; n += 2 {
			b.NoteSpanDelete(0, spans[n%len(spans)], int64(10+n), Stored{})
		}
	}
	step := func(b *Batch, from []byte) []byte {
		before := b.batch.Count()
		resume := b.SplitSpanDeletes(left, right, from, budget)
		if n := b.batch.Count() - before; n > 3*budget {
			t.Fatalf("one step changes %d entries", n)
		}
		return resume
	}
	var from []byte
	f.commit(func(b *Batch) { note(b, 0) })
	f.commit(func(b *Batch) {
		note(b, 1)
		step(b, step(b, nil)) // and a restart forgets how far that got
	})
	for first := true; first || from != nil; first = false {
		f.commit(func(b *Batch) { from = step(b, from) })
	}
	for _, half := range []*pb.Range{left, right} {
		f.view.Range = half.Id
		f.read(func(r *Reader) {
			found, err := r.SpanDeletes(everything, 0, latest)
			if len(found) != 2*records/3 || slices.ContainsFunc(found, func(d SpanDelete) bool { return !keys.Encloses(half.Span, d.Hull) }) {
				t.Errorf("range %d has %d span deletes, or some of other keys: %v", half.Id, len(found), err)
			}
		})
	}
}
