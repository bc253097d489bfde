package query

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// spanDeletes are those of a page, with their roles in a rewind.
type spanDeletes struct {
	all []mvcc.SpanDelete // by first key
	// As the page goes from key to key, ahead has those that it has yet to reach, and reached those that it has not left.
	ahead, reached []mvcc.SpanDelete
	byKey          bool
}

func (p *page) spanDeletes(to, upTo int64, rule *pb.Rule) (*spanDeletes, error) {
	all, err := p.reader.SpanDeletes(p.request.Spans, to, upTo)
	for _, d := range all {
		d.Assign(to, rule)
	}
	slices.SortStableFunc(all, func(a, b mvcc.SpanDelete) int { return bytes.Compare(a.Spans[0].Start, b.Spans[0].Start) })
	return &spanDeletes{all: all, ahead: all, byKey: rule.ByKey()}, err
}

// over merges into some of a chain's writes the span deletes that passed over its key. Keys must come in order.
//
// If one found the key, its deletion there stands for it. Only a rewind that cuts can switch the two apart.
func (s *spanDeletes) over(c *chain.Chain, writes []chain.Write, wanted func(*chain.Write) bool) []chain.Write {
	for len(s.ahead) > 0 && bytes.Compare(s.ahead[0].Spans[0].Start, c.Key) <= 0 {
		s.reached, s.ahead = append(s.reached, s.ahead[0]), s.ahead[1:]
	}
	s.reached = slices.DeleteFunc(s.reached, func(d mvcc.SpanDelete) bool { return !keys.Below(c.Key, d.Spans[len(d.Spans)-1].End) })
	var passes []chain.Write
	for _, d := range s.reached {
		w, i := d.Writes[0], c.After(d.Writes[0].At-1)
		stoodFor := i < len(c.Writes) && c.Writes[i].At == w.At && c.Writes[i].Role == w.Role && !s.byKey
		if w.Counted = false; !stoodFor && w.At > c.Base.From && keys.Has(d.Spans, c.Key) && wanted(&w) {
			passes = append(passes, w)
		}
	}
	if len(passes) == 0 {
		return writes
	}
	// A span delete comes before its own deletions, so that it does not seem to build on them.
	writes = append(passes, writes...)
	slices.SortStableFunc(writes, func(a, b chain.Write) int { return cmp.Compare(a.At, b.At) })
	return writes
}
