package mvcc

import (
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/pb"
)

// A copy of a range's history holds logical versions and no markers, as if every rewind had been settled.
// This file has both ends of making one. Package query decides what goes in it.

// LoadSettled is like Load, but always includes Switched and Premises. It returns what settling stores.
//
// A copy needs that field: without it, the version of a filtered rewind would pass for that of a plain one,
// and later repairs would take the good writes beneath it for switched off.
func (h *History) LoadSettled(v Version) *Stored {
	if v.marker == 0 {
		// Load may answer from the versionCache, which leaves the field out.
		if h.find(v.At) == v.At && h.decode() {
			return &h.decoded
		}
		return h.Load(v)
	}
	var switched []byte
	if m := h.view.Markers[v.marker-1]; m.Rule.Selective() {
		writes := h.Abridged(m.To, m.At)
		writes.Reopen(m.At)
		switched = writes.Flipped()
	}
	settled := h.Load(v)
	settled.Switched = switched
	return settled
}

// NeededFrom returns the time from which a copy needs the key's history, if it is to be read from one timestamp up to another.
// Replaying a rewind's version takes the writes that it switched, which may lie beneath the first timestamp, and beneath
// the threshold. Collection keeps them by the same rule: see cover.
func (h *History) NeededFrom(from, upTo int64) int64 {
	if h.view.Rewound <= from {
		return from
	}
	for upTo = min(upTo, h.view.Rewound); upTo > from; {
		searched := from
		for v := range h.Sparse(searched, upTo) {
			from = min(from, cmp.Or(h.Load(v).RewoundTo, from))
		}
		upTo = searched
	}
	return from
}

// Wire returns all that v holds, as the version of a key at a timestamp. It shares the key and v's bytes.
func (v *Stored) Wire(key []byte, at int64) *pb.KeyVersion {
	return &pb.KeyVersion{
		Key: key, At: at, Exists: v.Exists, Value: v.Value, Added: v.Added, Amount: v.Amount, Tag: v.Tag, User: v.User,
		Client: v.Client, Sequence: v.Sequence, Count: v.Count, SpanSum: v.SpanSum, Alone: v.Alone, Created: v.Created,
		RewoundTo: v.RewoundTo, Switched: v.Switched, Format1: v.Format1, Share: v.Share, Premises: v.Premises, Links: v.Links,
	}
}

// StoredOf is the reverse of Wire.
func StoredOf(w *pb.KeyVersion) Stored {
	return Stored{
		Exists: w.Exists, Value: w.Value, Added: w.Added, Amount: w.Amount, Tag: w.Tag, User: w.User,
		Client: w.Client, Sequence: w.Sequence, Count: w.Count, SpanSum: w.SpanSum, Alone: w.Alone, Created: w.Created,
		RewoundTo: w.RewoundTo, Switched: w.Switched, Format1: w.Format1, Share: w.Share, Premises: w.Premises, Links: w.Links,
	}
}

// Pieces returns the span delete's keys within some bounds, as a copy holds them.
func (d *SpanDelete) Pieces(bounds *pb.Span) (pieces []*pb.DeletedSpan) {
	var switched, backTo []int64
	for _, s := range d.Switches {
		switched, backTo = append(switched, s.At), append(backTo, s.To)
	}
	if slices.Contains(backTo, 0) {
		backTo = nil // the record is from before these were stored
	}
	w := d.Writes[0]
	by := &pb.KeyVersion{At: w.At, Tag: w.By.Tag, User: w.By.User, Client: d.request.Client, Sequence: d.request.Sequence, Count: uint64(w.Count), SpanSum: w.SpanSum}
	for _, s := range d.Spans(bounds) {
		pieces = append(pieces, &pb.DeletedSpan{Start: s.Start, End: s.End, By: by, Switched: switched, BackTo: backTo, UnsureUntil: d.UnsureUntil})
	}
	return pieces
}

// CopySpanDelete stores a piece of a span delete's record, which must lie within the range.
func (b *Batch) CopySpanDelete(rangeID uint64, piece *pb.DeletedSpan) {
	by := piece.By
	changed := slices.Max(append([]int64{by.At, piece.UnsureUntil}, piece.Switched...))
	part := &pb.SpanDelete_Part{Spans: []*pb.Span{{Start: piece.Start, End: piece.End}}, Switched: piece.Switched, BackTo: piece.BackTo}
	b.check(setSpanDelete(b.batch, rangeID, changed, &pb.SpanDelete{
		Parts: []*pb.SpanDelete_Part{part}, UnsureUntil: piece.UnsureUntil,
		At: by.At, Tag: by.Tag, User: by.User, Client: by.Client, Sequence: by.Sequence, Count: by.Count, SpanSum: by.SpanSum,
	}))
}
