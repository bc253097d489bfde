package query

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
	"github.com/ebbkv/ebb/internal/storage/mvcc"
)

// spanDeletes are those of a page, with their roles in a rewind.
//
// A queue that is trimmed up to a cursor has every deletion of a span pass over the keys of all the earlier ones. So a key
// is shown only those that can matter to it.
type spanDeletes struct {
	all []mvcc.SpanDelete // by first key
	// As the page goes from key to key, ahead has those that it has yet to reach. reached has the others by time,
	// until they are found to have been left.
	ahead   []mvcc.SpanDelete
	reached []*mvcc.SpanDelete
	byKey   bool
	undo    bool
	// matters, if set, says which are still of use.
	matters func(*chain.Write) bool
	// trimsAhead and trims are like ahead and reached, for those that gatherTrims has taken out of them.
	trimsAhead, trims []*trims
	tie               func(*trims)
	// found has the present key's deletions, in order.
	found []chain.Write
	// returning says that the role of some is chain.Returns.
	returning bool
	// next is as in mvcc.SpanPage.
	next int64
}

// spanLimits returns those for a page of chains. A key that fills several pages must be shown the same span deletes in each.
func (p *page) spanLimits(q *pb.ChainsQuery) mvcc.SpanLimits {
	l := p.reader.SpanLimits(p.Bytes)
	if l.From, l.Before = q.SpanDeletesFrom, q.SpanDeletesBefore; !q.PagesSpanDeletes || q.Skip > 0 {
		l.Oldest = 0
	}
	return l
}

// spanDeletes returns those that were made or switched after a timestamp, for a rewind to one no later. If they are many, it sets the page's end.
func (p *page) spanDeletes(after int64, q rewind, only func(mvcc.SpanDelete) bool, l mvcc.SpanLimits) (*spanDeletes, error) {
	held, err := p.reader.FirstSpanDeletes(p.request.Spans, after, p.request.At, only, l)
	all, to, rule := held.Found, q.GetTo(), q.GetRule()
	p.end = held.End
	s := &spanDeletes{all: all, ahead: all, byKey: rule.ByKey(), undo: rule.GetUndoes() != 0, next: held.Next}
	for _, d := range all {
		d.Assign(to, rule)
		s.returning = s.returning || d.Writes[0].Role == chain.Returns
	}
	slices.SortFunc(all, func(a, b mvcc.SpanDelete) int {
		return cmp.Or(bytes.Compare(a.Hull.Start, b.Hull.Start), cmp.Compare(a.Writes[0].At, b.Writes[0].At))
	})
	return s, err
}

// firstAfter returns the index in reached of the first span delete after a timestamp.
func (s *spanDeletes) firstAfter(ts int64) int {
	return sort.Search(len(s.reached), func(i int) bool { return s.reached[i].Writes[0].At > ts })
}

// reach moves on to a key, and reports whether any span delete may have passed over it. Keys must come in order.
func (s *spanDeletes) reach(key []byte) bool {
	for ; len(s.ahead) > 0 && bytes.Compare(s.ahead[0].Hull.Start, key) <= 0; s.ahead = s.ahead[1:] {
		if d := &s.ahead[0]; !endsBy(d, key) && s.mayStay(d.Writes[0].Role) && !s.useless(d) {
			s.reached = slices.Insert(s.reached, s.firstAfter(d.Writes[0].At), d)
		}
	}
	s.reachTrims(key)
	return len(s.reached)+len(s.trims) > 0
}

func (s *spanDeletes) useless(d *mvcc.SpanDelete) bool {
	return s.matters != nil && !s.matters(&d.Writes[0])
}

// mayStay reports whether a span delete with a role can be on after the rewind. Nothing builds on one, so only its
// transaction can keep it, and not if the rewind cuts. But an undo keeps all of one that a later rewind has switched in any key.
func (s *spanDeletes) mayStay(role chain.Role) bool {
	return role.Ends(false) || role.Ends(!s.byKey || s.undo)
}

// enter notes the deletions of the next key's whole chain. It may be called on nil.
func (s *spanDeletes) enter(c *chain.Chain) {
	if s == nil || !s.reach(c.Key) {
		return
	}
	s.found = s.found[:0]
	for _, w := range c.Writes {
		if w.Kind == chain.Absent {
			s.found = append(s.found, w)
		}
	}
}

