package client

import (
	"context"
	"slices"
	"time"

	"github.com/ebbkv/ebb/internal/base/pb"
	"github.com/ebbkv/ebb/internal/base/rows"
	"github.com/ebbkv/ebb/internal/kv/route"
)

// Damage may have begun before the history kept. It cannot be taken back, but a key that still held it shows its tag. Only a
// scan finds those, and a preview must stay quick however large its spans are. So the scan goes back in steps, the likeliest
// time first, and the preview says if it did not get to the end.

// expiredPatience bounds that search.
const expiredPatience = 2 * time.Second

// expiredSteps are how far before the window each step reaches. A last one takes the rest.
var expiredSteps = []time.Duration{10 * time.Minute, 24 * time.Hour}

// expired is what the search has found.
type expired struct {
	keys  uint64
	first Timestamp
	// unattributed counts the keys that held a sum or a restored value, whose writers are no longer known.
	unattributed uint64
	// unsearched, if it is not 0, is the time before which it may have missed some.
	unsearched Timestamp
}

// edge is some keys, and the time up to which their writes have not been counted.
type edge struct {
	spans []*pb.Span
	at    Timestamp
}

func (p *Preview) findExpired(ctx context.Context, policy *pb.Policy, edges []edge) {
	began := Timestamp(max(policy.GetBegan(), 1))
	window := policyOf(policy).Earliest(Timestamp(p.client.router.Seen()))
	if window <= began { // nothing has expired
		return
	}
	ctx, cancel := p.client.rt.WithTimeout(ctx, expiredPatience)
	defer cancel()
	window = min(window.Add(time.Second), p.To) // the searches inside it kept a margin
	upTo := window
	for _, after := range append(each(expiredSteps, func(back time.Duration) Timestamp { return window.Add(-back) }), 1) {
		if after <= began {
			after = 1
		}
		if slices.ContainsFunc(edges, func(e edge) bool { return p.countHeld(ctx, e.spans, after, min(upTo, e.at)) != nil }) {
			p.expired.unsearched = upTo
			return
		}
		if upTo = after; after == 1 {
			return
		}
	}
}

// countHeld adds the keys whose value as of To rests on a chosen write of (after, upTo], or may.
func (p *Preview) countHeld(ctx context.Context, spans []*pb.Span, after, upTo Timestamp) error {
	filter := p.meant.Rule.Filter.CloneVT()
	filter.List = nil // no listing shows these writes, so no list has them
	if filter.Until = rows.Earlier(filter.Until, int64(upTo)); len(spansOf(spans)) == 0 || filter.Until <= int64(after) {
		return nil
	}
	q := query{spans: spansOf(spans), opts: route.ReadOptions{Pinned: p.pin.Held(), Unordered: true}}
	q.kind = &pb.Page{Query: &pb.Page_Chosen{Chosen: &pb.ChosenQuery{From: int64(p.To), Filter: filter, HeldAfter: int64(after)}}}
	var err error
	if q.at, err = p.client.instant(ctx, q.spans, AsOfNow, p.To); err != nil {
		return err
	}
	_, err = total(p.client.pages(ctx, q), func(page *pb.PageResult) {
		p.expired.keys, p.expired.first = p.expired.keys+page.Count, Timestamp(rows.Earlier(int64(p.expired.first), page.FirstWrite))
		p.expired.unattributed += page.Unattributed
	})
	return err
}

// olderDamage returns the clauses that tell of chosen writes up to a time, for a plan whose search has found none after it.
func (c planner) olderDamage(ctx context.Context, plan RewindPlan, start *pb.StartRewind, upTo Timestamp, pin *route.Pin) (clauses string) {
	job := &pb.Job{Spans: start.Spans, Leave: start.Leave, To: int64(upTo), Rule: &pb.Rule{Filter: start.Filter}}
	p := &Preview{To: upTo, Filter: plan.filter(), client: c.Client, meant: rewindingOf(job), pin: pin}
	_ = p.countEarlier(ctx) // what it has found is still true
	for _, w := range p.slips() {
		clauses += "; " + w.Message
	}
	return clauses
}
