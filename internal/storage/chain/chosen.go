package chain

import (
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Chosen reports whether a write passes every test of a filter.
func (w *Write) Chosen(f *pb.Filter) bool { return Chooses(f, w.By, w.At) && w.Named(f) }

// verdict is what a filter says of all the writes of a writer.
type verdict struct {
	by     *Writer
	filter *pb.Filter
	chosen bool
}

// ByWriter reports whether a filter goes by nothing but who made a write.
func ByWriter(f *pb.Filter) bool { return f.GetUntil() == 0 && !f.ByID() }

// Named reports whether a write passes the tests that Chooses leaves out: those of its transaction's id.
// If the filter names a list, that must have been given its ids.
func (w *Write) Named(f *pb.Filter) bool {
	txn := w.Txn &^ Returning
	return f.Names(txn) && (f.GetList() == nil || slices.ContainsFunc(f.List.Ids, func(ids []byte) bool { return keys.TransactionSet(ids).Has(txn, w.At) }))
}

// WithIDs returns the rule of the marker that has these pieces. If its filter names a list, that gets the ids that the
// range has logged. They include every listed transaction that wrote here, so a read never depends on the meta range.
func (e Exceptions) WithIDs(r *pb.Rule) *pb.Rule {
	if r.GetFilter().GetList() == nil {
		return r
	}
	r = r.CloneVT()
	for _, piece := range e {
		if len(piece.Chosen) > 0 {
			r.Filter.List.Ids = append(r.Filter.List.Ids, piece.Chosen)
		}
	}
	return r
}
