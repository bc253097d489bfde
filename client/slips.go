package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ebbkv/ebb/internal/base/hlc"
	"github.com/ebbkv/ebb/internal/base/keys"
	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/base/sched"
	"github.com/ebbkv/ebb/internal/base/text"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// CheckPlan looks for slips in a plan without counting what it would change. It returns a preview's warnings of
// the kinds UnmatchedSpans, UnmatchedNames, EarlierWrites and EarlierUnchecked, and with an error, those found by then.
// It may be called after the rewind too.
func (c *Client) CheckPlan(ctx context.Context, plan RewindPlan) ([]Warning, error) {
	p, err := c.plans().openPreview(ctx, plan)
	if err != nil {
		return nil, err
	}
	defer p.Close()
	at, err := c.instant(ctx, spansOf(p.meant.Spans), AsOfNow, p.To)
	if err == nil {
		err = p.findUnmatched(ctx, at)
	}
	if err == nil {
		err = p.findUnmatchedNames(ctx, at)
	}
	if err == nil {
		err = p.countEarlier(ctx)
	}
	return p.slips(), err
}

func (p *Preview) slips() (warnings []Warning) {
	add := func(kind WarningKind, format string, args ...any) {
		warnings = append(warnings, Warning{kind, fmt.Sprintf(format, args...)})
	}
	if p.Earlier > 0 {
		add(EarlierWrites, "%s that the filter chooses came at or before the time to go back to, and would stay", text.Count(p.Earlier, "write"))
	}
	warnings = slices.Concat(warnings, p.earlierMatches, p.lateMatches)
	if p.pinnedEarlier > 0 {
		add(EarlierWrites, "%s that the filter chooses came earlier in %s, which pins hold, and would stay: rewind those keys by themselves",
			text.Count(p.pinnedEarlier, "write"), listFew(p.pinnedSpans, describeSpan))
	}
	if n := p.expired.keys; n > 0 {
		add(EarlierWrites, "at least %s held a write that the filter chooses from before the history kept, as early as %s, which no rewind can take back",
			text.Count(n, "key"), hlc.Format(int64(p.expired.first)))
	} else if p.expired.unsearched != 0 {
		add(EarlierUnchecked, "the search for chosen writes that are too old to take back did not finish: there may be some from before %s", hlc.Format(int64(p.expired.unsearched)))
	}
	if n := p.expired.unattributed; n > 0 && p.expired.keys == 0 {
		add(EarlierUnchecked, "%s held a sum or a restored value from before the history kept, so Ebb cannot tell whether earlier writes that the filter chooses are part of it",
			text.Count(n, "key"))
	}
	if len(p.Unmatched) > 0 {
		add(UnmatchedSpans, "there was no key at that time, and has been no write since, in %s", listFew(p.Unmatched, describeSpan))
	}
	if len(p.UnmatchedLeave) > 0 {
		add(UnmatchedSpans, "there is nothing to leave in %s: no key at that time, and no write since", listFew(p.UnmatchedLeave, describeSpan))
	}
	names := p.UnmatchedNames
	for _, f := range []Filter{{Tags: names.Tags, TagPrefixes: names.TagPrefixes}, {Users: names.Users}} {
		if !f.Empty() {
			add(UnmatchedNames, "the filter chooses no write %s after the time to go back to", keys.FormatFilter(f.message()))
		}
	}
	return warnings
}

// fewSpans is how many spans are searched one by one.
const fewSpans = 32

// findUnmatched also fails if To is outside the window.
func (p *Preview) findUnmatched(ctx context.Context, at Timestamp) error {
	erased := new(route.Erased)
	ctx = route.WithErased(ctx, erased)
	vacant := func(spans []Span) ([]Span, error) { return p.vacant(ctx, spans, at) }
	var unmatched []Span
	var err error
	asked := len(p.Spans)
	if list := p.meant.list; list != nil {
		asked = len(list.keys)
		unmatched, err = mapChunks(p.client.rt, list, vacant)
	} else {
		unmatched, err = vacant(p.Spans)
	}
	switch {
	case errors.Is(err, ErrTooOld) && len(p.meant.Leave) > 0: // left keys need no pin inside the spans either
		return p.client.plans().checkWindow(ctx, p.meant, at)
	case err != nil || p.Plan.Undo != 0:
		return err
	case len(unmatched) == asked && !p.meant.selective():
		if err := p.findSpanDeletes(ctx, at); err != nil || !p.SwitchesSpanDelete {
			return cmp.Or(err, failure(ctx, keys.NothingToRewind(nil)))
		}
	}
	if p.Unmatched = p.untouched(ctx, unmatched, erased.Spans(), at); len(p.Plan.Leave) == 0 {
		return nil
	}
	// What is left may lie outside the spans, where the user needs no right and history no pin.
	if unmatched, err = vacant(p.Plan.Leave); errors.Is(err, ErrDenied) || errors.Is(err, ErrTooOld) {
		return nil
	}
	p.UnmatchedLeave = p.untouched(ctx, unmatched, erased.Spans(), at)
	return err
}

