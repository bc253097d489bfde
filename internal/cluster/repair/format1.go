package repair

import (
	"bytes"
	"context"
	"slices"
	"sort"
	"unsafe"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// A filtered rewind of writes of disk format 1 is refused where its result depends on something that was not recorded.
// One key's chain shows that for an earlier rewind, and for an import (see chain.Format1Doubt).
//
// Of a span delete, format 1 has only the deletions of the keys that it found. It cannot have passed a key that went on existing,
// so those keys divide the others into gaps. A key is not revived if its gap has a later deletion that stays:
//
//	key      j        k/a            k/b              l
//	         exists   deleted (bad)  deleted (good)   exists
//	                  └────────── one gap ─────────┘

// format1 is what has been found of that.
type format1 struct {
	// checked says that the search has ended without a doubt. Later writes can then only keep a deletion that was to go.
	checked bool
	doubt   *pb.Error
	// covers says that an undo concerns a rewind of format 1 and writes beneath it. Any later write may then bring a doubt.
	covers bool
	// revived counts the keys whose deletion of format 1 is taken back. A preview warns of them, since a span delete
	// that found no key at all has left no trace. going has the later deletions in their gaps.
	revived uint64
	going   []transaction
}

var errSpanDelete = pb.Errorf(pb.Code_REFUSED, "it would revive keys that were deleted before Ebb recorded span deletes, and a later deletion beside them "+
	"may have been of a span that had them too: leave those keys, or check them in the preview and let the rewind cut transactions")

// Format1Doubt returns the refusal that is owed to what disk format 1 did not record, or nil.
func (p *Plan) Format1Doubt() *pb.Error { return p.doubt }

// checkFormat1 sets doubt, once the transactions have been counted. As a rule, only the first reading needs the ranges.
func (p *Plan) checkFormat1(ctx context.Context) error {
	p.doubt = nil
	if !p.Rule.Selective() || p.census.totals().uncounted.last == 0 {
		return nil
	}
	search := p.searchFormat1
	if p.Rule.Undoes != 0 {
		if p.exceptions.count() == 0 || p.Rule.Dependents == pb.Rule_CUT { // then each rewind's versions go with what they cover
			return nil
		}
		search = p.searchExposures
	}
	if !p.checked {
		p.revived, p.going, p.covers = 0, p.going[:0], false
		switch err := search(ctx); {
		case pb.Is(err, pb.Code_REFUSED):
			p.doubt = pb.AsError(err)
		case err != nil:
			return err
		}
		p.checked = p.doubt == nil && !p.covers
	}
	if p.doubt == nil && slices.ContainsFunc(p.going, func(t transaction) bool { return !p.takesBack(t) }) {
		p.doubt = errSpanDelete
	}
	return nil
}

// takesBack reports whether a transaction, which need not be one of the rewind's, is switched off.
func (p *Plan) takesBack(t transaction) bool {
	for _, t.txn = range []uint64{t.txn, t.txn | chain.Returning} {
		if e := p.census.entry(t); e.flags&isConcerned != 0 {
			return p.goes(t)
		}
	}
	return false
}

// searchExposures has the ranges check an undo's keys (see chain.Format1Exposure).
func (p *Plan) searchExposures(ctx context.Context) error {
	concerned, excepted := p.atlases()
	return p.askAll(ctx, concerned.stretches(p.Spans, len(p.parts)), func(_ int, stretch *pb.Span) *pb.PlanQuery {
		q := p.ask(excepted.within(stretch), nil)
		q.Format1 = pb.PlanQuery_REVIVALS
		return q
	}, func(page *pb.PageResult) error {
		p.covers = p.covers || page.Count > 0
		return nil
	})
}

func (p *Plan) searchFormat1(ctx context.Context) error {
	// An exception that only an add makes may be withdrawn later, so the ranges are told of the others.
	firm := slices.Clone(p.firm)
	firm.set(root, false)
	concerned, _ := p.atlases()
	excepted := p.nodesOf(p.parts, allWrites, firm)
	defer excepted.free()
	var last *gap
	var ranges []*pb.Span
	for stretches := range slices.Chunk(concerned.stretches(p.Spans, len(p.parts)), p.env.readers()) {
		var revived []*pb.ListedWrite
		err := p.askAll(ctx, stretches, func(_ int, stretch *pb.Span) *pb.PlanQuery {
			q := p.ask(excepted.within(stretch), nil)
			q.Format1 = pb.PlanQuery_REVIVALS
			return q
		}, func(page *pb.PageResult) error {
			revived = append(revived, page.Writes...)
			return nil
		})
		if err != nil {
			return err
		}
		if p.revived += uint64(len(revived)); len(revived) == 0 || p.Rule.Dependents == pb.Rule_CUT {
			continue
		}
		if ranges == nil {
			if ranges, err = p.ranges(ctx); err != nil {
				return err
			}
		}
		slices.SortFunc(revived, func(a, b *pb.ListedWrite) int { return bytes.Compare(a.Key, b.Key) })
		for _, w := range revived {
			if last == nil || !keys.Below(w.Key, last.end) {
				if last, err = p.gapAround(ctx, w.Key, ranges); err != nil {
					return err
				}
			}
			if last.staying > w.Version.At {
				return errSpanDelete
			}
			// Those that are later than this key's deletion must still go when the rewind commits.
			for ; len(last.going) > 0 && last.going[0].at > w.Version.At; last.going = last.going[1:] {
				p.going, p.located = append(p.going, last.going[0]), p.located+int64(unsafe.Sizeof(transaction{}))
			}
		}
	}
	return nil
}

// gap is a stretch of keys that one span delete of format 1 could have covered.
type gap struct {
	// end is empty if it has none.
	end []byte
	// staying is when its last deletion that stays was made. going has the others, the latest first.
	staying int64
	going   []transaction
}

// ranges returns the bounds of all ranges, in order.
func (p *Plan) ranges(ctx context.Context) (bounds []*pb.Span, err error) {
	err = p.env.Router.Each(ctx, []*pb.Span{keys.All()}, 1, func(_ context.Context, _ *pb.Range, part []*pb.Span) error {
		bounds = append(bounds, part[0])
		return nil
	})
	slices.SortFunc(bounds, func(a, b *pb.Span) int { return bytes.Compare(a.Start, b.Start) })
	return bounds, err
}

// gapAround reads outwards from a key, a range at a time.
func (p *Plan) gapAround(ctx context.Context, key []byte, ranges []*pb.Span) (g *gap, err error) {
	g = new(gap)
	home := sort.Search(len(ranges), func(i int) bool { return keys.Below(key, ranges[i].End) })
	var start []byte
	for i := home; i >= 0 && start == nil && err == nil; i-- {
		start, err = p.readGap(ctx, g, keys.Clip(ranges[i:i+1], &pb.Span{End: key}), pb.PlanQuery_DELETIONS_BELOW)
	}
	for i := home; i < len(ranges) && g.end == nil && err == nil; i++ {
		g.end, err = p.readGap(ctx, g, keys.Clip(ranges[i:i+1], &pb.Span{Start: key}), pb.PlanQuery_DELETIONS_ABOVE)
	}
	if pb.Is(err, pb.Code_TOO_OLD) {
		err = pb.Errorf(pb.Code_REFUSED, "it would revive keys that were deleted before Ebb recorded span deletes, and the history beside them cannot be "+
			"searched for one (%v): check them in the preview, and let the rewind cut transactions", err)
	}
	slices.SortFunc(g.going, func(a, b transaction) int { return inCommitOrder(b, a) })
	g.going = slices.Compact(g.going)
	return g, err
}

// readGap adds to a gap its deletions in one range, and returns a key at which it has ended there, or nil. If the range
// has split, each piece is read, which can only add deletions.
func (p *Plan) readGap(ctx context.Context, g *gap, spans []*pb.Span, side pb.PlanQuery_Format1) (bound []byte, err error) {
	if len(spans) == 0 {
		return nil, nil
	}
	query := &pb.Page{Query: &pb.Page_Plan{Plan: &pb.PlanQuery{To: p.To, Format1: side}}}
	err = p.env.Router.Each(ctx, spans, 1, func(ctx context.Context, _ *pb.Range, rest []*pb.Span) error {
		for len(rest) > 0 {
			page, err := p.page(ctx, rest, p.At(), query)
			if err != nil {
				return err
			}
			switch p.noteDeletions(g, page.Writes); {
			case len(page.Occupied) > 0:
				if rest = nil; bound == nil || bytes.Compare(page.Occupied[0], bound) < 0 {
					bound = page.Occupied[0]
				}
			case page.More && side == pb.PlanQuery_DELETIONS_BELOW:
				rest = keys.Clip(rest, &pb.Span{End: page.Resume})
			default:
				rest = remainder(rest, page)
			}
		}
		return nil
	})
	return bound, err
}

func (p *Plan) noteDeletions(g *gap, deletions []*pb.ListedWrite) {
	for _, w := range deletions {
		switch t := (transaction{w.Transaction, w.Version.At}); {
		case !p.takesBack(t):
			g.staying = max(g.staying, t.at)
		case len(g.going) == 0 || g.going[len(g.going)-1] != t:
			g.going = append(g.going, t)
		}
	}
}
