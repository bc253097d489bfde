package expr

import (
	"cmp"
	"slices"

	celoperators "cel.dev/cel-go/common/operators"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"

	"github.com/ebbkv/ebb/internal/base/document"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
)

// Selection is what a lookup asks of an index's columns. It means what this filter does, by the same operators:
//
//	column1 == a && column2 == b && column3 >= low && column3 < high
type Selection struct {
	on    *Expr
	equal []ref.Val
	// low and high bound the column after those. Either may be nil.
	low, high                 ref.Val
	lowExcluded, highExcluded bool
}

// Select compiles a lookup. Its error is INVALID.
func Select(q *pb.IndexLookup) (*Selection, error) {
	on, err := CompileAccepted(q.On, Values, Columns)
	if err != nil {
		return nil, err
	}
	scalar := func(source string) ref.Val {
		var v ref.Val
		if text := document.Trim([]byte(source)); document.Split(text, nil) && text[0] != '[' && text[0] != '{' {
			v = new(Row).convert(text)
		}
		if v == nil || types.IsError(v) {
			err = cmp.Or[error](err, pb.Errorf(pb.Code_INVALID, "`%.100s` cannot be looked up: give a string, a number, true, false or null, in JSON", source))
		}
		return v
	}
	s := &Selection{on: on, lowExcluded: q.LowExcluded, highExcluded: q.HighExcluded}
	for _, source := range q.Equal {
		s.equal = append(s.equal, scalar(source))
	}
	if q.Low != "" {
		s.low = scalar(q.Low)
	}
	if q.High != "" {
		s.high = scalar(q.High)
	}
	switch tag := tagOf(s.bound()); {
	case err != nil:
		return nil, err
	case len(s.equal) > len(on.columns):
		return nil, pb.Errorf(pb.Code_INVALID, "the lookup has %d values, but the index is only on %.200s", len(s.equal), q.On)
	case s.bound() == nil:
	case len(s.equal) == len(on.columns):
		return nil, pb.Errorf(pb.Code_INVALID, "the lookup has a value for each column of %.200s, which leaves none for its range", q.On)
	case tag != tagNumber && tag != tagString || s.high != nil && tagOf(s.high) != tag:
		return nil, pb.Errorf(pb.Code_INVALID, "the bounds of a range must be numbers, or else strings")
	}
	return s, nil
}

// bound returns either bound, or nil.
func (s *Selection) bound() ref.Val {
	if s.low != nil {
		return s.low
	}
	return s.high
}

// Positions returns a set that has the position, which is a tuple and then a key, of every row in a span that the selection
// takes or cannot judge.
func (s *Selection) Positions(span *pb.Span) []*pb.Span {
	var set []*pb.Span
	var prefix []byte
	with := func(v ref.Val) []byte { return appendCells(slices.Clip(prefix), v) }
	exactly := func(tuple []byte) *pb.Span {
		within := &pb.Span{Start: slices.Concat(tuple, []byte{tagEnd}, span.Start), End: slices.Concat(tuple, []byte{tagEnd}, span.End)}
		if len(span.End) == 0 {
			within.End[len(tuple)]++
		}
		return within
	}
	tags := func(from, below byte) *pb.Span {
		return &pb.Span{Start: append(slices.Clip(prefix), from), End: append(slices.Clip(prefix), below)}
	}
	for _, v := range s.equal {
		set = append(set, tags(tagError, tagError+1))
		for _, spelled := range spellings(v) {
			set = append(set, keys.Prefix(with(spelled)))
		}
		if prefix = with(v); tagOf(v) != tagString && tagOf(v) != tagNull {
			set = append(set, exactly(append([]byte{tagSpelled}, prefix...)))
		}
	}
	switch tag := tagOf(s.bound()); {
	case len(s.equal) == len(s.on.columns):
		set = append(set, exactly(prefix))
	case s.bound() == nil:
		set = append(set, tags(tagError, tagComposite+1))
	default:
		between := tags(tag, tag+1)
		if s.low != nil {
			if between.Start = with(s.low); s.lowExcluded && !isCut(s.low) {
				between.Start = keys.Prefix(between.Start).End
			}
		}
		if s.high != nil {
			if between.End = with(s.high); !s.highExcluded || isCut(s.high) {
				between.End = keys.Prefix(between.End).End
			}
		}
		set = append(set, tags(tagError, tag), between, tags(tag+1, tagComposite+1))
	}
	return keys.Normalize(set)
}

// isCut reports whether other values share v's cell.
func isCut(v ref.Val) bool {
	s, isText := v.(types.String)
	return isText && len(s) > sortedBytes
}

// Place judges the present row. It returns nil if the selection leaves it out, or else the one of the row's tuples that a lookup
// goes by, which is valid until the row is next used. An error then means that it cannot be judged, unless that is ErrTooCostly.
func (r *Row) Place(s *Selection) (tuple []byte, err error) {
	if err := r.fillCells(s.on); err != nil {
		return nil, err
	}
	spelled, left := -1, false
	test := func(column int, operator string, v ref.Val) {
		result := r.cells[column]
		if !types.IsError(result) {
			result = operators[operator](result, v)
		}
		if failure, failed := result.(*types.Err); !failed {
			left = left || result == types.False
		} else if err == nil {
			if err = failure; operator == celoperators.Equals && tagOf(r.cells[column]) == tagString {
				spelled = column
			}
		}
	}
	for i, v := range s.equal {
		test(i, celoperators.Equals, v)
	}
	if s.low != nil {
		test(len(s.equal), either(s.lowExcluded, celoperators.Greater, celoperators.GreaterEquals), s.low)
	}
	if s.high != nil {
		test(len(s.equal), either(s.highExcluded, celoperators.Less, celoperators.LessEquals), s.high)
	}
	switch {
	case left:
		return nil, nil
	case spelled >= 0:
		return r.spelledTuple(spelled, s.equal[spelled]), err
	}
	return r.ownTuple(), err
}

func either(first bool, a, b string) string {
	if first {
		return a
	}
	return b
}