// untouched drops the spans that only look vacant: those with erased keys, and those in which a span delete found no key.
// The second takes a search for each, so it is left out if there are many. A span whose search fails stays.
func (p *Preview) untouched(ctx context.Context, vacant []Span, erased []*pb.Span, at Timestamp) []Span {
	search := len(vacant) <= fewSpans
	return slices.DeleteFunc(vacant, func(span Span) bool {
		if len(keys.Overlapping(erased, &pb.Span{Start: span.Start, End: span.End})) > 0 {
			return true
		} else if !search {
			return false
		}
		found, _ := p.spanDeletesIn(ctx, []Span{span}, at)
		return slices.Contains(found, true)
	})
}

// spanDeletesIn says for each page of some spans whether it has had a span delete since To.
func (p *Preview) spanDeletesIn(ctx context.Context, spans []Span, at Timestamp) (found []bool, err error) {
	q := query{spans: spans, at: at, opts: route.ReadOptions{Pinned: p.pin.Held(), Unordered: true}, kind: vacancies(p.meant.To)}
	q.kind.GetVacant().SpanDeletes = true
	_, err = total(p.client.pages(ctx, q), func(page *pb.PageResult) { found = append(found, page.SwitchesSpanDelete) })
	return found, err
}

// findSpanDeletes sets SwitchesSpanDelete. A selective rewind counts its span deletes among its transactions instead.
func (p *Preview) findSpanDeletes(ctx context.Context, at Timestamp) (err error) {
	if p.meant.selective() || p.SwitchesSpanDelete {
		return nil
	}
	search := func(spans []Span) ([]bool, error) { return p.spanDeletesIn(ctx, spans, at) }
	var found []bool
	if list := p.meant.list; list != nil {
		found, err = mapChunks(p.client.rt, list, search)
	} else {
		found, err = search(spansOf(p.meant.switched))
	}
	p.SwitchesSpanDelete = slices.Contains(found, true)
	return err
}

