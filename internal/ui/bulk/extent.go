package bulk

import (
	"bytes"

	"github.com/ebbkv/ebb/client"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Extent is the lowest and the highest of some keys, and how they lie to a user's rights. The zero value knows of no rights.
type Extent struct {
	First, Last []byte
	// Unwritable says that the user may not write one of the keys.
	Unwritable bool

	write, rewind []*pb.Span // sets, and the second lies within the first
	erased        []*pb.Span
	unrewindable  bool // some key is in write, and not in rewind
}

// NewExtent returns an Extent of no keys, for a user.
func NewExtent(reach client.Reach) Extent {
	write := setOf(reach.Write)
	return Extent{write: write, rewind: keys.Common(write, setOf(reach.Rewind))}
}

func setOf(spans []client.Span) (set []*pb.Span) {
	for _, s := range spans {
		set = append(set, &pb.Span{Start: s.Start, End: s.End})
	}
	return set
}

// Refuse has Admit refuse some erased keys.
func (e *Extent) Refuse(erased []client.Span) { e.erased = keys.Normalize(setOf(erased)) }

// Admit fails for a row that can never be written.
func (e *Extent) Admit(row Row) error {
	if keys.Has(e.erased, row.Key) {
		return &InputError{Line: row.Line, Err: keys.ErrErased(row.Key)}
	}
	return nil
}

// Add takes in a key.
func (e *Extent) Add(key []byte) {
	if e.First == nil || bytes.Compare(key, e.First) < 0 {
		e.First = key
	}
	if bytes.Compare(key, e.Last) > 0 {
		e.Last = key
	}
	switch {
	case len(e.write) == 0 || keys.Has(e.rewind, key):
	case keys.Has(e.write, key):
		e.unrewindable = true
	default:
		e.Unwritable = true
	}
}

// merge takes in the keys of another extent of the same user. It keeps none of the memory of their rows.
func (e *Extent) merge(other Extent) {
	if other.First != nil {
		e.Add(bytes.Clone(other.First))
		e.Add(bytes.Clone(other.Last))
	}
	e.Unwritable, e.unrewindable = e.Unwritable || other.Unwritable, e.unrewindable || other.unrewindable
}

// overlaps reports whether two extents may have a key in common.
func (e *Extent) overlaps(other Extent) bool {
	return bytes.Compare(e.First, other.Last) <= 0 && bytes.Compare(other.First, e.Last) <= 0
}

// Span returns a span that is easy to read and holds the keys, or every key if none has been added.
func (e *Extent) Span() client.Span {
	n := keys.SharedPrefix(e.First, e.Last)
	if n == 0 {
		return client.All()
	}
	return client.Prefix(e.First[:n])
}

// Spans returns parts of Span that hold every key that the user may write, of those added or else of all.
// The user may rewind them, unless it may not rewind one of those keys.
func (e *Extent) Spans() (spans []client.Span) {
	set, whole := e.write, e.Span()
	if e.First != nil {
		if !e.unrewindable {
			set = e.rewind
		}
		set = keys.Overlapping(set, &pb.Span{Start: e.First, End: keys.Next(e.Last)})
	}
	for _, s := range keys.Clip(set, &pb.Span{Start: whole.Start, End: whole.End}) {
		spans = append(spans, client.Span{Start: s.Start, End: s.End})
	}
	if len(spans) == 0 {
		return []client.Span{whole}
	}
	return spans
}
