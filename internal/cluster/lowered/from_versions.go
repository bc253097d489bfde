package lowered

import (
	"bytes"
	"context"
	"iter"
	"slices"

	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/kv/route"
	"github.com/ebbkv/ebb/internal/storage/chain"
)

// Until pb.GateCounters opens, a range may not know the query for lowered numbers. Every range can list its versions,
// so the answer is worked out from those, at the cost of sending them all. This file goes with the gate.

// Router reaches the ranges. *route.Router is one.
type Router interface {
	Pages(ctx context.Context, p *pb.Page, opts ...route.ReadOptions) iter.Seq2[*pb.PageResult, error]
	Versions(ctx context.Context, spans []*pb.Span, at int64, q *pb.VersionsQuery, opts ...route.ReadOptions) iter.Seq2[*pb.PageResult, error]
}

// FromVersions returns a Reader that asks only what the ranges of release 0.5.0 can answer.
func FromVersions(router Router) Reader {
	return func(ctx context.Context, spans []*pb.Span, at int64, query *pb.Page, take func(*pb.PageResult) error) error {
		r := versionReader{router, spans, at, take}
		switch q := query.GetPlan(); {
		case len(q.GetTimes()) > 0:
			return r.timesWritten(ctx, q)
		case q.GetRevival():
			return r.revival(ctx, q)
		case q.GetLoweredNumbers():
			return r.lowered(ctx, q)
		}
		return forEach(router.Pages(ctx, &pb.Page{Spans: spans, At: at, Query: query.Query}, whileKept), take)
	}
}

// FindUnplanned is Find for a caller that has no plan. If the rule discards transactions, any that wrote in the spans may be one.
func (read Reader) FindUnplanned(ctx context.Context, q Question) ([]*pb.LoweredNumber, error) {
	found, err := read.Find(ctx, &q)
	if err != nil || len(found) > 0 || !q.Rule.Selective() || q.Rule.Dependents != pb.Rule_UNDO {
		return found, err
	}
	var discarded numbers
	q.Spans = q.Switched
	err = read.each(ctx, q, &pb.PlanQuery{To: q.To}, func(page []*pb.LoweredNumber) error {
		inSpans, err := read.inSpans(ctx, q, page)
		discarded.add(inSpans)
		return err
	})
	return discarded.all, err
}

// whileKept has the ranges answer unless they have collected the history.
var whileKept = route.ReadOptions{Pinned: true}

func forEach(pages iter.Seq2[*pb.PageResult, error], take func(*pb.PageResult) error) error {
	for page, err := range pages {
		if err == nil {
			err = take(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// versionReader answers one query.
type versionReader struct {
	router Router
	spans  []*pb.Span
	at     int64
	take   func(*pb.PageResult) error
}

func (r versionReader) timesWritten(ctx context.Context, q *pb.PlanQuery) error {
	versions := r.router.Versions(ctx, r.spans, q.Times[len(q.Times)-1], &pb.VersionsQuery{From: q.To, NoValues: true, AcrossGaps: true}, whileKept)
	return forEach(versions, func(page *pb.PageResult) error {
		written := new(pb.PageResult)
		for _, v := range page.GetKeyVersions().GetVersions() {
			if _, wanted := slices.BinarySearch(q.Times, v.At); wanted {
				written.LoweredNumbers = append(written.LoweredNumbers, &pb.LoweredNumber{At: v.At})
			}
		}
		return r.take(written)
	})
}

// revival takes any deletion that the rule may take back for one.
func (r versionReader) revival(ctx context.Context, q *pb.PlanQuery) error {
	query, filter := &pb.VersionsQuery{From: q.To, NoValues: true, AcrossGaps: true}, q.Rule.GetFilter()
	if q.Rule.Dependents == pb.Rule_UNDO {
		filter = nil
	} else if !filter.ByID() {
		query.Filter = filter
	}
	return forEach(r.router.Versions(ctx, r.spans, r.at, query, whileKept), func(page *pb.PageResult) error {
		for _, v := range page.GetKeyVersions().GetVersions() {
			if v.Exists {
				continue
			}
			if chosen, err := r.chooses(ctx, filter, v); err != nil {
				return err
			} else if chosen {
				return r.take(&pb.PageResult{LoweredNumbers: []*pb.LoweredNumber{{At: v.At}}})
			}
		}
		return nil
	})
}

func (r versionReader) lowered(ctx context.Context, q *pb.PlanQuery) error {
	var newest, above *pb.KeyVersion // of the present key, whose versions come newest first
	var found []*pb.LoweredNumber
	err := forEach(r.router.Versions(ctx, r.spans, r.at, &pb.VersionsQuery{From: q.To, Previous: true, AcrossGaps: true}, whileKept), func(page *pb.PageResult) error {
		for _, v := range page.GetKeyVersions().GetVersions() {
			if !bytes.Equal(v.Key, newest.GetKey()) {
				newest, above = v, nil
			}
			if last := len(found) - 1; above != nil && !above.Exists && last >= 0 && found[last].At == above.At && bytes.Equal(found[last].Key, v.Key) &&
				!v.Added && !v.Previous.GetExists() {
				found[last].PutOnceAt = v.At
			}
			if above = v; !valueOf(v).Below(valueOf(v.Previous)) || !valueOf(newest).Below(valueOf(v.Previous)) {
				continue
			}
			if chosen, err := r.chooses(ctx, q.Rule.GetFilter(), v); err != nil {
				return err
			} else if chosen {
				found = append(found, chain.Lowered(v.At, valueOf(v.Previous), valueOf(newest)))
				found[len(found)-1].Key = v.Key
			}
		}
		if len(found) <= maxFound {
			return nil
		}
		complete := found[:len(found)-1] // the next page may add to the last
		found = found[len(complete):]
		return r.take(&pb.PageResult{LoweredNumbers: complete})
	})
	if err != nil {
		return err
	}
	return r.take(&pb.PageResult{LoweredNumbers: found})
}

// chooses asks the range about a filter that names transactions, since only nodes have their lists.
func (r versionReader) chooses(ctx context.Context, f *pb.Filter, v *pb.KeyVersion) (chosen bool, _ error) {
	if f.Empty() {
		return true, nil
	} else if chosen = chain.Chooses(f, &chain.Writer{Tag: v.Tag, User: v.User}, v.At); !chosen || !f.ByID() {
		return chosen, nil
	}
	var count uint64
	query := &pb.Page{Spans: []*pb.Span{keys.Point(v.Key)}, At: v.At, Query: &pb.Page_Chosen{Chosen: &pb.ChosenQuery{From: v.At - 1, Filter: f}}}
	err := forEach(r.router.Pages(ctx, query, whileKept), func(page *pb.PageResult) error { count += page.Count; return nil })
	return count > 0, err
}

func valueOf(v *pb.KeyVersion) chain.Value {
	kind, number := chain.KindOf(v.GetExists(), v.GetValue())
	return chain.Value{Kind: kind, Number: number}
}