// vacant returns those of spans that had no key at To, and no write since.
func (p *Preview) vacant(ctx context.Context, spans []Span, at Timestamp) ([]Span, error) {
	// A search of many spans together asks all their ranges. One of a single span ends at the first that has a key.
	queries := []query{{spans: spans}}
	if len(spans) <= fewSpans {
		queries = each(spans, func(span Span) query { return query{spans: []Span{span}, limit: 1} })
	}
	found, errs := make([][][]byte, len(queries)), make([]error, len(queries))
	sched.Parallel(p.client.rt, len(queries), fewSpans, func(i int) {
		q := queries[i]
		q.at, q.opts, q.kind = at, route.ReadOptions{Pinned: p.pin.Held(), Unordered: true}, vacancies(p.meant.To)
		_, errs[i] = total(p.client.pages(ctx, q), func(page *pb.PageResult) { found[i] = append(found[i], page.Occupied...) })
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, err
	}
	occupied := slices.Concat(found...)
	slices.SortFunc(occupied, bytes.Compare)
	return slices.DeleteFunc(slices.Clone(spans), func(span Span) bool {
		i, _ := slices.BinarySearchFunc(occupied, span.Start, bytes.Compare)
		return i < len(occupied) && span.Contains(occupied[i])
	}), nil
}

// findUnmatchedNames tries each of several tags, or of several users, by itself. A lone one that chooses nothing is ErrNotFound.
func (p *Preview) findUnmatchedNames(ctx context.Context, at Timestamp) (err error) {
	f := p.Filter
	unmatched := func(names []string, alone func(name string) Filter) []string {
		return slices.DeleteFunc(slices.Clone(names), func(name string) bool {
			one := alone(name)
			// The summary has the tags of the writes that are taken back, so most need no search.
			if err != nil || len(f.Users) == 0 && slices.ContainsFunc(p.Tags, func(t TagCounts) bool { return t.Discarded > 0 && one.Matches(t.Tag, "", 0) }) {
				return true
			}
			var matched bool
			matched, err = p.choosesAny(ctx, at, one.message())
			return err != nil || matched
		})
	}
	if f.Untagged || len(f.Tags)+len(f.TagPrefixes) > 1 {
		p.UnmatchedNames.Tags = unmatched(f.Tags, func(tag string) Filter { return Filter{Tags: []string{tag}, Users: f.Users, Until: f.Until} })
		p.UnmatchedNames.TagPrefixes = unmatched(f.TagPrefixes, func(prefix string) Filter {
			return Filter{TagPrefixes: []string{prefix}, Users: f.Users, Until: f.Until}
		})
	}
	if len(f.Users) > 1 {
		p.UnmatchedNames.Users = unmatched(f.Users, func(user string) Filter {
			one := f
			one.Users = []string{user}
			return one
		})
	}
	return err
}

// choosesAny reports whether a filter chooses any write since To. Left keys count only while they have their history, since they need no pin.
func (p *Preview) choosesAny(ctx context.Context, at Timestamp, filter *pb.Filter) (bool, error) {
	in := func(spans []*pb.Span) (bool, error) {
		if len(spans) == 0 {
			return false, nil
		}
		_, first, err := p.client.plans().chosen(ctx, query{spans: spansOf(spans), at: at, limit: 1, opts: route.ReadOptions{Pinned: p.pin.Held()}}, p.To, filter)
		return first != 0, err
	}
	if found, err := in(p.meant.switched); found || err != nil {
		return found, err
	}
	found, err := in(keys.Common(p.meant.Spans, p.meant.Leave))
	if errors.Is(err, ErrTooOld) {
		return false, nil
	}
	return found, err
}

// countEarlier counts the chosen writes that come before To. If To was found from the tags, they can only be in keys
// that pins hold for longer than the rest. It then looks for those that are older still.
//
// With a list of transactions it looks only for those, and for earlier matches of an expression that made the list.
// Whoever made it has passed over the others, but could not see these.
func (p *Preview) countEarlier(ctx context.Context) error {
	p.earlierMatches = p.client.plans().warnOfEarlierMatches(ctx, p.meant.Job)
	if len(p.Filter.Tags)+len(p.Filter.TagPrefixes) == 0 || p.Filter.Transaction.Given() {
		return nil
	}
	policy, err := p.client.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	if err != nil {
		return err
	}
	searched := p.To
	if p.Filter.List != nil {
		return p.client.plans().fromEarliestUnder(policyOf(policy.GetPolicy()), p.meant.switched, false, func(from Timestamp, _ bool) error {
			p.findExpired(ctx, policy.GetPolicy(), []edge{{p.meant.switched, min(from, p.To)}})
			return nil
		})
	} else if p.givenTo {
		err = p.client.plans().fromEarliestUnder(policyOf(policy.GetPolicy()), p.meant.switched, false, func(from Timestamp, _ bool) (err error) {
			searched = min(from, p.To)
			p.Earlier, p.FirstEarlier, err = p.chosenBetween(ctx, p.meant.switched, from, p.To, fromTheEdge)
			return err
		})
	}
	rest, edges := p.meant.switched, []edge(nil)
	for _, pin := range slices.SortedFunc(slices.Values(policy.GetPolicy().GetPins()), func(a, b *pb.Pin) int { return cmp.Compare(a.At, b.At) }) {
		part := keys.Common(rest, pin.Spans)
		if err != nil || len(spansOf(part)) == 0 || Timestamp(pin.At) >= searched {
			continue
		}
		var n uint64
		if n, _, err = p.chosenBetween(ctx, part, Timestamp(pin.At), searched, route.ReadOptions{}); errors.Is(err, ErrTooOld) { // it has been released
			err = nil
			continue
		}
		if rest, edges = keys.Subtract(rest, part), append(edges, edge{part, Timestamp(pin.At)}); n > 0 {
			p.pinnedEarlier, p.pinnedSpans = p.pinnedEarlier+n, append(p.pinnedSpans, spansOf(part)...)
		}
	}
	if err == nil {
		p.findExpired(ctx, policy.GetPolicy(), append(edges, edge{rest, searched}))
	}
	return err
}

// chosenBetween counts the chosen writes after from and up to a time. It leaves out those that rewinds have taken back since.
func (p *Preview) chosenBetween(ctx context.Context, spans []*pb.Span, from, upTo Timestamp, opts route.ReadOptions) (uint64, Timestamp, error) {
	q := query{spans: spansOf(spans), at: upTo, opts: opts}
	n, first, err := p.client.plans().chosen(ctx, q, from, p.meant.Rule.Filter)
	if err != nil || first == 0 {
		return n, first, err
	}
	earlier := p.meant.Rule.Filter.CloneVT()
	earlier.Until = rows.Earlier(earlier.Until, int64(upTo))
	if q.at, err = p.client.instant(ctx, q.spans, AsOfNow, upTo); err != nil {
		return 0, 0, err
	}
	return p.client.plans().countChosen(ctx, q, &pb.ChosenQuery{From: int64(max(from, first-1)), Filter: earlier, InForce: true})
}

func (p *Preview) findUnpinned(ctx context.Context) error {
	if p.Refusal == nil || p.Account.Unchecked == 0 {
		return nil
	}
	resp, err := p.client.ask(ctx, &pb.Request{Op: &pb.Request_GetPolicy{GetPolicy: &pb.GetPolicy{}}})
	pinned := keys.Normalize(slices.Concat(keys.PinnedByName(resp.GetPolicy().GetPins(), p.meant.To), p.meant.Spans))
	p.Unpinned = spansOf(keys.Subtract([]*pb.Span{keys.All()}, pinned))
	return err
}