// stoodFor reports whether a span delete found the present key, so that its deletion there decides what it builds on, however
// the two are switched. A rewind that cuts decides them apart even if they have one role. It is then shown both, unless
// they are to leave: a span delete that stays without its deletion builds on nothing there.
func (s *spanDeletes) stoodFor(pass *chain.Write) bool {
	i, found := slices.BinarySearchFunc(s.found, pass.At, func(w chain.Write, at int64) int { return cmp.Compare(w.At, at) })
	return found && (!s.byKey || s.found[i].Role != pass.Role || pass.Role == chain.Leaves)
}

func endsBy(d *mvcc.SpanDelete, key []byte) bool {
	return !keys.Below(key, d.Hull.End)
}

// between visits in order the span deletes that passed over the present key after a timestamp, and before the first of
// some writes, until visit returns false.
//
// One that is shown beside its own deletion comes first, so that it does not seem to build on that.
func (s *spanDeletes) between(key []byte, after int64, later []chain.Write, visit func(chain.Write) bool) {
	next := chain.Write{At: math.MaxInt64}
	if len(later) > 0 {
		next = later[0]
	}
	trims := s.trimsBetween(key, after, next.At)
	visitTrims := func(upTo int64) bool {
		for ; len(trims) > 0 && trims[0].At <= upTo; trims = trims[1:] {
			if !visit(trims[0]) {
				return false
			}
		}
		return true
	}
	first := s.firstAfter(after)
	end, left, going := first, false, true
	for ; going && end < len(s.reached) && s.reached[end].Writes[0].At <= next.At; end++ {
		d := s.reached[end]
		w := d.Writes[0]
		if w.Counted = false; s.useless(d) || !d.Has(key) {
			left = true
		} else if !s.stoodFor(&w) {
			going = visitTrims(w.At) && visit(w)
		}
	}
	if going {
		visitTrims(next.At)
	}
	if left {
		staying := slices.DeleteFunc(s.reached[first:end], func(d *mvcc.SpanDelete) bool { return s.useless(d) || endsBy(d, key) })
		s.reached = slices.Delete(s.reached, first+len(staying), end)
	}
}

// buildingOn merges into a key's writes the span deletes whose fate could depend on one of them, or the reverse. If since
// is not 0, the writes follow others, which are not known, and the span deletes up to then are not wanted.
func (s *spanDeletes) buildingOn(key []byte, writes []chain.Write, since int64) []chain.Write {
	if !s.reach(key) {
		return writes
	}
	// exposed says that a write whose fate is open has nothing above it that is sure to stay. unsure says that
	// the writes so far may not be those that a span delete which returns was made on.
	exposed, unsure := since != 0, since != 0
	var merged []chain.Write
	take := func(w chain.Write) bool {
		if w.Role == chain.Returns && unsure || exposed && (w.Role == chain.Leaves || w.Role == chain.StaysOn) {
			merged, exposed = append(merged, w), exposed && w.Role != chain.StaysOn
		}
		return exposed || unsure && s.returning
	}
	for i, after := 0, since; ; i++ {
		if exposed || unsure && s.returning {
			s.between(key, after, writes[i:], take)
		}
		if i == len(writes) {
			return merged
		}
		w := writes[i]
		exposed = w.Role.Open() || exposed && (w.Role != chain.StaysOn || w.Kind == chain.Add)
		merged, after, unsure = append(merged, w), w.At, unsure || w.Moved || w.Role.Open()
	}
}

// covers reports whether a decided span delete is on afterwards, and does not return.
func covers(pass *chain.Write) bool { return pass.On != pass.Flips && pass.Role != chain.Returns }

// covering merges into a decided chain's writes, above each, the first span delete that covers it.
func (s *spanDeletes) covering(c *chain.Chain) []chain.Write {
	if s.enter(c); !s.reach(c.Key) {
		return c.Writes
	}
	var merged []chain.Write
	for i, w := range c.Writes {
		merged = append(merged, w)
		s.between(c.Key, w.At, c.Writes[i+1:], func(pass chain.Write) bool {
			builds := covers(&pass)
			if builds {
				merged = append(merged, pass)
			}
			return !builds
		})
	}
	return merged
}
