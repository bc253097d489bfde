package mvcc

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// recordOf returns that of a span delete made at 10.
func recordOf(start, end string, switched ...int64) *pb.SpanDelete {
	return &pb.SpanDelete{At: 10, Parts: []*pb.SpanDelete_Part{{Spans: []*pb.Span{{Start: []byte(start), End: []byte(end)}}, Switched: switched}}}
}

func unsure(d *pb.SpanDelete, until int64) *pb.SpanDelete {
	d.UnsureUntil = until
	return d
}

func (f *fixture) storeRecord(rangeID uint64, d *pb.SpanDelete) {
	f.commit(func(b *Batch) { f.must(setSpanDelete(b.batch, rangeID, lastChange(d, d.Parts[0]), d)) })
}

func TestMendingASpanDelete(t *testing.T) {
	pending := []*pb.Marker{{Spans: everything, At: 20, To: 5, Rule: &pb.Rule{}}}
	for _, c := range []struct {
		name         string
		own, mislaid *pb.SpanDelete
		view         View
		want         string
	}{
		{"it is missing", nil, recordOf("c", "p"), View{Rewound: 9}, "m..p on"},
		{"it is there", recordOf("m", "p"), recordOf("c", "p"), View{Rewound: 30}, "m..p on"},
		{"it has been switched since", recordOf("m", "p", 20), recordOf("c", "p"), View{Rewound: 20}, "m..p off"},
		{"a part is missing", recordOf("m", "n"), recordOf("c", "p"), View{}, "m..n on, n..p on"},
		{"it has missed a switch", recordOf("m", "q"), recordOf("c", "p", 20), View{Rewound: 20}, "m..p off, p..q on"},
		{"a marker has yet to switch it", recordOf("m", "p"), recordOf("c", "p", 20), View{Rewound: 30, Markers: pending}, "m..p off"},
		{"a rewind may have missed it", nil, recordOf("c", "p"), View{Rewound: 30}, "m..p on unsure until 30"},
		{"a rewind has spared the range", nil, unsure(recordOf("c", "p"), 30), View{}, "m..p on unsure until 30"},
		{"one has spared a replica that has it", recordOf("m", "p"), unsure(recordOf("c", "p"), 30), View{}, "m..p on unsure until 30"},
		{"the last rewind has switched it", recordOf("m", "p", 30), unsure(recordOf("c", "p"), 30), View{Rewound: 30}, "m..p off"},
		{"it was mislaid with its last switch", nil, unsure(recordOf("c", "p", 30), 30), View{Rewound: 30}, "m..p off"},
		{"its history has gone", nil, recordOf("c", "p"), View{Rewound: 30, Threshold: 10}, ""},
	} {
		f := newFixture(t)
		if f.view.Markers = c.view.Markers; c.own != nil {
			f.storeRecord(0, c.own)
		}
		for range 2 {
			f.commit(func(b *Batch) { b.MendSpanDelete(c.view, &pb.Span{Start: []byte("m")}, c.mislaid) })
			f.read(func(r *Reader) {
				found, err := r.SpanDeletes(everything, 0, latest)
				f.must(err)
				var got []string
				for _, d := range found {
					state := map[bool]string{true: "on", false: "off"}[d.Writes[0].On]
					got = append(got, strings.TrimSuffix(fmt.Sprintf("%s..%s %s unsure until %d", d.Hull.Start, d.Hull.End, state, d.UnsureUntil), " unsure until 0"))
				}
				if slices.Sort(got); strings.Join(got, ", ") != c.want {
					t.Errorf("when %s: got %q, want %q", c.name, got, c.want)
				}
			})
		}
	}
}

func TestASplitKeepsWhatIsMislaid(t *testing.T) {
	f := newFixture(t)
	f.storeRecord(2, recordOf("c", "p"))
	f.commit(func(b *Batch) { b.NoteSpanDelete(2, &pb.Span{Start: []byte("d"), End: []byte("m")}, 11, Stored{}) })
	left, right := &pb.Range{Id: 2, Span: &pb.Span{End: []byte("f")}}, &pb.Range{Id: 3, Span: &pb.Span{Start: []byte("f"), End: []byte("m")}}
	f.commit(func(b *Batch) { b.SplitSpanDeletes(left, right, nil, math.MaxInt) })
	f.read(func(r *Reader) {
		none, err := r.Mislaid(left)
		f.must(err)
		found, err := r.Mislaid(right)
		if f.must(err); len(none) != 0 || len(found) != 1 || found[0].String() != recordOf("m", "p").String() {
			t.Errorf("the halves have mislaid %v and %v", none, found)
		}
	})
}

func TestSettlingKeepsWhatIsMislaid(t *testing.T) {
	left := &pb.Range{Span: &pb.Span{End: item(1000)}}
	for _, shares := range []bool{false, true} {
		for _, nth := range []int{2, 100} { // more pieces than SharedSpans, and fewer
			f := newFixture(t)
			f.storeRecord(0, recordOf(string(item(0)), string(item(2000)), 15, 16))
			f.view.Span = left.Span
			for i, spans := range [][]*pb.Span{everyNth(nth, 1000), everyNth(3, 1000), {left.Span}} {
				f.view.Markers = []*pb.Marker{{Spans: spans, At: int64(20 + i), To: 5, Rule: &pb.Rule{}}}
				f.pass(func(r *Reader, from []byte) (*Edits, []byte, error) {
					if shares {
						r.ShareSpans(SharedSpans)
					}
					return r.Settle(from, 100)
				}, func() {})
				f.view.Markers = nil
				f.read(func(r *Reader) {
					found, err := r.Mislaid(left)
					if f.must(err); len(found) != 1 || found[0].String() != recordOf(string(item(1000)), string(item(2000)), 15, 16).String() {
						t.Errorf("with shared sets %t, after rewind %d, from every %dth key, what is mislaid is %v", shares, i, nth, found)
					}
					own, err := r.SpanDeletes(spans, 0, latest)
					if f.must(err); len(own) == 0 || slices.ContainsFunc(own, func(d SpanDelete) bool { return d.Writes[0].On }) {
						t.Errorf("with shared sets %t, rewind %d has not switched the range's own keys", shares, i)
					}
				})
			}
		}
	}
}
